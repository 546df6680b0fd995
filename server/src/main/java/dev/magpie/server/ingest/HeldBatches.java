package dev.magpie.server.ingest;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.group.closing.AnnouncedBatches.Announcement;
import dev.magpie.server.group.closing.AnnouncedBatches.Report;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Announces to the groups the batches that wait at this node, for credit, for their regions, for
 * another group's word or for an owner's answer. A window waits for those until its grace, and then
 * counts them as lacking. A batch that is saved at once never comes here. Thread-safe.
 */
public final class HeldBatches {
  /** A group hears of a batch from so long before the end of the batch's window. */
  private static final long LEAD_MS = 200;

  private static final long LEAST_PAUSE_MS = 5;
  private static final long LONGEST_PAUSE_MS = 100;
  private static final long TIMEOUT_MS = 500;

  /** Time for a batch, or the report of its refusal, to reach the group. */
  private static final long TRANSIT_MS = 100;

  /** More batches than these are reported as a sample. */
  private static final int MAX_ANNOUNCED = 64;

  private static final class Hold {
    final Announcement batch;
    final int rowStart;
    final long announceFromMs;
    volatile long untilMs = Long.MAX_VALUE;

    Hold(Announcement batch, int rowStart, long announceFromMs) {
      this.rowStart = rowStart;
      this.batch = batch;
      this.announceFromMs = announceFromMs;
    }
  }

  /** What a group's owner has last been sent. One report at a time keeps them in order. */
  private record Told(long epoch, List<Announcement> batches, CompletableFuture<?> answer) {
    boolean isHeard() {
      return answer.isDone() && !answer.isCompletedExceptionally();
    }
  }

  private final Context context;
  private final Layout layout;
  private final OwnerRoutes routes;
  private final Loop loop;
  private final Set<Hold> holds = new LinkedHashSet<>();
  // By group. Belongs to the loop.
  private final Map<Integer, Told> told = new HashMap<>();
  private boolean ticking;

  HeldBatches(Context context, OwnerRoutes routes, Loop loop) {
    this.context = context;
    this.layout = context.layout();
    this.routes = routes;
    this.loop = loop;
  }

  /**
   * For a request that is not parsed yet.
   *
   * @param id null unless it names the very batch
   * @param firstMs the time of its first event
   * @param wait completes when the request may go on
   * @param answer completes with the request's outcome
   */
  public void watchUnread(
      String source,
      @Nullable BatchId id,
      long firstMs,
      long events,
      CompletableFuture<?> wait,
      CompletableFuture<?> answer) {
    long first = layout.windowOf(firstMs);
    long last = first < context.currentWindow() ? first + 1 : first;
    watch(new Announcement(source, id, first, last, events), 0, wait, answer);
  }

  /** Likewise for a batch. A wait of less than {@code usualMs} is part of its ordinary way. */
  void watch(Batch batch, long usualMs, CompletableFuture<?> wait, CompletableFuture<?> answer) {
    if (!wait.isDone() && batch.size() > 0) {
      watch(Announcement.of(batch, layout, context.currentWindow()), usualMs, wait, answer);
    }
  }

  /**
   * For a piece that is sent but not answered. Only a number lets the group tell whether it has
   * come, so spans are left out.
   */
  void watchPiece(Batch piece, CompletableFuture<?> answer) {
    Announcement own = Announcement.of(piece, layout, context.currentWindow());
    if (own.id() != null && piece.size() > 0) {
      // Each group of the row counts its share of what is announced.
      long events = own.events() * layout.groupsOf(own.source());
      watch(own.standingFor(events), 0, answer, answer);
    }
  }

  private void watch(
      Announcement batch, long usualMs, CompletableFuture<?> wait, CompletableFuture<?> answer) {
    if (batch.firstWindow() > context.currentWindow() + 1) {
      return;
    }
    Hold hold = new Hold(batch, layout.rowStartOf(batch.source()), loop.nowMs() + usualMs);
    add(hold);
    wait.whenComplete(
        (over, failure) -> {
          if (failure != null) {
            end(hold, failure);
          } else if (batch.id() == null) {
            // The group cannot tell when this one has come, and its receipt may take long.
            hold.untilMs = loop.nowMs() + TRANSIT_MS;
          }
        });
    answer.whenComplete((receipt, failure) -> end(hold, failure));
  }

  private synchronized void add(Hold hold) {
    holds.add(hold);
    if (!ticking) {
      ticking = true;
      loop.schedule(0, this::tick);
    }
  }

  private synchronized void end(Hold hold, @Nullable Throwable failure) {
    if (failure != null && Retry.asRefusal(failure).retryable()) {
      hold.untilMs = Math.min(hold.untilMs, loop.nowMs() + TRANSIT_MS);
    } else {
      holds.remove(hold);
    }
  }

  private synchronized List<Hold> current() {
    long nowMs = loop.nowMs();
    holds.removeIf(hold -> hold.untilMs < nowMs);
    return List.copyOf(holds);
  }

  private void tick() {
    long nowMs = loop.nowMs();
    long endingBelow = layout.windowOf(context.timeMs() + LEAD_MS);
    Map<Integer, List<Announcement>> byGroup = new TreeMap<>();
    told.values().removeIf(last -> last.batches().isEmpty() && last.isHeard());
    told.keySet().forEach(group -> byGroup.put(group, new ArrayList<>()));
    for (Hold hold : current()) {
      if (hold.announceFromMs <= nowMs && hold.batch.firstWindow() < endingBelow) {
        int lastGroup = layout.groupOf(hold.rowStart + layout.columns() - 1);
        for (int group = layout.groupOf(hold.rowStart); group <= lastGroup; group++) {
          byGroup.computeIfAbsent(group, first -> new ArrayList<>()).add(hold.batch);
        }
      }
    }
    byGroup.forEach((group, batches) -> tell(group, sampleOf(batches)));
    scheduleTick();
  }

  /** A backlog makes the ticks rarer, except around a window's end, when most windows close. */
  private synchronized void scheduleTick() {
    ticking = !holds.isEmpty() || !told.isEmpty();
    if (ticking) {
      long intoWindowMs = Math.floorMod(context.timeMs(), layout.windowMs());
      long fromEndMs = Math.min(intoWindowMs, layout.windowMs() - intoWindowMs);
      long pauseMs = Math.min(LEAST_PAUSE_MS * holds.size(), fromEndMs / 2);
      loop.schedule(Math.max(LEAST_PAUSE_MS, Math.min(LONGEST_PAUSE_MS, pauseMs)), this::tick);
    }
  }

  private void tell(int group, List<Announcement> batches) {
    long epoch = context.directory().view().epochOf(Context.groupLog(group));
    Told last = told.get(group);
    if (last != null
        && last.epoch() == epoch
        && (!last.answer().isDone() || (last.isHeard() && last.batches().equals(batches)))) {
      return;
    }
    Report report = new Report(group, context.self(), batches);
    told.put(group, new Told(epoch, batches, routes.ask(report, TIMEOUT_MS)));
  }

  /** Each batch of the sample takes on the events of those up to the next. */
  private static List<Announcement> sampleOf(List<Announcement> all) {
    int step = 1 + all.size() / MAX_ANNOUNCED;
    List<Announcement> sample = new ArrayList<>();
    for (List<Announcement> run : Lists.partition(all, step)) {
      sample.add(run.get(0).standingFor(run.stream().mapToLong(Announcement::events).sum()));
    }
    return sample;
  }
}
