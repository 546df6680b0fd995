package dev.magpie.server.ingest.credit;

import dev.magpie.server.contracts.runtime.Backlog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request's place in line, and then its leave to be read, parsed and saved. Thread-safe. */
public final class Credit {
  enum State {
    WAITING,
    GRANTED,
    /** Its request was refused, and it is kept for a while. */
    PENALIZED,
    ENDED
  }

  private final Credits credits;
  private final CompletableFuture<Credit> granted = new CompletableFuture<>();

  final Claim claim;
  final GroupQueue queue;
  final long window;
  final long order;
  final long askedMs;
  final long deadlineMs;
  // What it takes of the node's memory while it waits.
  final int bufferedBytes;

  // The rest is guarded by the lock of the credits.
  State state = State.WAITING;
  long bytes;
  // What it counts as against its group's limit, once it is granted.
  long countedBytes;
  long grantedMs;
  boolean sent;
  int events;
  // Its place among those that are not counted for their sources, or -1.
  int uncountedIndex = -1;
  // Likewise, among those that have waited long enough to count as held.
  int heldIndex = -1;
  // If it had to wait: tells the windows of its request's outcome.
  @Nullable CompletableFuture<Void> answer;

  Credit(
      Credits credits,
      Claim claim,
      GroupQueue queue,
      long window,
      long order,
      long askedMs,
      long deadlineMs,
      int bufferedBytes) {
    this.credits = credits;
    this.claim = claim;
    this.queue = queue;
    this.window = window;
    this.order = order;
    this.askedMs = askedMs;
    this.deadlineMs = deadlineMs;
    this.bufferedBytes = bufferedBytes;
  }

  /** Completes on any thread, or fails with a refusal if the request can wait no longer. */
  public CompletableFuture<Credit> granted() {
    return granted;
  }

  /** For a compressed body, once its size is known. */
  public void resize(long contentBytes) {
    credits.resize(this, contentBytes);
  }

  /**
   * The request is parsed and about to be saved, so the credit must now be {@link #answered}. Its
   * batches can take far more memory than it did. Throws a refusal if the node has none for that.
   */
  public void cover(long heapBytes, int eventCount) {
    credits.cover(this, Backlog.weightOf(heapBytes, eventCount), eventCount);
  }

  /** Its batch has been read, and has this stamp. See {@link BatchAges}. */
  public void noteAge(BatchAges.Sender sender, long stampMs, long nowMs) {
    credits.ages().note(sender, queue.group, stampMs, nowMs);
  }

  public GroupLoad group() {
    return queue;
  }

  /** Gives it back because the request is answered, with this failure if any. */
  public void answered(@Nullable Throwable failure) {
    credits.answered(this, failure);
  }

  /** Leaves the line, or gives it back unless its request is being saved. May be repeated. */
  public void cancel() {
    credits.cancel(this);
  }
}
