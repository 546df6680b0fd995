package dev.magpie.server.failover.takeover;

import dev.magpie.server.contracts.log.DurableMark;
import org.jspecify.annotations.Nullable;

/**
 * How a log fares with its owner, by the owner's own account.
 *
 * @param serving false while the owner fences and replays the log
 * @param stalledMs for how long the owner's own machine has held the log up. Time spent waiting for
 *     disks or for the voters does not count, since any owner would wait as long
 * @param overdueMs for how long the log has held a window past its grace under this owner, if the
 *     owner is stalled or its compute threads are slow. Otherwise 0
 * @param full whether its disks have no room for new events
 * @param trouble why it is not being served well, if it is not
 * @param mark absent until the log is taken over
 */
public record LogState(
    String log,
    long epoch,
    boolean serving,
    long stalledMs,
    long overdueMs,
    int copies,
    boolean full,
    @Nullable String trouble,
    @Nullable DurableMark mark) {}
