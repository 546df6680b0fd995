/**
 * Heavy hitters. A {@link dev.magpie.summary.counter.CounterTable} counts a stream in bounded
 * memory, and its {@link dev.magpie.summary.counter.CounterSummary} travels and merges. Classic
 * Misra-Gries stands beside them for comparison. The proofs are in summary/proofs-counters.md.
 */
package dev.magpie.summary.counter;
