package dev.magpie.client;

import dev.magpie.client.Host.Link;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Sends one session's batches until each is settled. It runs on its {@link Host}'s thread, and has
 * no clock or socket of its own.
 *
 * <p>Retries are paid for by receipts. A cluster that refuses gets one retry in each pause, however
 * many batches wait; once it saves again, each receipt releases several more.
 *
 * <p>Each batch is stamped with the cluster's time, as the last greeting gave it, and keeps that
 * stamp in every try. A group that may have forgotten a batch with such a stamp refuses it, so no
 * delay, here or on the way, can have a batch counted twice. A wrong stamp can only cause a
 * refusal.
 */
final class Sender implements Host.Guest {
  /** A node repeats receipts for this many of a session's sequences. */
  static final int MAX_UNSETTLED = 1024;

  private static final int RETRIES_PER_LINK = 16;
  private static final int RETRIES_PER_RECEIPT = 4;
  // A node that leaves one batch unsettled for this long is left, even if it saves others.
  private static final long STUCK_MS = 20_000;
  // A wake-up that is later than this shows that the process stood still.
  private static final long LATE_MS = 50;
  private static final long QUIET_MS = 3_000;
  private static final long NEVER = Long.MAX_VALUE;

  private record Flush(long position, CompletableFuture<ClientStats> done) {}

  private final Settings settings;
  private final Host host;
  private final Outbox outbox;
  private final Patience patience;
  private final Rhythm rhythm;
  private final Watermark watermark = new Watermark();
  private final Route route;
  private final TreeMap<Long, SentBatch> unsettled = new TreeMap<>();
  // The unsettled batches for which the current link owes no reply.
  private final Deque<SentBatch> waiting = new ArrayDeque<>();
  private final List<Flush> flushes = new ArrayList<>();
  private final AtomicLong retries = new AtomicLong();
  private final AtomicLong links = new AtomicLong();

  private long nextSequence;
  private long highestSaved = -1;
  private long linkedAtMs;
  private long clusterTimeAtLinkMs = Batch.NO_STAMP;
  private long sentMarkMs;
  private long progressAtMs;
  private long cutAtMs;
  private long retryAtMs = NEVER;
  private long wakeAtMs = NEVER;
  // While no batch can be sent, events gather in fewer and larger ones.
  private boolean cutDue;
  private boolean overloaded;
  private boolean stopped;

  Sender(Settings settings, Host host, Outbox outbox, RandomGenerator random) {
    this.settings = settings;
    this.host = host;
    this.outbox = outbox;
    patience = new Patience(settings.minTimeoutMs(), random);
    rhythm = new Rhythm(settings.batchIntervalMs(), random);
    sentMarkMs = host.wallClockMs();
    NodeBook nodes = new NodeBook(settings.urls(), random);
    route = new Route(url -> host.connect(url, this), nodes, patience, random, settings.discover());
  }

  /** Safe from any thread. */
  ClientStats stats() {
    return outbox.stats(retries.get(), Math.max(0, links.get() - 1));
  }

  /** Safe from any thread. */
  Optional<String> node() {
    return Optional.ofNullable(route.current()).map(Link::url);
  }

  /** Completes the future once every event before this position is settled. */
  void flush(long position, CompletableFuture<ClientStats> done) {
    flushes.add(new Flush(position, done));
    cutDue = true;
    advance();
    completeFlushes();
  }

  /** An event of a window that has ended is in the outbox. */
  void straggled() {
    cutAtMs = Math.min(cutAtMs, rhythm.stragglerCutMs(host.nowMs(), host.wallClockMs()));
    advance();
  }

  /** Gives up on whatever is not settled. */
  void stop() {
    stopped = true;
    route.close();
    for (SentBatch batch : List.copyOf(unsettled.values())) {
      settle(batch, new Outcome.Unknown("the client closed before an answer came"));
    }
    long unsent = outbox.dropRest();
    if (unsent > 0) {
      Warnings.DROPPED.warn("{} closed with {} events unsent", settings.source(), unsent);
    }
    completeFlushes();
  }

  @Override
  public void wake() {
    long nowMs = host.nowMs();
    long lateMs = nowMs - wakeAtMs;
    if (lateMs > LATE_MS) {
      // Replies may lie unread in the socket.
      progressAtMs = Math.max(progressAtMs, Math.min(nowMs, progressAtMs + lateMs));
      route.excuse(lateMs);
    }
    wakeAtMs = NEVER;
    advance();
  }

  @Override
  public void replied(Link link, Reply reply) {
    if (stopped) {
      return;
    }
    long nowMs = host.nowMs();
    if (reply instanceof Reply.Saved saved) {
      saved(link, saved, nowMs);
    } else if (reply instanceof Reply.Refused refused) {
      refused(link, refused, nowMs);
    } else if (reply instanceof Reply.Greeting greeting && route.greeted(link, greeting, nowMs)) {
      moved(greeting, nowMs);
    }
    advance();
  }

  @Override
  public void broke(Link link, String reason) {
    warnIfDelayed(link.url() + ": " + reason, host.nowMs());
    route.broke(link, reason, host.nowMs());
    advance();
  }

