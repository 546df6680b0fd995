package dev.magpie.client;

import static java.util.Objects.requireNonNull;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Batch;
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

  /** A closing client waits this long for receipts before it relies on its files. */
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
  private long closedByMs = NEVER;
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
  }

  void learn(Reply.Greeting greeting) {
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
    return awaitingName() == null && named.size() < MAX_NAMED_IN_FLIGHT;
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
   * so are the others that have one.
   */
  @Nullable SentBatch takeNamed(long nowMs, Runnable whenLeft) {
    SentBatch batch = awaitingName();
    if (batch == null || (naming != null && !naming.isDone() && nowMs < namedByMs)) {
      return null;
    }
    boolean isNamed = naming != null && naming.isDone() && !naming.isCompletedExceptionally();
    if (isNamed) {
      spool.noteSent(batch);
      named.add(batch);
      batch.awaitsName = false;
    } else {
      sequences.leaveToFile(batch, requireNonNull(batch.copy));
      whenLeft.run();
      outbox.evict(copy -> true);
    }
    naming = null;
    namedByMs = NEVER;
    return isNamed ? batch : null;
  }

  void settle(SentBatch batch, Outcome outcome) {
    spool.noteAnswered(batch);
    List<Draft> parts = sequences.settle(batch, outcome);
    named.remove(batch);
    if (batch.copy != null) {
      spool.settle(batch.copy, parts);
    }
    if (outcome instanceof Outcome.Saved saved
        && batch.size() > 0
        && saved.receipt().redated().size() == batch.size()) {
      // Their windows have closed, so they have no reason to go before the live events.
      outbox.evict(copy -> !copy.isRecent());
    }
  }

  /** Whether a client that is closing need not wait for receipts any longer. */
  boolean isDoneClosing(long nowMs) {
    if (closedByMs == NEVER && outbox.isClosed()) {
      closedByMs = nowMs + CLOSING_MS;
    }
    return nowMs >= closedByMs && outbox.hasPending() && outbox.stats(0, 0).pending() == 0;
  }

  /** Lets the backlog go on if the live session is well. Returns when to call again. */
  long advance(@Nullable Link live, long nowMs) {
    boolean isWell = sequences.waitedMs(nowMs) < WELL_MS && !spool.counts.hasCopies();
    long dueMs = backlog.advance(live == null ? null : live.url(), isWell, nowMs);
    return Math.min(Math.min(dueMs, namedByMs), nowMs < closedByMs ? closedByMs : NEVER);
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
      sequences.leaveToFile(unsent, requireNonNull(unsent.copy));
    }
    for (SentBatch batch : sequences.unsettled()) {
      settings.tell(batch, BacklogSender.LEFT_ON_DISK);
    }
    spool.close(closeAccounts);
    stopped = true;
  }
}
