package dev.magpie.server.placement;

import org.jspecify.annotations.Nullable;

/**
 * How a log fares with its owner, by the owner's own account.
 *
 * @param stuck whether a standby should try its luck
 * @param trouble why it is not being served well, if it is not
 */
public record LogState(
    String log, long epoch, boolean stuck, int copies, @Nullable String trouble) {}
