package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The batches that wait for a group's next entry. It bounds all that are unanswered. Thread-safe.
 */
final class Inbox {
  /** About three seconds of a group's traffic at the reference load: enough to span a takeover. */
  private static final int MAX_BYTES = 16 << 20;

  /** Roughly what a waiting batch takes beside its bytes. */
  private static final int OVERHEAD_BYTES = 300;

  record Letter(Batch batch, CompletableFuture<OpenWindows> answer) {}

  private final Runnable onFirstLetter;
  private List<Letter> letters = new ArrayList<>();
  private long unansweredBytes;
  private @Nullable Refusal closed;

  Inbox(Runnable onFirstLetter) {
    this.onFirstLetter = onFirstLetter;
  }

  synchronized CompletableFuture<OpenWindows> post(Batch batch) {
    if (closed != null) {
      return CompletableFuture.failedFuture(closed);
    }
    if (unansweredBytes >= MAX_BYTES) {
      return CompletableFuture.failedFuture(Refusal.overloaded("a shard has too much to save"));
    }
    Letter letter = new Letter(batch, new CompletableFuture<>());
    unansweredBytes += weightOf(letter);
    letters.add(letter);
    if (letters.size() == 1) {
      onFirstLetter.run();
    }
    return letter.answer();
  }

  /** The letters go on counting against the bound until they are {@link #answered}. */
  synchronized List<Letter> takeAll() {
    List<Letter> taken = letters;
    letters = new ArrayList<>();
    return taken;
  }

  synchronized void answered(List<Letter> taken) {
    taken.forEach(letter -> unansweredBytes -= weightOf(letter));
  }

  /** Refuses all letters from now on, and returns those that were still waiting. */
  synchronized List<Letter> close(Refusal refusal) {
    closed = refusal;
    return takeAll();
  }

  private static int weightOf(Letter letter) {
    return letter.batch().bytes().length + OVERHEAD_BYTES;
  }
}
