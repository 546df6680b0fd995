/**
 * Reads what earlier releases stored. Begin with {@link Format10Events} for the entries of 0.4 and
 * 0.5, {@link Format8Events} for those of 0.3, or with {@link PairedSpans} for the nested spans
 * that 0.5 saved as one event.
 *
 * <p>This package uses none that holds today's logic. Four more such classes need the insides of
 * their packages, and so lie there: {@code api.otlp.PairingMarks}, {@code group.spans.Winners},
 * {@code group.senders.Format10Roster} and {@code engine.metadata.FullStopUpgrade}.
 */
package dev.magpie.server.legacy;
