package dev.magpie.client;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link SpoolBacklog}, one batch at a time, over a connection of its own to the node that
 * takes the live events. It pauses after each answer, and longer if the answer was slow or asks for
 * it, so a fleet that returns takes only the room that the cluster has to spare. It runs on the
 * {@link Sender}'s thread, and by its timer.
 */
final class BacklogSender implements Host.Guest {
  static final Outcome LEFT_ON_DISK =
      new Outcome.Unknown("the client closed before an answer came, and leaves it to the spool");

  /** It sends nothing within this time of a window's end, so that the close has the processors. */
  private static final long MAX_QUIET_MS = 1_000;

  private static final long MIN_PAUSE_MS = 20;
  private static final int MAX_EVENTS_PER_MS = 20;
  private static final long TROUBLE_PAUSE_MS = 1_000;
  private static final long START_WITHIN_MS = 2_000;
  private static final long SILENCE_MS = 20_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Spool spool;
  private final Settings settings;
  private final Host host;
  private final RandomGenerator random;
  private String clusterId = "";
  private @Nullable Link link;
  private Reply.@Nullable Greeting greeting;
  // A connection serves one session.
  private @Nullable String linkSession;
  private long greetedAtMs;
  private @Nullable CompletableFuture<SpoolBacklog.@Nullable Next> loading;
  private SpoolBacklog.@Nullable Next unsettled;
  private boolean announced;
  // While the link owes a greeting or an answer.
  private long answerByMs = NEVER;
  // It is never, while there is nothing to send or the live session has no link.
  private long resumeAtMs = NEVER;
  private long dueAtMs = Long.MIN_VALUE;
  private long failedAtMs = Long.MIN_VALUE;
  private boolean lacksDisk;
  private boolean isHurried;

  BacklogSender(Spool spool, Settings settings, Host host, RandomGenerator random) {
    this.spool = spool;
    this.settings = settings;
    this.host = host;
    this.random = random;
  }

  void learnCluster(String id) {
    clusterId = id;
  }

  /** A client that is closing cannot wait for a better moment. */
  void hurry() {
    isHurried = true;
    resumeAtMs = NEVER;
  }

  /** When the batch after the last answer is due. */
  long dueAtMs() {
    return dueAtMs;
  }

  long failedAtMs() {
    return failedAtMs;
  }

  /** Whether the disk did not give the last file that it was asked for. */
  boolean lacksDisk() {
    return lacksDisk;
  }

  /**
   * Returns when to call again.
   *
   * @param url of the live session's node, if it has one
   * @param mayGo false while live events wait
   */
  long advance(@Nullable String url, boolean mayGo, long nowMs) {
    if (nowMs >= answerByMs) {
      backOff();
    }
    if (answerByMs != NEVER) {
      return answerByMs;
    }
    if (url == null || !spool.counts.hasBacklog()) {
      disconnect();
      resumeAtMs = NEVER;
      lacksDisk = false;
      return NEVER;
    }
    if (resumeAtMs == NEVER) {
      resumeAtMs = Math.max(dueAtMs, nowMs + (isHurried ? 0 : random.nextLong(START_WITHIN_MS)));
    }
    if (nowMs < resumeAtMs || !mayGo) {
      return mayGo ? resumeAtMs : NEVER;
    }
    if (link == null || greeting == null || !link.url().equals(url)) {
      disconnect();
      link = host.connect(url, this);
      answerByMs = nowMs + SILENCE_MS;
      return answerByMs;
    }
    long clusterMs = greeting.timeMs() + nowMs - greetedAtMs;
    long quietMs = Math.min(MAX_QUIET_MS, greeting.windowMs() / 10);
    long sinceQuietMs = Math.floorMod(clusterMs + quietMs, greeting.windowMs());
    if (sinceQuietMs < 2 * quietMs && !isHurried) {
      resumeAtMs = nowMs + 2 * quietMs - sinceQuietMs + random.nextLong(quietMs);
      return resumeAtMs;
    }
    if (unsettled == null) {
      if (loading == null) {
        loading = spool.nextOfBacklog(clusterMs, greeting.form());
      }
      if (!loading.isDone()) {
        return NEVER;
      }
      unsettled = loading.isCompletedExceptionally() ? null : loading.join();
      lacksDisk = loading.isCompletedExceptionally();
      loading = null;
    }
    if (unsettled == null) {
      resumeAtMs = nowMs + TROUBLE_PAUSE_MS;
      return resumeAtMs;
    }
    String session = unsettled.batch().id().session();
    if (linkSession != null && !linkSession.equals(session)) {
      disconnect();
      return advance(url, true, nowMs);
    }
    linkSession = session;
    send(link, unsettled, nowMs);
    return answerByMs;
  }

