/** Replicated, fenced, append-only logs. */
package dev.magpie.server.log;
