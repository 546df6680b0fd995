package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.replay.WindowEntries;
import dev.magpie.server.history.rollup.RedatedWindows;
import dev.magpie.server.history.rollup.WindowRuns;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has all groups scanned for one query. Belongs to its loop.
 *
 * <p>Invariant: each group works through the windows in order, with one request under way, and puts
 * each window either into one part or into one gap. So no event counts twice or is left out in
 * silence, however often a request is repeated.
 */
final class QueryRun {
  /**
   * The windows that the parts speak of.
   *
   * @param late how many of the filter's events were found to have come late for them
   * @param lateAfter how many of those count after the range
   * @param unread how many further events of their time were not looked at, and so may pass the
   *     filter
   */
  record Covered(
      WindowRuns span,
      List<Gap> gaps,
      List<Run> cutShort,
      List<Run> hiding,
      long late,
      long lateAfter,
      boolean lateIsExact,
      long unread) {}

  /** Some groups have counted windows that others no longer have, so the query must start over. */
  static final class Overtaken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A group that fails for so long is left out. A takeover takes less. */
  private static final long PATIENCE_MS = 5000;

  private static final long ASK_TIMEOUT_MS = 1500;
  private static final long PAUSE_MS = 100;

  private final Context context;
  private final Loop loop;
  private final ResultFeed feed;
  private final EventFilter filter;
  private final @Nullable List<String> by;
  private final Windows range;
  private final RedatedWindows redated;
  private final PartFold fold;
  private final BooleanSupplier hasEnded;
  private final boolean mayStartOver;
  private final MissingGroups missing;
  private final ScannedSeals seals = new ScannedSeals();
  private ScannedDates dates = ScannedDates.NONE;
  private long lateAfter;
  // Some group no longer has the windows before this one, which a scan outside the range asked for.
  private long expiredBelow = Long.MIN_VALUE;

  // The groups of which a window outside the range could not be scanned.
  private final Set<Integer> unsearched = new TreeSet<>();

  QueryRun(
      Context context,
      Loop loop,
      ResultFeed feed,
      EventFilter filter,
      @Nullable List<String> by,
      Windows range,
      RedatedWindows redated,
      PartFold fold,
      BooleanSupplier hasEnded,
      boolean mayStartOver) {
    this.mayStartOver = mayStartOver;
    this.context = context;
    this.loop = loop;
    this.feed = feed;
    this.filter = filter;
    this.by = by;
    this.range = range;
    this.redated = redated;
    this.fold = fold;
    this.hasEnded = hasEnded;
    this.missing = new MissingGroups(context.layout());
  }

  /**
   * Completes once the fold has all parts, and never if the query ends before that.
   *
   * @param first that of a restored backup, whose events count as expired, or else the cluster's
   *     own
   * @param concerning gives those of some marked windows that may lack events of the filter
   */
  CompletableFuture<Covered> scan(
      long first, long latest, Function<List<Run>, CompletableFuture<List<Run>>> concerning) {
    long from = range.from();
    long to = range.to();
    WindowRuns published = WindowRuns.of(from, to, first, context.firstWindow(), latest);
    List<GroupScan> groups =
        groupsToScan()
            .mapToObj(group -> new GroupScan(group, published.keptFrom(), published.keptEnd() - 1))
            .toList();
    // A window has expired as soon as one group has trimmed it, so all are asked before any scans.
    return Futures.valuesOf(groups.stream().map(GroupScan::oldestKept).toList())
        .thenCompose(
            oldest -> {
              WindowRuns span = WindowRuns.of(from, to, first, Collections.max(oldest), latest);
              CompletableFuture<Void> scanned =
                  Futures.allOrFirstFailure(
                      groups.stream()
                          .map(group -> scanAround(group.scanFrom(span.keptFrom()), group.group))
                          .toList());
              CompletableFuture<CutShortWindows> cutShort =
                  CutShortWindows.in(span, feed, loop, context.compute(), hasEnded);
              return scanned
                  .thenCompose(done -> cutShort)
                  .thenCompose(read -> concerning.apply(read.runs(seals)))
                  .thenApplyAsync(marked -> covered(span, marked), loop);
            });
  }

