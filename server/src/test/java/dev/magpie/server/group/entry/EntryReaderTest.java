package dev.magpie.server.group.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.log.LogStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test says otherwise, its batches come in all forms and go through all formats. */
class EntryReaderTest {
  private static final OpenWindows OPEN = new OpenWindows(0, 1);
  private static final NameList LIST =
      NameList.of(
          7,
          List.of("r", "r1", "r2"),
          IntStream.range(0, 2000).mapToObj(i -> "" + i).toList(),
          List.of());
  private static final LiveLists LISTS = new LiveLists(List.of(new LiveList("", LIST)));

  private final Random random = new Random(5);
  private final EntryReader reader = new EntryReader();
  private final DecodedEvents decoder = new DecodedEvents();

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
  void failuresComeBackAlsoAfterAnEmptyBatch() {
    Supplier<Event> events =
        () ->
            new Event(random.nextInt(5000), "m", "r" + random.nextInt(5), 1, random.nextBoolean());
    assertComeBack(Stream.of(300, 0, 1, 40).map(size -> batchOf(size, events)).toList());
  }

  @Test
  void moreNamesThanSixteenBitsCanNumberComeBack() {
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
  void aFloodStoresLittleBesideItsNames() {
    byte[] stored = Entries.of(OPEN, List.of(batchOf(4000, this::newMerchant))).toBytes();
    assertThat(stored.length).isLessThan(4000 * 9);
  }

  private Event newMerchant() {
    return eventOf("acct_%016x".formatted(random.nextLong()));
  }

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

  private void assertApart(String name, String other) {
    if (!other.isEmpty()) {
      Batch batch = Batch.of(new BatchId("s", "t", 0), List.of(eventOf(name), eventOf(other)));
      for (int format = Version.OLDEST_ENTRY_FORMAT; format <= Version.FORMAT; format++) {
        assertThat(rowsOf(Entries.of(format, OPEN, List.of(batch), LiveLists.NONE)))
            .containsExactly(batch.bytes());
      }
    }
  }

  @Test
  void aBatchOfForm6IsLoggedAsItCameWithItsLabelsAndAmounts() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(eventOf("17"));
    builder.describeLast(Labels.of(Map.of("version", "v2")), null);
    builder.add(eventOf("unlisted"));
    builder.describeLast(Labels.NONE, new Amount(1250, "eur"));
    Batch sent =
        Batch.parse(builder.toCoded(new BatchId("s", BatchId.RAW, 0), 0, 0, 0, LIST, null));
    GroupEntry entry = Entries.of(Version.FORMAT, OPEN, List.of(sent.withList(LIST)), LISTS);

    byte[] logged = new ByteSource(entry.items().get(3)).sized();
    assertThat(sent.bytes()).endsWith(logged);
    reader.pass(Entries.stating(OPEN, LISTS));
    LoggedBatch batch = reader.read(GroupEntry.parse(entry.toBytes())).get(0);
    batch.loadInto(decoder);
    assertThat(decoder.labelsOf(0, batch.list())).isEqualTo(Labels.of(Map.of("version", "v2")));
    assertThat(decoder.amountOf(1)).isEqualTo(new Amount(1250, "eur"));
  }

  @Test
  void anEntryThatUsesAListIsUnreadableOutsideItsRun() {
    List<Batch> batches = List.of(batchOf(10, () -> eventOf("17")));
    GroupEntry entry = Entries.of(Version.FORMAT, OPEN, batches, LISTS);
    GroupEntry ofNextRun = Entries.of(Version.FORMAT, new OpenWindows(1, 2), batches, LISTS);

    assertThatThrownBy(() -> reader.read(entry)).hasMessageContaining("start of its run");
    reader.pass(Entries.stating(OPEN, LISTS));
    assertThat(reader.read(entry)).hasSize(1);
    assertThatThrownBy(() -> reader.read(ofNextRun)).hasMessageContaining("start of its run");
  }

  /**
   * The file has four entries as 0.5.0 stored them, each followed by the CRC of its batches' rows.
   * The first three are one run, with names as digits, long ones, and a flood of new ones.
   */
  @Test
  void entriesOfFormat10ComeBackAndAreUnreadableWithoutTheStartOfTheirRun() throws IOException {
    List<Boolean> needEarlierOnes = new ArrayList<>();
    try (InputStream stored = getClass().getResourceAsStream("format-10-entries.bin")) {
      for (ByteSource in = new ByteSource(stored.readAllBytes()); in.hasMore(); ) {
        GroupEntry entry = GroupEntry.parse(in.sized());
        needEarlierOnes.add(new EntryReader().tryToRead(entry, entry.heads()) == null);
        long expected = in.unsigned();
        for (int tries = 0; tries < 2; tries++) {
          CRC32 crc = new CRC32();
          rowsOf(entry).forEach(crc::update);
          assertThat(crc.getValue()).isEqualTo(expected);
        }
      }
    }
    assertThat(needEarlierOnes).containsExactly(false, true, true, false);
  }

