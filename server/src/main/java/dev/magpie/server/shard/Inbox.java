package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.Backlog;
import dev.magpie.server.takeover.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for a group's next entry. It bounds all that are unanswered, to about what
 * the group gets through in {@link #LONGEST_WAIT_MS}. A seal waits behind them, so a longer backlog
 * belongs with the senders. Thread-safe.
 */
final class Inbox {
  /** About three seconds of a group's traffic at the reference load: enough to span a takeover. */
  private static final int MAX_BYTES = 16 << 20;

  /** However slow the group, this much is let in: the delay may not be the backlog's fault. */
  private static final int MIN_BYTES = 512 << 10;

  /** Under the time after which clients look for another node. */
  private static final long LONGEST_WAIT_MS = 500;

  /** Roughly what a waiting batch takes beside its bytes. */
  private static final int OVERHEAD_BYTES = 300;

  /**
   * The limit can fall below what a flood already holds, which leaves no share for anyone. So while
   * it is lowered, small batches have this much more room to share.
   */
  private static final int RESERVE_BYTES = 128 << 10;

  private static final int SMALL_BATCH_BYTES = 8 << 10;

  record Letter(
      Batch batch,
      CompletableFuture<OpenWindows> answer,
      long postedMs,
      Backlog backlog,
      Backlog.Place place) {}

  private final Tenure tenure;
  private final Runnable onFirstLetter;
  private List<Letter> letters = new ArrayList<>();
  private final Backlog unanswered = new Backlog();
  private final Backlog reserve = new Backlog();
  private long limitBytes = MAX_BYTES;
  private @Nullable Refusal closed;

  Inbox(Tenure tenure, Runnable onFirstLetter) {
    this.tenure = tenure;
    this.onFirstLetter = onFirstLetter;
  }

  /** {@code roomBytes} is the most that the node has for this inbox. */
  synchronized CompletableFuture<OpenWindows> post(Batch batch, long roomBytes) {
    if (closed != null) {
      return CompletableFuture.failedFuture(closed);
    }
    int bytes = batch.bytes().length + OVERHEAD_BYTES;
    Backlog backlog = unanswered;
    Backlog.Place place = backlog.tryAdd(batch, bytes, Math.min(limitBytes, roomBytes));
    if (place == null
        && bytes <= SMALL_BATCH_BYTES
        && limitBytes < Math.min(MAX_BYTES, roomBytes)) {
      backlog = reserve;
      place = backlog.tryAdd(batch, bytes, Math.min(RESERVE_BYTES, roomBytes - unanswered.bytes()));
    }
    if (place == null) {
      return CompletableFuture.failedFuture(Refusal.overloaded("a shard has too much to save"));
    }
    Letter letter =
        new Letter(batch, new CompletableFuture<>(), tenure.loop().nowMs(), backlog, place);
    letters.add(letter);
    if (letters.size() == 1) {
      onFirstLetter.run();
    }
    return letter.answer();
  }

  synchronized int waiting() {
    return letters.size();
  }

  /** The letters go on counting against the bound until they are {@link #answered}. */
  synchronized List<Letter> takeAll() {
    List<Letter> taken = letters;
    letters = new ArrayList<>();
    return taken;
  }

  /** A wait from before {@code servingSinceMs} says nothing about the group's pace. */
  synchronized void answered(List<Letter> taken, long servingSinceMs) {
    long unansweredBytes = unanswered.bytes();
    taken.forEach(letter -> letter.backlog().remove(letter.place()));
    long bytes = unansweredBytes - unanswered.bytes();
    long waitedMs = tenure.loop().nowMs() - Math.max(taken.get(0).postedMs(), servingSinceMs);
    long fitting =
        waitedMs > LONGEST_WAIT_MS && unansweredBytes > MIN_BYTES
            ? unansweredBytes * LONGEST_WAIT_MS / waitedMs
            : limitBytes + bytes / 4;
    limitBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, fitting));
  }

  /** Refuses all letters from now on, and returns those that were still waiting. */
  synchronized List<Letter> close(Refusal refusal) {
    closed = refusal;
    return takeAll();
  }
}
