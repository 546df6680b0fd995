package dev.magpie.server.ingest.credit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Backlog;
import dev.magpie.server.contracts.runtime.FairShare;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.ingest.credit.Credit.State;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node takes a sender's request. Thread-safe.
 *
 * <p>A request needs credit from before it is read until it is answered, and waits until it gets
 * some. Each group has a limit on this node, which follows the group's pace. Credit goes to the
 * token that holds the least, then to its oldest window, and then to the source that holds the
 * least. A source gets none while it holds half of the limit, and a group gets none while it holds
 * as much as the node has left.
 */
public final class Credits {
  /** What the credits need to know of the cluster's windows, and tell them. Thread-safe. */
  public interface Windows {
    /** The oldest that has no result yet. */
    long oldest();

    /** The one that the cluster's time is in. */
    long current();

    /** This node keeps a batch waiting, which the group's windows may want to wait for. */
    void noteHeld(int group, BatchId batch);

    /** A request with about so many events has to wait. The futures tell how it goes on. */
    default void noteWaiting(
        Claim claim, long events, CompletableFuture<?> granted, CompletableFuture<?> answer) {}

    /** A sender must try again later, with about so many events, or may think that it must. */
    void noteRefused(Claim claim, long events);
  }

  /** The patience of a request that waits for as long as its sender does. */
  public static final long NO_DEADLINE = Long.MAX_VALUE / 4;

  /** A refused event keeps its credit for about a thousand times as long as it took to read. */
  public static final long REFUSAL_NANOS_PER_EVENT = 30_000;

  /** A shorter wait is not worth a timer. */
  private static final long LEAST_PENALTY_MS = 20;

  /** Roughly what the smallest request takes on its way. */
  private static final long LEAST_BYTES = 1024;

  /** About what an event takes in JSON, by which those of an unread request are estimated. */
  private static final long BYTES_PER_EVENT = 100;

  private static final long TICK_MS = 50;

  /** A shorter wait is only a burst, as when all senders end a window together. */
  private static final long HELD_MS = 100;

  /** After so long a wait, for credit or for a silent group, a sender may be behind everywhere. */
  private static final long LONG_HELD_MS = 300;

  /** A sender may have given up a request that takes so long, and be backing off. */
  private static final long GIVEN_UP_MS = 3000;

  /** In each tick a group hears of so many of the batches that wait. */
  private static final int SAMPLE_SIZE = 8;

  private final Layout layout;
  private final Loop loop;
  private final Capacity capacity;
  private final Windows windows;
  private final List<GroupQueue> queues;

  // Callers learn their outcomes outside the lock, and one after another: each may cause the next.
  private final Queue<Runnable> outcomes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean telling = new AtomicBoolean();

  // The queues whose next request waits only for the node's memory.
  private final Set<GroupQueue> shortOfMemory = new LinkedHashSet<>();
  private final BatchAges ages = new BatchAges();
  private final FairShare buffered = new FairShare(7, 7);
  private long heldBytes;
  private long nextOrder;
  private int ticks;
  private boolean ticking;
  private volatile long longHeldMs = Long.MIN_VALUE / 4;

  public Credits(Layout layout, Loop loop, Capacity capacity, Windows windows) {
    this.layout = layout;
    this.loop = loop;
    this.capacity = capacity;
    this.windows = windows;
    this.queues =
        IntStream.range(0, layout.groups())
            .mapToObj(group -> new GroupQueue(group, capacity.groupBytes(), loop::nowMs))
            .toList();
  }

