package dev.magpie.server.sim;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeAnswer;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Holds what an answer says of late events against the saved ones. It shares no code with that. */
record LateJudge(Scheduler scheduler, Model model, Layout layout) {
  private static final Set<String> GONE = Set.of(Missing.EXPIRED, Missing.LOST);

  /**
   * What an answer for a range says.
   *
   * @param cutShort is judged only if all events are asked about
   */
  record Claim(
      Windows range, long late, boolean exact, List<Missing> missing, List<Windows> cutShort) {}

  /** For all events. {@code known} is the latest window that the node knew when it was asked. */
  void check(Claim claim, long known) {
    check(claim, known, saved -> true, true);
  }

  /** A rollup or a series may give a mere lower bound only for a reason that the manual names. */
  void demandExact(Claim claim) {
    long from = claim.range.from();
    boolean laterOnesUnread =
        LongStream.rangeClosed(from, claim.range.to())
            .filter(window -> claim.missing.stream().noneMatch(run -> lacks(run, window)))
            .allMatch(window -> claim.cutShort.stream().anyMatch(run -> run.contains(window)));
    scheduler.check(
        claim.exact
            || laterOnesUnread
            || model.lackedRoom
            || from <= model.lastMarkedByRestore
            || claim.missing.stream().anyMatch(run -> GONE.contains(run.reason()))
            || LongStream.rangeClosed(Math.max(from, model.firstWindow), model.latest())
                .anyMatch(this::hidesLateEvents),
        Promise.LATE_EVENTS,
        () -> claim + " has no reason to be inexact");
  }

  /** Each run that is said to hide late events lies after the range, and has a reason. */
  void checkHidden(RangeAnswer answer) {
    for (Windows run : answer.lateHiddenIn()) {
      boolean hasReason =
          model.lackedRoom
              || run.from() < model.firstWindow
              || run.from() <= model.lastMarkedByRestore
              || model.hasOutlived(Context.RESULTS_LOG, run.from(), model.summaryRetentionMs())
              || LongStream.rangeClosed(run.from(), run.to()).allMatch(this::lacksShards)
              // Those are known only by the summary that they count in, which may be a block's.
              || LongStream.rangeClosed(run.from(), run.to()).anyMatch(this::hasVeryLateEvents);
      scheduler.check(
          hasReason && run.from() > answer.to() && !answer.lateEventsExact(),
          Promise.LATE_EVENTS,
          () -> run + " hides nothing of " + answer);
    }
  }

  private boolean hidesLateEvents(long window) {
    return lacksShards(window) || hasVeryLateEvents(window);
  }

  private boolean lacksShards(long window) {
    return !resultOf(window).missingShards().isEmpty();
  }

  private boolean hasVeryLateEvents(long window) {
    long dayBeforeMs = layout.startOf(window) - 24 * Scenario.HOUR_MS;
    return model.savedIn(window).stream().anyMatch(saved -> saved.event().timeMs() < dayBeforeMs);
  }

  private WindowResult resultOf(long window) {
    return model.published().get((int) (window - model.firstWindow)).result();
  }

  void checkCount(Claim claim, long known, Predicate<Model.Saved> filter) {
    check(claim, known, filter, false);
  }

  /** An exact answer must be true as of some window that was published while it was made. */
  private void check(Claim claim, long known, Predicate<Model.Saved> filter, boolean withMarks) {
    Map<Long, Long> late = new HashMap<>();
    long all = 0;
    boolean wasTrue = claim.late == 0 && claim.cutShort.isEmpty() && claim.range.from() > known;
    for (long window = claim.range.from(); window <= model.latest(); window++) {
      for (Model.Saved saved : model.savedIn(window)) {
        long own = layout.windowOf(saved.event().timeMs());
        if (own < window && claim.range.contains(own) && filter.test(saved)) {
          late.merge(own, 1L, Long::sum);
          all++;
        }
      }
      wasTrue |= window >= known && all == claim.late && (!withMarks || marksFit(claim, late));
    }

    if (claim.exact && claim.late > 0) {
      scheduler.reach(Rare.LATE_EVENTS_COUNTED);
    }
    scheduler.check(
        claim.exact ? wasTrue : claim.late <= all && (!withMarks || marksMayFit(claim, late)),
        Promise.LATE_EVENTS,
        () -> claim + " from a node that knew window " + known + ", but late are " + late);
  }

  private boolean marksFit(Claim claim, Map<Long, Long> late) {
    return windowsOf(claim)
        .allMatch(window -> lists(claim, window) == isShort(window, late.getOrDefault(window, 0L)));
  }

  /**
   * Whatever late events an answer has missed, it keeps each result's mark and invents none. Only
   * one that could not read the later windows at all lists its whole range.
   */
  private boolean marksMayFit(Claim claim, Map<Long, Long> late) {
    return windowsOf(claim).allMatch(window -> lists(claim, window))
        || windowsOf(claim)
            .allMatch(
                window ->
                    lists(claim, window)
                        ? window <= model.lastMarkedByRestore
                            || isShort(window, late.getOrDefault(window, 0L))
                        : !isShort(window, 0));
  }

  private static LongStream windowsOf(Claim claim) {
    return LongStream.rangeClosed(claim.range.from(), claim.range.to())
        .filter(window -> claim.missing.stream().noneMatch(run -> lacks(run, window)));
  }

  private static boolean lists(Claim claim, long window) {
    return claim.cutShort.stream().anyMatch(run -> run.contains(window));
  }

  private static boolean lacks(Missing run, long window) {
    return run.from() <= window && window <= run.to();
  }

  private boolean isShort(long window, long late) {
    long onTime = model.savedIn(window).stream().filter(saved -> !saved.redated()).count();
    return 100 * late > late + onTime || resultOf(window).cutShort();
  }
}