  private void send(Link to, SpoolBacklog.Next next, long nowMs) {
    SentBatch batch = next.batch();
    if (!announced) {
      announced = true;
      batch.firstSentMs = nowMs;
      settings.tell(batch, null);
    }
    batch.attempts++;
    batch.lastSentMs = nowMs;
    answerByMs = nowMs + SILENCE_MS;
    to.send(next.frame());
  }

  @Override
  public void replied(Link from, Reply reply) {
    if (!from.equals(link)) {
      return;
    }
    if (reply instanceof Reply.Greeting hello) {
      greeted(hello);
    } else if (reply instanceof Reply.Saved saved && awaits(saved.sequence())) {
      saved(saved);
    } else if (reply instanceof Reply.Refused refused) {
      refused(refused);
    }
    spool.wakeSender();
  }

  private void greeted(Reply.Greeting hello) {
    if (!hello.clusterId().equals(clusterId)) {
      backOff();
      return;
    }
    answerByMs = greeting == null ? NEVER : answerByMs;
    greeting = hello;
    greetedAtMs = host.nowMs();
  }

  private boolean awaits(long sequence) {
    return unsettled != null && unsettled.batch().id().sequence() == sequence;
  }

  private void saved(Reply.Saved reply) {
    if (unsettled == null || reply.receipt().saved() != unsettled.batch().size()) {
      backOff();
    } else {
      settle(unsettled, new Outcome.Saved(reply.receipt()), reply.intervalMs());
    }
  }

  private void refused(Reply.Refused reply) {
    Refusal refusal = reply.refusal();
    SpoolBacklog.Next sent = unsettled;
    if (sent == null
        || reply.sequence() == Frames.NO_SEQUENCE
        || !awaits(reply.sequence())
        || refusal.retryable()
        || refusal.status() == Refusal.FORBIDDEN) {
      backOff();
    } else if (Batch.WITHDRAWN_LIST.equals(refusal.field())) {
      settle(sent, new Outcome.Split(refusal), 0);
    } else {
      settle(sent, Refusals.outcomeOf(sent.batch(), refusal), 0);
      if (Batch.STAMP.equals(refusal.field())) {
        // A new greeting gives the cluster's time.
        backOff();
      }
    }
  }

  private void settle(SpoolBacklog.Next sent, Outcome outcome, long wishedMs) {
    SentBatch batch = sent.batch();
    long nowMs = host.nowMs();
    spool.settleBacklog(sent, outcome);
    unsettled = null;
    announced = false;
    answerByMs = NEVER;
    long pauseMs = Math.max(MIN_PAUSE_MS, batch.size() / MAX_EVENTS_PER_MS);
    resumeAtMs = nowMs + Math.max(Math.max(pauseMs, wishedMs), 2 * (nowMs - batch.lastSentMs));
    dueAtMs = resumeAtMs;
    batch.settledMs = nowMs;
    settings.tell(batch, outcome);
    if (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown) {
      String events = batch.size() + " spooled events of " + settings.source();
      Warnings.UNSAVED.warn("{}: {}", events, outcome);
    }
  }

  @Override
  public void broke(Link from, String reason) {
    if (from.equals(link)) {
      backOff();
      spool.wakeSender();
    }
  }

  @Override
  public void wake() {}

  private void backOff() {
    failedAtMs = host.nowMs();
    disconnect();
    resumeAtMs = host.nowMs() + TROUBLE_PAUSE_MS + random.nextLong(TROUBLE_PAUSE_MS);
  }

  void disconnect() {
    if (link != null) {
      link.close();
    }
    link = null;
    linkSession = null;
    greeting = null;
    answerByMs = NEVER;
  }

  void stop() {
    disconnect();
    if (unsettled != null && announced) {
      announced = false;
      settings.tell(unsettled.batch(), LEFT_ON_DISK);
    }
  }
}
