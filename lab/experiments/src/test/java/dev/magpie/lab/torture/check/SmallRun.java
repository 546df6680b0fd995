package dev.magpie.lab.torture.check;

import dev.magpie.lab.load.Part;
import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.record.GroupAudit;
import dev.magpie.lab.torture.record.Notebook;
import dev.magpie.lab.torture.record.Receipts;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An honest run of three windows, for a test to spoil. It goes through the recorder's own
 * reductions, so that a fault which they would blur is not caught here either.
 */
final class SmallRun {
  static final Layout LAYOUT = new Layout(1_000, 4, 1, 2);
  static final long FIRST = 100;
  static final long LAST = 102;
  static final long RETENTION_MS = 60_000;

  final Map<Batch, Receipt> acknowledged = new LinkedHashMap<>();
  final List<Batch> unanswered = new ArrayList<>();

  /** The pieces in all the groups' logs. */
  final List<SavedBatch> saved = new ArrayList<>();

  /** Written last, after what the fields above give. */
  final List<Fact> more = new ArrayList<>();

  long partialAfterMs = 8_000;

  /** How often each shard enters the middle window's result. */
  final int[] folded = {1, 1, 1, 1};

  boolean cutShort;
  long graceMs = 500;
  List<Integer> admittedMissing = List.of();
  UnaryOperator<WindowResult> forgery = result -> result;
  UnaryOperator<Stream<Fact>> edit = facts -> facts;

  SmallRun() {
    for (int sequence = 0; sequence < 6; sequence++) {
      Batch batch = batch(sequence, FIRST + sequence / 2);
      acknowledged.put(batch, new Receipt(batch.size(), List.of()));
      saved.addAll(piecesOf(batch, OpenWindows.ALL));
    }
    more.add(new Fact.Posted(100_100, idOf(0), "a", 200, 7));
    more.add(new Fact.Posted(100_200, idOf(0), "b", 503, 0));
    more.add(new Fact.Posted(100_300, idOf(0), "b", 200, 7));
  }

  static BatchId idOf(long sequence) {
    return new BatchId("api-1", "s", sequence);
  }

  /** It has events in every shard. */
  static Batch batch(long sequence, long window) {
    return Batch.of(
        idOf(sequence),
        IntStream.range(0, 40)
            .mapToObj(
                i -> new Event(LAYOUT.startOf(window) + i, "m" + i % 20, "eu", 10L * i + sequence))
            .toList());
  }

  static List<SavedBatch> piecesOf(Batch batch, OpenWindows open) {
    return batch.events().stream()
        .collect(Collectors.groupingBy(event -> LAYOUT.groupOf(shardOf(event))))
        .values()
        .stream()
        .map(events -> new SavedBatch(open, Batch.of(batch.id(), events)))
        .toList();
  }

  /** Takes one piece of this batch out of the logs. */
  SavedBatch remove(long sequence) {
    SavedBatch piece =
        saved.stream()
            .filter(each -> each.batch().id().sequence() == sequence)
            .findAny()
            .orElseThrow();
    saved.remove(piece);
    return piece;
  }

  /** A read that began and ended at this time, and got the true result of {@code shown}. */
  Fact.Read read(long atMs, Fact.Way way, @Nullable Long wanted, @Nullable Long shown) {
    return new Fact.Read(
        atMs, atMs, "b", way, wanted, shown == null ? null : shownOf(resultOf(shown)));
  }

