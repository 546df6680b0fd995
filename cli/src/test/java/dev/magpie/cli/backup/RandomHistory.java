package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Days of traffic on a {@link MemoryCluster}, with some kinds of trouble, and all that is true of
 * them.
 */
final class RandomHistory implements AutoCloseable {
  enum Trouble {
    LATE,
    /** Of more merchants than a summary names. */
    LATE_CROWD,
    OVER_A_DAY_LATE,
    EARLY,
    PARTIAL,
    LOST,
    CUT_SHORT,
    /** More rows than a view keeps. */
    FLOOD,
    DOUBTFUL,
    SAMPLED,
    REDEFINED,
    RESTORED
  }

  static final int HOUR = 3;
  static final int DAY = 24 * HOUR;
  static final long WINDOW_MS = HOUR_MS / HOUR;
  static final BigDecimal TARGET = new BigDecimal("0.9");
  static final List<String> CONTRACTS = List.of("m0", "m1");
  static final List<String> LISTED = IntStream.range(1, 150).mapToObj(i -> "m" + i).toList();

  final Set<Trouble> troubles;
  final long first;
  final long periodMs;
  final List<SavedRequest> saved = new ArrayList<>();
  final List<Long> sampledWindows = new ArrayList<>();

  /** The first window of the objective, for each limit that it has had. */
  final Map<Long, Long> firstSet = new HashMap<>();

  long underUs = 50_000;
  MemoryCluster cluster;

  private final SplittableRandom dice;
  private final double badShare;
  private final Map<String, List<View>> defined = new TreeMap<>();
  private final Map<Long, ViewSummaries> folded = new ConcurrentHashMap<>();

  RandomHistory(SplittableRandom dice, Set<Trouble> troubles) throws IOException {
    this.dice = dice;
    this.troubles = troubles;
    this.first = 500_000L * HOUR + dice.nextInt(8 * DAY);
    this.periodMs = dice.nextBoolean() ? MONTH_MS : dice.nextLong(HOUR_MS, 60 * HOUR_MS);
    this.badShare = dice.nextDouble(0.02, 0.18);
    this.cluster = found(first);
  }

  private MemoryCluster found(long firstWindow) throws IOException {
    MemoryCluster founded = new MemoryCluster(WINDOW_MS, firstWindow, MONTH_MS);
    founded.fold = window -> folded.getOrDefault(window, ViewSummaries.NONE);
    founded.publisher.beginViews();
    return founded;
  }

  long latest() {
    return cluster.next() - 1;
  }

  /** The wide view comes first, and each could answer some of the narrow one's questions. */
  void defineAll() throws IOException {
    define("wide", List.of("merchant", "endpoint", "region"), List.of());
    define("narrow", List.of("endpoint", "region"), List.of());
    define("listed", List.of("endpoint"), LISTED);
    setObjective();
  }

  void remove(String view) throws IOException {
    cluster.api.send("DELETE", "/v1/views/" + view, new byte[0]);
    defined.remove(view);
  }

  void define(String name, List<String> by, List<String> merchants) throws IOException {
    cluster.api.send(
        "PUT",
        "/v1/views/" + name,
        Json.toBytes(new ViewDefinition(name, by, Map.of(), merchants, null, 0)));
    defined.put(name, List.of(View.of(by, Map.of(), merchants)));
  }

  void setObjective() throws IOException {
    cluster.api.setSlo("pay", new Slo(Map.of(), Set.copyOf(CONTRACTS), underUs, TARGET, periodMs));
    firstSet.putIfAbsent(underUs, cluster.next());
    defined.put("pay", View.objectives(Map.of(), underUs, CONTRACTS));
  }

  private boolean happens(Trouble trouble, int onceIn) {
    return troubles.contains(trouble) && dice.nextInt(onceIn) == 0;
  }

  void live(int windows) throws IOException {
    for (int left = windows; left > 0; left--) {
      if (!firstSet.isEmpty() && happens(Trouble.REDEFINED, 40)) {
        if (dice.nextBoolean()) {
          cluster.api.removeSlo("pay");
        }
        underUs = dice.nextBoolean() ? 50_000 : 80_000;
        setObjective();
      }
      publish();
    }
  }

