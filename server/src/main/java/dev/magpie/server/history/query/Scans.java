package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.contracts.runtime.Throttle;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.history.replay.WindowEntries;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.view.ViewRecorder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What one node does for the queries of all: it finds entries in the logs that it owns, and scans
 * those of which it has a copy, a few at a time. Belongs to its loop.
 *
 * <p>A scan goes on only while somebody keeps asking for it. So it stops whether its caller has
 * left or the asking node has failed, and equal queries share it.
 */
final class Scans {
  /** Asks a group's owner where the events of these windows lie. */
  @Peers.Named("query.locate")
  record Locate(int group, long from, long to) implements Peers.Request<Location> {}

  /** {@code scanners} are the nodes that should read the entries, the best first. */
  record Location(WindowEntries entries, List<String> scanners) {}

  /**
   * Begins a scan or keeps it going, and waits a moment for its end.
   *
   * @param range the query's. A node of 0.5 sends none, and scans only within it
   * @param by the keys of a breakdown. A query has none
   */
  @Peers.Named("query.scan")
  record Scan(
      WindowEntries entries, EventFilter filter, @Nullable Windows range, @Nullable List<String> by)
      implements Peers.BulkyRequest<Progress> {}

  /** Without a part, the scan has not ended, and must be asked for again at once. */
  record Progress(@Nullable Part part) {}

  /**
   * The {@link QuerySummary} of a scan's windows up to this one, which may not be its last.
   *
   * @param seals see {@link ScannedSeals}
   * @param dates see {@link ScannedDates}. A node of 0.5 sends none
   * @param view only a breakdown has one
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(
      long to, byte[] summary, byte[] seals, byte @Nullable [] dates, byte @Nullable [] view) {
    int size() {
      return summary.length + (view == null ? 0 : view.length);
    }
  }

  static final long WAIT_MS = 250;

  /** A scan stops once nobody has asked for it for so long. */
  private static final long LEASE_MS = 750;

  private static final long SEAL_TIMEOUT_MS = 1000;
  private static final int MAX_JOBS = 1024;

  /** Two reads, the log's lists and the table of merchants. */
  private static final long FIXED_BYTES_PER_SCAN = 8 << 20;

  private static final class Job {
    private final CompletableFuture<Part> outcome = new CompletableFuture<>();
    private volatile boolean wanted = true;
    private long askedMs;
  }

  private final Context context;
  private final Loop loop;
  private final Executor threads;
  private final Throttle turns;
  private final QueryMemory memory;
  private final long viewBytes;
  private final Loans.Line line;
  private final Map<Scan, Job> jobs = new HashMap<>();

  Scans(Context context, Loop loop, ScanThreads threads, long bytes, Loans loans) {
    // A search reads only heads, and would time out if each waited behind the scans.
    this.context = context.withCompute(Runnable::run);
    this.loop = loop;
    this.threads = threads.executor();

    // More scans than threads take turns, so that no thread is idle while the last scan runs.
    int atOnce =
        (int) Math.max(1, Math.min(2L * threads.count(), bytes * 3 / 5 / FIXED_BYTES_PER_SCAN));
    long tallyBytes = Math.max(Queries.MIN_BYTES, bytes - atOnce * FIXED_BYTES_PER_SCAN);
    this.memory = new QueryMemory(tallyBytes);
    // A scan is judged only between two reads. This keeps it from running far over meanwhile.
    this.viewBytes = Math.min(ViewRecorder.AMPLE_BYTES, tallyBytes * 3 / 2);
    this.line = loans.line(tallyBytes + atOnce * FIXED_BYTES_PER_SCAN, loop);
    this.turns = new Throttle(atOnce, MAX_JOBS, "the nodes are busy with other queries", loop);
  }

  void serve() {
    context.peers().serve(Locate.class, this::locate);
    context
        .peers()
        .serve(Scan.class, scan -> completedFuture(scan).thenComposeAsync(this::ask, loop));
  }

  private CompletableFuture<Location> locate(Locate request) {
    int group = request.group();
    String log = Context.groupLog(group);
    return Retry.refusing(
            context
                .askOwner(log, new GroupRequests.SealedQuery(group), SEAL_TIMEOUT_MS)
                .thenCompose(
                    seal -> WindowEntries.find(context, group, request.from(), request.to(), seal)))
        .thenApply(entries -> new Location(entries, scannersOf(log, entries)));
  }

  /**
   * Those that hold the most. Among equals the owner comes first, since owners are spread evenly.
   */
  private List<String> scannersOf(String log, WindowEntries entries) {
    Map<String, Long> held =
        new TreeMap<>(context.logs().holdersOf(log, entries.start(), entries.end()));
    held.putIfAbsent(context.self(), 0L);
    return held.entrySet().stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue()
                .thenComparing(holder -> holder.getKey().equals(context.self()))
                .reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Progress> ask(Scan request) {
    Job job = jobs.computeIfAbsent(request, this::begin);
    job.askedMs = loop.nowMs();
    loop.schedule(LEASE_MS, () -> dropIfLapsed(request));
    return Futures.doneOrAfter(job.outcome, loop, WAIT_MS)
        .thenComposeAsync(
            waited -> {
              if (!job.outcome.isDone()) {
                return completedFuture(new Progress(null));
              }
              jobs.remove(request, job);
              return job.outcome.thenApply(Progress::new);
            },
            loop);
  }

  private Job begin(Scan request) {
    Job job = new Job();
    loop.after(
        turns.run(
            () ->
                job.wanted
                    ? line.during(loan -> scan(request, job, loan))
                    : failedFuture(Refusal.unavailable("nobody waited for the scan"))),
        job.outcome::complete,
        failure -> job.outcome.completeExceptionally(Retry.asRefusal(failure)));
    return job;
  }

  private CompletableFuture<Part> scan(Scan request, Job job, Loans.Loan loan) {
    WindowEntries entries = request.entries();
    Windows read = new Windows(entries.from(), entries.to());
    String log = Context.groupLog(entries.group());
    return new LogScan(
            entries,
            index ->
                LostEntries.refuseIfLost(
                    loan.guard(context.logs().read(log, index, entries.end())), Retry::reasonOf),
            new EntryTally(
                    request.filter(),
                    context.layout(),
                    context.foldSettings(),
                    Objects.requireNonNullElse(request.range(), read),
                    read)
                .splitBy(request.by(), entries.group(), viewBytes),
            threads,
            memory.newCharge(),
            () -> job.wanted)
        .run();
  }

  private void dropIfLapsed(Scan request) {
    Job job = jobs.get(request);
    if (job != null && loop.nowMs() - job.askedMs >= LEASE_MS - 1) {
      jobs.remove(request);
      job.wanted = false;
    }
  }
}
