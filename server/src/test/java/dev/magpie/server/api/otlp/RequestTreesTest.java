package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.server.api.otlp.SpanGroups.Saved;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Generates the spans of known requests, cuts them into exports, sends and regroups those at
 * random, and holds what the groups count against the requests. Each has a merchant of its own.
 */
class RequestTreesTest {
  private static final int SEEDS = Integer.getInteger("trees", 400);
  private static final long NOW_MS = 1_700_000_000_000L;
  private static final AttributeSchedule ATTRIBUTES =
      AttributeSchedule.NONE.extended(1L << 42, SpanAttributes.DEFAULT.keys());
  private static final int INTERNAL = 1;
  private static final int CLIENT = 3;

  enum Shape {
    NESTED,
    SIDE_BY_SIDE,
    FANNED_OUT,
    CALLING_ITSELF,
    UNDER_A_CONNECTION,
    AFTER_AN_ENDED_PARENT
  }

  private enum Named {
    OUTER_SPANS,
    INNER_SPANS,
    ALL_SPANS
  }

  private enum Order {
    ONE_EXPORT,
    AS_THEY_END,
    SERVERS_LAST,
    SHUFFLED
  }

  private record Made(
      int kind, int id, int parent, boolean remote, long startMs, long endMs, String merchant) {}

  @ParameterizedTest
  @EnumSource
  void withMerchantsOnTheOuterSpansEachRequestCountsOnceAsItsOuterSpan(Shape shape) {
    tryAll(seed -> new Trial(shape, Named.OUTER_SPANS, seed));
  }

  @ParameterizedTest
  @EnumSource
  void withMerchantsOnAllSpansEachCountsOnceAndTheInnerOnesAreDoubtful(Shape shape) {
    tryAll(seed -> new Trial(shape, Named.ALL_SPANS, seed));
  }

  @ParameterizedTest
  @EnumSource
  void withMerchantsOnTheInnerSpansEachCountsOnceAndIsDoubtful(Shape shape) {
    tryAll(seed -> new Trial(shape, Named.INNER_SPANS, seed));
  }

