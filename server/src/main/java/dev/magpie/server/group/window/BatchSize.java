package dev.magpie.server.group.window;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.group.window.WindowCharge.Growth;

/**
 * Tells whether waiting can help a batch that a group has no memory for. It goes by what the batch
 * is charged in an empty window, which depends on the batch alone, so any node can work it out.
 */
public final class BatchSize {
  private BatchSize() {}

  /** The batch's events must all belong to one group. */
  public static boolean exceeds(long limitBytes, Batch batch, int group, Layout layout) {
    int shards = layout.firstShardOf(group + 1) - layout.firstShardOf(group);
    WindowCharge empty = new WindowCharge(shards);
    Growth worst = Growth.atWorst(batch, batch.regions());
    return bytesOf(worst, empty) > limitBytes
        && bytesOf(Growth.of(batch, shards, timeMs -> true), empty) > limitBytes;
  }

  private static long bytesOf(Growth growth, WindowCharge empty) {
    return empty.bytesWith(growth, growth.regions().size()) - empty.bytes();
  }

  /** It speaks for one group under one owner, so a sender must not get it before a withdrawal. */
  public static Refusal tooLarge(long limitBytes) {
    return new Refusal(
        Refusal.TOO_LARGE,
        "events",
        "the batch needs more than the %d KB of memory that a group has for one batch"
            .formatted(limitBytes >> 10));
  }
}
