/** Counts events exactly and judges published results. It shares no code with the summaries. */
package dev.magpie.lab.verify;