  /**
   * Puts a request in line, in the place of any earlier try of its batch. Whoever asks must end the
   * credit, unless it is refused.
   *
   * @param bufferedBytes what it takes of the port's buffer while it waits; 0 if it is in its
   *     socket
   * @param patienceMs after which it is refused, or {@link #NO_DEADLINE}
   */
  public Credit ask(Claim claim, int bufferedBytes, long patienceMs) {
    GroupQueue queue = queueOf(claim.source());
    // Events outside the open windows will be redated, so their times earn no other place.
    long window =
        Math.max(windows.oldest(), Math.min(layout.windowOf(claim.oldestMs()), windows.current()));
    long nowMs = loop.nowMs();
    Credit credit;
    synchronized (this) {
      queue.restartIfIdle(nowMs);
      Credit earlier = queue.earlierTryOf(claim);
      if (earlier != null) {
        refuse(earlier, Refusal.unavailable("this batch has been sent again"));
      }
      long order = earlier == null ? nextOrder++ : earlier.order;
      long askedMs = earlier == null ? nowMs : earlier.askedMs;
      credit =
          new Credit(this, claim, queue, window, order, askedMs, nowMs + patienceMs, bufferedBytes);
      buffered.add(claim.token(), claim.source(), bufferedBytes);
      if (queue.grantsAtOnce() && hasMemoryFor(queue)) {
        queue.admitUncounted(credit);
        grant(credit);
        credit.granted().complete(credit);
      } else {
        queue.enqueue(credit);
        serve(queue, credit);
      }
      if (credit.state == State.WAITING) {
        announce(credit);
        makeRoomToWait(credit);
        startTicking();
      }
    }
    tellOutcomes();
    return credit;
  }

  private void announce(Credit credit) {
    CompletableFuture<Void> answer = new CompletableFuture<>();
    credit.answer = answer;
    Claim claim = credit.claim;
    // Only a binary frame shows its sequence number, and its weight follows from its events.
    long perEvent = claim.hasSequence() ? Backlog.weightOf(0, 1) : BYTES_PER_EVENT;
    long events = 1 + claim.bytes() / perEvent;
    outcomes.add(() -> windows.noteWaiting(claim, events, credit.granted(), answer));
  }

  private void endAnnouncement(Credit credit, @Nullable Throwable failure) {
    CompletableFuture<Void> answer = credit.answer;
    if (answer != null) {
      outcomes.add(
          failure == null
              ? () -> answer.complete(null)
              : () -> answer.completeExceptionally(failure));
    }
  }

  /** For a request with events that has failed before it could ask for credit. */
  public void noteUnread(String token, long bytes, Throwable failure) {
    noteFailure(new Claim(token, "", null, bytes, Claim.UNKNOWN_TIME), -1, failure);
  }

  /** For a sender that has connected and left without a batch, as when no answer reaches it. */
  public void noteAbandoned(String token) {
    windows.noteRefused(new Claim(token, "", null, 0, Claim.UNKNOWN_TIME), 0);
  }

  /**
   * @param events negative if the request was not parsed
   */
  private void noteFailure(Claim claim, long events, Throwable failure) {
    if (!(Loop.cause(failure) instanceof Refusal refusal) || refusal.retryable()) {
      windows.noteRefused(claim, events < 0 ? 1 + claim.bytes() / BYTES_PER_EVENT : events);
    }
  }

  /** Has this node begin with a part of each group's credit, since others give some out too. */
  public void divide(IntUnaryOperator sharesOfGroup) {
    synchronized (this) {
      for (GroupQueue queue : queues) {
        queue.divideBy(sharesOfGroup.applyAsInt(queue.group));
        serve(queue, null);
      }
    }
    tellOutcomes();
  }

  /** How many requests wait for credit. */
  public int waiting() {
    return queues.stream().mapToInt(GroupQueue::waiting).sum();
  }

  /** What the granted requests hold. */
  public synchronized long heldBytes() {
    return heldBytes;
  }

  public BatchAges ages() {
    return ages;
  }

  /** How long ago some batch had last been waiting here for long, for credit or a silent group. */
  public long heldAgoMs() {
    long nowMs = loop.nowMs();
    boolean holds =
        queues.stream().anyMatch(one -> one.owesAnswers() && one.hasStalled(nowMs, LONG_HELD_MS));
    return holds ? 0 : nowMs - longHeldMs;
  }

  private GroupQueue queueOf(String source) {
    return queues.get(layout.groupOf(layout.rowStartOf(source)));
  }

