package dev.magpie.lab.torture.check;

import dev.magpie.lab.load.Timings;
import dev.magpie.lab.torture.history.Promise;
import java.util.Map;

/**
 * A run in figures. Those on events and receipts leave out the sources with wrong clocks.
 *
 * @param dropped events that were never sent, because a client's buffer was full
 * @param expiredWindows those of which some events were seen to have expired
 * @param freshnessMs from a window's end until a reader held its result, complete or not
 * @param longestStallMs the longest time in which a recorder got no receipt at all
 */
public record RunFigures(
    boolean ok,
    Findings.Grade verdict,
    long seed,
    long seconds,
    int faults,
    long saved,
    long dropped,
    long unansweredBatches,
    double redatedShare,
    int windows,
    long partialWindows,
    long expiredWindows,
    Timings freshnessMs,
    Timings ackMs,
    long longestStallMs,
    long takeovers,
    Map<Promise, Findings.Finding> promises) {}
