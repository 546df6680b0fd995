package dev.magpie.server.group.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.log.LogStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnsTest {
  private final Random random = new Random(5);
  private final Dictionary written = new Dictionary();
  private final Dictionary read = new Dictionary();

  @Test
  void batchesComeBackWhateverTheyHold() {
    for (int round = 0; round < 200; round++) {
      int merchants = 1 << random.nextInt(16);
      List<Batch> batches =
          Stream.generate(() -> batchOf(1 + random.nextInt(300), () -> anyEvent(merchants)))
              .limit(random.nextInt(8))
              .toList();
      assertComeBack(batches);
    }
  }

  @Test
  void moreNamesThanCanBeFoundAgainComeBack() {
    assertComeBack(
        Stream.generate(
                () -> batchOf(Batch.MAX_EVENTS, () -> eventOf("" + random.nextInt(140_000))))
            .limit(3)
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 1000, Integer.MAX_VALUE})
  void entriesOfMostlyNewNamesComeBack(int oneOtherIn) {
    Supplier<Event> events = () -> random.nextInt(oneOtherIn) == 0 ? anyEvent(50) : newMerchant();
    for (int entry = 0; entry < 20; entry++) {
      assertComeBack(List.of(batchOf(2000, events), batchOf(2000, events)));
    }
  }

  @Test
  void aFloodStoresLittleBesideItsNamesAndIsForgottenWhenItEnds() {
    assertThat(storedBytesOf(batchOf(4000, this::newMerchant))).isLessThan(4000 * 9);
    Batch calm = batchOf(4000, () -> eventOf("m" + random.nextInt(10)));
    for (int entry = 0; entry < 15; entry++) {
      storedBytesOf(calm);
    }
    storedBytesOf(calm);
    assertThat(written.size()).isLessThan(1000);
  }

  private int storedBytesOf(Batch batch) {
    written.restart();
    Columns columns = Columns.of(List.of(batch), written, Dictionary.FULL_SIZE);
    return columns.items().stream().mapToInt(item -> item.length).sum();
  }

  private Event newMerchant() {
    return eventOf("acct_%016x".formatted(random.nextLong()));
  }

  /** An entry of two events has few slots, so many of these pairs meet in one. */
  @Test
  void namesThatDifferInOneByteOrOnlyInLengthAreKeptApart() {
    for (int length = 2; length <= Names.MAX_BYTES; length++) {
      String name = "\0".repeat(length);
      for (int at = 0; at < length; at++) {
        assertApart(name, name.substring(0, at));
        for (char other = 1; other < 8; other++) {
          assertApart(name, name.substring(0, at) + other + name.substring(at + 1));
        }
      }
    }
  }

  private static void assertApart(String name, String other) {
    if (!other.isEmpty()) {
      Batch batch = Batch.of(new BatchId("s", "t", 0), List.of(eventOf(name), eventOf(other)));
      assertThat(numbersOf(batch)).matches(numbers -> numbers[0] != numbers[1]);
    }
  }

  private static int[] numbersOf(Batch batch) {
    BatchCursor cursor = Columns.of(List.of(batch)).cursor();
    assertThat(cursor.next()).isTrue();
    int[] numbers = new int[batch.size()];
    Arrays.setAll(numbers, cursor::merchantOf);
    return numbers;
  }

  /** A name is listed again only if another has taken its slot since. */
  @ParameterizedTest
  @ValueSource(
      strings = {"%d", "m-%08d", "acct_%016x", "%040d", "%d-and-a-long-tail-after-the-number"})
  void fewNamesAreListedTwice(String form) {
    Batch batch = batchOf(10_000, () -> eventOf(form.formatted(random.nextInt(1000))));

    int[] numbers = numbersOf(batch);
    assertThat(Arrays.stream(numbers, 0, batch.size()).distinct().count()).isBetween(999L, 1400L);
  }

  @Test
  void aRunGivesANameOnceAndIsUnreadableWithoutItsStart() {
    List<Batch> batches = List.of(batchOf(10, () -> eventOf("merchant")));
    Columns first = Columns.parse(Columns.of(batches, written, Dictionary.FULL_SIZE).items());
    int size = written.size();
    Columns second = Columns.parse(Columns.of(batches, written, Dictionary.FULL_SIZE).items());

    assertThat(written.size()).isEqualTo(size);
    assertThat(List.of(first, second)).map(Columns::beginsRun).containsExactly(true, false);
    assertThatThrownBy(() -> second.readInto(read)).hasMessageContaining("start of its run");
  }

  /** The file is an entry of these batches, as 0.3.0 stored it. */
  @Test
  void anEntryOfFormat8ComesBack() throws IOException {
    List<Batch> batches =
        Stream.generate(() -> batchOf(200, () -> anyEvent(300))).limit(3).toList();
    try (InputStream stored = ColumnsTest.class.getResourceAsStream("format-8-entry.bin")) {
      assertThat(GroupEntry.parse(stored.readAllBytes()).columns().readInto(read).batches())
          .map(Batch::bytes)
          .containsExactlyElementsOf(batches.stream().map(Batch::bytes).toList());
    }
  }

  @Test
  void anyCharacterComesBackFromAmongDigits() {
    for (char letter = 0; letter < 256; letter++) {
      String odd = "" + letter;
      Supplier<String> digits = () -> Long.toHexString(random.nextLong());
      Supplier<String> names =
          () -> digits.get() + (random.nextInt(9) == 0 ? odd : "") + digits.get();
      List<Batch> batches = List.of(batchOf(100, () -> eventOf("id-" + names.get())));
      assertComeBack(batches);
      assertThat(Columns.of(batches).items().get(5)).as("the digits").isNotEmpty();
    }
  }

  @Test
  void headsAreReadWithoutTheEvents() {
    Batch batch = batchOf(1000, () -> anyEvent(100));
    List<byte[]> headsAndRegions = Columns.of(List.of(batch)).items().subList(0, 3);

    assertThat(Columns.parse(headsAndRegions).heads().get(0)).isEqualTo(headOf(batch));
  }

  private void assertComeBack(List<Batch> batches) {
    if (random.nextInt(20) == 0) {
      written.restart();
    }
    List<Batch> sent = batches.stream().map(b -> random.nextBoolean() ? b : inColumns(b)).toList();
    // Another list, so that the events are really unpacked.
    Columns columns =
        Columns.parse(new ArrayList<>(Columns.of(sent, written, Dictionary.FULL_SIZE).items()))
            .readInto(read);
    assertThat(columns.batches())
        .map(Batch::bytes)
        .containsExactlyElementsOf(batches.stream().map(Batch::bytes).toList());
    assertThat(columns.heads()).isEqualTo(batches.stream().map(ColumnsTest::headOf).toList());
  }

  private static Batch inColumns(Batch rows) {
    BatchBuilder builder = new BatchBuilder();
    rows.events().forEach(builder::add);
    return Batch.parse(builder.toColumns(rows.id(), rows.settledBelow(), 0, Batch.NO_WATERMARK));
  }

  private static Event eventOf(String merchant) {
    return new Event(0, merchant, "r", 0);
  }

  @Test
  void theFullestEntryFitsTheLogUnpacked() {
    List<Batch> batches = new ArrayList<>();
    for (int bytes = 0; bytes < GroupEntry.FULL_BYTES; ) {
      long timeMs = batches.size() % 2 * (Event.TIME_LIMIT_MS - 1);
      String region = Integer.toString(random.nextInt(1000), 36);
      Batch batch = Batch.of(new BatchId("s", "t", 0), List.of(new Event(timeMs, "m", region, 0)));
      batches.add(batch.sentWith("t".repeat(63), TokenLimits.NONE));
      bytes += Columns.bytesOf(batches.get(batches.size() - 1));
    }
    batches.add(
        batchOf(Batch.MAX_EVENTS, () -> new Event(0, "%037d".formatted(random.nextInt()), "r", 0)));
    assertThat(Columns.plainBytesOf(Columns.of(batches).items()))
        .isLessThan(LogStore.MAX_ENTRY_BYTES - 1024);
  }

  private Event anyEvent(int merchants) {
    int merchant = random.nextInt(merchants);
    String name = (merchant % 5 == 0 ? "\u00e9" : "") + merchant;
    return new Event(
        random.nextLong() >> (11 + random.nextInt(53)),
        merchant % 5 == 1 ? name + "x".repeat(128 - name.length() - merchant % 3) : name,
        "r" + random.nextInt(200),
        random.nextLong() >>> (24 + random.nextInt(40)));
  }

  private Batch batchOf(int size, Supplier<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    Stream.generate(events).limit(size).forEach(builder::add);
    long sequence = random.nextLong(1L << 62);
    BatchId id = new BatchId("s" + random.nextInt(9), "t" + random.nextInt(9), sequence);
    return Batch.parse(builder.toBytes(id, random.nextLong(sequence + 1)));
  }

  private static BatchHead.Stored headOf(Batch batch) {
    return new BatchHead.Stored(
        batch.id(),
        batch.settledBelow(),
        batch.retryInfo(),
        batch.spans(),
        batch.size(),
        batch.earliestMs(),
        batch.latestMs());
  }
}
