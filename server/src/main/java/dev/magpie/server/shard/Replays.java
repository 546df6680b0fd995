package dev.magpie.server.shard;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.Context;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Retry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads saved events back from the logs, on any node. Thread-safe. */
public final class Replays {
  private static final long PATIENCE_MS = 5000;
  private static final long ASK_TIMEOUT_MS = 1000;

  private final Context context;
  private final Loop loop;

  public Replays(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
  }

  /**
   * Opens one group's events of these windows. The supplier gives the next batches each time, and
   * none at the end. Only sealed windows are given, so that what is absent will never be saved.
   */
  public CompletableFuture<Supplier<CompletableFuture<List<SavedBatch>>>> open(
      int group, long from, long to) {
    GroupLog log = new GroupLog(context, group);
    long first = Math.max(from, context.firstWindow());
    return Retry.within(
            PATIENCE_MS + context.settings().graceMs(),
            loop,
            () -> sealedThrough(group, to).thenCompose(end -> log.scanWindows(first, to, end)))
        .thenApply(scan -> () -> Retry.within(PATIENCE_MS, loop, () -> nextBatches(scan)));
  }

  private CompletableFuture<Long> sealedThrough(int group, long window) {
    return context
        .askOwner(Context.groupLog(group), new Groups.SealedQuery(group), ASK_TIMEOUT_MS)
        .thenApply(
            seal -> {
              if (window < seal.below()) {
                return seal.end();
              }
              throw window < context.currentWindow()
                  ? Refusal.unavailable("window " + window + " is not sealed yet")
                  : new Refusal(
                      Refusal.NOT_FOUND,
                      "to",
                      "window "
                          + window
                          + " has not ended; the last sealed is "
                          + (seal.below() - 1));
            });
  }

  private static CompletableFuture<List<SavedBatch>> nextBatches(GroupLog.Scan scan) {
    return scan.next()
        .thenCompose(
            entries -> {
              List<SavedBatch> batches = new ArrayList<>();
              for (Entry entry : entries) {
                entry
                    .columns()
                    .batches()
                    .forEach(batch -> batches.add(new SavedBatch(entry.open(), batch)));
              }
              return batches.isEmpty() && !entries.isEmpty()
                  ? nextBatches(scan)
                  : CompletableFuture.completedFuture(batches);
            });
  }
}
