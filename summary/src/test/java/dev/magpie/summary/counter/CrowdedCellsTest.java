package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.bytes;
import static dev.magpie.summary.counter.Fixtures.wire;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The second round with only eight cells to a column. With the usual thousands, keys seldom share a
 * cell or lie in a column's first or last, and a mistake there goes unseen.
 */
class CrowdedCellsTest {
  private static final int ALL_CELLS = 1 << 19;
  private static final int CELLS = 8;
  private static final int COLUMNS = ALL_CELLS / CELLS;
  private static final int COLUMN = 3;
  private static final int FIRST = COLUMN * CELLS;

  @ParameterizedTest
  @CsvSource({"9,2,5", "9,5,2", "2,9,5", "5,9,2", "2,5,9", "5,2,9", "9,9,2"})
  void aCellGetsTheHighestCountOfItsKeys(int a, int b, int c) {
    CounterTable table = new CounterTable(8);
    add(table, keyIn(4, 0), a);
    add(table, keyIn(4, 1), b);
    add(table, keyIn(4, 2), c);

    assertCeiling(ceilingsOf(table), 4, 9);
  }

  @Test
  void aTableGivesItsFloorForACellWithNothingHigher() {
    CounterTable full = new CounterTable(2);
    add(full, keyIn(0, 0), 5);
    add(full, keyIn(1, 0), 2);
    add(full, keyIn(2, 0), 1);
    CounterTable exact = new CounterTable(8);
    IntStream.range(0, 3).forEach(cell -> add(exact, keyIn(cell, 0), 10));
    Ceilings ceilings = ceilingsOf(full, exact);

    assertThat(full.floor()).isEqualTo(2);
    assertCeiling(ceilings, 0, 15);
    assertCeiling(ceilings, 1, 12);
    assertCeiling(ceilings, 2, 12);
  }

  @Test
  void choosesTheHighestCellsAndNoEmptyOnes() {
    CounterTable table = new CounterTable(8);
    Map.of(0, 7, 2, 3, 5, 9, 7, 4).forEach((cell, events) -> add(table, keyIn(cell, 0), events));
    Ceilings ceilings = ceilingsOf(table);

    assertThat(ceilings.shortlist(0, 2).cells()).containsExactly(FIRST, FIRST + 5);
    assertThat(ceilings.shortlist(0, 9).cells())
        .containsExactly(FIRST, FIRST + 2, FIRST + 5, FIRST + 7);
  }

  @Test
  void recountsTheKeysOfTheCellsAskedForAndNoOthers() {
    CounterTable table = new CounterTable(CELLS);
    IntStream.range(0, CELLS).forEach(cell -> add(table, keyIn(cell, 0), 1));

    for (int cell = 0; cell < CELLS; cell++) {
      int[] asked = {FIRST - 1, FIRST + cell, FIRST + CELLS};
      assertThat(Recount.of(table, COLUMN, COLUMNS, asked).summary().entries())
          .extracting(entry -> Fixtures.text(entry.key()))
          .containsExactly(keyIn(cell, 0));
    }
  }

  @Test
  void boundsEveryKeyOfTablesThatOverflow() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Map<String, Long> counts = new HashMap<>();
      CounterTable[] tables = new CounterTable[1 + random.nextInt(4)];
      List<CounterSummary> shipped = new ArrayList<>();
      for (int i = 0; i < tables.length; i++) {
        tables[i] = new CounterTable(2 + random.nextInt(40));
        for (int left = 1 + random.nextInt(200); left > 0; left--) {
          String key = seed + "-" + random.nextInt(1 + random.nextInt(40));
          int events = 1 + random.nextInt(5);
          add(tables[i], key, events);
          counts.merge(key, (long) events, Long::sum);
        }
        shipped.add(tables[i].summarize(COLUMN, COLUMNS, 1 + random.nextInt(4)));
      }
      CounterSummary first = CounterSummary.merge(shipped, 8);
      Shortlist shortlist =
          ceilingsOf(tables).shortlist(random.nextInt(30), 1 + random.nextInt(CELLS));
      List<Recount> parts = new ArrayList<>();
      for (CounterTable table : tables) {
        parts.add(Recount.of(table, COLUMN, COLUMNS, shortlist.cells()));
      }
      // The decoder checks that no interval is wider than its floor.
      CounterSummary second =
          CounterSummary.fromBytes(shortlist.narrow(first, Recount.merge(parts), 8).toBytes());

      for (Map.Entry<String, Long> truth : counts.entrySet()) {
        KeyCount claim = second.countOf(bytes(truth.getKey()), COLUMN);
        assertThat(truth.getValue()).as("%s", claim).isBetween(claim.lower(), claim.upper());
      }
      assertThat(second.maxError()).as("seed %d", seed).isLessThanOrEqualTo(first.maxError());
    }
  }

  @Test
  void readsTheLastCellButNoneBeyond() {
    Ceilings ceilings = new Ceilings(1);
    ceilings.add(framed(1, 5, 0, ALL_CELLS, 5));

    assertThat(ceilings.shortlist(5, 9).cells()).containsExactly(ALL_CELLS - 1);
    assertRefuses(new Ceilings(1), framed(1, 5, 0, ALL_CELLS + 1, 5), "the way to a cell");
    assertRefuses(new Ceilings(1), framed(1, 5, 0, 9, 1, ALL_CELLS - 8, 1), "the way to a cell");
  }

  @Test
  void refusesTotalsWhoseCeilingsCouldOverflow() {
    Ceilings ceilings = new Ceilings(1);
    ceilings.add(framed(1, Long.MAX_VALUE / 2, 0));

    assertRefuses(ceilings, framed(1, 1, 0), "the number of events");
  }

  /** The key of this rank among those whose hash begins with the cell's three bits. */
  private static String keyIn(int cell, int rank) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> "k" + i)
        .filter(key -> KeyHash.PUBLIC.of(bytes(key), 0, key.length()) >>> 29 == cell)
        .skip(rank)
        .findFirst()
        .orElseThrow();
  }

  private static void add(CounterTable table, String key, int events) {
    table.add(bytes(key), 0, key.length(), events);
  }

  private static Ceilings ceilingsOf(CounterTable... tables) {
    Ceilings ceilings = new Ceilings(COLUMNS);
    for (CounterTable table : tables) {
      ceilings.add(table, COLUMN);
    }
    return ceilings;
  }

  private static byte[] framed(Object... fields) {
    byte[] body = wire(fields);
    return new Envelope('U', 1).wrap(out -> out.writeBytes(body, 0, body.length));
  }

  private static void assertCeiling(Ceilings ceilings, int cell, long ceiling) {
    assertThat(ceilings.shortlist(ceiling, CELLS).cells()).contains(FIRST + cell);
    assertThat(ceilings.shortlist(ceiling + 1, CELLS).cells()).doesNotContain(FIRST + cell);
  }

  private static void assertRefuses(Ceilings ceilings, byte[] bytes, String reason) {
    assertThatThrownBy(() -> ceilings.add(bytes))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }
}
