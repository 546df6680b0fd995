package dev.magpie.lab.torture.record;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Pacer;
import dev.magpie.lab.load.SourceClients;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Loads and reads a cluster, whatever is done to it meanwhile, and writes the record. */
public final class Recorder implements AutoCloseable {
  private static final int SECOND_MS = 1_000;
  private static final int SECONDS_PER_LINE = 5;
  private static final int POLL_MS = 100;
  // As a real client, one is given a few nodes and learns of others.
  private static final int SEED_NODES = 32;

  private final Layout layout;
  private final Notebook notebook;
  private final Receipts receipts;
  private final Readers readers;
  private final Auditor auditor;
  private final SourceClients fleet;
  private final Pacer pacer;
  private final HttpSenders httpSenders;
  private final WrongClocks wrongClocks;
  private final HostileSenders hostileSenders;
  private final Review review;

  /** Returns once the load has begun. */
  public Recorder(Target target, LoadPlan plan, Duties duties, Notebook notebook)
      throws IOException, InterruptedException {
    this.notebook = notebook;
    layout = target.settings().layout();
    long seed = plan.seed() + plan.part().number();
    awaitFirstResult(target);
    receipts = new Receipts(layout, plan.batchInterval(), notebook);
    if (!duties.oddSenders()) {
      receipts.sumAside();
    }
    List<URI> seedNodes = shuffled(target.ingestUrls(), seed).stream().limit(SEED_NODES).toList();
    fleet =
        new SourceClients(
            seedNodes,
            target.clusterId(),
            plan.mix().sources() / plan.part().count(),
            plan.batchInterval(),
            receipts);
    pacer = new Pacer(plan, fleet, layout.windowMs());
    Duties.Span span = duties.span();
    long startMs = span == null ? notebook.nowMs() : awaitStart(span.startMs());
    long firstOpen = span == null ? awaitFirstResult(target) + 1 : layout.windowOf(startMs) - 1;
    notebook.write(new Fact.Began(startMs, target.settings(), plan.part(), plan.seed()));
    List<URI> readerUrls = shuffled(target.readerUrls(), seed);
    readers = new Readers(notebook);
    readers.start(readerUrls, duties.listeners(), plan.part().number() <= 1, plan.seed());
    auditor = new Auditor(layout, readerUrls, plan.part(), duties, firstOpen, notebook);
    auditor.start(readers);
    review = new Review(layout, readerUrls, firstOpen, notebook);
    hostileSenders = new HostileSenders(layout, seedNodes, receipts, notebook);
    Traffic traffic = new Traffic(plan.mix(), plan.seed());
    httpSenders = new HttpSenders(layout, seedNodes, receipts, notebook, traffic, seed);
    wrongClocks = new WrongClocks(layout, seedNodes, plan.batchInterval(), receipts, notebook);
    if (duties.oddSenders()) {
      httpSenders.start();
      wrongClocks.start(traffic.generator(-plan.part().number()));
    } else {
      // Even an idle client sends watermarks.
      wrongClocks.abandonRest();
    }
    pacer.start(
        System.currentTimeMillis(),
        Durations.FOREVER_MS,
        span == null ? timeMs -> 1 : span::shareAt);
    notebook.start("seconds", Promise.NONE_LOST, this::keepTime);
    notebook.say(fleet.size() + " sources start, with seed " + plan.seed());
  }

  /** They send nothing until they are told to. */
  public HostileSenders hostileSenders() {
    return hostileSenders;
  }

  /**
   * Reads all results again, and all events that have not expired. The cluster must be healthy.
   *
   * @return whether every group has trimmed its log by now
   */
  public boolean review() throws InterruptedException {
    review.upTo(readers.newest());
    return review.sawExpiry();
  }

