/**
 * Views: events, failures, amounts and latencies by label, with bounds that always hold.
 *
 * <p>A {@link View} says what to keep. A {@link ViewRecorder} takes one window's {@link
 * EventColumns} and gives {@link ViewSummaries}, which merge across shards and windows, and answer
 * with a {@link Breakdown}. The bounds come from {@link Tally} and {@link Counter}, and are proved
 * in proofs-views.md.
 *
 * <p>A recorder reads events into an {@link EventRun}, with numbers for their {@link Texts}. Each
 * {@link ViewCounter} then adds the run to its {@link Slots} and {@link RowCells}.
 */
package dev.magpie.summary.view;
