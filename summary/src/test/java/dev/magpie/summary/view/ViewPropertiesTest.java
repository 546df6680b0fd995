package dev.magpie.summary.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.Seeds;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.Columns.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws views, traffic, its order, and a tree over shards and windows from each seed, and checks
 * every node of the tree against exact counts.
 */
class ViewPropertiesTest {
  private static final List<String> KEYS =
      List.of("endpoint", "status", "id", "region", "merchant", "source");
  private static final int WINDOWS = 4;
  private static final int SHARDS = 3;

  /** The places are {@code window * SHARDS + shard}. */
  private record Node(ViewSummaries summaries, List<Request> events, Set<Integer> places) {}

  /** How many different values the traffic has of each kind. */
  private record Traffic(Random random, int values, int ids, int keys, int units, int padding) {
    static Traffic tame(Random random) {
      return new Traffic(random, upTo(6, random), upTo(6, random), 3, View.MAX_UNITS, 0);
    }

    static Traffic any(Random random) {
      return new Traffic(
          random,
          upTo(60, random),
          upTo(100_000, random),
          upTo(500, random),
          upTo(3000, random),
          0);
    }

    /** Long and new values, which fill a recorder every few thousand events. */
    static Traffic flood(Random random) {
      return new Traffic(random, 40, 1 << 30, 3000, upTo(3000, random), 110);
    }

    Request next() {
      Map<String, String> labels = new TreeMap<>();
      int endpoint = upTo(values, random);
      for (Map.Entry<String, String> label :
          List.of(
              Map.entry("endpoint", "v" + endpoint),
              Map.entry("status", value(3)),
              Map.entry("id", value(ids) + "-".repeat(padding)),
              Map.entry("k" + upTo(keys, random), value(2)),
              Map.entry("region", "not the field"))) {
        if (random.nextInt(5) > 0) {
          labels.put(label.getKey(), label.getValue());
        }
      }
      long latencyUs = random.nextInt(4) == 0 ? belowPower(40) : 300L * endpoint;
      boolean paid = random.nextInt(4) > 0;
      return new Request(
          "",
          value(values),
          value(3),
          random.nextInt(20) == 0 ? Map.of() : labels,
          latencyUs,
          random.nextInt(endpoint + 1) == 0,
          paid ? "u" + upTo(units, random) : null,
          paid ? belowPower(48) : 0);
    }

    String value(int count) {
      return "v" + upTo(count, random);
    }

    private long belowPower(int bits) {
      long most = (1L << bits) - 1;
      return random.nextInt(10) == 0
          ? most
          : (random.nextLong() & most) >> random.nextInt(bits + 1);
    }
  }

  static LongStream seeds() {
    return Seeds.usually(60);
  }

  static LongStream someSeeds() {
    return Seeds.usually(20);
  }