  /** Ends the load, and waits this long at most for the last receipts, results and replays. */
  public void finish(long patienceMs) throws InterruptedException {
    long deadlineMs = notebook.nowMs() + patienceMs;
    pacer.stop();
    if (!httpSenders.hasStarted()) {
      // Only they check that receipts repeat. They must not hold up the load's last result.
      long ended = layout.windowOf(notebook.nowMs()) - 1;
      await(() -> readers.newest() >= ended, deadlineMs);
      httpSenders.startOrderly();
      Thread.sleep(SECOND_MS);
    }
    httpSenders.stop();
    wrongClocks.stop();
    notebook.say("the load has ended");
    await(
        () -> fleet.stats().pending() == 0 && httpSenders.isDone() && wrongClocks.isDone(),
        deadlineMs);
    receipts.abandonRest();
    long dropped = fleet.finish(Duration.ZERO).dropped();
    httpSenders.abandonRest();
    wrongClocks.abandonRest();
    if (!await(receipts::areSummed, deadlineMs)) {
      notebook.cannotTell(Promise.NONE_LOST, "some receipts were not summed in time");
    }
    long lastWindow = Auditor.lastWindowOf(layout, notebook.nowMs());
    auditor.endWith(lastWindow);
    if (!await(auditor::isDone, Math.max(deadlineMs, layout.endOf(lastWindow + 1)))) {
      notebook.say("gave up on the last windows. " + auditor.lastFailure());
    }
    synchronized (this) {
      receipts.writeBefore(Long.MAX_VALUE);
      notebook.write(receipts.takeSecond());
      notebook.noteAnyStepOfTheClock();
      notebook.write(new Fact.Ended(notebook.nowMs(), lastWindow, dropped, receipts.ackTimes()));
    }
  }

  @Override
  public void close() {
    pacer.close();
    fleet.close();
    wrongClocks.abandonRest();
    notebook.close();
  }

  private static List<URI> shuffled(List<URI> urls, long seed) {
    List<URI> list = new ArrayList<>(urls);
    Collections.shuffle(list, new Random(seed));
    return list;
  }

  private long awaitStart(long startMs) throws IOException, InterruptedException {
    long earlyMs = startMs - notebook.nowMs();
    if (earlyMs < 0) {
      throw new IOException("the sources were ready " + -earlyMs + " ms after the time to start");
    }
    Thread.sleep(earlyMs);
    return startMs;
  }

  private long awaitFirstResult(Target target) throws IOException, InterruptedException {
    ClusterApi cluster = new ClusterApi(target.readerUrls());
    long deadlineMs = notebook.nowMs() + 2 * layout.windowMs() + 60 * SECOND_MS;
    while (notebook.nowMs() < deadlineMs) {
      Optional<WindowResult> latest = cluster.read(NodeApi::latest);
      if (latest.isPresent()) {
        return latest.get().window();
      }
      Thread.sleep(POLL_MS);
    }
    throw new IOException("the cluster has published nothing");
  }

  private boolean await(BooleanSupplier done, long deadlineMs) throws InterruptedException {
    while (!done.getAsBoolean() && notebook.nowMs() < deadlineMs) {
      Thread.sleep(POLL_MS);
    }
    return done.getAsBoolean();
  }

  private void keepTime() throws InterruptedException {
    while (true) {
      long startMs = notebook.nowMs();
      long saved = 0;
      long slowestMs = 0;
      for (int i = 0; i < SECONDS_PER_LINE; i++) {
        Thread.sleep(SECOND_MS - notebook.nowMs() % SECOND_MS);
        synchronized (this) {
          Fact.Second second = receipts.takeSecond();
          notebook.write(second);
          receipts.writeBefore(layout.windowOf(notebook.nowMs() - 2 * SECOND_MS));
          saved += second.saved();
          slowestMs = Math.max(slowestMs, second.ackMs().max());
        }
      }
      long ended = layout.windowOf(notebook.nowMs()) - 1;
      notebook.say(
          String.format(
              Locale.ROOT,
              "%,d saved/s, slowest receipt %,d ms, %,d pending, generator up to %,d ms late;"
                  + " windows behind: %d shown, %d checked",
              saved * SECOND_MS / (notebook.nowMs() - startMs),
              slowestMs,
              fleet.stats().pending(),
              pacer.takeLagMs(),
              ended - readers.newest(),
              ended - auditor.audited()));
    }
  }
}