  /** The file is an entry of these batches, as 0.3.0 stored it. */
  @Test
  void anEntryOfFormat8ComesBack() throws IOException {
    List<Batch> batches =
        Stream.generate(() -> batchOf(200, () -> anyEvent(300))).limit(3).toList();
    try (InputStream stored = getClass().getResourceAsStream("format-8-entry.bin")) {
      assertThat(rowsOf(GroupEntry.parse(stored.readAllBytes())))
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
    }
  }

  @Test
  void headsAreReadWithoutTheEvents() {
    Batch batch = batchOf(1000, () -> anyEvent(100));
    List<byte[]> heads = Entries.of(OPEN, List.of(batch)).items().subList(0, 2);

    assertThat(BatchItems.headsIn(heads).get(0)).isEqualTo(headOf(batch));
  }

  private void assertComeBack(List<Batch> batches) {
    for (int format = Version.OLDEST_ENTRY_FORMAT; format <= Version.FORMAT; format++) {
      LiveLists lists = format > 10 && random.nextBoolean() ? LISTS : LiveLists.NONE;
      List<Batch> sent = batches.stream().map(rows -> inAnyForm(rows, lists.newestOf(""))).toList();
      reader.pass(GroupEntry.parse(Entries.stating(OPEN, lists).toBytes()));
      GroupEntry entry = GroupEntry.parse(Entries.of(format, OPEN, sent, lists).toBytes());
      assertThat(rowsOf(entry))
          .containsExactlyElementsOf(batches.stream().map(Batch::bytes).toList());
      assertThat(entry.heads()).isEqualTo(batches.stream().map(EntryReaderTest::headOf).toList());
    }
  }

  private List<byte[]> rowsOf(GroupEntry entry) {
    List<byte[]> rows = new ArrayList<>();
    for (LoggedBatch batch : reader.read(entry)) {
      BatchBuilder builder = new BatchBuilder();
      DecodedEvents events = batch.loadInto(decoder);
      for (int i = 0; i < events.size(); i++) {
        builder.add(
            new Event(
                events.timesMs()[i],
                batch.nameOf(events.merchants()[i], events),
                batch.regions().get(events.regions()[i]),
                events.latenciesUs()[i]));
        builder.flagLast(events.flagsOf(i));
      }
      rows.add(builder.toBytes(batch.head().id(), batch.head().settledBelow()));
    }
    return rows;
  }

  private Batch inAnyForm(Batch rows, NameList list) {
    return switch (random.nextInt(3)) {
      case 0 -> rows;
      case 1 ->
          Batch.parse(
              builderOf(rows).toColumns(rows.id(), rows.settledBelow(), 0, Batch.NO_WATERMARK));
      default -> coded(rows, list);
    };
  }

  private static Batch coded(Batch rows, NameList list) {
    byte[] bytes =
        builderOf(rows).toCoded(rows.id(), rows.settledBelow(), 0, Batch.NO_WATERMARK, list, null);
    return Batch.parsePiece(bytes, rows.retryInfo(), TokenLimits.NONE).withList(list);
  }

  private static BatchBuilder builderOf(Batch rows) {
    BatchBuilder builder = new BatchBuilder();
    rows.events().forEach(builder::add);
    return builder;
  }

  private static Event eventOf(String merchant) {
    return new Event(0, merchant, "r", 0);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "11, false", "11, true"})
  void theFullestEntryFitsTheLogUnpacked(int format, boolean inForm6) {
    List<Batch> batches = new ArrayList<>();
    for (int bytes = 0; bytes < GroupEntry.FULL_BYTES; ) {
      long timeMs = batches.size() % 2 * (Event.TIME_LIMIT_MS - 1);
      String region = Integer.toString(random.nextInt(1000), 36);
      Batch batch = Batch.of(new BatchId("s", "t", 0), List.of(new Event(timeMs, "m", region, 0)));
      batches.add(batch.sentWith("t".repeat(63), TokenLimits.NONE));
      bytes += BatchItems.bytesOf(batches.get(batches.size() - 1));
    }
    batches.add(
        batchOf(Batch.MAX_EVENTS, () -> new Event(0, "%037d".formatted(random.nextInt()), "r", 0)));
    batches.replaceAll(batch -> inForm6 ? coded(batch, NameList.NONE) : batch);
    assertThat(Entries.of(format, OPEN, batches, LiveLists.NONE).itemBytes())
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