  private void publish() {
    long window = cluster.next();
    boolean isPartial = happens(Trouble.PARTIAL, 60);
    boolean isLost = !isPartial && happens(Trouble.LOST, 90);
    List<SavedRequest> events = new ArrayList<>();
    add(events, dice.nextInt(20, 60), window, 4, badShare);
    if (happens(Trouble.LATE, isPartial || isLost ? 1 : 10)) {
      add(
          events,
          dice.nextInt(1, 30),
          window - dice.nextInt(1, dice.nextBoolean() ? 3 : DAY),
          3,
          dice.nextInt(2));
    }
    if (happens(Trouble.LATE_CROWD, 50)) {
      add(events, 900, window - dice.nextInt(1, 4), 800, dice.nextInt(2));
    }
    if (!isLost && happens(Trouble.OVER_A_DAY_LATE, isPartial ? 2 : 25)) {
      add(events, dice.nextInt(1, 300), window - DAY - dice.nextInt(2, DAY), 3, dice.nextInt(2));
    }
    if (!isLost && happens(Trouble.EARLY, isPartial ? 1 : 10)) {
      add(events, dice.nextInt(1, 100), window + dice.nextInt(1, 12), 3, dice.nextInt(2));
    }
    if (!isPartial && !isLost && happens(Trouble.EARLY, 10)) {
      add(events, 50, 1000 * window, 3, 1);
    }
    if (happens(Trouble.FLOOD, 40)) {
      add(events, 1500, window, 100_000, 0.5);
    }
    if (happens(Trouble.DOUBTFUL, 10)) {
      IntStream.range(0, 9).forEach(i -> events.add(draw(window, true, 2, dice.nextInt(2))));
    }

    List<View> views = new ArrayList<>(List.of(View.LABELS));
    defined.values().forEach(views::addAll);
    cluster.lanes = views;
    if (isPartial || isLost) {
      events.replaceAll(SavedRequest::hidden);
      cluster.publish(
          "",
          isLost
              ? RangeSummary.lost(cluster.foldSettings(), window)
              : RangeSummary.withoutShards(cluster.foldSettings(), window));
    } else {
      ViewRecorder recorder = new ViewRecorder(views);
      recorder.add(new SavedRequest.Columns(events));
      folded.put(window, recorder.summarize(window, ShardSet.of(0), 1));
      cluster.publish("", summaryOf(window, events));
    }
    saved.addAll(events);
  }

  private void add(List<SavedRequest> events, int count, long own, int merchants, double bad) {
    IntStream.range(0, count).forEach(i -> events.add(draw(own, false, merchants, bad)));
  }

  private SavedRequest draw(long own, boolean isRepeat, int merchants, double bad) {
    boolean isBad = dice.nextDouble() < bad;
    boolean failed = isBad && dice.nextBoolean();
    return new SavedRequest(
        own,
        cluster.next(),
        true,
        isRepeat,
        "m" + dice.nextInt(merchants),
        "r" + dice.nextInt(2),
        "/e" + dice.nextInt(2),
        isBad && !failed ? dice.nextLong(50_001, 5_000_000) : dice.nextLong(1, 50_000),
        failed,
        dice.nextInt(1000));
  }

  private RangeSummary summaryOf(long window, List<SavedRequest> events) {
    ShardRecorder shard = new ShardRecorder(cluster.foldSettings(), 0);
    LateEvents.Recorder late = new LateEvents.Recorder(window, WINDOW_MS);
    Doubts.Recorder doubts = new Doubts.Recorder();
    TreeMap<String, Long> failed = new TreeMap<>();
    for (SavedRequest one : events) {
      shard.add(one.merchant(), one.region(), one.latencyUs());
      if (one.own() != window && late.add(one.own())) {
        late.name(one.own(), one.merchant());
      }
      if (one.isRepeat()) {
        doubts.add(one.region(), one.merchant(), "api");
      }
      if (one.failed()) {
        failed.merge(one.region(), 1L, Long::sum);
      }
    }
    SavedRequest last = events.get(events.size() - 1);
    boolean isSampled = happens(Trouble.SAMPLED, last.own() == window ? 80 : 3);
    if (isSampled) {
      sampledWindows.add(last.own());
    }
    long redated = events.stream().filter(one -> one.own() != window).count();
    RangeSummary summary =
        RangeSummary.of(shard.seal(window), redated)
            .withLateEvents(late.summarize().ofWindow(window, WINDOW_MS, events.size(), redated))
            .withFlagged(isSampled ? 1 : 0, new Failures(failed), doubts.summarize());
    if (!happens(Trouble.CUT_SHORT, 80)) {
      return summary;
    }
    // What it was cut short of never arrives.
    IntStream.range(0, 200).forEach(i -> saved.add(draw(window, false, 2, 1).hidden()));
    return summary.asCutShort();
  }

  /** Goes on in a new cluster, which is told the definitions first, as the guide says. */
  void moveToAnHeir(Path folder) throws Exception {
    cluster.backUpTo(folder);
    long next = cluster.next() + dice.nextInt(2);
    cluster.close();
    cluster = found(next);

    defineAll();
    live(1);
    cluster.restoreFrom(folder);
  }

  @Override
  public void close() {
    cluster.close();
  }
}
