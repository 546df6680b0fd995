package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchTest {
  static final BatchId ID = new BatchId("a", "s", 300);
  static final List<Event> EVENTS =
      List.of(new Event(1000, "m", "eu", 5), new Event(999, "é", "us", 128));

  /** Saved logs hold these bytes, so a change needs a new version. */
  @Test
  void theFormatIsFixed() {
    assertThat(HexFormat.of().formatHex(Batch.of(ID, EVENTS).bytes()))
        .isEqualTo(
            "01"
                + "0161"
                + "0173"
                + "ac02"
                + "00"
                + "02026575027573"
                + "02"
                + "016d00d00f05"
                + "02c3a901018001");
  }

  @Test
  void flagsFollowTheEventsAndStayWithThemInEachPiece() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(EVENTS.get(0));
    builder.flagLast(EventFlags.SAMPLED);
    builder.add(EVENTS.get(1));
    Batch flagged = Batch.parse(builder.toBytes(ID, 0));
    Batch plain = Batch.of(ID, EVENTS);

    assertThat(HexFormat.of().formatHex(flagged.bytes()))
        .isEqualTo(HexFormat.of().formatHex(plain.bytes()) + "020100");
    assertThat(flagged.events()).isEqualTo(EVENTS);
    assertThat(flagged.retryInfo().digest()).isNotEqualTo(plain.retryInfo().digest());
    BatchSplitter splitter = new BatchSplitter(flagged, 2, Batch.Cursor::index);
    assertThat(splitter.piece(0).flagsOf(0)).isEqualTo(EventFlags.SAMPLED);
    assertThat(Batch.parse(splitter.piece(0).bytes()).flagsOf(0)).isEqualTo(EventFlags.SAMPLED);
    assertThat(Batch.parse(splitter.piece(1).bytes()).hasFlags()).isFalse();
  }

  @Test
  void flagsThatAreUnknownOrNotOneForEachEventAreRefused() {
    String plain = HexFormat.of().formatHex(Batch.of(ID, EVENTS).bytes());
    for (String flags : List.of("020000", "020140", "020180", "0101", "0201", "02010000")) {
      assertThatThrownBy(() -> Batch.parse(HexFormat.of().parseHex(plain + flags)))
          .as(flags)
          .isInstanceOf(Refusal.class);
    }
  }

  @Test
  void eventsComeBackAsTheyWentIn() {
    Random random = new Random(5);
    long farMs = Event.TIME_LIMIT_MS - 1;
    List<Event> events = new ArrayList<>();
    events.add(new Event(farMs, "x".repeat(128), "r", Event.LATENCY_LIMIT_US - 1));
    events.add(new Event(-farMs, "🐦", "r", 0));
    for (int i = 0; i < 5000; i++) {
      long timeMs = random.nextLong() >> random.nextInt(12, 64);
      long latencyUs = random.nextLong() >>> random.nextInt(24, 64);
      events.add(new Event(timeMs, "m" + random.nextInt(), "r" + random.nextInt(200), latencyUs));
    }
    BatchBuilder builder = new BatchBuilder();
    builder.add(EVENTS.get(0));
    builder.clear();
    events.forEach(builder::add);
    Batch batch = Batch.parse(builder.toBytes(ID, 17));
    assertThat(batch.events()).isEqualTo(events);
    assertThat(batch.id()).isEqualTo(ID);
    assertThat(batch.settledBelow()).isEqualTo(17);
    assertThat(batch.regions()).hasSize(201).doesNotHaveDuplicates();
    assertThat(batch.earliestMs()).isEqualTo(-farMs);
    assertThat(batch.latestMs()).isEqualTo(farMs);
  }

  private static BatchBuilder anyEvents(Random random, int size) {
    BatchBuilder builder = new BatchBuilder();
    int variety = 1 << random.nextInt(12);
    int timeShift = random.nextInt(11, 64);
    for (int i = 0; i < size; i++) {
      int merchant = random.nextInt(variety);
      builder.add(
          new Event(
              random.nextLong() >> timeShift,
              "é".repeat(merchant % 9 * 7) + merchant,
              "r" + random.nextInt(variety),
              random.nextLong() >>> random.nextInt(24, 64),
              random.nextInt(variety) == 0));
    }
    return builder;
  }

  @Test
  void columnsMayBeShorterThanTheirHead() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 100; i++) {
      builder.add(new Event(5, "m", "%0100d".formatted(i % 16), 0));
    }
    assertThat(Batch.parse(builder.toColumns(ID, 7, 77, 88)).events())
        .isEqualTo(Batch.parse(builder.toBytes(ID, 7, 77, 88)).events());
  }

  /** The retry info has the digest, by which a retry in the other form is known. */
  @Test
  void columnsHaveTheSameHeadEventsAndLabelAsRows() {
    Random random = new Random(6);
    for (int round = 0; round < 300; round++) {
      BatchBuilder builder = anyEvents(random, 16 + random.nextInt(500));
      Batch rows = Batch.parse(builder.toBytes(ID, 7, 77, 88));
      Batch columns = Batch.parse(builder.toColumns(ID, 7, 77, 88));

      assertThat(columns.bytes()).startsWith(Batch.COLUMNS_VERSION);
      assertThat(Batch.headOf(columns.bytes())).isEqualTo(Batch.headOf(rows.bytes()));
      assertThat(columns.events()).isEqualTo(rows.events());
      assertThat(columns.retryInfo()).isEqualTo(rows.retryInfo());
      assertThat(columns.digestedWith(String::hashCode).retryInfo())
          .isEqualTo(rows.digestedWith(String::hashCode).retryInfo());
      assertThat(new BatchSplitter(columns, 1, event -> 0).piece(0).events())
          .isEqualTo(rows.events());
    }
  }

  @Test
  void aBatchThatFitsInRowsIsNotTooLargeInColumns() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 48_000; i++) {
      builder.add(new Event(5, "m".repeat(24), "eu", 7));
    }
    Batch rows = Batch.parse(builder.toBytes(ID, 7, 77, 88));

    assertThat(Batch.parse(builder.toColumns(ID, 7, 77, 88)).retryInfo())
        .isEqualTo(rows.retryInfo());
  }

  @Test
  void damagedColumnsAreRefusedOrAValidBatch() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 16; i++) {
      builder.add(new Event(i % 5, "m" + i % 3, "r" + i % 3, 9L * i, i % 8 == 0));
    }
    byte[] valid = builder.toColumns(ID, 0, 77, 88);
    for (int at = 0; at < valid.length; at++) {
      assertThat(refusalOf(Arrays.copyOf(valid, at)).status()).isEqualTo(Refusal.INVALID);
      for (int value = 0; value < 256; value++) {
        byte[] changed = valid.clone();
        changed[at] = (byte) value;
        BatchFuzzer.fuzzerTestOneInput(changed);
      }
    }
  }

  @Test
  void columnsOfARawSessionAreCheckedAsStrictlyAndAnyChangeChangesTheirDigest() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < 16; i++) {
      long timeMs = Event.TIME_LIMIT_MS - 9 + i % 5;
      builder.add(new Event(timeMs, "m" + i % 3, "r" + i % 3, 9L * i, i % 8 == 0));
    }
    byte[] raw = builder.toColumns(new BatchId("a", "stamped:raw:s", 0), 0, 77, 88);
    byte[] other = builder.toColumns(new BatchId("a", "stamped:any:s", 0), 0, 77, 88);
    Batch valid = Batch.parse(raw);
    for (int at = "?.a.stamped:raw:s".length(); at < raw.length; at++) {
      byte own = raw[at];
      for (int value = 0; value < 256; value++) {
        raw[at] = (byte) value;
        other[at] = (byte) value;
        assertThat(contentOf(raw)).isEqualTo(contentOf(other));
        if (!contentOf(raw).isEmpty()) {
          Batch changed = Batch.parse(raw.clone());
          raw[at] = own;
          if (!changed.events().equals(valid.events())) {
            assertThat(changed.retryInfo().digest()).isNotEqualTo(valid.retryInfo().digest());
          }
        }
      }
      raw[at] = own;
      other[at] = own;
    }
  }

  /** Empty if the bytes are refused. */
  private static List<Object> contentOf(byte[] bytes) {
    Batch batch;
    try {
      batch = Batch.parse(bytes);
    } catch (Refusal refusal) {
      return List.of();
    }
    return List.of(batch.events(), batch.earliestMs(), batch.latestMs());
  }

  @Test
  void columnsHoldNoMoreThanRowsCould() {
    BatchBuilder builder = new BatchBuilder();
    Collections.nCopies(Batch.MAX_BYTES / 128, new Event(0, "x".repeat(128), "r", 0))
        .forEach(builder::add);
    byte[] bytes = builder.toColumns(ID, 0, 77, 88);

    assertThat(bytes).hasSize(5 * builder.size());
    assertThat(refusalOf(bytes).status()).isEqualTo(Refusal.TOO_LARGE);
  }

  @Test
  void theDigestIsOfTheEventsAndNotOfTheirEncoding() {
    List<Event> events = List.of(new Event(1000, "m", "eu", 5), new Event(999, "n", "us", 6));
    // Stamped, with a region that is not used and one that is listed twice, and a padded number.
    ByteSink other =
        new ByteSink(64).unsigned(2).text("a").text("stamped:s").unsigned(9).unsigned(8).signed(77);
    other.unsigned(4).text("us").text("unused").text("eu").text("eu").unsigned(2);
    other.text("m").unsigned(3).signed(1000).raw(new byte[] {(byte) 0x85, 0}, 0, 2);
    other.text("n").unsigned(0).signed(-1).unsigned(6);
    RetryInfo retryInfo = Batch.parse(other.toBytes()).retryInfo();

    assertThat(retryInfo)
        .isEqualTo(
            new RetryInfo(
                digestOf(events), false, 77, 0, true, false, false, "", Batch.NO_WATERMARK, 0));
    assertThat(retryInfo.digest()).as("logs hold it, so it must not change").isEqualTo(939998968);
  }

  @Test
  void anyChangeToTheEventsChangesTheDigest() {
    List<List<Event>> batches = new ArrayList<>(List.of(List.of()));
    List<Event> events = new ArrayList<>();
    for (int bits = 0; bits < 16; bits++) {
      events.add(new Event(bits & 1, "n" + (bits >> 1 & 1), "n" + (bits >> 2 & 1), bits >> 3));
    }
    for (Event first : events) {
      batches.add(List.of(first));
      events.forEach(second -> batches.add(List.of(first, second)));
    }
    for (int length = 1; length <= 40; length++) {
      batches.add(List.of(new Event(0, "\0".repeat(length), "r", 0)));
      for (int at = 0; at < length; at++) {
        String name = "\0".repeat(at) + "@" + "\0".repeat(length - at - 1);
        batches.add(List.of(new Event(0, name, "r", 0)));
      }
    }

    assertThat(batches).map(BatchTest::digestOf).doesNotHaveDuplicates();
  }

  /** A name of one repeated byte reads as the same words at any length from 8 to 24. */
  @Test
  void noFieldOfAnEventCanMakeUpForAnotherInTheDigest() {
    List<List<Event>> batches = new ArrayList<>();
    for (int length = 7; length <= 25; length++) {
      for (int latencyUs = 90; latencyUs < 110; latencyUs++) {
        for (int timeMs = 0; timeMs < 4; timeMs++) {
          batches.add(List.of(new Event(timeMs, "1".repeat(length), "r", latencyUs)));
        }
      }
    }

    assertThat(batches.stream().map(BatchTest::digestOf).distinct().count())
        .isEqualTo(batches.size());
  }

  /** With 400, so that the Java client sends each region again by itself. */
  @Test
  void aFrameListsNoMoreRegionsThanAnyClusterHas() {
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < Batch.MAX_LISTED_REGIONS; i++) {
      builder.add(new Event(0, "m", "r" + i, 0));
    }
    assertThat(Batch.parseFrame(builder.toBytes(ID, 0, 77)).size()).isEqualTo(builder.size());
    builder.add(new Event(0, "m", "one more", 0));

    for (long stampMs : List.of(77L, Batch.NO_STAMP)) {
      assertThatThrownBy(() -> Batch.parseFrame(builder.toBytes(ID, 0, stampMs)))
          .hasFieldOrPropertyWithValue("status", Refusal.INVALID);
    }
  }

  private static int digestOf(List<Event> events) {
    return Batch.of(ID, events).retryInfo().digest();
  }

  @Test
  void anyOtherLengthIsRefused() {
    byte[] bytes = Batch.of(ID, EVENTS).bytes();
    for (int length = 0; length < bytes.length + 3; length++) {
      if (length != bytes.length) {
        assertThat(refusalOf(Arrays.copyOf(bytes, length)).status()).isEqualTo(Refusal.INVALID);
      }
    }
  }

  @Test
  void aSenderCannotSlipPastTheRulesForAnEvent() {
    assertThat(forged(0, new byte[] {(byte) 0xC0, (byte) 0xAF}, "r", 0)).isEqualTo("merchant");
    assertThat(forged(0, new byte[0], "r", 0)).isEqualTo("merchant");
    assertThat(forged(0, new byte[129], "r", 0)).isEqualTo("merchant");
    assertThat(forged(0, new byte[1], "", 0)).isEqualTo("region");
    assertThat(forged(0, new byte[1], "r", -1)).isEqualTo("latency_us");
    assertThat(forged(0, new byte[1], "r", Event.LATENCY_LIMIT_US)).isEqualTo("latency_us");
    assertThat(forged(Event.TIME_LIMIT_MS, new byte[1], "r", 0)).isEqualTo("time_ms");
    assertThat(forged(-Event.TIME_LIMIT_MS, new byte[1], "r", 0)).isEqualTo("time_ms");
    assertThat(refusalOf(new BatchBuilder().toBytes(ID, 301)).field()).isEqualTo("settled_below");
  }

  @Test
  void sizeIsLimitedInEventsAndInBytes() {
    Event small = EVENTS.get(0);
    Event large = new Event(0, "x".repeat(128), "r", 0);
    assertThat(Batch.of(ID, Collections.nCopies(Batch.MAX_EVENTS, small)).size()).isEqualTo(50_000);
    for (List<Event> events :
        List.of(
            Collections.nCopies(Batch.MAX_EVENTS + 1, small),
            Collections.nCopies(Batch.MAX_BYTES / 128, large))) {
      assertThat(catchThrowableOfType(Refusal.class, () -> Batch.of(ID, events)).status())
          .isEqualTo(Refusal.TOO_LARGE);
    }
  }

  @Test
  void everyChangeOfOneByteIsRefusedOrAValidBatch() {
    byte[] valid = Batch.of(ID, EVENTS).bytes();
    for (int at = 0; at < valid.length; at++) {
      for (int value = 0; value < 256; value++) {
        byte[] changed = valid.clone();
        changed[at] = (byte) value;
        BatchFuzzer.fuzzerTestOneInput(changed);
      }
    }
  }

  @Test
  void aSavedBatchKeepsTheDecisionOnItsWindows() {
    Layout layout = Layout.of(1000, 1, 1);
    Batch batch = Batch.of(ID, EVENTS);
    for (OpenWindows open : List.of(OpenWindows.ALL, new OpenWindows(1, 2))) {
      SavedBatch back = SavedBatch.parse(new SavedBatch(open, batch).toBytes());
      assertThat(back.open()).isEqualTo(open);
      assertThat(back.batch().events()).isEqualTo(EVENTS);
    }
    OpenWindows open = new OpenWindows(1, 2);
    assertThat(List.of(0, 1, 2, 3)).map(open::place).containsExactly(1L, 1L, 2L, 1L);
    assertThat(open.redatesAny(batch, layout)).isTrue();
    assertThat(new OpenWindows(-1, 0).redatesAny(batch, layout)).isTrue();
    assertThat(new OpenWindows(0, 1).redatesAny(batch, layout)).isFalse();
  }

  private static String forged(long timeMs, byte[] merchant, String region, long latencyUs) {
    BatchBuilder builder = new BatchBuilder();
    builder.add(timeMs, merchant, 0, merchant.length, region, latencyUs);
    return String.valueOf(refusalOf(builder.toBytes(ID, 0)).field());
  }

  private static Refusal refusalOf(byte[] bytes) {
    return catchThrowableOfType(Refusal.class, () -> Batch.parse(bytes));
  }

  @Test
  void aSenderMayFlagOnlyFailuresInAnyForm() {
    for (int flags = 1; flags <= EventFlags.ALL; flags++) {
      BatchBuilder builder = new BatchBuilder();
      for (int i = 0; i < 20; i++) {
        builder.add(new Event(i, "m", "eu", 1));
      }
      builder.flagLast(flags);
      for (byte[] frame :
          List.of(
              builder.toRows(ID, 0, 5, 5),
              builder.toColumns(ID, 0, 5, 5),
              builder.toCoded(ID, 0, 5, 5, NameList.NONE, null))) {
        // A log of an earlier release may hold them all.
        assertThat(Batch.parseSaved(frame).flagsOf(19)).isEqualTo(flags);
        if (flags == EventFlags.FAILED) {
          assertThat(Batch.parseFrame(frame).flagsOf(19)).isEqualTo(flags);
        } else {
          assertThatThrownBy(() -> Batch.parseFrame(frame))
              .isInstanceOfSatisfying(
                  Refusal.class, why -> assertThat(why.field()).isEqualTo("flags"));
        }
      }
    }
  }
}
