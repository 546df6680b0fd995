package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.magpie.summary.Seeds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A row whose keys come spelt and by their ranks in several lists, against exact counts. */
class PinnedPropertiesTest {
  private static final class Names implements KeyList.Keys {
    private final List<String> names;
    private final Map<String, Integer> ranks = new HashMap<>();
    private final byte[] bytes;

    Names(List<String> names) {
      this.names = names;
      bytes = new byte[names.size() * CounterTable.MAX_KEY_BYTES];
      for (String name : names) {
        System.arraycopy(
            name.getBytes(ISO_8859_1), 0, bytes, offsetOf(ranks.size()), name.length());
        ranks.put(name, ranks.size());
      }
    }

    @Override
    public int size() {
      return names.size();
    }

    @Override
    public byte[] bytes() {
      return bytes;
    }

    @Override
    public int offsetOf(int rank) {
      return rank * CounterTable.MAX_KEY_BYTES;
    }

    @Override
    public int lengthOf(int rank) {
      return names.get(rank).length();
    }

    @Override
    public long heapBytes() {
      return bytes.length;
    }
  }

  private static final class Row {
    final int columns;
    final List<CounterTable> tables;
    final RowCounts counts;
    final Map<Names, KeyList> lists = new HashMap<>();

    Row(int columns, int capacity, int mostLists) {
      this.columns = columns;
      tables = IntStream.range(0, columns).mapToObj(i -> new CounterTable(capacity)).toList();
      counts = new RowCounts(tables, 0, this::columnOf, mostLists);
    }

    int columnOf(byte[] key, int offset, int length) {
      return Math.floorMod(new String(key, offset, length, ISO_8859_1).hashCode(), columns);
    }

    /** As a sender with this list would, unless it spells the key all the same. */
    void add(String key, Names list, boolean spells) {
      int rank = spells ? list.size() : list.ranks.getOrDefault(key, list.size() + 7);
      KeyList keys = lists.computeIfAbsent(list, any -> new KeyList(list, columns, this::columnOf));
      counts.addListed(keys, new int[] {rank}, 1);
      if (rank >= list.size()) {
        counts.add(key.getBytes(ISO_8859_1), 0, key.length(), 1);
      }
    }

    CounterSummary summarize(int keep, int keepTogether) {
      counts.settle();
      int[] all = IntStream.range(0, columns).toArray();
      CounterSummary summary =
          CounterSummary.merge(
              CounterTable.summarizeDisjoint(tables, all, columns, keep, keepTogether),
              keepTogether);
      return CounterSummary.fromBytes(summary.toBytes());
    }

    CounterSummary secondRound(CounterSummary first, int cellLimit) {
      Ceilings ceilings = new Ceilings(columns);
      IntStream.range(0, columns).forEach(column -> ceilings.add(tables.get(column), column));
      Shortlist shortlist = ceilings.shortlist(1, cellLimit);
      List<Recount> recounts =
          IntStream.range(0, columns)
              .mapToObj(c -> Recount.of(tables.get(c), c, columns, shortlist.cells()))
              .toList();
      return shortlist.narrow(first, Recount.fromBytes(Recount.merge(recounts).toBytes()), 4096);
    }
  }