  /**
   * The own times of the events that the gap's shards have saved in its windows, as far as those
   * lie in the range. It fails unless all can be read.
   */
  CompletableFuture<ScannedDates> datesIn(Gap gap) {
    return Futures.allOrFirstFailure(
            gap.shards().stream()
                .map(context.layout()::groupOf)
                .distinct()
                .mapToObj(group -> new GroupScan(group, gap.from(), gap.to()).scanFrom(gap.from()))
                .toList())
        .thenApply(
            done -> {
              if (!missing.gaps().isEmpty() || dates.early() == null) {
                throw Refusal.unavailable("some of these events cannot be read");
              }
              return dates;
            });
  }

  private CompletableFuture<Void> scanAround(CompletableFuture<Void> inRange, int group) {
    CompletableFuture<Void> done = inRange;
    for (Run run : redated.windows()) {
      done =
          done.thenCompose(
              before ->
                  unsearched.contains(group)
                      ? completedFuture(null)
                      : new GroupScan(group, run.from(), run.to()).scanFrom(run.from()));
    }
    return done;
  }

  /** Late events are part of an answer that goes by their own time, so they cut nothing short. */
  private Covered covered(WindowRuns span, List<Run> marked) {
    List<Run> cutShort = new ArrayList<>(marked);
    List<Run> hiding = new ArrayList<>(redated.hiding());
    Run kept = new Run(span.keptFrom(), span.keptEnd() - 1);
    WindowTally late = dates.late().plus(redated.leftOut()).within(kept.from(), kept.to());
    if (!unsearched.isEmpty() || redated.unsearched()) {
      cutShort.add(kept);
    } else if (!filter.datedByEvent()) {
      cutShort.addAll(LateEvents.cutShort(late, dates.onTime()));
    }
    if (redated.strays() > LateEvents.slackOf(late, dates.onTime(), kept)) {
      hiding.addAll(redated.straysIn());
    }

    long unread = redated.leftOut().total() + redated.strays();
    for (LateEvents.Strays expired : redated.earlyBefore(Math.min(expiredBelow, range.from()))) {
      cutShort.add(new Run(expired.from(), expired.to()));
      unread += expired.events();
    }
    List<Gap> gaps = missing.gaps();
    return new Covered(
        span,
        gaps,
        RangeSummary.within(cutShort, kept.from(), kept.to()),
        RangeSummary.union(hiding),
        dates.late().total(),
        lateAfter,
        redated.exact()
            && unsearched.isEmpty()
            && gaps.isEmpty()
            && span.firstExpired() == LateEvents.NO_WINDOW,
        unread);
  }

  /** A source's events lie in one row of shards, which by default is one group. */
  private IntStream groupsToScan() {
    Layout layout = context.layout();
    if (filter.source() == null) {
      return IntStream.range(0, layout.groups());
    }
    int row = layout.rowStartOf(filter.source());
    return IntStream.rangeClosed(layout.groupOf(row), layout.groupOf(row + layout.columns() - 1));
  }

  private final class GroupScan {
    private final int group;
    private final long last;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    // The first window that is neither in a part nor in a gap.
    private long next;
    // The most windows in one scan. It shrinks if entries are lost, or a scan runs out of memory.
    private long stride;
    private Scans.@Nullable Location first;
    // The last window that a scan did not find.
    private long gone = Long.MIN_VALUE;
    private int failures;
    private long failingSinceMs;

    /** The windows lie all within the range, or all outside it. */
    GroupScan(int group, long from, long to) {
      this.group = group;
      this.next = from;
      this.last = to;
      this.stride = to + 1 - from;
    }

    CompletableFuture<Long> oldestKept() {
      if (next > last) {
        return completedFuture(next);
      }
      return Retry.within(PATIENCE_MS, loop, this::locate)
          .handleAsync(
              (location, failure) -> {
                if (location == null) {
                  // It has used up its time, and gets one more try.
                  failures = 1;
                  failingSinceMs = loop.nowMs() - PATIENCE_MS;
                  return next;
                }
                first = location;
                return Math.min(last + 1, location.entries().from());
              },
              loop);
    }

