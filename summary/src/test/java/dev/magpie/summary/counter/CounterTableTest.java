package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.add;
import static dev.magpie.summary.counter.Fixtures.bytes;
import static dev.magpie.summary.counter.Fixtures.lines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CounterTableTest {
  private static final int ALL = Integer.MAX_VALUE;

  @Test
  void manyEventsAtOnceAreTheSameAsOneAfterTheOther() {
    Random random = new Random(11);
    CounterTable atOnce = new CounterTable(64);
    CounterTable singly = new CounterTable(64);
    for (int i = 0; i < 20_000; i++) {
      byte[] key = ("k" + random.nextInt(1 << random.nextInt(12))).getBytes(UTF_8);
      int events = 1 + random.nextInt(1 << random.nextInt(1 + i / 2000));
      atOnce.add(key, 0, key.length, events);
      for (int event = 0; event < events; event++) {
        singly.add(key, 0, key.length);
      }
      if (i % 500 == 0) {
        assertThat(atOnce).usingRecursiveComparison().ignoringFields("packed").isEqualTo(singly);
      }
    }
  }

  @Test
  void isExactUntilFullAndThenEvictsItsLighterHalf() {
    CounterTable table = new CounterTable(4);
    "aaabbccd".chars().forEach(letter -> add(table, Character.toString(letter)));
    assertThat(table.summarize(0, 1, ALL).maxError()).isZero();

    add(table, "e");

    TopKeys top = table.summarize(0, 1, ALL).top(3);
    assertThat(lines(top)).containsExactly("a [3, 3] certain", "c [2, 2] certain", "e [1, 1]");
    assertThat(top.unlistedUpper()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 24, 25, 48})
  void holdsItsWholeCapacityOfOrdinaryKeys(int length) {
    int capacity = length == 1 ? 256 : CounterTable.DEFAULT_CAPACITY;
    CounterTable table = new CounterTable(capacity);
    flood(table, length, 0, capacity);
    flood(table, length, 0, capacity);

    CounterSummary summary = table.summarize(0, 1, ALL);
    assertThat(summary.size()).isEqualTo(capacity);
    assertThat(summary.maxError()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100, 1024, 1025, CounterTable.DEFAULT_CAPACITY})
  void holdsExactlyItsGuaranteedCapacityOfTheLongestKeys(int capacity) {
    CounterTable table = new CounterTable(capacity);
    assertThat(table.guaranteedCapacity()).isBetween(Math.min(capacity, 1024), capacity);
    flood(table, 128, 0, table.guaranteedCapacity());
    assertThat(table.summarize(0, 1, ALL).maxError()).isZero();

    flood(table, 128, capacity, 1);

    assertThat(table.summarize(0, 1, ALL).maxError()).isOne();
  }

  private static long[] packed(byte[] key) {
    long[] words = new long[KeyWords.MAX_WORDS];
    KeyWords.pack(key, 0, key.length, 1, words, 0);
    return words;
  }

  @Test
  void aQueueChangesNothingButTheTime() {
    CounterTable direct = new CounterTable(500);
    CounterTable queued = new CounterTable(500);
    CountQueue queue = new CountQueue(queued);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 50_000; i++) {
      int rank = random.nextInt(1 << random.nextInt(14));
      byte[] key = bytes(rank + "-".repeat(rank % 120));
      int events = 1 + random.nextInt(3);
      direct.add(key, 0, key.length, events);
      queue.add(key, 0, key.length, events);
    }
    queue.release();

    assertThat(queued.summarize(0, 1, ALL).toBytes())
        .isEqualTo(direct.summarize(0, 1, ALL).toBytes());
  }

  /** Asks the comparison itself, since a hash collision is what would make it matter. */
  @Test
  void tellsApartKeysThatDifferInAnyOneByteOrOnlyInLength() {
    for (int length = 1; length <= 128; length++) {
      byte[] key = new byte[length];
      new SplittableRandom(length).nextBytes(key);
      KeyStore store = new KeyStore(2, 2 * KeyWords.MAX_TAIL_WORDS);
      int zeros = store.append(packed(new byte[length]), 0, 0, 1);
      int entry = store.append(packed(key), 0, 0, 1);
      assertThat(store.key(entry)).isEqualTo(key);
      assertThat(store.holds(entry, packed(key), 0)).isTrue();
      assertThat(store.holds(zeros, packed(new byte[length % 128 + 1]), 0)).isFalse();
      int hash = KeyHash.PUBLIC.of(key, 0, length);
      assertThat(store.hash(entry, KeyHash.PUBLIC)).isEqualTo(hash);
      for (int i = 0; i < length; i++) {
        byte[] other = key.clone();
        other[i] ^= (byte) 0x80;
        assertThat(store.holds(entry, packed(other), 0)).isFalse();
        assertThat(KeyHash.PUBLIC.of(other, 0, length)).isNotEqualTo(hash);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "the same sixteen...%s...the same end"})
  void countsKeysWithTheSameIndexHashApart(String pattern) {
    Map<Integer, String> seen = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    String key;
    String twin;
    do {
      key = pattern.replace("%s", Long.toString(random.nextLong()));
      twin = seen.put(KeyHash.SECRET.of(bytes(key), 0, key.length()), key);
    } while (twin == null);
    CounterTable table = new CounterTable(4);

    List.of(key, twin, twin).forEach(name -> add(table, name));

    assertThat(lines(table.summarize(0, 1, ALL).top(2)))
        .containsExactly(twin + " [2, 2] certain", key + " [1, 1] certain");
  }

  /** The second family has one {@link String#hashCode}, the third one floor cell. */
  @Test
  void keysChosenToCollideSpreadOverTheIndex() {
    List<String> counting = IntStream.range(0, 4096).mapToObj(i -> "acct_" + i).toList();
    List<String> sameHashCode =
        IntStream.range(4096, 8192)
            .mapToObj(i -> Integer.toBinaryString(i).replace("0", "Aa").replace("1", "BB"))
            .toList();
    for (List<String> keys : List.of(counting, sameHashCode, keysOfOneCell(4096))) {
      boolean[] taken = new boolean[8192];
      int probes = 0;
      for (String key : keys) {
        int slot = KeyHash.SECRET.of(bytes(key), 0, key.length());
        for (probes++; taken[slot & 8191]; slot++) {
          probes++;
        }
        taken[slot & 8191] = true;
      }
      // A random function takes 1.5 probes a key, give or take 0.03.
      assertThat(probes).isLessThan(3 * keys.size());
    }
  }

  @Test
  void keysOfOneFloorCellStayWithinTheProvedBound() {
    List<String> keys = keysOfOneCell(500);
    SplittableRandom random = new SplittableRandom(2);
    CounterTable table = new CounterTable(64);
    Truth truth = new Truth();
    for (int i = 0; i < 30_000; i++) {
      String key = keys.get(random.nextInt(1 + random.nextInt(keys.size())));
      add(table, key);
      truth.add(key, 1);
      if (i % 250 == 0) {
        CounterSummary summary = table.summarize(0, 1, ALL);
        truth.check(summary.top(ALL), ALL, summary.maxError());
        assertThat(summary.maxError()).isLessThanOrEqualTo(truth.residualBound(33));
      }
    }
  }

  /** A wrong floor may last only until the next eviction, so look after every event. */
  @ParameterizedTest
  @EnumSource
  void boundsHoldAfterEveryEventWhileCellsFillUp(HostileStream kind) {
    CounterTable table = new CounterTable(2 + kind.name().length() % 4);
    Truth truth = new Truth();
    for (String key :
        kind.draw(kind == HostileStream.FLOOD ? 1000 : 6000, 30, new SplittableRandom(3))) {
      add(table, key);
      truth.add(key, 1);
      CounterSummary summary = table.summarize(0, 1, ALL);
      truth.check(summary.top(ALL), ALL, summary.maxError());
    }
  }

  @Test
  void floorCellsKeepAFloodFromRaisingTheError() {
    CounterTable table = new CounterTable(CounterTable.DEFAULT_CAPACITY);

    flood(table, 21, 0, 120_000);

    // A single floor would have reached 120,000 / 6,144 = 19.
    assertThat(table.summarize(0, 1, ALL).maxError()).isLessThanOrEqualTo(7);
  }

  /** The index's secret is new in each run, so a fixed fingerprint shows that it has no effect. */
  @Test
  void theSameStreamGivesTheSameBytesInEveryRun() {
    CRC32 fingerprint = new CRC32();
    SplittableRandom random = new SplittableRandom(4);
    for (HostileStream kind : HostileStream.values()) {
      CounterTable table = new CounterTable(200);
      kind.draw(20_000, 2000, random).forEach(key -> add(table, key));
      fingerprint.update(table.summarize(3, 16, 150).toBytes());
    }

    assertThat(fingerprint.getValue()).isEqualTo(1890414538L);
  }

  @Test
  void startsSmallAndNoFloodPassesTheStatedCap() {
    CounterTable table = new CounterTable(CounterTable.DEFAULT_CAPACITY);
    add(table, "acct_0123456789abcdef");
    assertThat(table.memoryBytes()).isLessThan(400);
    assertThat(table.maxMemoryBytes()).isEqualTo(507_904);

    long allocated = allocatedBytes();
    flood(table, 21, 0, 1_000_000);
    flood(table, 128, 0, 1_000_000);
    flood(table, 25, 0, 1_000_000);
    allocated = allocatedBytes() - allocated;

    assertThat(table.memoryBytes()).isEqualTo(table.maxMemoryBytes());
    // All that the JVM handed out, outgrown arrays included, is far too little for an object an
    // event.
    assertThat(allocated).isLessThan(table.total() / 2);

    // Once grown it allocates next to nothing, not even now and then.
    long grown = allocatedBytes();
    flood(table, 25, 1_000_000, 1_000_000);
    flood(table, 128, 1_000_000, 1_000_000);
    assertThat(allocatedBytes() - grown).isLessThan(50_000);
  }

  @Test
  void refusesBadArgumentsAndStaysUnchanged() {
    CounterTable table = new CounterTable(2);
    assertThatIllegalArgumentException().isThrownBy(() -> table.add(new byte[9], 0, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> table.add(new byte[200], 0, 129));
    for (int length : new int[] {2, 8, 20, 40}) {
      assertThatThrownBy(() -> table.add(new byte[length], 1, length))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
    assertThat(table.total()).isZero();
    assertThat(table.summarize(0, 1, 1).size()).isZero();

    assertThatIllegalArgumentException().isThrownBy(() -> table.summarize(0, 1, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> table.summarize(-1, 4, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> table.summarize(4, 4, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new CounterTable(1));
    assertThatIllegalArgumentException().isThrownBy(() -> new CounterTable((1 << 20) + 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new MisraGriesTable(0));
    assertThatIllegalArgumentException().isThrownBy(() -> new MisraGriesTable((1 << 20) + 1));
    assertThat(new CounterTable(1 << 20).memoryBytes()).isLessThan(100);
    assertThat(new MisraGriesTable(1 << 20).memoryBytes()).isBetween(1L, 100L);
  }

  /** Adds keys that are numbered from {@code first}, once each. */
  private static void flood(CounterTable table, int length, int first, int count) {
    byte[] key = new byte[Math.max(length, Integer.BYTES)];
    Arrays.fill(key, (byte) 'x');
    ByteBuffer number = ByteBuffer.wrap(key);
    for (int i = first; i < first + count; i++) {
      number.putInt(0, Integer.reverseBytes(i));
      table.add(key, 0, length);
    }
  }

  /** In a table of capacity 64, which has 256 cells. Anyone can compute these. */
  private static List<String> keysOfOneCell(int count) {
    List<String> keys = new ArrayList<>();
    for (int i = 0; keys.size() < count; i++) {
      String key = "acct_" + i;
      if (KeyHash.PUBLIC.of(bytes(key), 0, key.length()) >>> 24 == 0) {
        keys.add(key);
      }
    }
    return keys;
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