  private static void tryAll(IntFunction<Trial> trials) {
    Map<String, List<Integer>> seedsByFault = new TreeMap<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      for (String fault : trials.apply(seed).run()) {
        seedsByFault.computeIfAbsent(fault, first -> new ArrayList<>()).add(seed);
      }
    }
    assertThat(seedsByFault.entrySet())
        .map(e -> e.getKey() + ": " + e.getValue().size() + " seeds, first " + e.getValue().get(0))
        .isEmpty();
  }

  /** One trace of one process. */
  private static final class Trial {
    private final Shape shape;
    private final Named named;
    private final Random random;
    private final boolean statesFlags;
    private final String source;
    private final long clockMs;
    private final long stepMs;
    private final boolean filtered;
    private final Order order;
    private final List<Made> spans = new ArrayList<>();
    private final List<Made> requests = new ArrayList<>();
    private final SpanGroups groups = new SpanGroups(NOW_MS, 20 << 20);
    // For each span at its first try: the levels below it in its export, and the most in any so
    // far.
    private final Map<Made, Integer> shownBelow = new HashMap<>();
    private final Map<Made, Integer> deepestShown = new HashMap<>();
    private int ids;
    private int minutes;

    Trial(Shape shape, Named named, int seed) {
      this.named = named;
      this.shape = shape;
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      statesFlags = random.nextInt(3) > 0;
      source = pick("api-1", "");
      clockMs = NOW_MS + pick(0, 0, -600_000, 120_000, 1_200_000);
      stepMs = random.nextInt(6) == 0 ? pick(-60_000, -5000, 5000, 60_000) : 0;
      filtered = random.nextInt(5) == 0;
      order = pick(Order.values());
    }

    List<String> run() {
      grow();
      spans.removeIf(span -> filtered && span.kind != Span.SERVER);
      Collections.shuffle(spans, random);
      if (order == Order.AS_THEY_END) {
        spans.sort(Comparator.comparingLong(Made::endMs));
      } else if (order == Order.SERVERS_LAST) {
        spans.sort(Comparator.comparing(span -> span.kind == Span.SERVER));
      }
      send(order == Order.ONE_EXPORT ? 0 : 1 + random.nextInt(8));
      int firstCount = groups.saved.size();
      for (int retry = random.nextInt(3); retry > 0; retry--) {
        Collections.shuffle(spans, random);
        send(random.nextInt(6));
      }
      List<String> faults = new ArrayList<>();
      if (groups.saved.size() > firstCount) {
        faults.add("a retry counted");
      }
      requests.forEach(request -> judge(request, faults));
      return faults.stream().distinct().toList();
    }

    private void judge(Made request, List<String> faults) {
      List<Saved> events =
          groups.saved.stream().filter(e -> e.event().merchant().equals(request.merchant)).toList();
      List<Made> counting =
          spans.stream().filter(s -> s.merchant.equals(request.merchant) && isNamed(s)).toList();
      if (!sorted(events.stream().map(this::describe))
          .equals(sorted(counting.stream().map(this::describe)))) {
        faults.add("has other events than its spans that name a merchant");
      }
      long sure = events.stream().filter(event -> !event.doubtful()).count();
      boolean counts = isNamed(request);
      boolean entersProcess = request.parent == 0 || request.remote;
      boolean nestingShows = statesFlags || (order == Order.ONE_EXPORT && !filtered);
      int levels = levelsBelow(request, spans);
      boolean knownToNest =
          counts
              && levels > 0
              && counting.stream().allMatch(span -> deepestShown.getOrDefault(span, 0) >= levels);
      boolean mayBeInner =
          !statesFlags
              && request.parent != 0
              && shownBelow.getOrDefault(request, 0) < deepestShown.getOrDefault(request, 0);
      if ((nestingShows || (knownToNest && !filtered)) && sure > (counts ? 1 : 0)) {
        faults.add("has an inner span without doubt");
      } else if (counts && entersProcess && !mayBeInner && sure == 0) {
        faults.add("is doubted without cause");
      }
    }

    /** Of server spans with a merchant, by the links among these spans. */
    private int levelsBelow(Made top, List<Made> among) {
      return among.stream()
          .filter(span -> span.parent == top.id && span.kind != CLIENT)
          .mapToInt(
              span ->
                  levelsBelow(span, among) + (span.kind == Span.SERVER && isNamed(span) ? 1 : 0))
          .max()
          .orElse(0);
    }

    private void noteShown(List<Made> export) {
      int deepest = deepestShown.values().stream().mapToInt(each -> each).max().orElse(0);
      List<Made> servers = export.stream().filter(span -> span.kind == Span.SERVER).toList();
      for (Made span : servers) {
        int levels = shownBelow.computeIfAbsent(span, first -> levelsBelow(span, export));
        deepest = Math.max(deepest, isNamed(span) ? levels : 0);
      }
      for (Made span : servers) {
        deepestShown.putIfAbsent(span, deepest);
      }
    }

    private static List<String> sorted(Stream<String> events) {
      return events.sorted().toList();
    }

    private String describe(Saved saved) {
      Event event = saved.event();
      return event.timeMs() + " " + event.latencyUs() / 1000 + " " + event.failed();
    }

    private String describe(Made span) {
      return (clockMs + span.endMs)
          + " "
          + (span.endMs - span.startMs)
          + " "
          + requests.contains(span);
    }

    private void grow() {
      int count = 2 + random.nextInt(4);
      switch (shape) {
        case NESTED -> nestWithin(request(pick(0, ++ids), true, 0, 400));
        case SIDE_BY_SIDE -> {
          Made outer = request(pick(0, ++ids), true, 0, 400);
          for (int i = 0; i < count; i++) {
            nestWithin(outer, 1 + 70 * i, 60 + 70 * i, pick(0, 1));
          }
        }
        case FANNED_OUT -> {
          for (int i = 0; i < count; i++) {
            nestWithin(request(++ids, true, random.nextInt(100), 300 + random.nextInt(100)));
          }
        }
        case CALLING_ITSELF -> {
          Made calling = request(pick(0, ++ids), false, 0, 400);
          Made call = add(CLIENT, calling.id, false, 10, 390, "");
          nestWithin(request(call.id, true, 20, 380));
        }
        case UNDER_A_CONNECTION -> {
          int connection = random.nextBoolean() ? ++ids : add(INTERNAL, 0, false, 0, 9000, "").id;
          for (int i = 0; i < count; i++) {
            long startMs = random.nextInt(600);
            nestWithin(request(connection, false, startMs, startMs + 200 + random.nextInt(400)));
          }
        }
        case AFTER_AN_ENDED_PARENT -> {
          Made opening = request(0, false, 0, pick(5, 400));
          for (int i = 0; i < count; i++) {
            long startMs = opening.endMs + pick(1, 50, 800);
            nestWithin(request(opening.id, false, startMs, startMs + 200));
          }
        }
      }
    }

    private Made request(int parent, boolean remote, long startMs, long endMs) {
      String merchant = "request-" + requests.size();
      Made outer = add(Span.SERVER, parent, remote && parent > 0, startMs, endMs, merchant);
      requests.add(outer);
      for (int wide = pick(0, 0, 2, 40); wide > 0; wide--) {
        add(INTERNAL, outer.id, false, startMs + 1, endMs - 1, "");
      }
      return outer;
    }

    private void nestWithin(Made outer) {
      Made above = outer;
      for (int depth = pick(0, 1, 1, 2); depth > 0; depth--) {
        above = nestWithin(above, above.startMs + 1, above.endMs - 1, pick(0, 0, 1, 3, 40));
      }
    }

    private Made nestWithin(Made outer, long startMs, long endMs, int between) {
      int parent = outer.id;
      for (int i = 0; i < between; i++) {
        parent = add(INTERNAL, parent, false, startMs + i, endMs - i, "").id;
      }
      long fromMs = startMs + between + stepMs;
      return add(Span.SERVER, parent, false, fromMs, endMs - between + stepMs, outer.merchant);
    }

    private Made add(int kind, int parent, boolean remote, long fromMs, long toMs, String name) {
      Made span = new Made(kind, ++ids, parent, remote, fromMs, toMs, name);
      spans.add(span);
      return span;
    }

    private void send(int cuts) {
      int from = 0;
      for (int to : random.ints(cuts, 0, spans.size()).sorted().toArray()) {
        export(spans.subList(from, to));
        from = to;
      }
      export(spans.subList(from, spans.size()));
    }

    /** Each minute that passes is also a takeover. */
    private void export(List<Made> some) {
      noteShown(some);
      int half = random.nextInt(some.size() + 1);
      String json =
          "{\"resourceSpans\": [%s, %s]}"
              .formatted(entryOf(some.subList(0, half)), entryOf(some.subList(half, some.size())));
      groups.save(Export.read(Encoding.JSON, json.getBytes(UTF_8), ATTRIBUTES));
      int pause = Math.min(5 - minutes, pick(0, 0, 0, 1, 4));
      groups.passMinutes(pause);
      minutes += pause;
    }

    private String entryOf(List<Made> some) {
      return """
          {"scopeSpans": [{"spans": [%s]}], "resource": {"attributes": [
            {"key": "cloud.region", "value": {"stringValue": "eu"}},
            {"key": "service.instance.id", "value": {"stringValue": "%s"}}]}}"""
          .formatted(some.stream().map(this::jsonOf).collect(Collectors.joining(",")), source);
    }

    private String jsonOf(Made span) {
      return """
          {"traceId": "01", "spanId": "%016x", "parentSpanId": "%016x", "kind": %d, "flags": %d,
           "startTimeUnixNano": %d000000, "endTimeUnixNano": %d000000, "status": {"code": %d},
           "attributes": [{"key": "%s", "value": {"stringValue": "%s"}}]}"""
          .formatted(
              span.id,
              span.parent,
              span.kind,
              !statesFlags ? 0 : span.remote ? 0x301 : 0x101,
              clockMs + span.startMs,
              clockMs + span.endMs,
              requests.contains(span) ? 2 : 0,
              isNamed(span) ? "merchant.id" : "other",
              span.merchant);
    }

    private boolean isNamed(Made span) {
      return named != (requests.contains(span) ? Named.INNER_SPANS : Named.OUTER_SPANS);
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
