package dev.magpie.server.sim;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.server.Context;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Ask any node for the latest result, for older ones and for replays, and judge the answers. */
final class Readers {
  private record Replayed(BatchId id, Event event) {}

  private final Scheduler scheduler;
  private final Model model;
  private final Calls calls;
  private final Plan plan;
  private final Layout layout;
  private long shown;

  /** False for a scenario that counts what the nodes read of their own accord. */
  boolean asksForReplays = true;

  Readers(Scheduler scheduler, Plan plan, Model model, Calls calls) {
    this.scheduler = scheduler;
    this.plan = plan;
    this.layout = plan.layout();
    this.model = model;
    this.calls = calls;
    this.shown = model.latest();
    scheduler.every(200, this::askLatest);
    scheduler.every(600, this::readResults);
    scheduler.every(1500, this::replay);
    new RangeReaders(scheduler, plan, model, calls, () -> shown).start();
  }

  /** What a node knows, a reader may see. */
  void watch(Core core) {
    long latest = core.feed().latest();
    if (latest > shown) {
      shown = latest;
      scheduler.check(
          latest <= model.latest(),
          Promise.PUBLISHED_ONCE,
          () -> core.context().self() + " shows window " + latest + ", which is not durable");
      askLatest();
    }
  }

  private void askLatest() {
    long shownBefore = shown;
    calls.askAny(
        core -> core.feed().confirmedLatest(),
        latest ->
            scheduler.check(
                latest >= shownBefore,
                Promise.NEVER_STALE,
                () -> "the latest is " + latest + " after " + shownBefore + " was shown"),
        refusal -> expect(refusal.retryable(), refusal));
  }

  private void readResults() {
    long from = Math.max(model.firstWindow, shown + 1 - scheduler.upTo(100));
    long to = from + scheduler.between(0, 7);
    calls.askAny(
        core -> core.feed().read(from, to),
        results -> {
          for (int i = 0; i < results.size(); i++) {
            long window = from + i;
            int place = (int) (window - model.firstWindow);
            scheduler.check(
                window <= Math.min(to, model.latest())
                    && Arrays.equals(results.get(i), model.published().get(place).json()),
                Promise.PUBLISHED_ONCE,
                () -> "a reader gets other bytes for window " + window);
          }
        },
        refusal -> checkRefusal(refusal, Context.RESULTS_LOG, from, plan.resultsRetentionMs()));
  }

  private void replay() {
    if (!asksForReplays) {
      return;
    }
    int group = (int) scheduler.between(0, layout.groups() - 1);
    long now = layout.windowOf(scheduler.timeOfDayMs());
    long from = Math.max(model.firstWindow, now - scheduler.upTo(40));
    long to = Math.min(now, from + scheduler.between(0, 3));
    calls.askAny(
        core ->
            core.replays()
                .open(group, from, to, EventFilter.ALL)
                .thenCompose(steps -> readAll(steps, new ArrayList<>())),
        batches -> {
          scheduler.reach(Rare.REPLAY_CHECKED);
          for (long window = from; window <= to; window++) {
            checkReplay(group, window, batches);
          }
        },
        refusal -> {
          if (refusal.status() == Refusal.EXPIRED) {
            scheduler.reach(Rare.REPLAY_EXPIRED);
          }
          checkRefusal(refusal, Context.groupLog(group), from, plan.settings().retentionMs());
        });
  }

  private static CompletableFuture<List<SavedBatch>> readAll(
      Supplier<CompletableFuture<List<SavedBatch>>> steps, List<SavedBatch> all) {
    return steps
        .get()
        .thenCompose(
            step ->
                all.addAll(step) ? readAll(steps, all) : CompletableFuture.completedFuture(all));
  }

  private void checkReplay(int group, long window, List<SavedBatch> batches) {
    List<Replayed> replayed = new ArrayList<>();
    for (SavedBatch saved : batches) {
      for (Event event : saved.batch().events()) {
        if (saved.open().place(layout.windowOf(event.timeMs())) == window) {
          replayed.add(new Replayed(saved.batch().id(), event));
        }
      }
    }
    List<Replayed> expected =
        model.savedIn(window).stream()
            .filter(saved -> layout.groupOf(saved.shard()) == group)
            .map(saved -> new Replayed(saved.id(), saved.event()))
            .toList();
    scheduler.check(
        model.isSealed(group, window) && replayed.equals(expected),
        Promise.EXACT_REPLAY,
        () -> "window " + window + " has " + expected.size() + " events, not " + replayed.size());
  }

  private void checkRefusal(Refusal refusal, String log, long window, long retentionMs) {
    if (refusal.status() == Refusal.EXPIRED) {
      scheduler.check(
          model.hasOutlived(log, window, retentionMs), Promise.RETAINED, refusal::detail);
    } else {
      expect(refusal.retryable() || refusal.status() == Refusal.NOT_FOUND, refusal);
    }
  }

  private void expect(boolean expected, Refusal refusal) {
    scheduler.check(expected, Promise.NO_SURPRISE, refusal::detail);
  }
}
