/**
 * Compares each window with what is usual. The {@link dev.magpie.server.result.baseline.Baseline}
 * learns from the published results, sets each region's limit for slow events, and tells what has
 * changed. {@code Suspects} names who is to blame. Nothing here does I/O or reads a clock.
 */
package dev.magpie.server.result.baseline;