  /** Does whatever is due, and sets the timer. */
  void advance() {
    long nowMs = host.nowMs();
    // A timer that is overdue fires next, and must first excuse the delay.
    if (stopped || nowMs - wakeAtMs > LATE_MS) {
      return;
    }
    if (nowMs >= cutAtMs) {
      cutDue |= rhythm.shouldCut(nowMs, host.wallClockMs(), waitedMs(nowMs));
      cutAtMs = rhythm.nextCutMs(nowMs, host.wallClockMs());
    }
    if (nowMs >= retryAtMs) {
      retryAtMs = NEVER;
      retry(1, nowMs);
    }
    sendNew(nowMs);
    if (nowMs >= stallAtMs()) {
      warnIfDelayed(node().orElse("the node") + " gave no receipt", nowMs);
      route.stalled(nowMs);
    }
    long dueMs =
        Math.min(Math.min(cutAtMs, retryAtMs), Math.min(stallAtMs(), route.advance(nowMs)));
    if (dueMs < wakeAtMs) {
      wakeAtMs = dueMs;
      host.wakeAt(dueMs, this);
    }
  }

  /** For a receipt. A batch that others have overtaken says nothing about the cluster's pace. */
  private long waitedMs(long nowMs) {
    Map.Entry<Long, SentBatch> oldest = unsettled.higherEntry(highestSaved);
    return oldest == null ? 0 : nowMs - oldest.getValue().firstSentMs;
  }

  private long stallAtMs() {
    if (unsettled.isEmpty() || route.searching()) {
      return NEVER;
    }
    return Math.min(progressAtMs + patience.timeoutMs(), stuckAtMs());
  }

  private long stuckAtMs() {
    return unsettled.isEmpty()
        ? NEVER
        : Math.max(linkedAtMs, unsettled.firstEntry().getValue().firstSentMs) + STUCK_MS;
  }

  private void moved(Reply.Greeting greeting, long nowMs) {
    links.incrementAndGet();
    rhythm.learnWindow(greeting.windowMs());
    cutAtMs = Math.min(cutAtMs, rhythm.nextCutMs(nowMs, host.wallClockMs()));
    linkedAtMs = nowMs;
    clusterTimeAtLinkMs = greeting.timeMs();
    progressAtMs = nowMs;
    overloaded = false;
    if (unsettled.isEmpty()) {
      patience.calm();
    }
    waiting.clear();
    waiting.addAll(unsettled.values());
    // After more than a takeover, the nodes need their time for recovering, not for refusing.
    retry(waitedMs(nowMs) > QUIET_MS ? 1 : RETRIES_PER_LINK, nowMs);
  }

  private void saved(Link link, Reply.Saved reply, long nowMs) {
    SentBatch batch = unsettled.get(reply.sequence());
    boolean current = link.equals(route.current());
    if (batch != null) {
      if (reply.receipt().saved() != batch.size()) {
        route.broke(link, "a receipt does not fit its batch", nowMs);
        return;
      }
      patience.answeredAfter(nowMs - (current ? batch.lastSentMs : batch.firstSentMs));
      highestSaved = Math.max(highestSaved, reply.sequence());
      settle(batch, new Outcome.Saved(reply.receipt()));
    }
    progressAtMs = nowMs;
    if (current) {
      if (nowMs < stuckAtMs()) {
        route.confirmed();
      }
      route.hinted(reply.betterNode(), nowMs);
      retry(overloaded ? RETRIES_PER_RECEIPT / 2 : RETRIES_PER_RECEIPT, nowMs);
    }
  }

  private void refused(Link link, Reply.Refused reply, long nowMs) {
    Refusal refusal = reply.refusal();
    if (reply.sequence() == Frames.NO_SEQUENCE) {
      broke(link, refusal.detail());
      return;
    }
    SentBatch batch = unsettled.get(reply.sequence());
    if (batch == null || !link.equals(route.current())) {
      return;
    }
    route.hinted(reply.betterNode(), nowMs);
    if (!refusal.retryable()) {
      progressAtMs = nowMs;
      settle(batch, outcomeOf(batch, refusal));
      if (Batch.STAMP.equals(refusal.field()) && batch.firstSentMs >= linkedAtMs) {
        // This process has lost track of the cluster's time, and a new greeting will give it.
        broke(link, refusal.detail());
      }
      return;
    }
    warnIfDelayed(link.url() + ": " + refusal.detail(), nowMs);
    waiting.add(batch);
    boolean busy = refusal.status() == Refusal.OVERLOADED;
    overloaded |= busy;
    scheduleRetry(nowMs);
    if (busy) {
      // The node works, and moving would only add to the load.
      progressAtMs = retryAtMs;
    }
  }