  static LongStream seeds() {
    return Seeds.usually(150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBoundHoldsWheneverListsArePinnedAndHoweverTheyOverlap(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    HostileStream kind =
        List.of(HostileStream.values()).get(random.nextInt(HostileStream.values().length));
    List<String> stream = kind.draw(1 + random.nextInt(20_000), 1 << random.nextInt(13), random);
    int columns = 1 + random.nextInt(4);
    int capacity = 2 << random.nextInt(10);
    int mostLists = random.nextInt(5);
    Row row = new Row(columns, capacity, mostLists);
    Row interrupted = new Row(columns, capacity, mostLists);
    List<Names> lists = new ArrayList<>();
    int unlistedEvents = random.nextBoolean() ? 0 : random.nextInt(stream.size());
    for (int i = 0; i < stream.size(); i++) {
      String key = stream.get(i);
      if (i >= unlistedEvents && (lists.isEmpty() || random.nextInt(stream.size()) < 4)) {
        lists.add(listOf(stream, random));
      }
      if (lists.isEmpty()) {
        row.counts.add(key.getBytes(ISO_8859_1), 0, key.length(), 1);
        interrupted.counts.add(key.getBytes(ISO_8859_1), 0, key.length(), 1);
        continue;
      }
      Names list = lists.get(random.nextInt(lists.size()));
      boolean spells = random.nextInt(5) == 0;
      row.add(key, list, spells);
      interrupted.add(key, list, spells);
      if (random.nextInt(2000) == 0) {
        interrupted.counts.settle();
      }
    }

    int keep = 1 << random.nextInt(12);
    int keepTogether = 1 << random.nextInt(13);
    CounterSummary first = row.summarize(keep, keepTogether);
    assertThat(interrupted.summarize(keep, keepTogether).toBytes()).isEqualTo(first.toBytes());
    Truth truth = check(first, row, stream);
    int fewestLeft = row.tables.get(0).guaranteedCapacity() / 2;
    assertThat(first.maxError())
        .isLessThanOrEqualTo(
            truth.residualBound(1 + Math.min(fewestLeft, Math.min(keep, keepTogether))));
    check(row.secondRound(first, 1 << random.nextInt(13)), row, stream);
  }

  @ParameterizedTest
  @EnumSource
  void keysThatArePinnedBeforeATableOverflowsAreExactInBothRounds(HostileStream kind) {
    SplittableRandom random = new SplittableRandom(kind.name().hashCode());
    List<String> stream = new ArrayList<>(kind.draw(30_000, 3000, random));
    List<Names> lists = List.of(listOf(stream, random), listOf(stream, random));
    IntStream.range(0, 200).forEach(i -> stream.add(15_000, "unlisted-" + i));
    Row row = new Row(2, 16, 2);
    for (int i = 0; i < stream.size(); i++) {
      if (i < 10) {
        row.counts.add(stream.get(i).getBytes(ISO_8859_1), 0, stream.get(i).length(), 1);
      } else {
        row.add(stream.get(i), lists.get(i % 2), random.nextInt(3) == 0);
      }
    }

    CounterSummary whole = row.summarize(4096, 4096);
    CounterSummary narrowed = row.secondRound(row.summarize(1, 1), 4096);
    assertThat(row.tables).allMatch(table -> table.floor() > 0);
    for (String name : lists.stream().flatMap(list -> list.names.stream()).toList()) {
      byte[] key = name.getBytes(ISO_8859_1);
      int column = row.columnOf(key, 0, key.length);
      KeyCount count = whole.countOf(key, column);
      assertThat(count.upper()).isEqualTo(count.lower());
      if (count.lower() > row.tables.get(column).floor()) {
        assertThat(narrowed.countOf(key, column)).isEqualTo(count);
      }
    }
    check(whole, row, stream);
  }

  private static Names listOf(List<String> stream, SplittableRandom random) {
    int[] events = random.ints(1 << random.nextInt(10), 0, stream.size()).toArray();
    return new Names(Arrays.stream(events).mapToObj(stream::get).distinct().toList());
  }

  private static Truth check(CounterSummary summary, Row row, List<String> stream) {
    Map<String, Long> counts = new HashMap<>();
    stream.forEach(key -> counts.merge(key, 1L, Long::sum));
    Truth truth = new Truth();
    counts.forEach(
        (name, count) -> {
          truth.add(name, count);
          byte[] key = name.getBytes(ISO_8859_1);
          KeyCount claim = summary.countOf(key, row.columnOf(key, 0, key.length));
          assertTrue(claim.lower() <= count && count <= claim.upper(), () -> claim + " " + count);
        });
    assertThat(summary.total()).isEqualTo(stream.size());
    truth.check(summary.top(20), 20, summary.maxError());
    return truth;
  }
}