    CompletableFuture<Void> scanFrom(long window) {
      next = window;
      if (first != null && first.entries().from() == next && next <= last) {
        scanAt(first);
      } else {
        goOn();
      }
      return done;
    }

    private void goOn() {
      if (next > last) {
        done.complete(null);
      } else if (!hasEnded.getAsBoolean()) {
        loop.after(locate(), this::scanAt, this::failed);
      }
    }

    private long lastOfStride() {
      return Math.min(last, next + stride - 1);
    }

    private CompletableFuture<Scans.Location> locate() {
      return context.askOwner(
          Context.groupLog(group), new Scans.Locate(group, next, lastOfStride()), ASK_TIMEOUT_MS);
    }

    private void scanAt(Scans.Location location) {
      WindowEntries entries = location.entries();
      List<String> scanners = location.scanners();
      Member scanner =
          context.directory().view().members().get(scanners.get(failures % scanners.size()));
      if (entries.from() > next && !range.contains(next)) {
        expiredBelow = Math.max(expiredBelow, entries.from());
        next = entries.from();
        goOn();
      } else if (entries.from() > next && mayStartOver) {
        // They have been trimmed since the query began.
        done.completeExceptionally(new Overtaken());
      } else if (entries.from() > next) {
        leaveOut(Math.min(last, entries.from() - 1));
      } else if (entries.to() < next) {
        failed(Refusal.unavailable("the window is published, but this group has not sealed it"));
      } else if (scanner == null) {
        failed(Refusal.unavailable("the node that holds the entries is not known here"));
      } else {
        poll(scanner, new Scans.Scan(entries, filter, range, by));
      }
    }

    private void poll(Member scanner, Scans.Scan request) {
      if (hasEnded.getAsBoolean()) {
        return;
      }
      loop.after(
          context.peers().ask(scanner.peerAddress(), request, Scans.WAIT_MS + ASK_TIMEOUT_MS),
          progress -> {
            Scans.Part part = progress.part();
            if (part == null) {
              poll(scanner, request);
            } else {
              loop.after(
                  fold.offer(group, part),
                  taken -> {
                    if (taken) {
                      took(part);
                    } else {
                      loop.schedule(PAUSE_MS, this::goOn);
                    }
                  },
                  done::completeExceptionally);
            }
          },
          this::failed);
    }

    private void took(Scans.Part part) {
      seals.add(part);
      if (part.dates() != null) {
        ScannedDates found = ScannedDates.fromBytes(part.dates());
        dates = dates.plus(found);
        lateAfter += range.contains(next) ? 0 : found.late().total();
      }
      if (part.to() == lastOfStride()) {
        stride *= 2;
      }
      next = part.to() + 1;
      failures = 0;
      goOn();
    }

    private void failed(Throwable failure) {
      Refusal refusal = Retry.asRefusal(failure);
      if (refusal.status() == Refusal.OVERLOADED) {
        done.completeExceptionally(refusal);
      } else if (refusal.retryable()) {
        retryOrGiveUp();
      } else if (lastOfStride() > next) {
        stride = (lastOfStride() - next + 1) / 2;
        goOn();
      } else if (refusal.status() == Refusal.EXPIRED && gone != next) {
        // Only its owner can tell whether the window was trimmed or lost.
        gone = next;
        goOn();
      } else if (refusal.status() == Refusal.EXPIRED) {
        leaveOut(next);
      } else {
        done.completeExceptionally(refusal);
      }
    }

    private void retryOrGiveUp() {
      if (failures++ == 0) {
        failingSinceMs = loop.nowMs();
      }
      if (loop.nowMs() - failingSinceMs < PATIENCE_MS) {
        loop.schedule(PAUSE_MS, this::goOn);
      } else {
        leaveOut(last);
      }
    }

    private void leaveOut(long to) {
      if (range.contains(next)) {
        missing.add(group, next, to);
      } else {
        unsearched.add(group);
      }
      next = to + 1;
      goOn();
    }
  }
}
