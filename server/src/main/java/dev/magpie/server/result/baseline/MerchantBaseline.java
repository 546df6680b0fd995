package dev.magpie.server.result.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.latency.CountBounds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The usual shares of the largest merchants, and a bound on that of any other.
 *
 * <p>A merchant has changed only if it has both by itself and beside all the others. So neither a
 * rise or fall of all traffic lists it, nor the surge or the loss of another.
 */
final class MerchantBaseline {
  // Multiples of the usual count.
  private static final double VANISHING_BEGINS = 0.1;
  private static final double VANISHING_LASTS = 0.25;

  /** With those that have changed, which keep their places while others take the top. */
  private static final int MAX_TRACKED = 3 * WindowResult.TOP;

  private record Usual(Average share, int windows) {
    static final Usual NONE = new Usual(Average.NONE, 0);

    Usual plus(double count, double events) {
      return new Usual(
          share.plusShare(count, events), Math.min(windows + 1, ChangeList.MIN_WINDOWS));
    }

    boolean isSettled() {
      return windows >= ChangeList.MIN_WINDOWS;
    }

    void writeTo(ByteSink out) {
      share.writeTo(out);
      out.unsigned(windows);
    }

    static Usual readFrom(ByteSource in) {
      return new Usual(Average.readFrom(in), (int) in.unsigned());
    }
  }

  private final NavigableMap<String, Usual> tracked = new TreeMap<>();
  private Usual unlisted = Usual.NONE;
  // The events of a window, without those of merchants that surge.
  private Average total = Average.NONE;

  boolean isSettled() {
    return unlisted.isSettled();
  }

  /** Judges a window, and learns from it as far as it teaches and is usual. */
  void observe(
      WindowResult result,
      Contribution root,
      Doubts doubts,
      Layout layout,
      WindowQuality quality,
      ChangeList changes) {
    Set<String> names = new TreeSet<>(tracked.keySet());
    // One that has left the top may still surge among the missing events.
    List<String> surging = quality.teaches() ? List.of() : changes.namesOf(Change.MERCHANT_SURGED);
    names.addAll(surging);
    if (surging.size() < MAX_TRACKED) {
      result.topMerchants().forEach(merchant -> names.add(merchant.merchant()));
    }
    Map<String, KeyCount> usual = new HashMap<>();
    Set<String> changed = new HashSet<>();
    long leastEvents = result.events() - doubts.total();
    long ordinaryEvents = result.events();
    for (String name : names) {
      KeyCount counted = countOf(name.getBytes(UTF_8), root, layout);
      long least = doubts.leastOfMerchant(name, counted.lower());
      KeyCount count = new KeyCount(counted.key(), least, counted.upper(), false);
      Verdict verdict = judgeSurge(name, count, result.events(), quality, changes);
      ordinaryEvents -= verdict == Verdict.CHANGED ? count.lower() : 0;
      if (verdict == Verdict.USUAL) {
        verdict = judgeVanishing(name, count, leastEvents, quality, changes);
      }
      if (verdict == Verdict.CHANGED) {
        changed.add(name);
        // As if it had its usual traffic, or the shares of all others would drift.
        ordinaryEvents += Math.round(usualOf(name).share.value() * total.value());
      } else {
        usual.put(name, count);
      }
      if (verdict == Verdict.ACCEPTED) {
        tracked.put(name, Usual.NONE);
      }
    }
    if (!quality.teaches()) {
      return;
    }
    if (result.events() > 0 && ordinaryEvents > 0) {
      learn(usual, (double) result.unlistedUpper(), (double) ordinaryEvents);
    }
    keepLargest(changed);
  }

  static KeyCount countOf(byte[] merchant, Contribution root, Layout layout) {
    return root.countOf(merchant, layout.columnOf(merchant, 0, merchant.length));
  }

  private Usual usualOf(String name) {
    return tracked.getOrDefault(name, unlisted);
  }

  private Verdict judgeSurge(
      String name, KeyCount count, long events, WindowQuality quality, ChangeList changes) {
    CountBounds now = new CountBounds(count.lower(), count.upper());
    return new UsualShare(usualOf(name).share, total, isSettled())
        .judgeSurge(Change.MERCHANT_SURGED, name, now, events, quality, changes);
  }

  private Verdict judgeVanishing(
      String name, KeyCount count, long events, WindowQuality quality, ChangeList changes) {
    Usual usual = tracked.getOrDefault(name, Usual.NONE);
    double share = usual.share.value();
    double now = (double) count.upper();
    double alone = share * total.value();
    double expected = Math.min(alone, UsualShare.beside(share, (double) (events - count.upper())));
    return changes.judge(
        Change.MERCHANT_VANISHED,
        name,
        alone,
        now,
        !quality.mayLackEvents()
            && (count.lower() == 0 || count.lower() < VANISHING_LASTS * expected),
        () -> count.lower() < VANISHING_LASTS * alone,
        () ->
            usual.isSettled()
                && now <= VANISHING_BEGINS * expected
                && Chance.isTooFew(now, expected));
  }

  private void learn(Map<String, KeyCount> counts, double unlistedUpper, double events) {
    // A newcomer starts from the bound on all others, since this may be the onset of a surge.
    Usual newcomer = unlisted.isSettled() ? new Usual(unlisted.share, 0) : Usual.NONE;
    counts.forEach(
        (name, count) -> {
          // By its upper bound, or it would seem to surge when the bounds become tight.
          Usual usual = tracked.getOrDefault(name, newcomer).plus((double) count.upper(), events);
          // While they are wide it may have far less, so it cannot be seen to vanish.
          tracked.put(name, count.upper() > 2 * count.lower() ? new Usual(usual.share, 0) : usual);
        });
    unlisted =
        new Usual(
            unlisted.share.plus(unlistedUpper / events, events),
            Math.min(unlisted.windows + 1, ChangeList.MIN_WINDOWS));
    total = total.plus(events, events);
  }

  private void keepLargest(Set<String> changed) {
    tracked.keySet().stream()
        .sorted(
            Comparator.comparing((String name) -> !changed.contains(name))
                .thenComparingDouble(name -> -usualOf(name).share.value()))
        .skip(Math.min(WindowResult.TOP + changed.size(), MAX_TRACKED))
        .toList()
        .forEach(this::forget);
  }

  /** A quiet window lists all its merchants, so only this keeps the bound on the others true. */
  private void forget(String name) {
    float share = Math.max(unlisted.share.value(), usualOf(name).share.value());
    unlisted = new Usual(new Average(share, unlisted.share.weight()), unlisted.windows);
    tracked.remove(name);
  }

  void writeTo(ByteSink out) {
    total.writeTo(out);
    unlisted.writeTo(out);
    out.unsigned(tracked.size());
    tracked.forEach((name, usual) -> usual.writeTo(out.text(name)));
  }

  void readFrom(ByteSource in) {
    total = Average.readFrom(in);
    unlisted = Usual.readFrom(in);
    for (int left = in.count(); left > 0; left--) {
      tracked.put(in.text(), Usual.readFrom(in));
    }
  }
}
