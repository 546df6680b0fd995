package dev.magpie.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Sender} does beyond its own work if it has a {@link Spool}. It is on its thread.
 */
final class Spooler {
  /** So few are sent before a receipt tells whether their windows are still open. */
  private static final int MAX_NAMED_IN_FLIGHT = 4;

  /** Live events wait no longer for the disk. */
  private static final long NAMING_MS = 1_000;

  /** While a live batch waits longer than this, the backlog waits too. */
  private static final long WELL_MS = 1_000;

  /** A closing client waits this long for the next receipt before it relies on its files. */
  private static final long CLOSING_MS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Spool spool;
  private final Settings settings;
  private final Outbox outbox;
  private final Sequences sequences;
  private final BacklogSender backlog;
  // The unsettled batches that had a file before they had a number.
  private final List<SentBatch> named = new ArrayList<>(MAX_NAMED_IN_FLIGHT);
  private @Nullable CompletableFuture<?> naming;
  private long namedByMs = NEVER;
  private long closingSinceMs = NEVER;
  private long answeredAtMs = Long.MIN_VALUE;
  private boolean hadLink;
  private boolean stopped;

  Spooler(
      Spool spool,
      Settings settings,
      Host host,
      Outbox outbox,
      Sequences sequences,
      RandomGenerator random) {
    this.spool = spool;
    this.settings = settings;
    this.outbox = outbox;
    this.sequences = sequences;
    backlog = new BacklogSender(spool, settings, host, random);
    spool.noteFlowsUntil(host.nowMs() + WELL_MS);
  }

  void learn(Reply.Greeting greeting) {
    spool.learnCluster(greeting.clusterId());
    backlog.learnCluster(greeting.clusterId());
    if (greeting.form() >= Batch.CODED_FORM) {
      sequences.closeGapsPromptly();
    }
  }

  /** It is always the last that was numbered. */
  private @Nullable SentBatch awaitingName() {
    SentBatch last = sequences.unsettled(sequences.next() - 1);
    return last != null && last.awaitsName ? last : null;
  }

  /** Whether another batch may be numbered. */
  boolean hasRoom() {
    return awaitingName() == null
        && named.size() < MAX_NAMED_IN_FLIGHT
        && outbox.hasRoomToTake()
        && !needsNewSession();
  }

  /** For a batch that has just been numbered. False if it must wait for {@link #takeNamed}. */
  boolean admit(SentBatch batch, long nowMs) {
    if (batch.awaitsName) {
      namedByMs = nowMs + NAMING_MS;
      naming = spool.name(batch);
    } else if (batch.size() > 0) {
      spool.noteSent(batch);
    }
    return !batch.awaitsName;
  }

  /**
   * The batch that may now be sent, if any. If the disk has failed it, it is left to its file, and
   * so are the others that have one. Those that have none yet do without.
   */
  @Nullable SentBatch takeNamed(long nowMs, Runnable whenLeft) {
    SentBatch batch = awaitingName();
    if (batch == null || (naming != null && !naming.isDone() && nowMs < namedByMs)) {
      return null;
    }
    boolean isNamed = naming != null && naming.isDone() && !naming.isCompletedExceptionally();
    if (!isNamed) {
      requireNonNull(batch.copy).doWithout();
      outbox.doWithoutUnwritten();
    }
    boolean mayGo = isNamed || !DiskCopy.exists(batch.copy);
    if (mayGo) {
      spool.noteSent(batch);
      named.add(batch);
      batch.awaitsName = false;
    } else {
      sequences.leaveToFile(batch);
      spool.unname(batch.id().sequence());
      whenLeft.run();
      outbox.evict(copy -> true);
    }
    naming = null;
    namedByMs = NEVER;
    return mayGo ? batch : null;
  }

  void settle(SentBatch batch, Outcome outcome, long nowMs) {
    answeredAtMs = batch.size() > 0 ? nowMs : answeredAtMs;
    spool.noteAnswered(batch);
    if (batch.copy != null) {
      batch.copy.doWithout();
    }
    DiskCopy copy = DiskCopy.exists(batch.copy) ? batch.copy : null;
    List<Draft> parts = sequences.settle(batch, outcome);
    named.remove(batch);
    if (copy != null) {
      spool.settle(batch.id().sequence(), copy, parts);
    }
    if (outcome instanceof Outcome.Saved saved
        && batch.size() > 0
        && saved.receipt().redated().size() == batch.size()) {
      // Their windows have closed, so they have no reason to go before the live events.
      outbox.evict(other -> !other.isRecent());
    }
  }

