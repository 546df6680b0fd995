package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds {@code cut_short} against what the senders really had. Its only excuses come from the
 * test's own record of faults and batches, and never from the server.
 */
final class CutShortJudge {
  enum Verdict {
    WHOLE,
    SHORT_AND_MARKED,
    /** It lacks so nearly 1% that either answer will do. */
    BORDERLINE,
    /**
     * It follows a fault, after which senders without watermarks cannot show that they are done.
     */
    WHOLE_BUT_IN_DOUBT,
    /** It closed while a batch from just before or after it was missing, and kept it unaffirmed. */
    WHOLE_BUT_NEXT_TO_A_MISSING_BATCH,
    MISSED,
    FALSE_MARK
  }

  /** For so long after a fault, senders without watermarks affirm nothing. */
  static final long BACK_OFF_MS = 60_000;

  private static final double SHORT = 0.02;
  private static final double WHOLE = 0.0025;

  private final Simulation world;
  private final Layout layout;
  private final Map<String, List<Event>> recorded;
  private final int first;
  private final RangeSet<Long> excused = TreeRangeSet.create();
  private final Set<Long> unaffirmed = new HashSet<>();
  private final Set<Long> nextToAMissingBatch = new HashSet<>();

  /** For the windows from now on. The senders go on adding to their lists, by source. */
  CutShortJudge(Simulation world, Map<String, List<Event>> recorded) {
    this.world = world;
    this.layout = world.plan.layout();
    this.recorded = recorded;
    this.first = world.model.published().size();
    world.model.onSeal = (closed, senders) -> closed.forEach(window -> noteSeal(window, senders));
  }

  private void noteSeal(long window, LiveSenders senders) {
    if (senders.haveAffirmed(window, layout)) {
      return;
    }
    unaffirmed.add(window);
    long marginMs = SteadySender.FLUSH_MS;
    if (world.model.lacksBatchMarkedIn(
        layout.startOf(window) - marginMs, layout.endOf(window) + marginMs)) {
      nextToAMissingBatch.add(window);
    }
  }

  /** Whole windows that are open in the coming time may be marked. */
  void excuseFor(long ms) {
    long nowMs = world.scheduler.timeOfDayMs();
    excused.add(Range.closed(nowMs, nowMs + ms));
  }

  /** Returns how many windows got each verdict. */
  Map<Verdict, Integer> demandTrueMarks(Object run) {
    Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);
    List<String> wrong = new ArrayList<>();
    List<Model.Published> all = world.model.published();
    for (Model.Published one : all.subList(first, all.size())) {
      Verdict verdict = judge(one);
      counts.merge(verdict, 1, Integer::sum);
      if (verdict == Verdict.MISSED || verdict == Verdict.FALSE_MARK) {
        wrong.add("%s: %s lacks %.1f%%".formatted(verdict, one, 100 * lackOf(one.result())));
      }
    }
    assertThat(wrong).as("%s: %s", run, counts).isEmpty();
    return counts;
  }

  private Verdict judge(Model.Published published) {
    WindowResult result = published.result();
    double lack = lackOf(result);
    if (lack > SHORT) {
      return result.cutShort() ? Verdict.SHORT_AND_MARKED : Verdict.MISSED;
    }
    // Each sender with watermarks has over 1% of the events. A partial result omits some seals.
    if (unaffirmed.contains(result.window()) && result.complete() && !result.cutShort()) {
      return Verdict.MISSED;
    }
    if (lack >= WHOLE) {
      return Verdict.BORDERLINE;
    }
    if (!result.cutShort()) {
      return Verdict.WHOLE;
    }
    if (nextToAMissingBatch.contains(result.window())) {
      return Verdict.WHOLE_BUT_NEXT_TO_A_MISSING_BATCH;
    }
    long publishedMs = layout.endOf(result.window()) + published.lateMs();
    return excused.intersects(Range.closed(result.startMs(), publishedMs))
        ? Verdict.WHOLE_BUT_IN_DOUBT
        : Verdict.FALSE_MARK;
  }

  /** The share of its own events that it does not count, over the shards that it includes. */
  double lackOf(WindowResult result) {
    List<Integer> missing = result.missingShards();
    long own = 0;
    for (Map.Entry<String, List<Event>> sender : recorded.entrySet()) {
      own +=
          sender.getValue().stream()
              .filter(event -> layout.windowOf(event.timeMs()) == result.window())
              .filter(event -> !missing.contains(layout.shardOf(sender.getKey(), event.merchant())))
              .count();
    }
    return own == 0 ? 0 : 1 - (double) (result.events() - result.redatedEvents()) / own;
  }
}
