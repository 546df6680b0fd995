package dev.magpie.server.takeover;

import dev.magpie.server.log.DurableMark;
import org.jspecify.annotations.Nullable;

/**
 * How a log fares with its owner, by the owner's own account.
 *
 * @param stuck whether a standby should try its luck
 * @param surplus whether a standby should take it, if its machine has room
 * @param trouble why it is not being served well, if it is not
 * @param mark absent until the log is taken over
 */
public record LogState(
    String log,
    long epoch,
    boolean stuck,
    boolean surplus,
    int copies,
    @Nullable String trouble,
    @Nullable DurableMark mark) {}