  /** No batch may call this number settled, or a higher one. */
  long firstUnsettled() {
    return spool.firstNumberOnDisk();
  }

  /**
   * Whether the disk has kept that number for so long that this session must not go on, or the
   * cluster would forget it.
   */
  boolean needsNewSession() {
    return sequences.next() - spool.firstNumberOnDisk() >= Sequences.MAX_UNSETTLED / 2;
  }

  /** Returns its name. Its numbers go on from the last one's. */
  String beginSession() {
    String session = BatchId.SPOOLING + MagpieClient.randomName();
    spool.forgetNumbers();
    return session;
  }

  /** Whether no retry can come, from this client or the next. */
  boolean mayLeave() {
    return !outbox.hasPending() && spool.firstNumberOnDisk() == Long.MAX_VALUE;
  }

  /** A flush waits for the events from this position on, unless the disk keeps them from going. */
  long firstInBacklog() {
    return spool.isStuck() || backlog.lacksDisk() ? Long.MAX_VALUE : spool.counts.firstInBacklog();
  }

  /** Whether a client that is closing need not wait for receipts any longer. */
  boolean isDoneClosing(long nowMs) {
    if (closingSinceMs == NEVER && outbox.isClosed()) {
      closingSinceMs = nowMs;
      backlog.hurry();
    }
    return nowMs >= givesUpAtMs() && outbox.hasPending() && outbox.stats(0, 0).pending() == 0;
  }

  private long givesUpAtMs() {
    return closingSinceMs == NEVER ? NEVER : Math.max(closingSinceMs, answeredAtMs) + CLOSING_MS;
  }

  /**
   * Until when a client that is closing stays for the backlog. Its own files get time while
   * receipts come, and those of others a short turn.
   */
  long staysUntilMs() {
    if (closingSinceMs == NEVER || backlog.failedAtMs() >= closingSinceMs) {
      return Long.MIN_VALUE;
    }
    if (firstInBacklog() != Long.MAX_VALUE) {
      return Math.max(givesUpAtMs(), backlog.dueAtMs() + CLOSING_MS);
    }
    boolean hasWork = spool.mayAdoptMore() || spool.counts.hasBacklog();
    return hasWork ? closingSinceMs + CLOSING_MS : Long.MIN_VALUE;
  }

  /** Lets the backlog go on if the live session is well. Returns when to call again. */
  long advance(@Nullable Link live, long nowMs) {
    long waitedMs = sequences.waitedMs(nowMs);
    hadLink |= live != null;
    if (hadLink) {
      spool.noteFlowsUntil(live == null ? nowMs : nowMs + WELL_MS - waitedMs);
    }
    boolean isWell = waitedMs < WELL_MS && !spool.counts.hasCopies();
    long dueMs = backlog.advance(live == null ? null : live.url(), isWell, nowMs);
    return Math.min(Math.min(dueMs, namedByMs), nowMs < givesUpAtMs() ? givesUpAtMs() : NEVER);
  }

  void restart() {
    backlog.disconnect();
  }

  /** Leaves all that is unsettled to the disk. The accounts are closed on the spool's thread. */
  void stop(Runnable closeAccounts) {
    if (stopped) {
      return;
    }
    backlog.stop();
    SentBatch unsent = awaitingName();
    if (unsent != null) {
      sequences.leaveToFile(unsent);
    }
    for (SentBatch batch : sequences.unsettled()) {
      settings.tell(batch, BacklogSender.LEFT_ON_DISK);
    }
    CompletableFuture<?> closed = spool.close();
    // A disk that hangs holds up no client that has nothing left to write.
    var unused =
        (outbox.hasPending() ? closed : closed.orTimeout(CLOSING_MS, MILLISECONDS))
            .whenComplete((done, failure) -> closeAccounts.run());
    stopped = true;
  }
}