  /**
   * @param asking a request that nobody can be listening to yet
   */
  private void serve(GroupQueue queue, @Nullable Credit asking) {
    for (Credit next; (next = queue.next()) != null; ) {
      if (!hasMemoryFor(queue)) {
        shortOfMemory.add(queue);
        return;
      }
      Credit credit = next;
      grant(credit);
      if (credit.equals(asking)) {
        credit.granted().complete(credit);
      } else {
        outcomes.add(() -> credit.granted().complete(credit));
      }
    }
  }

  /** So groups that have stalled leave room for the others. */
  private boolean hasMemoryFor(GroupQueue queue) {
    return queue.heldBytes() < capacity.nodeBytes() - heldBytes;
  }

  private void grant(Credit credit) {
    leaveBuffer(credit);
    credit.state = State.GRANTED;
    credit.grantedMs = loop.nowMs();
    hold(credit, Math.max(LEAST_BYTES, credit.claim.bytes()));
  }

  private void hold(Credit credit, long bytes) {
    heldBytes += bytes - credit.bytes;
    credit.queue.hold(credit, bytes);
    checkState(heldBytes >= 0, "credit was given back twice");
  }

  /** Hands on what the request no longer holds. */
  private void shrink(Credit credit, long bytes) {
    hold(credit, bytes);
    if (!shortOfMemory.isEmpty()) {
      List<GroupQueue> inTurn = List.copyOf(shortOfMemory);
      shortOfMemory.clear();
      inTurn.forEach(queue -> serve(queue, null));
    }
    serve(credit.queue, null);
  }

  /** If too much waits in memory, the last request of the sender with the most is refused. */
  private void makeRoomToWait(Credit credit) {
    String token = credit.claim.token();
    String source = credit.claim.source();
    while (credit.bufferedBytes > 0
        && credit.state == State.WAITING
        && buffered.total() > Math.max(capacity.bufferedBytes(), credit.bufferedBytes)) {
      Optional<FairShare.Sender> heavier = buffered.heavierThan(token, source, 0);
      refuse(
          heavier
              .map(it -> queueOf(it.source()).lastBuffered(it.token(), it.source()))
              .orElse(credit));
    }
  }

  private void refuse(Credit credit) {
    Refusal refusal = Refusal.overloaded("more is sent at once than the cluster can save");
    outcomes.add(() -> noteFailure(credit.claim, -1, refusal));
    refuse(credit, refusal);
  }

  private void refuse(Credit credit, Refusal refusal) {
    leaveLine(credit);
    outcomes.add(() -> credit.granted().completeExceptionally(refusal));
  }

  private void leaveLine(Credit credit) {
    leaveBuffer(credit);
    credit.queue.dequeue(credit);
    credit.state = State.ENDED;
  }

  private void leaveBuffer(Credit credit) {
    buffered.add(credit.claim.token(), credit.claim.source(), -credit.bufferedBytes);
  }

  void resize(Credit credit, long bytes) {
    synchronized (this) {
      if (credit.state == State.GRANTED) {
        shrink(credit, Math.max(LEAST_BYTES, bytes));
      }
    }
    tellOutcomes();
  }

  synchronized void cover(Credit credit, long bytes, int events) {
    if (credit.state != State.GRANTED) {
      throw Refusal.unavailable("the request was given up");
    }
    if (bytes > credit.bytes) {
      if (heldBytes - credit.bytes >= capacity.nodeBytes()) {
        throw Refusal.overloaded("this node has too much to save");
      }
      hold(credit, bytes);
    }
    checkState(!credit.sent, "a credit covers one request");
    credit.sent = true;
    credit.events = events;
    credit.queue.noteSent(loop.nowMs());
  }

