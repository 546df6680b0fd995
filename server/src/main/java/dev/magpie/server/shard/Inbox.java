package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.Backlog;
import dev.magpie.server.takeover.Tenure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  record Letter(Batch batch, CompletableFuture<OpenWindows> answer, long postedMs) {
    int bytes() {
      return batch.wireBytes() + OVERHEAD_BYTES;
    }

    long weight() {
      return Backlog.weightOf(bytes(), batch.size());
    }
  }

  private final Tenure tenure;
  private final Runnable onFirstLetter;
  private List<Letter> letters = new ArrayList<>();
  // The unanswered letters that count against the limit, oldest first. Others were over their
  // share.
  private final Map<Letter, Backlog.Place> places = new LinkedHashMap<>();
  private Backlog backlog = new Backlog();
  private long unansweredBytes;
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
    Letter letter = new Letter(batch, new CompletableFuture<>(), tenure.loop().nowMs());
    long uncountedBytes = unansweredBytes - backlog.bytes();
    if (!tryPlace(letter, Math.min(MAX_BYTES, roomBytes) - uncountedBytes)) {
      return CompletableFuture.failedFuture(Refusal.overloaded("a shard has too much to save"));
    }
    unansweredBytes += letter.weight();
    letters.add(letter);
    if (letters.size() == 1) {
      onFirstLetter.run();
    }
    return letter.answer();
  }

  private boolean tryPlace(Letter letter, long roomBytes) {
    Backlog.Place place =
        backlog.tryAdd(letter.batch(), letter.bytes(), Math.min(limitBytes, roomBytes), roomBytes);
    if (place != null) {
      places.put(letter, place);
    }
    return place != null;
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
    long bytesBefore = unansweredBytes;
    for (Letter letter : taken) {
      unansweredBytes -= letter.weight();
      Backlog.Place place = places.remove(letter);
      if (place != null) {
        backlog.remove(place);
      }
    }
    long waitedMs = tenure.loop().nowMs() - Math.max(taken.get(0).postedMs(), servingSinceMs);
    long fitting =
        waitedMs > LONGEST_WAIT_MS && bytesBefore > MIN_BYTES
            ? bytesBefore * LONGEST_WAIT_MS / waitedMs
            : limitBytes + (bytesBefore - unansweredBytes) / 4;
    long limitBefore = limitBytes;
    limitBytes = Math.max(MIN_BYTES, Math.min(MAX_BYTES, fitting));
    if (limitBytes < limitBefore) {
      shareAgain();
    }
  }

  /**
   * A flood may hold more than the whole new limit, which would leave nothing for anyone else. So
   * what a sender holds beyond its new share stops counting. Its newest letters are the ones that
   * count, and so it is refused until the older ones are answered.
   */
  private void shareAgain() {
    List<Letter> oldestFirst = List.copyOf(places.keySet());
    backlog = new Backlog();
    for (int i = oldestFirst.size() - 1; i >= 0; i--) {
      if (!tryPlace(oldestFirst.get(i), MAX_BYTES)) {
        places.remove(oldestFirst.get(i));
      }
    }
  }

  /** Refuses all letters from now on, and returns those that were still waiting. */
  synchronized List<Letter> close(Refusal refusal) {
    closed = refusal;
    return takeAll();
  }
}
