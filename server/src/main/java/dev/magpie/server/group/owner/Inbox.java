package dev.magpie.server.group.owner;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Backlog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for a group's next entry. Credit keeps it short. But each node gives out
 * credit by itself, so it also bounds the memory of all that are unanswered. Thread-safe.
 */
public final class Inbox {
  /** After a move, it takes what the credit of the new owner and of the former one lets in. */
  private static final int MAX_BYTES = 32 << 20;

  /** Roughly what a waiting batch takes beside its bytes. */
  private static final int OVERHEAD_BYTES = 300;

  record PendingBatch(Batch batch, CompletableFuture<OpenWindows> answer, Backlog.Place place) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof PendingBatch pending && answer == pending.answer;
    }

    @Override
    public int hashCode() {
      return answer.hashCode();
    }
  }

  private final Runnable onFirstBatch;
  private final Backlog backlog = new Backlog();
  private List<PendingBatch> batches = new ArrayList<>();
  private final Set<PendingBatch> unanswered = new LinkedHashSet<>();
  private @Nullable Refusal closed;
  private @Nullable Refusal suspended;

  public Inbox(Runnable onFirstBatch) {
    this.onFirstBatch = onFirstBatch;
  }

  /** {@code roomBytes} is the most that the node has for this inbox. */
  public synchronized CompletableFuture<OpenWindows> post(Batch batch, long roomBytes) {
    Refusal refusal = closed != null ? closed : suspended;
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    Backlog.Place place =
        backlog.tryAdd(batch, batch.wireBytes() + OVERHEAD_BYTES, Math.min(MAX_BYTES, roomBytes));
    if (place == null) {
      return CompletableFuture.failedFuture(Refusal.overloaded("a shard has too much to save"));
    }
    PendingBatch pending = new PendingBatch(batch, new CompletableFuture<>(), place);
    batches.add(pending);
    unanswered.add(pending);
    if (batches.size() == 1) {
      onFirstBatch.run();
    }
    return pending.answer();
  }

  synchronized int waiting() {
    return batches.size();
  }

  public List<Batch> waitingBatches() {
    return peekAll().stream().map(PendingBatch::batch).toList();
  }

  private synchronized List<PendingBatch> peekAll() {
    return List.copyOf(batches);
  }

  /** The batches go on counting against the bound until they are {@link #answered}. */
  synchronized List<PendingBatch> takeAll() {
    List<PendingBatch> taken = batches;
    batches = new ArrayList<>();
    return taken;
  }

  synchronized void answered(List<PendingBatch> taken) {
    for (PendingBatch pending : taken) {
      backlog.remove(pending.place());
      unanswered.remove(pending);
    }
  }

  static void refuse(List<PendingBatch> batches, Refusal refusal) {
    batches.forEach(pending -> pending.answer().completeExceptionally(refusal));
  }

  /**
   * Refuses all batches, also those that the owner has taken, but leaves the waiting ones in place.
   * So an owner that wakes up and can still write seals no window without them.
   */
  void turnAway(Refusal refusal) {
    synchronized (this) {
      closed = refusal;
    }
    suspend(refusal);
  }

  /** The same until {@link #resume}. */
  void suspend(Refusal refusal) {
    List<PendingBatch> all;
    synchronized (this) {
      suspended = refusal;
      all = List.copyOf(unanswered);
    }
    refuse(all, refusal);
  }

  synchronized void resume() {
    suspended = null;
  }

  /** Refuses all batches from now on, and returns those that were still waiting. */
  synchronized List<PendingBatch> close(Refusal refusal) {
    closed = refusal;
    return takeAll();
  }
}