  static LongStream fewSeeds() {
    return Seeds.usually(3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundsHoldAtEveryNodeOfAnyTree(long seed) {
    Random random = randomOf(seed);
    List<View> views = drawViews(random, upTo(30, random));
    checkTree(views, Traffic.any(random), 600, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withinTheLimitsAllIsExact(long seed) {
    Random random = randomOf(seed);
    checkTree(drawViews(random, View.DEFAULT_ROWS), Traffic.tame(random), 200, true);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void aFullRecorderKeepsItsBoundsAndItsBytesDependOnTheBatchesAlone(long seed) {
    Random random = randomOf(seed);
    List<View> views = new ArrayList<>(drawViews(random, upTo(300, random)));
    views.add(View.of(Selection.of("id", "region")).withRows(upTo(300, random)));
    ViewRecorder previewed = new ViewRecorder(views);
    ViewRecorder plain = new ViewRecorder(views);
    List<Request> events = new ArrayList<>();
    int falls = 0;
    for (Columns batch : batchesOf(drawEvents(Traffic.flood(random), 15_000), events, random)) {
      long before = plain.heapBytes();
      plain.add(batch);
      falls += plain.heapBytes() < before ? 1 : 0;
      previewed.add(batch);
      if (random.nextInt(20) == 0) {
        previewed.summarize(0, ShardSet.of(0), SHARDS);
      }
    }
    ViewSummaries part = previewed.summarize(0, ShardSet.of(0), SHARDS);
    assertThat(falls).isPositive();
    assertThat(part.toBytes()).isEqualTo(plain.summarize(0, ShardSet.of(0), SHARDS).toBytes());
    check(new Node(part, events, Set.of(0)), views, random, false);
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void boundsHoldInAnyRoom(long seed) {
    Random random = randomOf(seed);
    List<View> views = drawViews(random, upTo(300, random));
    Traffic traffic = random.nextBoolean() ? Traffic.any(random) : Traffic.flood(random);
    List<Request> events = new ArrayList<>();
    List<ViewSummaries> parts = new ArrayList<>();
    for (int shard = 0; shard < SHARDS; shard++) {
      ViewRecorder recorder = new ViewRecorder(views, upTo(1 << 21, random));
      batchesOf(drawEvents(traffic, 2000), events, random).forEach(recorder::add);
      parts.add(recorder.summarize(0, ShardSet.of(shard), SHARDS));
    }
    ViewSummaries all =
        ViewSummaries.merge(parts, upTo(1 << 21, random)).within(upTo(1 << 16, random));
    for (View view : views) {
      for (Selection question : drawQuestions(view, random)) {
        Breakdown answer = all.breakdown(view, question, 0, 0, ExactCount.QS);
        ExactCount.check(answer, view, question, events, view.isObjective());
        assertThat(answer.gaps()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("someSeeds")
  void boundsHoldHoweverLongEventsWaitAndWheneverCachesGo(long seed) {
    Random random = randomOf(seed);
    boolean exact = random.nextInt(3) == 0;
    List<View> views = drawViews(random, exact ? View.DEFAULT_ROWS : upTo(100, random));
    Traffic traffic = exact ? Traffic.tame(random) : Traffic.any(random);
    ViewRecorder recorder =
        new ViewRecorder(views, exact ? ViewRecorder.AMPLE_BYTES : 4096L * upTo(4096, random));
    List<Request> events = new ArrayList<>();
    for (Columns batch : batchesOf(drawEvents(traffic, 8000), events, random)) {
      recorder.add(batch, upTo(8000, random));
      if (random.nextInt(8) == 0) {
        recorder.dropCaches();
      }
    }
    ViewSummaries part = recorder.summarize(0, ShardSet.of(0), 1);
    for (View view : views) {
      for (Selection question : drawQuestions(view, random)) {
        Breakdown answer = part.breakdown(view, question, 0, 0, ExactCount.QS);
        ExactCount.check(answer, view, question, events, exact || view.isObjective());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundsHoldInAnAnswerFromDifferentViews(long seed) {
    Random random = randomOf(seed);
    boolean exact = random.nextInt(3) == 0;
    Traffic traffic = exact ? Traffic.tame(random) : Traffic.any(random);
    Selection question =
        random.nextBoolean()
            ? Selection.of("endpoint")
            : Selection.of().where("endpoint", drawValues(random));
    List<Request> events = new ArrayList<>();
    List<ViewSummaries.Asked> parts = new ArrayList<>();
    for (View kind :
        List.of(
            View.of(Selection.of("endpoint")),
            View.of(Selection.of("merchant", "endpoint")),
            View.LABELS)) {
      View view = kind.withRows(exact ? View.DEFAULT_ROWS : upTo(60, random));
      List<Request> some = drawEvents(traffic, upTo(1000, random));
      events.addAll(some);
      parts.add(new ViewSummaries.Asked(Columns.summarize(some, view), view, question));
    }
    Collections.shuffle(parts, random);

    Breakdown answer = ViewSummaries.breakdownOf(parts, 0, ExactCount.QS);
    ExactCount.check(answer, View.of(question), question, events, exact);
  }

  private static void checkTree(List<View> views, Traffic traffic, int events, boolean exact) {
    Random random = traffic.random;
    List<Node> nodes = new ArrayList<>();
    // An ordered stream, cut into parts, gives each part other heavy rows.
    List<Request> all = drawEvents(traffic, upTo(events, random) * WINDOWS * SHARDS);
    int each = all.size() / (WINDOWS * SHARDS);
    for (int place = 0; place < WINDOWS * SHARDS; place++) {
      if (place == 0 || random.nextInt(5) > 0) {
        ViewRecorder recorder = new ViewRecorder(views);
        List<Request> counted = new ArrayList<>();
        List<Request> given = all.subList(place * each, place * each + random.nextInt(each + 1));
        batchesOf(given, counted, random).forEach(recorder::add);
        ViewSummaries part =
            recorder.summarize(place / SHARDS, ShardSet.of(place % SHARDS), SHARDS);
        nodes.add(check(new Node(part, counted, Set.of(place)), views, random, exact));
      }
    }
    while (nodes.size() > 1) {
      Collections.shuffle(nodes, random);
      List<Node> inputs = nodes.subList(0, 1 + upTo(nodes.size() - 1, random));
      List<ViewSummaries> parts = new ArrayList<>();
      inputs.forEach(node -> parts.add(ViewSummaries.fromBytes(node.summaries.toBytes())));
      Node merged =
          new Node(
              ViewSummaries.merge(parts),
              inputs.stream().flatMap(node -> node.events.stream()).toList(),
              Set.copyOf(inputs.stream().flatMap(node -> node.places.stream()).toList()));
      Collections.reverse(parts);
      assertThat(ViewSummaries.merge(parts).toBytes()).isEqualTo(merged.summaries.toBytes());
      inputs.clear();
      nodes.add(check(merged, views, random, exact));
    }
  }

  private static Node check(Node node, List<View> views, Random random, boolean exact) {
    for (View view : views) {
      for (Selection question : drawQuestions(view, random)) {
        Breakdown answer = node.summaries.breakdown(view, question, 0, WINDOWS - 1, ExactCount.QS);
        ExactCount.check(answer, view, question, node.events, exact || view.isObjective());
        assertThat(answer.rows()).hasSizeLessThanOrEqualTo(view.rows());
        if (question.equals(view.selection())) {
          assertThat(answer.unlistedUpper())
              .isLessThanOrEqualTo(node.events.size() / (view.rows() + 1));
        }
        assertThat(placesOutside(answer.gaps())).isEqualTo(node.places);
      }
    }
    return node;
  }

  private static Set<Integer> placesOutside(List<Gap> gaps) {
    Set<Integer> places = new HashSet<>(IntStream.range(0, WINDOWS * SHARDS).boxed().toList());
    for (Gap gap : gaps) {
      places.removeIf(
          place ->
              gap.from() <= place / SHARDS
                  && place / SHARDS <= gap.to()
                  && (gap.whole() || gap.shards().contains(place % SHARDS)));
    }
    return places;
  }

  private static List<View> drawViews(Random random, int rows) {
    Map<String, Set<String>> where = new HashMap<>(drawSelection(KEYS, random).where());
    where.remove("merchant");
    long underUs = 300L * random.nextInt(4);
    return List.of(
        View.LABELS.withRows(rows),
        View.of(drawSelection(KEYS, random)).withRows(rows),
        View.of(drawSelection(KEYS.subList(0, 3), random)).withRows(rows),
        View.objective(where, underUs),
        View.objective(where, underUs, drawValues(random)));
  }

  /** The view's own, and random ones that it claims to fit. */
  private static List<Selection> drawQuestions(View view, Random random) {
    List<String> keys = new ArrayList<>(KEYS);
    keys.add("k" + upTo(20, random));
    List<Selection> questions = new ArrayList<>(List.of(view.selection()));
    for (int i = 0; i < 60; i++) {
      Selection question = drawSelection(keys, random);
      for (Map.Entry<String, Set<String>> kept : view.selection().where().entrySet()) {
        if (!question.where().containsKey(kept.getKey()) && random.nextInt(8) > 0) {
          question = question.where(kept.getKey(), kept.getValue());
        }
      }
      questions.add(question);
    }
    return questions.stream().filter(view::fits).distinct().limit(5).toList();
  }

  private static Selection drawSelection(List<String> keys, Random random) {
    List<String> shuffled = new ArrayList<>(keys);
    Collections.shuffle(shuffled, random);
    Selection drawn = new Selection(shuffled.subList(0, random.nextInt(4)), Map.of());
    while (random.nextInt(5) < 2) {
      drawn = drawn.where(keys.get(random.nextInt(keys.size())), drawValues(random));
    }
    return drawn;
  }

  private static Set<String> drawValues(Random random) {
    return Set.copyOf(
        IntStream.range(0, upTo(5, random)).mapToObj(i -> "v" + upTo(8, random)).toList());
  }

  /** At random, with the heaviest endpoints first or last, or by latency, unit or outcome. */
  private static List<Request> drawEvents(Traffic traffic, int count) {
    List<Request> events = new ArrayList<>();
    IntStream.range(0, count).forEach(i -> events.add(traffic.next()));
    List<Comparator<Request>> orders =
        List.of(
            Comparator.comparing(Request::source),
            Comparator.comparing(event -> event.labels().getOrDefault("endpoint", "")),
            Comparator.comparingLong(Request::latencyUs),
            Comparator.comparing(event -> String.valueOf(event.unit())),
            Comparator.comparing(Request::failed));
    Comparator<Request> order = orders.get(traffic.random.nextInt(orders.size()));
    events.sort(traffic.random.nextBoolean() ? order : order.reversed());
    return events;
  }

  /** Gives each batch a source and a list, leaves some events out, and notes the others. */
  private static List<Columns> batchesOf(
      List<Request> events, List<Request> counted, Random random) {
    List<Lists> lists = List.of(Lists.NONE, listOf(1, events, random), listOf(2, events, random));
    List<Columns> batches = new ArrayList<>();
    for (int from = 0; from < events.size(); ) {
      int to = Math.min(events.size(), from + upTo(3000, random));
      String source = "v" + upTo(3, random);
      List<Request> batch = events.subList(from, to).stream().map(e -> sentBy(source, e)).toList();
      BitSet leftOut = new BitSet();
      boolean straddles = random.nextInt(3) == 0;
      for (int i = 0; i < batch.size(); i++) {
        if (straddles && random.nextBoolean()) {
          leftOut.set(i);
        } else {
          counted.add(batch.get(i));
        }
      }
      batches.add(new Columns(batch, leftOut, lists.get(random.nextInt(lists.size()))));
      from = to;
    }
    return batches;
  }

  private static Request sentBy(String source, Request e) {
    return new Request(
        source,
        e.merchant(),
        e.region(),
        e.labels(),
        e.latencyUs(),
        e.failed(),
        e.unit(),
        e.amount());
  }

  private static Lists listOf(long id, List<Request> events, Random random) {
    List<Request> sample = events.stream().filter(event -> random.nextInt(9) == 0).toList();
    return new Lists(
        id,
        sample.stream().map(Request::labels).distinct().toList(),
        sample.stream().map(Request::merchant).distinct().toList());
  }

  /** Neighbouring seeds would begin with much the same numbers. */
  private static Random randomOf(long seed) {
    return new Random((seed * 0x9E3779B97F4A7C15L) >>> 16);
  }

  /** 1 to {@code most}, with each octave about as likely. */
  private static int upTo(int most, Random random) {
    return Math.min(most, (int) Math.pow(most + 1.0, random.nextDouble()));
  }
}