  private static Outcome outcomeOf(SentBatch batch, Refusal refusal) {
    // A node withdraws a batch before it calls it too large, which settles every attempt.
    if (refusal.status() == Refusal.TOO_LARGE && batch.size() > 1) {
      return new Outcome.Split(refusal);
    }
    // Any other refusal speaks for one attempt. Another may have been saved, so to send those
    // events under a new sequence could count them twice.
    if (refusal.status() == Refusal.TOO_OLD || batch.attempts > 1) {
      return new Outcome.Unknown(refusal.detail());
    }
    boolean oneRegionMayBeBad =
        refusal.status() == Refusal.INVALID && batch.decode().regions().size() > 1;
    return oneRegionMayBeBad ? new Outcome.Split(refusal) : new Outcome.Refused(refusal);
  }

  private void sendNew(long nowMs) {
    Link link = route.current();
    while (link != null && !overloaded && nextSequence - settledBelow() < MAX_UNSETTLED) {
      if (cutDue) {
        cutDue = false;
        cut(nowMs);
      }
      if (!outbox.hasReady() && !owesWatermark()) {
        return;
      }
      BatchId id = new BatchId(settings.source(), settings.session(), nextSequence);
      SentBatch batch = outbox.take(id, settledBelow(), stampAt(nowMs), watermarkMs());
      sentMarkMs = batch.watermarkMs;
      if (unsettled.isEmpty()) {
        progressAtMs = nowMs;
      }
      unsettled.put(nextSequence++, batch);
      batch.firstSentMs = nowMs;
      tell(batch, () -> settings.listener().sending(batch));
      send(link, batch, nowMs);
    }
  }

  private void cut(long nowMs) {
    long wallClockMs = host.wallClockMs();
    watermark.noteCut(nowMs, wallClockMs, outbox.cut(rhythm.stragglersBeforeMs(wallClockMs)));
    if (watermark.ms() < rhythm.stragglersBeforeMs(wallClockMs)) {
      // The result of the window that has ended waits for the watermark.
      cutAtMs = Math.min(cutAtMs, rhythm.stragglerCutMs(nowMs, wallClockMs));
    }
  }

  /** A client that closes says so, and no window waits for it again. */
  private long watermarkMs() {
    return outbox.isClosed() && nextSequence > 0 ? Long.MAX_VALUE : watermark.ms();
  }

  /** Whether the cluster has yet to hear that a window is done. Version 0.2 does not want to. */
  private boolean owesWatermark() {
    return clusterTimeAtLinkMs != Batch.NO_STAMP
        && rhythm.windowEndsBetween(sentMarkMs, outbox.limit(watermarkMs()));
  }

  private long stampAt(long nowMs) {
    return clusterTimeAtLinkMs == Batch.NO_STAMP
        ? Batch.NO_STAMP
        : clusterTimeAtLinkMs + (nowMs - linkedAtMs);
  }

  private long settledBelow() {
    return unsettled.isEmpty() ? nextSequence : unsettled.firstKey();
  }

  private void retry(int most, long nowMs) {
    Link link = route.current();
    if (link != null) {
      for (int i = 0; i < most && !waiting.isEmpty(); i++) {
        retries.incrementAndGet();
        send(link, waiting.remove(), nowMs);
      }
      scheduleRetry(nowMs);
    }
  }

  private void scheduleRetry(long nowMs) {
    if (retryAtMs == NEVER && !waiting.isEmpty()) {
      retryAtMs = nowMs + (overloaded ? patience.overloadPauseMs(nowMs) : patience.pauseMs(nowMs));
    }
  }

  private static void send(Link link, SentBatch batch, long nowMs) {
    batch.attempts++;
    batch.lastSentMs = nowMs;
    link.send(batch.bytes());
  }

  private void settle(SentBatch batch, Outcome outcome) {
    unsettled.remove(batch.id().sequence());
    batch.settledMs = host.nowMs();
    waiting.remove(batch);
    overloaded &= !waiting.isEmpty();
    outbox.settle(batch, outcome);
    if (batch.size() > 0
        && (outcome instanceof Outcome.Refused || outcome instanceof Outcome.Unknown)) {
      Warnings.UNSAVED.warn("{} events of {}: {}", batch.size(), settings.source(), outcome);
    }
    tell(batch, () -> settings.listener().settled(batch, outcome));
    completeFlushes();
  }

  private void completeFlushes() {
    if (flushes.isEmpty()) {
      return;
    }
    long settledBelow = outbox.takenBelow();
    for (SentBatch batch : unsettled.values()) {
      settledBelow = Math.min(settledBelow, batch.position);
    }
    for (Flush flush : List.copyOf(flushes)) {
      if (flush.position <= settledBelow) {
        flushes.remove(flush);
        flush.done.complete(stats());
      }
    }
  }

  /** A takeover passes without a word, and a longer wait says why. */
  private void warnIfDelayed(String reason, long nowMs) {
    if (patience.troubledMs(nowMs) > QUIET_MS) {
      Warnings.DELAYED.warn("{} holds its events and keeps trying. {}", settings.source(), reason);
    }
  }

  /** A batch that only carries a watermark is none of the listener's business. */
  private void tell(SentBatch batch, Runnable listener) {
    if (batch.size() == 0) {
      return;
    }
    try {
      listener.run();
    } catch (RuntimeException failure) {
      Warnings.LISTENER.warn("the batch listener of {} failed", settings.source(), failure);
    }
  }
}
