package dev.magpie.lab.bench;

import dev.magpie.client.BatchListener;
import dev.magpie.client.ClientStats;
import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.client.http.ResultFeed.Arrival;
import dev.magpie.lab.load.AckTimes;
import dev.magpie.lab.load.Pacer;
import dev.magpie.lab.load.SourceClients;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.ReplayVerifier;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.lab.verify.Verdict;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Measures a cluster that gets no other events, and checks each of its answers on the way. */
public final class Bench {
  // Beyond this wait for a result or for receipts, a run has failed.
  private static final long PATIENCE_MS = 60_000;
  private static final long TAIL_MS = 10_000;
  private static final int ROOM_CHECK_MS = 250;
  private static final long TALLY_RATE_PER_THREAD = 4_000_000;

  private final Target target;
  private final Layout layout;
  private final Supplier<List<ProcessHandle>> localNodes;
  private final Consumer<String> progress;

  /** {@code localNodes} gives the nodes' processes, if they run on this machine. */
  public Bench(Target target, Supplier<List<ProcessHandle>> localNodes, Consumer<String> progress) {
    this.target = target;
    this.localNodes = localNodes;
    this.progress = progress;
    layout = target.settings().layout();
  }

  public BenchReport run(BenchPlan plan, @Nullable NodeFaults faults) throws InterruptedException {
    AckTimes times = new AckTimes(plan.load().batchInterval());
    ReceiptStalls stalls = new ReceiptStalls(plan.load().batchInterval());
    int tallyThreads = (int) (1 + plan.load().rate() / TALLY_RATE_PER_THREAD);
    ExecutorService background = Executors.newCachedThreadPool();
    try (ResultFeed feed = ResultFeed.live(target.readerUrls());
        ReceiptTally tally = new ReceiptTally(layout, tallyThreads);
        SourceClients fleet =
            new SourceClients(
                target.ingestUrls(),
                target.clusterId(),
                plan.load().mix().sources(),
                plan.load().batchInterval(),
                both(both(times, stalls), tally));
        Pacer pacer = new Pacer(plan.load(), fleet, layout.windowMs())) {
      Schedule schedule = Schedule.after(System.currentTimeMillis(), layout, plan);
      progress.accept(announce(plan, schedule));
      times.limitTo(schedule.measuredFromMs(), schedule.measuredToMs());
      // The load outlasts the measurement, so that the last window also closes under it.
      pacer.start(schedule.loadFromMs(), schedule.measuredToMs() + TAIL_MS);
      Future<String> outOfRoom = background.submit(() -> stopWhenFull(tally, pacer));
      CostMeter meter = new CostMeter(target, localNodes, fleet, pacer, schedule);
      Future<CostMeter.Cost> metering = background.submit(meter);
      Future<?> faulting = background.submit(() -> inflict(faults, schedule, plan));

      List<String> problems = new ArrayList<>();
      Scoreboard score = new Scoreboard(schedule);
      watch(feed, tally, schedule, score).ifPresent(problems::add);
      if (!problems.isEmpty()) {
        meter.abandon();
      }
      pacer.stop();
      CostMeter.Cost cost = metering.get();
      ClientStats stats = fleet.finish(Duration.ofMillis(PATIENCE_MS));
      try {
        faulting.get(PATIENCE_MS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        problems.add("the cluster did not recover from a fault: " + e);
      }
      if (outOfRoom.isDone()) {
        problems.add(outOfRoom.get());
      }
      problems.addAll(score.problems());
      long lost = pacer.generated() - stats.saved();
      if (lost != 0) {
        problems.add(lost + " events got no receipt: " + stats);
      }
      Pacer.lagProblem(cost.generatorLagMs()).ifPresent(problems::add);
      if (tally.misplaced() > 0) {
        problems.add(tally.misplaced() + " events got a receipt for a window already published");
      }
      List<BenchReport.Fault> done = faults == null ? List.of() : faults.done();
      return new BenchReport(
          problems.isEmpty(),
          problems,
          plan.load().seed(),
          plan.load().rate(),
          fleet.size(),
          plan.load().batchInterval().toMillis(),
          target.nodes().size(),
          layout.spread(),
          score.windows(),
          cost.savedPerSecond(),
          lost,
          score.redatedShare(),
          score.worstRedatedShare(),
          times.ack(),
          times.eventToAck(),
          score.freshness(),
          score.tightness(),
          score.folds(),
          cost.cpuSecondsPerMillion(),
          cost.cores(),
          cost.busiestNodeCores(),
          cost.peakMemoryMb(),
          cost.storedBytesPerEvent(),
          cost.generatorLagMs(),
          stats.retries(),
          stats.moves(),
          done,
          done.stream()
              .map(fault -> stalls.sourcesHeldUpAt(layout.endOf(fault.window()) + fault.offsetMs()))
              .toList());
    } catch (ExecutionException e) {
      throw new IllegalStateException("the costs could not be measured: " + e.getCause(), e);
    } finally {
      background.shutdownNow();
    }
  }

  private static String announce(BenchPlan plan, Schedule schedule) {
    return "%d events/s from %d sources, seed %d: warm-up from window %d, measuring %d to %d"
        .formatted(
            plan.load().rate(),
            plan.load().mix().sources(),
            plan.load().seed(),
            schedule.first(),
            schedule.measuredFrom(),
            schedule.last());
  }

  private @Nullable Void inflict(@Nullable NodeFaults faults, Schedule schedule, BenchPlan plan)
      throws IOException, InterruptedException {
    if (faults != null) {
      faults.run(schedule, target.settings().graceMs(), plan.load().seed(), progress);
    }
    return null;
  }

  /** Windows pile up while results or receipts are late, and must not exhaust the heap. */
  private String stopWhenFull(ReceiptTally tally, Pacer pacer) throws InterruptedException {
    while (tally.heldBytes() < Runtime.getRuntime().maxMemory() / 4) {
      Thread.sleep(ROOM_CHECK_MS);
    }
    pacer.close();
    String problem = "the load was stopped: unchecked windows filled a quarter of the heap";
    progress.accept(problem);
    return problem;
  }

  /** Scores each window in turn. Returns why, if it had to give up. */
  private Optional<String> watch(
      ResultFeed feed, ReceiptTally tally, Schedule schedule, Scoreboard score)
      throws InterruptedException {
    for (long window = schedule.first(); window <= schedule.last(); ) {
      long giveUpMs = layout.endOf(window) + PATIENCE_MS;
      Arrival arrival = feed.next(giveUpMs - System.currentTimeMillis()).orElse(null);
      if (arrival == null || arrival.result().window() > window) {
        return Optional.of(("no result for window " + window + ". " + feed.trouble()).strip());
      }
      if (arrival.result().window() == window) {
        progress.accept(score.add(arrival, check(arrival.result(), tally)));
        window++;
      }
    }
    return Optional.empty();
  }

  /**
   * Receipts do not tell the truth about some shards only, or about batches that got none. Nor do
   * they about suspects, since the limits for slow events come with the result.
   */
  private @Nullable Verdict check(WindowResult result, ReceiptTally tally)
      throws InterruptedException {
    if (!result.complete()) {
      tally.leaveOpen(result.window(), result.missingShards());
    }
    Optional<ExactTally> truth = tally.take(result.window(), result.complete() ? PATIENCE_MS : 0);
    if (result.complete() && truth.isPresent()) {
      Verdict byReceipts = ResultChecker.checkAllButSuspects(layout, result, truth.get());
      if (!byReceipts.violations().isEmpty() || result.suspects().isEmpty()) {
        return byReceipts;
      }
    }
    progress.accept("checking window " + result.window() + " against a replay");
    try (ReplayVerifier verifier = new ReplayVerifier(new ClusterApi(target.readerUrls()))) {
      return verifier.verify(result);
    } catch (IOException e) {
      progress.accept(String.valueOf(e.getMessage()));
      return null;
    }
  }

  private static BatchListener both(BatchListener first, BatchListener second) {
    return new BatchListener() {
      @Override
      public void sending(SentBatch batch) {
        first.sending(batch);
        second.sending(batch);
      }

      @Override
      public void settled(SentBatch batch, Outcome outcome) {
        first.settled(batch, outcome);
        second.settled(batch, outcome);
      }
    };
  }
}
