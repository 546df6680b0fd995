package dev.magpie.lab.load;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.load.Punctuality.SenderClock;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of load, from the first connection to the last receipt. Interrupting it abandons it. */
public final class Load {
  private static final Duration LAST_RECEIPTS = Duration.ofSeconds(60);
  private static final long PROGRESS_MS = 5_000;
  // Time for a file's first rows to be read before the first is due.
  private static final long LEAD_MS = 100;

  private final Layout layout;
  private final AckTimes times;
  private final SourceClients fleet;
  private final Consumer<String> progress;
  private long startMs;
  private long reportedMs;
  private long reportedSaved;

  private Load(Target target, int sources, Duration batchInterval, Consumer<String> progress) {
    layout = target.settings().layout();
    times = new AckTimes(batchInterval);
    fleet =
        new SourceClients(target.ingestUrls(), target.clusterId(), sources, batchInterval, times);
    this.progress = progress;
  }

  /**
   * Sends generated events, and times their receipts after the warm-up. {@code progress} gets a
   * line every few seconds.
   */
  public static LoadReport run(
      Target target, LoadPlan plan, long warmupMs, long durationMs, Consumer<String> progress)
      throws InterruptedException {
    Load load =
        new Load(
            target, plan.mix().sources() / plan.part().count(), plan.batchInterval(), progress);
    try (SourceClients fleet = load.fleet;
        Pacer pacer = new Pacer(plan, fleet, load.layout.windowMs())) {
      long startMs = load.begin(System.currentTimeMillis() / Pacer.TICK_MS * Pacer.TICK_MS);
      load.times.limitTo(startMs + warmupMs, Long.MAX_VALUE);
      pacer.start(startMs, startMs + durationMs);
      while (!pacer.awaitEnd(PROGRESS_MS / 10)) {
        load.reportIfDue();
      }
      return load.finish(plan.seed(), null, durationMs, pacer.generated(), pacer.takeLagMs());
    }
  }

  /**
   * Sends a file's events at their own pace, moved by whole windows so that the earliest is due as
   * soon as possible. If any row is bad, nothing is sent.
   */
  public static LoadReport send(
      Target target, Path csv, Part part, Duration batchInterval, Consumer<String> progress)
      throws IOException, InterruptedException {
    try (EventFile file = EventFile.survey(csv, part, progress)) {
      Load load = new Load(target, file.shares().size(), batchInterval, progress);
      try (SourceClients fleet = load.fleet) {
        Map<String, MagpieClient> clients = new HashMap<>();
        AtomicLong recordedUntilMs = new AtomicLong(Long.MAX_VALUE);
        for (Map.Entry<String, Double> source : file.shares().entrySet()) {
          clients.put(
              source.getKey(),
              fleet.add(
                  source.getKey(),
                  source.getValue(),
                  new SenderClock(0, 0, 0),
                  recordedUntilMs::get));
        }
        fleet.awaitConnected();
        return load.play(file, clients, recordedUntilMs);
      }
    }
  }

  private LoadReport play(
      EventFile file, Map<String, MagpieClient> clients, AtomicLong recordedUntilMs)
      throws InterruptedException {
    long behindMs = System.currentTimeMillis() + LEAD_MS - file.earliestMs();
    long shiftMs = layout.endOf(layout.windowOf(behindMs - 1));
    begin(file.earliestMs() + shiftMs);
    long events = 0;
    long lagMs = 0;
    for (Row row = file.next(); row != null; row = file.next(), events++) {
      Event event = row.event();
      long timeMs = event.timeMs() + shiftMs;
      recordedUntilMs.set(timeMs);
      lagMs = Math.max(lagMs, WallClock.sleepUntil(timeMs));
      Objects.requireNonNull(clients.get(row.source()), "the file changed while it was sent")
          .record(
              new Event(
                  timeMs,
                  event.merchant(),
                  event.region(),
                  event.latencyUs(),
                  event.failed(),
                  event.labels(),
                  event.amount(),
                  event.unit()));
      reportIfDue();
    }
    recordedUntilMs.set(Long.MAX_VALUE);
    return finish(null, shiftMs, file.latestMs() - file.earliestMs() + 1, events, lagMs);
  }

  private long begin(long atMs) {
    startMs = atMs;
    reportedMs = atMs;
    progress.accept(fleet.size() + " sources start in window " + layout.windowOf(atMs));
    return atMs;
  }

  private void reportIfDue() {
    long nowMs = System.currentTimeMillis();
    if (nowMs - reportedMs < PROGRESS_MS) {
      return;
    }
    ClientStats stats = fleet.stats();
    progress.accept(
        String.format(
            Locale.ROOT,
            "%4d s: %,d saved/s; so far %,d pending, %,d redated, %,d lost, ack p99 %d ms",
            (nowMs - startMs) / 1000,
            (stats.saved() - reportedSaved) * 1000 / (nowMs - reportedMs),
            stats.pending(),
            stats.redated(),
            stats.lost(),
            times.ack().p99()));
    reportedMs = nowMs;
    reportedSaved = stats.saved();
  }

  private LoadReport finish(
      @Nullable Long seed, @Nullable Long shiftMs, long durationMs, long events, long lagMs) {
    ClientStats stats = fleet.finish(LAST_RECEIPTS);
    Pacer.lagProblem(lagMs).ifPresent(progress);
    if (stats.ignored() > 0) {
      progress.accept(
          stats.ignored()
              + " labels and amounts were left out, since the cluster's upgrade is not finalized");
    }
    long tookMs = Math.max(durationMs, System.currentTimeMillis() - startMs);
    return new LoadReport(
        stats.saved() == events,
        seed,
        shiftMs,
        fleet.size(),
        layout.windowOf(startMs),
        layout.windowOf(startMs + durationMs - 1),
        events,
        stats.saved(),
        stats.redated(),
        (double) stats.redated() / Math.max(1, stats.saved()),
        stats.dropped() + stats.invalid(),
        stats.refused(),
        stats.unknown(),
        stats.saved() * 1000 / Math.max(1, tookMs),
        times.ack(),
        times.eventToAck(),
        lagMs,
        stats.retries(),
        stats.moves());
  }
}
