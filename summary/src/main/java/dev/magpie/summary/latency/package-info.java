/**
 * Percentiles with bounds that always hold: a tail-biased GK summary that bounds ranks, a
 * log-linear histogram that bounds values, and the intersection of the two. The proofs are in
 * summary/proofs-latency.md.
 */
package dev.magpie.summary.latency;
