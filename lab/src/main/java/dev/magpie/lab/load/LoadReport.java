package dev.magpie.lab.load;

import org.jspecify.annotations.Nullable;

/**
 * What a load did. The counts are those of {@link dev.magpie.client.ClientStats}.
 *
 * @param seed absent for a file
 * @param shiftMs what was added to a file's times
 * @param firstWindow the own window of the first event, as {@code lastWindow} is of the last
 * @param generatorLagMs the most by which this process fell behind its schedule
 */
public record LoadReport(
    boolean ok,
    @Nullable Long seed,
    @Nullable Long shiftMs,
    int sources,
    long firstWindow,
    long lastWindow,
    long events,
    long saved,
    long redated,
    double redatedShare,
    long dropped,
    long refused,
    long unknown,
    long savedPerSecond,
    Timings ackMs,
    Timings eventToAckMs,
    long generatorLagMs,
    long retries,
    long moves) {}