  List<Fact> facts() {
    List<Fact> facts = new ArrayList<>();
    ClusterSettings settings =
        new ClusterSettings(LAYOUT, "auto", "auto", graceMs, partialAfterMs, RETENTION_MS);
    facts.add(new Fact.Began(LAYOUT.startOf(FIRST), settings, Part.WHOLE, 1));
    Receipts receipts = new Receipts(LAYOUT, Duration.ZERO, new Notebook(facts::add, line -> {}));
    acknowledged.forEach(receipts::acknowledged);
    unanswered.forEach(batch -> receipts.unanswered(batch, false));
    receipts.writeBefore(Long.MAX_VALUE);
    for (long window = FIRST; window <= LAST; window++) {
      long atMs = LAYOUT.endOf(window) + 600;
      WindowResult result = resultOf(window);
      facts.add(new Fact.Read(atMs, 0, "a", Fact.Way.STREAM, window, shownOf(result)));
      facts.add(read(atMs + 10, Fact.Way.LATEST, null, window));
      facts.add(read(atMs + 20, Fact.Way.NUMBER, window + 1, null));
      ExactTally truth = new ExactTally();
      for (int group = 0; group < LAYOUT.groups(); group++) {
        GroupAudit audit = new GroupAudit(LAYOUT, group, result);
        for (SavedBatch piece : saved) {
          if (LAYOUT.groupOf(shardOf(piece.batch().events().get(0))) == group) {
            audit.accept(piece);
          }
        }
        facts.add(audit.finish(atMs));
        truth.addAll(audit.tally());
      }
      facts.add(
          new Fact.Audited(
              atMs, shownOf(result).hash(), ResultChecker.check(LAYOUT, result, truth)));
    }
    facts.addAll(more);
    facts.add(new Fact.Ended(LAYOUT.endOf(LAST + 1), LAST, 0, receipts.ackTimes()));
    return edit.apply(facts.stream()).toList();
  }

  RunFigures check() {
    Checker checker = new Checker();
    facts().forEach(fact -> checker.add(fact, 0));
    return checker.finish().figures();
  }

  private static int shardOf(Event event) {
    return LAYOUT.shardOf("api-1", event.merchant());
  }

  private static Fact.Shown shownOf(WindowResult result) {
    return new Fact.Shown(
        result.window(),
        CellSums.hashOf(Json.toBytes(result)),
        result.missingShards().size(),
        result.events(),
        result.cutShort());
  }

  /** Exact, for whatever the logs hold. */
  private WindowResult resultOf(long window) {
    boolean middle = window == FIRST + 1;
    List<Event> events = new ArrayList<>();
    for (SavedBatch piece : saved) {
      for (Event event : piece.batch().events()) {
        if (piece.open().place(LAYOUT.windowOf(event.timeMs())) == window) {
          events.addAll(Collections.nCopies(middle ? folded[shardOf(event)] : 1, event));
        }
      }
    }
    List<WindowResult.Merchant> top = new ArrayList<>();
    events.stream()
        .collect(Collectors.groupingBy(Event::merchant, Collectors.counting()))
        .forEach((name, n) -> top.add(new WindowResult.Merchant(name, n, n, n, true)));
    top.sort(Comparator.comparing(WindowResult.Merchant::count).reversed());
    long[] sorted = events.stream().mapToLong(Event::latencyUs).sorted().toArray();
    List<WindowResult.Percentile> percentiles = new ArrayList<>();
    for (double q : WindowResult.QUANTILES) {
      long exact = sorted[(int) Math.ceil(q * sorted.length) - 1];
      percentiles.add(new WindowResult.Percentile(q, exact, exact, exact));
    }
    List<Integer> missing = middle ? admittedMissing : List.of();
    WindowResult.Tree tree = new WindowResult.Tree("flat", 1);
    WindowResult result =
        new WindowResult(
            window,
            LAYOUT.startOf(window),
            LAYOUT.endOf(window),
            missing.isEmpty() ? WindowResult.COMPLETE : WindowResult.PARTIAL,
            missing,
            middle && cutShort,
            events.size(),
            events.stream().filter(event -> LAYOUT.windowOf(event.timeMs()) != window).count(),
            0,
            0,
            null,
            top,
            0,
            List.of(new WindowResult.Region("eu", events.size(), percentiles)),
            new WindowResult.Fold(tree, tree));
    return middle ? forgery.apply(result) : result;
  }
}