  void answered(Credit credit, @Nullable Throwable failure) {
    synchronized (this) {
      if (credit.state != State.GRANTED) {
        return;
      }
      if (failure != null) {
        long events = credit.sent ? credit.events : -1;
        outcomes.add(() -> noteFailure(credit.claim, events, failure));
      } else if (loop.nowMs() - credit.askedMs > GIVEN_UP_MS) {
        outcomes.add(() -> windows.noteRefused(credit.claim, 0));
      }
      endAnnouncement(credit, failure);
      long penaltyMs = credit.sent ? noteAnswer(credit, failure) : 0;
      if (penaltyMs >= LEAST_PENALTY_MS) {
        credit.state = State.PENALIZED;
        loop.schedule(penaltyMs, () -> endPenalty(credit));
      } else {
        end(credit);
      }
    }
    tellOutcomes();
  }

  /** Returns how long it keeps its credit, so that a flood of refused batches costs little. */
  private long noteAnswer(Credit credit, @Nullable Throwable failure) {
    long nowMs = loop.nowMs();
    Refusal refusal = failure != null && Loop.cause(failure) instanceof Refusal it ? it : null;
    boolean byGroup =
        failure == null || (refusal != null && refusal.status() != Refusal.UNAVAILABLE);
    if (credit.queue.hasStalled(nowMs, LONG_HELD_MS)) {
      longHeldMs = nowMs;
    }
    credit.queue.noteAnswer(byGroup, nowMs);
    boolean overloaded = refusal != null && refusal.reason() == Reason.OVERLOADED;
    // A group that is away has no pace, and needs all its credit when it is back.
    if (failure == null || overloaded) {
      credit.queue.adjustLimit(credit, overloaded, nowMs);
    }
    return refusal != null && byGroup ? credit.events * REFUSAL_NANOS_PER_EVENT / 1_000_000 : 0;
  }

  private void endPenalty(Credit credit) {
    synchronized (this) {
      end(credit);
    }
    tellOutcomes();
  }

  private void end(Credit credit) {
    credit.state = State.ENDED;
    shrink(credit, 0);
  }

  void cancel(Credit credit) {
    synchronized (this) {
      if (credit.state == State.WAITING) {
        leaveLine(credit);
        outcomes.add(() -> windows.noteRefused(credit.claim, 0));
        endAnnouncement(credit, null);
      } else if (credit.state == State.GRANTED && !credit.sent) {
        end(credit);
        endAnnouncement(credit, null);
      }
    }
    tellOutcomes();
  }

  private void tellOutcomes() {
    while (!outcomes.isEmpty() && telling.compareAndSet(false, true)) {
      try {
        for (Runnable outcome; (outcome = outcomes.poll()) != null; ) {
          outcome.run();
        }
      } finally {
        telling.set(false);
      }
    }
  }

  private void startTicking() {
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_MS, this::tick);
    }
  }

  /** Refuses what has waited too long, and tells the groups that their senders are held. */
  private void tick() {
    List<BatchId> sample = new ArrayList<>();
    synchronized (this) {
      ticking = false;
      ticks++;
      for (GroupQueue queue : queues) {
        if (queue.waiting() > 0) {
          review(queue, sample);
          startTicking();
        }
      }
    }
    tellOutcomes();
    for (BatchId batch : sample) {
      int rowStart = layout.rowStartOf(batch.source());
      int last = layout.groupOf(rowStart + layout.columns() - 1);
      for (int group = layout.groupOf(rowStart); group <= last; group++) {
        windows.noteHeld(group, batch);
      }
    }
  }

  private void review(GroupQueue queue, List<BatchId> sample) {
    long nowMs = loop.nowMs();
    List<Credit> held = queue.waits.namedBy(nowMs - HELD_MS);
    // It starts elsewhere each time, since another node's group hears of only the first.
    int count = Math.min(SAMPLE_SIZE, held.size());
    for (int i = 0; i < count; i++) {
      Credit credit = held.get(Math.floorMod(ticks + i * held.size() / count, held.size()));
      sample.add(requireNonNull(credit.claim.id()));
    }
    if (queue.waits.hasAnyFromBefore(nowMs - LONG_HELD_MS)) {
      longHeldMs = nowMs;
    }
    for (Credit overdue; (overdue = queue.waits.overdueAt(nowMs)) != null; ) {
      refuse(overdue);
    }
  }
}
