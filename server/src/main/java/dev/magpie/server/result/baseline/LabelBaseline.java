package dev.magpie.server.result.baseline;

import static dev.magpie.protocol.Change.LABEL_FAILING;
import static dev.magpie.protocol.Change.LABEL_SLOW;
import static dev.magpie.protocol.Change.LABEL_SURGED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.Amounts;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Json;
import dev.magpie.server.result.baseline.ChangeList.Listed;
import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.server.result.baseline.UsualTraffic.Sample;
import dev.magpie.summary.view.WindowRows;
import dev.magpie.summary.view.WindowRows.Row;
import dev.magpie.summary.view.WindowRows.Table;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is usual for each label's value and each row of a view, and how they differ now.
 *
 * <p>Views are folded after the result, so one thread at a time gives them to {@link #observe}, and
 * a result takes whatever findings are ready, without waiting. A row is judged as a region is, by
 * its median and p90 too. A new one is judged by what is usual for its table, until it has been
 * usual by that for long enough to have a past of its own. Rows go by a digest of their names, so
 * that the stored state is small whatever senders put into a label.
 */
public final class LabelBaseline {
  /** Rows and tables together. Those with the fewest events make room. */
  private static final int MAX_TRACKED = 1800;

  private static final int LISTED_OF_A_KIND = 20;
  private static final int LISTED_UNITS = 8;

  /** A new row does not surge for so long, since a new version takes over from the old. */
  private static final long NEW_MS = 3_600_000;

  /** A new row is judged by its table until it has had so many usual events. */
  private static final int OWN_PAST_EVENTS = 100;

  /** A row that is absent is forgotten once it usually has fewer events in a window. */
  private static final double RARE = 0.05;

  private static final int MAX_EXPECTED = 16;

  /** Of a row, or of the usual rows of a table together. */
  private static final class Past {
    final UsualTraffic traffic = new UsualTraffic(0.5, 0.1, RegionBaseline.TAIL);
    // A row's share of its table's base. A table's is that base, in events.
    Average share = Average.NONE;
    long newWindows;
    long absentWindows;
  }

  private record Expected(long events, WindowQuality quality) {}

  /** What the publisher takes. */
  private record Ready(List<Change> findings, byte[] bytes) {}

  /** A row of the window, and the percentile that tells whether it is slow. */
  private record Seen(Row row, double q) {}

  private final long windowMs;
  private final NavigableMap<Long, Expected> expected = new ConcurrentSkipListMap<>();
  private volatile Ready ready = new Ready(List.of(), new byte[0]);

  private final Map<String, Past> tracked = new TreeMap<>();
  private List<Listed> changes = List.of();
  private long lastTaught;
  // The usual events of the largest row that had to make room in the last window.
  private float crowdedOut;

  LabelBaseline(long windowMs) {
    this.windowMs = windowMs;
  }

  /** Says what a window's result has shown. The views of any other window are passed over. */
  void expect(long window, long events, WindowQuality quality) {
    expected.put(window, new Expected(events, quality));
    expected.headMap(window - MAX_EXPECTED).clear();
  }

  List<Change> findings() {
    return ready.findings;
  }

  /** Empty while there is nothing to remember. */
  byte[] bytes() {
    return ready.bytes;
  }

  /** Judges a window, and learns from it as far as it teaches and is usual. */
  public synchronized void observe(long window, WindowRows rows) {
    Expected result = expected.get(window);
    expected.headMap(window, true).clear();
    if (result == null) {
      return;
    }
    WindowQuality quality =
        rows.isWhole() ? result.quality : new WindowQuality(true, result.quality.backlog(), false);
    if (quality.teaches()) {
      changes = changes.stream().map(listed -> listed.skipping(lastTaught + 1, window)).toList();
      lastTaught = window;
    }
    ChangeList found = new ChangeList(window, windowMs, quality, changes);
    Map<String, @Nullable Seen> seen = new HashMap<>();
    for (Table table : rows.tables()) {
      // A filter's own traffic may be what surges. A label's may grow as senders begin to set it.
      observe(table, table.isFiltered() ? result.events : table.events(), quality, found, seen);
    }
    for (String id : tracked.keySet().stream().filter(id -> !seen.containsKey(id)).toList()) {
      observeAbsence(id, quality, found);
    }
    changes = found.toList();
    makeRoom();
    List<Change> findings =
        Stream.of(LABEL_FAILING, LABEL_SLOW, LABEL_SURGED)
            .flatMap(kind -> findingsOf(kind, window, found, seen))
            .toList();
    ready = new Ready(findings, tracked.isEmpty() ? new byte[0] : toBytes(findings));
  }

  private void observe(
      Table table,
      long base,
      WindowQuality quality,
      ChangeList found,
      Map<String, @Nullable Seen> seen) {
    String tableId = idOf(table.name());
    Past all = tracked.computeIfAbsent(tableId, first -> new Past());
    all.absentWindows = 0;
    seen.put(tableId, null);
    List<Row> usualRows = new ArrayList<>();
    for (Row row : table.rows()) {
      String id = idOf(row.name());
      long count = row.events().lower();
      if (seen.containsKey(id) || (count == 1 && !tracked.containsKey(id))) {
        // Another view has this row too, or it may be a request's id.
        usualRows.add(row);
        continue;
      }
      Past own = tracked.computeIfAbsent(id, first -> newcomer(all, count));
      own.absentWindows = 0;
      boolean hasPast =
          own.traffic.isSettled() && own.traffic.highest().weight() >= OWN_PAST_EVENTS;
      UsualTraffic usual = own.newWindows > 0 && !hasPast ? all.traffic : own.traffic;
      Sample now = sampleOf(row);
      seen.put(id, new Seen(row, usual.telling(now, quality).q()));
      Verdict failing = usual.judgeFailures(LABEL_FAILING, id, now, quality, found);
      Verdict slow = usual.judgeLatency(LABEL_SLOW, id, now, quality, found);
      boolean maySurge = own.traffic.isSettled() && own.newWindows == 0;
      Verdict surge =
          new UsualShare(own.share, all.share, maySurge)
              .judgeSurge(LABEL_SURGED, id, row.events(), base, quality, found);
      boolean isChanged = failing == Verdict.CHANGED || slow == Verdict.CHANGED;
      if (!isChanged) {
        usualRows.add(row);
      }
      if (quality.teaches() && (usual == own.traffic || !isChanged)) {
        learnShare(own, surge, maySurge, (double) row.events().upper(), (double) base);
        own.traffic.learn(sampleOf(row.counted()), failing, slow);
        boolean isAccepted = failing == Verdict.ACCEPTED || slow == Verdict.ACCEPTED;
        own.newWindows = isAccepted ? 0 : Math.max(0, own.newWindows - 1);
      }
    }
    if (quality.teaches() && !usualRows.isEmpty()) {
      // The first window had traffic for only a part of its time.
      all.share = (all.traffic.isSettled() ? all.share : Average.NONE).plus((double) base, 1);
      all.traffic.learn(sampleOf(Row.union(usualRows)), Verdict.USUAL, Verdict.USUAL);
    }
  }

  /** It is not new if its table is, or if it may have been there before and made room. */
  private Past newcomer(Past table, long events) {
    Past past = new Past();
    past.newWindows =
        table.traffic.isSettled() && events > 3.0 * crowdedOut ? NEW_MS / windowMs : 0;
    return past;
  }

  private static void learnShare(
      Past row, Verdict surge, boolean capped, double count, double base) {
    if (surge != Verdict.CHANGED) {
      Average before = surge == Verdict.ACCEPTED ? Average.NONE : row.share;
      row.share = capped ? before.plusShare(count, base) : before.plus(count / base, base);
    }
  }

  /** A row that has vanished keeps its past for a while, so that a rollback raises nothing. */
  private void observeAbsence(String id, WindowQuality quality, ChangeList found) {
    Past past = Objects.requireNonNull(tracked.get(id));
    if (quality.mayLackEvents()) {
      found.repeat(id, LABEL_FAILING, LABEL_SLOW, LABEL_SURGED);
    } else if (quality.teaches()) {
      if (!past.traffic.isMissed()) {
        past.traffic.learnSilence();
      }
      if (past.traffic.events().value() < RARE
          || ++past.absentWindows * windowMs > ChangeList.ACCEPTED_AFTER_MS) {
        tracked.remove(id);
      }
    }
  }

  /** Those that have changed keep their places. */
  private void makeRoom() {
    crowdedOut = 0;
    if (tracked.size() > MAX_TRACKED) {
      Map<String, Double> ranks = new TreeMap<>();
      tracked.forEach(
          (id, past) -> ranks.put(id, past.traffic.events().value() / (1.0 + past.absentWindows)));
      changes.forEach(listed -> ranks.put(listed.change().name(), Double.MAX_VALUE));
      for (var least :
          ranks.entrySet().stream()
              .sorted(Map.Entry.comparingByValue())
              .limit(tracked.size() - MAX_TRACKED)
              .toList()) {
        tracked.remove(least.getKey());
        crowdedOut = least.getValue().floatValue();
      }
      changes = changes.stream().filter(one -> tracked.containsKey(one.change().name())).toList();
    }
  }

  /** The likeliest causes, with their names. One that is only repeated stays as it was. */
  private Stream<Change> findingsOf(
      String kind, long window, ChangeList found, Map<String, @Nullable Seen> seen) {
    Map<String, Change> earlier = new HashMap<>();
    findings().stream()
        .filter(one -> one.kind().equals(kind))
        .forEach(one -> earlier.put(idOf(one.name()), one));
    return changes.stream()
        .filter(listed -> listed.change().kind().equals(kind))
        .flatMap(
            listed -> {
              String id = listed.change().name();
              return found.isRepeated(listed)
                  ? Stream.ofNullable(earlier.get(id))
                  : Stream.ofNullable(seen.get(id)).map(row -> named(listed.change(), row, window));
            })
        .sorted(
            Comparator.comparing((Change one) -> Objects.requireNonNullElse(one.q(), 0.0))
                .thenComparing(LabelBaseline::evidenceOf, Comparator.reverseOrder()))
        .limit(LISTED_OF_A_KIND);
  }

  /** Of the rows that share some failures, it is largest for the one that has all and no others. */
  private static double evidenceOf(Change one) {
    double rise = one.kind().equals(LABEL_FAILING) ? one.now() - one.usual() : 1;
    return Objects.requireNonNull(one.events()) * rise * rise;
  }

  private static Change named(Change change, Seen seen, long window) {
    return new Change(
        change.kind(),
        seen.row.name(),
        change.since(),
        change.usual(),
        change.now(),
        window,
        change.kind().equals(LABEL_SLOW) ? seen.q : null,
        seen.row.events().lower(),
        seen.row.amounts().stream()
            .limit(LISTED_UNITS)
            .map(unit -> Json.MAPPER.convertValue(unit, Amounts.class))
            .toList());
  }

  /** Events that the row may have missed count as quick successes. */
  private static Sample sampleOf(Row row) {
    return new Sample(row.events().upper(), row.failed(), 0, 0, row::quantile, row::countAbove);
  }

  private static String idOf(String name) {
    byte[] digest = Hashing.sha256().hashString(name, UTF_8).asBytes();
    return Base64.getEncoder().encodeToString(digest).substring(0, 10);
  }

  private byte[] toBytes(List<Change> findings) {
    ByteSink out = new ByteSink(1024).sized(Json.toBytes(findings));
    out.signed(lastTaught).fixed(Float.floatToIntBits(crowdedOut)).unsigned(tracked.size());
    tracked.forEach(
        (id, past) -> {
          past.traffic.writeTo(out.text(id), past.newWindows);
          past.share.writeTo(out.unsigned(past.absentWindows));
        });
    changes.forEach(listed -> listed.writeTo(out.unsigned(listed.skipped())));
    return out.toBytes();
  }

  synchronized void load(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    ready = new Ready(List.of(Json.read(in.sized(), Change[].class)), bytes);
    lastTaught = in.signed();
    crowdedOut = Float.intBitsToFloat(in.fixed());
    for (int left = in.count(); left > 0; left--) {
      Past past = new Past();
      tracked.put(in.text(), past);
      past.newWindows = past.traffic.readFrom(in);
      past.absentWindows = in.unsigned();
      past.share = Average.readFrom(in);
    }
    changes = new ArrayList<>();
    while (in.hasMore()) {
      long skipped = in.unsigned();
      changes.add(new Listed(Listed.readChange(in), skipped));
    }
  }
}
