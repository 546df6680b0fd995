/** Answers for ranges of windows, folded from their stored summaries. */
package dev.magpie.server.rollup;
