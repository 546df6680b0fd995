package dev.magpie.server.result.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.Stage;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes random traffic through four groups of one shard each, and then through a baseline. */
final class Windows {
  static final Layout LAYOUT = new Layout(10_000, 4, 4, 4);
  private static final FoldSettings SETTINGS = FoldSettings.of(4, 4);

  /** Sizes are uneven. With a skew of 0 all merchants are alike, and with 1 they follow Zipf. */
  record Mix(int sources, int regions, int merchants, double skew, double failures) {}

  /** One event, for an incident to change. */
  static final class Request {
    int source;
    int merchant;
    int region;
    long latencyUs;
    boolean failed;
    boolean dropped;
    boolean doubtful;
    // By how many windows.
    int late;
  }

  final SplittableRandom dice;
  private final Mix mix;
  Baseline baseline = new Baseline(LAYOUT, Map.of());
  long window = 1000;
  LongUnaryOperator limitOfFirstGroup = LongUnaryOperator.identity();
  UnaryOperator<WindowResult> beforeAssessment = UnaryOperator.identity();
  UnaryOperator<SlowLimits> limitsHeard = UnaryOperator.identity();
  int includedShards = 4;

  Windows(Mix mix, long seed) {
    this.mix = mix;
    this.dice = new SplittableRandom(seed);
  }

  /** As a new publisher does. */
  void readBaselineBack() {
    baseline = Baseline.fromBytes(baseline.toBytes(), LAYOUT, Map.of());
  }

  List<WindowResult> run(int windows, int events, Consumer<Request> incident) {
    return Stream.generate(() -> next(events, incident)).limit(windows).toList();
  }

  WindowResult next(int events, Consumer<Request> incident) {
    List<ShardRecorder> shards =
        IntStream.range(0, 4).mapToObj(s -> new ShardRecorder(SETTINGS, s)).toList();
    List<SuspectRecorder> suspects = Stream.generate(SuspectRecorder::new).limit(4).toList();
    Set<Integer> sources = new HashSet<>();
    NavigableMap<String, Long> failed = new TreeMap<>();
    Doubts.Recorder doubts = new Doubts.Recorder();
    long redated = 0;
    long justLate = 0;
    for (int i = 0; i < events; i++) {
      Request request = draw();
      incident.accept(request);
      if (!request.dropped) {
        record(request, shards.get(request.source % 4), suspects.get(request.source % 4));
        sources.add(request.source);
        redated += request.late > 0 ? 1 : 0;
        justLate += request.late == 1 ? 1 : 0;
        if (request.doubtful) {
          doubts.add("r" + request.region, "m" + request.merchant, "s" + request.source);
        }
        if (request.doubtful && request.failed) {
          doubts.addBad(
              Kind.FAILED, "r" + request.region, "m" + request.merchant, "s" + request.source);
        }
        if (request.failed) {
          failed.merge("r" + request.region, 1L, Long::sum);
        }
      }
    }
    Contribution root =
        Contribution.fold(
            shards.stream().limit(includedShards).map(shard -> shard.seal(window)).toList(),
            SETTINGS,
            Stage.ROOT);
    window++;
    WindowResult result = Results.of(LAYOUT, root, sources.size(), new Failures(failed));
    return baseline.assess(
        beforeAssessment.apply(redated == 0 ? result : withRedated(result, redated)),
        root,
        SuspectSummary.fold(
            suspects.stream().limit(includedShards).map(SuspectRecorder::summarize).toList(),
            SETTINGS.counterShape()),
        doubts.summarize(),
        justLate);
  }

  private static WindowResult withRedated(WindowResult result, long redated) {
    ObjectNode json = Json.MAPPER.valueToTree(result);
    return Json.MAPPER.convertValue(json.put("redated_events", redated), WindowResult.class);
  }

  private Request draw() {
    Request request = new Request();
    request.source = (int) (mix.sources * Math.pow(dice.nextDouble(), 1.5));
    request.region = (int) (mix.regions * Math.pow((double) request.source / mix.sources, 1.5));
    request.merchant =
        dice.nextDouble() < mix.skew
            ? (int) Math.pow(mix.merchants + 1, dice.nextDouble())
            : 1 + dice.nextInt(mix.merchants);
    double tail = dice.nextInt(50) == 0 ? 3 * Math.pow(1 - dice.nextDouble(), -1 / 1.5) : 1;
    request.latencyUs =
        (long) (10_000 * (1 + request.region % 5) * Math.exp(dice.nextGaussian() / 2) * tail);
    request.failed = dice.nextDouble() < mix.failures;
    return request;
  }

  private void record(Request request, ShardRecorder shard, SuspectRecorder suspects) {
    byte[] merchant = ("m" + request.merchant).getBytes(UTF_8);
    String region = "r" + request.region;
    shard.add(merchant, 0, merchant.length, shard.region(region), request.latencyUs);
    if (suspects.limitOf(region) == SuspectRecorder.UNSET) {
      long limit = limitsHeard.apply(baseline.limits()).of(region, window);
      suspects.setLimit(
          region, request.source % 4 == 0 ? limitOfFirstGroup.applyAsLong(limit) : limit);
    }
    Outcomes outcome =
        new Outcomes(
            1, request.latencyUs > suspects.limitOf(region) ? 1 : 0, request.failed ? 1 : 0);
    suspects.addSource("s" + request.source, true, outcome);
    for (Kind kind : Kind.values()) {
      if (outcome.of(kind) == 1) {
        suspects.addMerchant(kind, merchant, 0, merchant.length);
      }
    }
  }
}
