package dev.magpie.archive;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Two groups, and twelve windows around a midnight. Batches straddle windows, and some are late.
 */
final class MadeUpCluster implements Source {
  static final Layout LAYOUT = new Layout(10_000, 2, 2, 2);
  static final long FIRST = LAYOUT.windowOf(Instant.parse("2027-01-08T23:59:10Z").toEpochMilli());
  static final long LAST = FIRST + 11;
  static final long IDLE = FIRST + 7;

  record Row(int group, long window, String source, Event event) {}

  final List<Row> rows = new ArrayList<>();
  final Set<Long> lost = new HashSet<>();
  final Set<Long> unreachable = new HashSet<>();
  final Set<Long> publishedWithoutGroup1 = new HashSet<>();
  final AtomicInteger replays = new AtomicInteger();
  volatile long latest = LAST;
  volatile boolean cutOff;
  volatile long oldestKept = 0;
  volatile long longerInGroup1;
  volatile long oldestResult = 0;
  volatile long first = FIRST;

  /** Its nodes do not say why a window is gone. */
  volatile boolean isOld;

  /** Each batch goes through this on its way out. */
  volatile UnaryOperator<SavedBatch> onTheWay = batch -> batch;

  private final List<List<SavedBatch>> logs = List.of(new ArrayList<>(), new ArrayList<>());

  MadeUpCluster() {
    Random random = new Random(1);
    for (long window = FIRST; window <= LAST; window++) {
      for (int group = 0; group < LAYOUT.groups() && window != IDLE; group++) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
          long own = window + random.nextInt(window == LAST || window == IDLE - 1 ? 2 : 3) - 1;
          events.add(event(random, LAYOUT.startOf(own) + random.nextInt(10_000), window));
        }
        save(group, window, events);
      }
    }
  }

  private static Event event(Random random, long timeMs, long window) {
    Event bare =
        new Event(
            timeMs,
            List.of("acct_1", "größe, \"7\"", "店\n").get(random.nextInt(3)),
            "r" + random.nextInt(3),
            random.nextLong(Event.LATENCY_LIMIT_US),
            random.nextBoolean());
    String key = window < FIRST + 3 ? "endpoint" : "version";
    Labels labels = random.nextBoolean() ? Labels.NONE : Labels.of(Map.of(key, "v" + timeMs % 3));
    Amount amount = new Amount(random.nextLong(Amount.LIMIT), random.nextBoolean() ? "USD" : "");
    return window == FIRST ? bare : bare.describedBy(labels, random.nextBoolean() ? amount : null);
  }

  /** While this window and the next are open. */
  void save(int group, long window, List<Event> events) {
    OpenWindows open = new OpenWindows(window, window + 1);
    String source =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "api-" + i + "-" + window % 2)
            .filter(name -> LAYOUT.groupOf(LAYOUT.rowStartOf(name)) == group)
            .findFirst()
            .orElseThrow();
    logs.get(group).add(new SavedBatch(open, Batch.of(new BatchId(source, "s", 0), events)));
    for (Event event : events) {
      rows.add(new Row(group, open.place(LAYOUT.windowOf(event.timeMs())), source, event));
    }
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long latest() throws IOException {
    if (cutOff) {
      throw new IOException("no answer");
    }
    return latest;
  }

  @Override
  public Optional<WindowResult> result(long window) {
    if (window < oldestResult) {
      return Optional.empty();
    }
    boolean partial = publishedWithoutGroup1.contains(window);
    long events =
        rows.stream().filter(row -> row.window == window && !(partial && row.group == 1)).count();
    Map<String, ?> fields =
        Map.of(
            "window", window, "events", events, "missing_shards", partial ? List.of(1) : List.of());
    return Optional.of(Json.MAPPER.convertValue(fields, WindowResult.class));
  }

  @Override
  public <T extends Consumer<SavedBatch>> T replay(int group, long from, long to, Supplier<T> sinks)
      throws IOException, Missing {
    Optional<Gone> gone = gone(group, from, to);
    if (gone.isPresent()) {
      throw new Missing(gone.get(), "an entry is lost");
    }
    List<SavedBatch> batches =
        logs.get(group).stream()
            .filter(saved -> saved.open().newest() >= from && saved.open().oldest() <= to)
            .toList();
    // Every first try breaks off.
    batches.stream().limit(1).map(onTheWay).forEach(sinks.get());
    T sink = sinks.get();
    batches.stream().map(onTheWay).forEach(sink);
    return sink;
  }

  @Override
  public Optional<Gone> gone(int group, long window) throws IOException {
    return gone(group, window, window);
  }

  private Optional<Gone> gone(int group, long from, long to) throws IOException {
    boolean expired = from < oldestKept - (group == 1 ? longerInGroup1 : 0);
    replays.incrementAndGet();
    if (to > latest) {
      throw new AssertionError("window " + to + " may still get events");
    } else if (expired || lost.stream().anyMatch(at -> from <= at && at <= to)) {
      return Optional.of(isOld ? Gone.UNSTATED : expired ? Gone.EXPIRED : Gone.LOST);
    } else if (unreachable.stream().anyMatch(at -> from <= at && at <= to)) {
      throw new IOException("no answer");
    }
    return Optional.empty();
  }
}
