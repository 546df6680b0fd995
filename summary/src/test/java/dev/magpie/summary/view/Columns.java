package dev.magpie.summary.view;

import dev.magpie.summary.ShardSet;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A batch of one source's requests, coded as a decoder would give it. */
record Columns(List<Request> events, BitSet leftOut, Lists lists) implements EventColumns {
  private static final int OWN = 1 << 15;

  record Lists(long id, List<Map<String, String>> tuples, List<String> merchants) {
    static final Lists NONE = new Lists(0, List.of(), List.of());
  }

  static Columns of(List<Request> events) {
    return new Columns(events, new BitSet(), Lists.NONE);
  }

  /** Of window 0 in a cluster of one shard. */
  static ViewSummaries summarize(List<Request> events, View... views) {
    ViewRecorder recorder = new ViewRecorder(List.of(views));
    recorder.add(of(events));
    return recorder.summarize(0, ShardSet.of(0), 1);
  }

  @Override
  public int size() {
    return events.size();
  }

  @Override
  public String source() {
    return events.get(0).source();
  }

  @Override
  public long latencyUs(int event) {
    return events.get(event).latencyUs();
  }

  @Override
  public BitSet failed() {
    BitSet failed = new BitSet();
    IntStream.range(0, size()).filter(i -> events.get(i).failed()).forEach(failed::set);
    return failed;
  }

  @Override
  public @Nullable Column<byte[]> labels() {
    if (events.stream().allMatch(event -> event.labels().isEmpty())) {
      return null;
    }
    Column<Map<String, String>> maps = code(Request::labels, lists.id, lists.tuples);
    return new Column<>(
        maps.numbers(), lists.id, maps.listed(), number -> bytesOf(maps.values().apply(number)));
  }

  private static byte[] bytesOf(Map<String, String> labels) {
    WireWriter out = new WireWriter();
    out.writeVarint(labels.size());
    new TreeMap<>(labels).forEach((key, value) -> List.of(key, value).forEach(out::writeString));
    return out.toByteArray();
  }

  @Override
  public Column<String> regions() {
    return code(Request::region, 0, List.of());
  }

  @Override
  public Column<String> merchants() {
    return code(Request::merchant, lists.id, lists.merchants);
  }

  @Override
  public @Nullable Column<String> units() {
    return events.stream().allMatch(event -> event.unit() == null)
        ? null
        : code(Request::unit, 0, List.of());
  }

  @Override
  public long amount(int event) {
    return events.get(event).amount();
  }

  private <T> Column<T> code(Function<Request, @Nullable T> field, long listId, List<T> listed) {
    Map<T, Integer> known = new HashMap<>();
    listed.forEach(value -> known.put(value, known.size()));
    List<T> own = new ArrayList<>();
    int[] numbers = new int[size()];
    for (int i = 0; i < numbers.length; i++) {
      T value = field.apply(events.get(i));
      if (value != null && known.putIfAbsent(value, OWN + own.size()) == null) {
        own.add(value);
      }
      numbers[i] = known.getOrDefault(value, -1);
    }
    return new Column<>(
        numbers,
        listId,
        listed.size(),
        number -> number < OWN ? listed.get(number) : own.get(number - OWN));
  }
}
