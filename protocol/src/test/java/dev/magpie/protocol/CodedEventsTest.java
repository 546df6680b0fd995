package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a faulty or hostile sender can do with form 6. */
class CodedEventsTest {
  private static final BatchId ID = new BatchId("a", BatchId.RAW + "x", 1);
  private static final String NO_LIST = "0000000000000000";
  private static final String LIST_7 = "0700000000000000";

  /** Two events, part by part. The tests replace one part at a time. */
  private static Map<String, String> parts() {
    Map<String, String> parts = new LinkedHashMap<>();
    parts.put("regions", "03 00016100016200 0163");
    parts.put("size", "02");
    parts.put("options", "06");
    parts.put("first", "00");
    parts.put("steps", "00 01 01");
    parts.put("least", "05");
    parts.put("latencies", "00 01 05");
    parts.put("home", "00");
    parts.put("roaming", "01 000102 02");
    parts.put("flagged", "01 000101 02");
    parts.put("merchants", "00 ff");
    parts.put("names", "016d 01 00 00 7879");
    parts.put("labels", "00 ff 00 01 016b 0176");
    parts.put("amounts", "02 0155 00 02 000102");
    parts.put("list", NO_LIST);
    return parts;
  }

  private static CodedEvents parse(Map<String, String> parts) {
    byte[] bytes = HexFormat.of().parseHex(String.join("", parts.values()).replace(" ", ""));
    return CodedEvents.parse(bytes, 0, bytes.length);
  }

  private static Batch batchOf(CodedEvents events, NameList list) {
    return Batch.ofCoded(ID, 0, Batch.of(ID, List.of()).retryInfo(), events, list);
  }

  @Test
  void thePartsAsTheyStandAreValid() {
    assertThat(RandomEvents.readFrom(batchOf(parse(parts()), NameList.NONE)))
        .containsExactly(
            new RandomEvents.Whole(
                new Event(0, "mx", "a", 5, true),
                EventFlags.FAILED,
                Labels.NONE,
                new Amount(1, "")),
            new RandomEvents.Whole(
                new Event(0, "my", "c", 6), 0, Labels.of(Map.of("k", "v")), null));
  }

  @ParameterizedTest
  @CsvSource({
    "regions, 00, too large",
    "regions, 03 01 01 01, does not have all",
    "regions, 03 0000 000161 000161, region must be",
    "regions, 03 0001ff 000161 000161, region must be",
    "size, ffff03, more events than the bytes",
    "options, 0e, too large",
    "first, 8080808080808020, time_ms",
    "first, ffffffffffffff1f, time_ms",
    "steps, 34 01 00000000000000 04, time_ms",
    "steps, 38 01 ffffffffffffff 80, time_ms",
    "steps, 39 01 ffffffffffffff01 01, too large",
    "steps, 00 01 00, too few or too many",
    "steps, 00 01 03, too few or too many",
    "least, ffffffffff1f, latency_us",
    "least, ffffffffffffffffff01, latency_us",
    "latencies, 28 01 00000000000000000000 05, latency_us",
    "latencies, 00 02 0500, too few or too many",
    "home, 03, too large",
    "roaming, 01 000104 02, beyond the last",
    "roaming, 01 000102 03, unknown region",
    "roaming, 03 000107 00, too large",
    "flagged, 01 000101 00, unknown region or flag",
    "merchants, 00 f0, points past|does not have all|too large",
    "merchants, 01 ff, more names than events",
    "names, 00 00 00 00, merchant must be",
    "names, 016d 8001 00 00, merchant must be",
    "names, 016d 00 08 0080 00, merchant must be",
    "names, 016d 01 00 00 78ff, merchant must be",
    "names, 01c3 01 00 01 ab, merchant must be",
    "names, 016d 01 00 02 7879, too large",
    "names, 116d, too large",
    "labels, 00 ff 00 01 014b 0176, must have keys",
    "labels, 00 ff 00 02 016b 0176 016b 0176, each key once",
    "labels, 00 ff 00 01 016b 00, labels must be",
    "labels, 00 ff 00 09, too large",
    "labels, 00 f0 00, does not have all",
    "amounts, 02 0155 00 03 000102, unit is not listed",
    "amounts, 02 01ff 00 02 000102, unit must be",
    "amounts, 02 0155 00 02 30 01 000000000000 02, amount must",
    "amounts, 02 0155 00 02 000102 00, bytes follow",
  })
  void eachRuleIsChecked(String part, String bytes, String complaint) {
    Map<String, String> parts = parts();
    parts.put(part, bytes);

    Refusal refusal = catchThrowableOfType(Refusal.class, () -> parse(parts));

    assertThat(refusal.status()).isEqualTo(Refusal.INVALID);
    assertThat(refusal.detail()).containsPattern(complaint);
  }

  @Test
  void anEventKeepsItsLabelsAndItsAmountInABatchAndInJson() throws Exception {
    Event bare = new Event(1, "m", "eu", 2);
    Event described = bare.describedBy(Labels.of(Map.of("v", "42")), new Amount(129, "USD"));
    String json = "{\"time_ms\":1,\"merchant\":\"m\",\"region\":\"eu\",\"latency_us\":2";

    assertThat(Batch.of(ID, List.of(bare, described)).events()).containsExactly(bare, described);
    assertThat(Json.toBytes(bare)).asString().isEqualTo(json + "}");
    assertThat(Json.toBytes(described))
        .asString()
        .isEqualTo(json + ",\"labels\":{\"v\":\"42\"},\"amount\":129,\"unit\":\"USD\"}");
    assertThat(Json.read(Json.toBytes(bare), Event.class)).isEqualTo(bare);
    assertThat(Json.read(Json.toBytes(described), Event.class)).isEqualTo(described);
  }

  private static NameList listOf(int merchants) {
    List<String> names = IntStream.range(0, merchants).mapToObj(rank -> "m" + rank).toList();
    return NameList.of(7, List.of("eu"), names, List.of());
  }

  private static byte[] frameOf(List<Event> events, BatchId id, NameList list) {
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);
    return builder.toCoded(id, 0, 0, 0, list, null);
  }

  @Test
  void aListMustHaveEveryRankThatTheEventsName() {
    NameList whole = listOf(70);
    for (int rank = 0; rank < whole.merchantCount(); rank++) {
      // With a repeated name, which shifts the numbers, and without.
      for (String other : List.of("unlisted", "another")) {
        List<Event> events =
            List.of("unlisted", "m" + rank, other).stream()
                .map(name -> new Event(0, name, "eu", 1))
                .toList();
        Batch batch = Batch.parse(frameOf(events, ID, whole));
        NameList tooShort = listOf(rank);

        assertThat(batch.withList(listOf(rank + 1)).events()).isEqualTo(events);
        assertThatThrownBy(() -> batch.withList(tooShort)).hasMessageContaining("not have all");
      }
    }
  }

  @Test
  void namesAreNeverTakenFromAnotherListOrFromNone() {
    Map<String, String> parts = parts();
    parts.put("list", LIST_7);
    parts.put("regions", "03 01 02 000163");
    CodedEvents events = parse(parts);
    assertThatThrownBy(() -> events.checkAgainst(listOf(1))).hasMessageContaining("not have all");

    Batch batch = Batch.parse(frameOf(List.of(new Event(3, "m0", "eu", 1)), ID, listOf(1)));
    NameList other = NameList.of(8, List.of("us"), List.of("other"), List.of());
    assertThatThrownBy(() -> batch.withList(other)).hasMessageContaining("is not the one");
    assertThatThrownBy(batch::events).isInstanceOf(Refusal.class);
    assertThatThrownBy(batch::regions).isInstanceOf(Refusal.class);
    assertThat(batch.speltRegions()).isEmpty();
    assertThat(batch.latestMs()).isEqualTo(3);
  }

  @Test
  void onlyARawSessionMayUseAList() {
    BatchId stamped = new BatchId("a", BatchId.STAMPED + "x", 1);
    byte[] frame = frameOf(List.of(new Event(3, "m0", "eu", 1)), stamped, listOf(1));

    assertThat(catchThrowableOfType(Refusal.class, () -> Batch.parse(frame)).field())
        .isEqualTo("session");
  }

  private static List<Event> alike(int count, String merchant) {
    return IntStream.range(0, count).mapToObj(i -> new Event(0, merchant, "eu", 0)).toList();
  }

  @Test
  void aSmallFrameHoldsNoMoreThanRowsCouldAndIsChargedForItsEvents() {
    byte[] densest = frameOf(alike(Batch.MAX_EVENTS, "m"), ID, NameList.NONE);
    Batch batch = Batch.parse(densest);
    assertThat(densest.length).isLessThan(Batch.MAX_EVENTS);
    assertThat(batch.wireBytes()).isEqualTo(Batch.MIN_EVENT_BYTES * Batch.MAX_EVENTS);
    assertThat(batch.heapBytes()).isGreaterThan(batch.wireBytes());
    assertThat(Batch.headOf(Arrays.copyOf(densest, 64)).events()).isEqualTo(Batch.MAX_EVENTS);

    String longest = "m".repeat(Names.MAX_BYTES);
    NameList list = NameList.of(7, List.of(), List.of(longest), List.of());
    Batch listed = Batch.parse(frameOf(alike(Batch.MAX_LISTED_EVENTS, longest), ID, list));
    assertThat(listed.withList(list).spelt().bytes().length).isLessThan(Batch.MAX_BYTES);
    assertThat(Batch.parse(frameOf(alike(15_500, longest), ID, NameList.NONE)).coded()).isNotNull();
    for (byte[] tooMuch :
        List.of(
            frameOf(alike(Batch.MAX_LISTED_EVENTS + 1, longest), ID, list),
            frameOf(alike(16_000, longest), ID, NameList.NONE),
            frameOf(alike(Batch.MAX_EVENTS, longest), ID, NameList.NONE))) {
      assertThat(catchThrowableOfType(Refusal.class, () -> Batch.parse(tooMuch)).status())
          .isEqualTo(Refusal.TOO_LARGE);
    }
  }

  @Test
  void aRawDigestCoversTheEventsAndTheListButNotTheHead() {
    BatchBuilder builder = new BatchBuilder();
    builder.add(new Event(3, "m0", "eu", 1));
    NameList list = listOf(1);
    NameList other = NameList.of(8, List.of("us"), List.of("other"), List.of());
    BatchBuilder sameBytes = new BatchBuilder();
    sameBytes.add(new Event(3, "other", "us", 1));
    int digest = digestOf(builder.toCoded(ID, 0, 0, 0, list, null));

    assertThat(digestOf(builder.toCoded(ID, 1, 0, 99, list, other.progress()))).isEqualTo(digest);
    assertThat(digestOf(sameBytes.toCoded(ID, 0, 0, 0, other, null))).isNotEqualTo(digest);
  }

  private static int digestOf(byte[] frame) {
    return Batch.parse(frame).retryInfo().digest();
  }

  @Test
  void damagedBytesAreRefusedOrHoldValidEvents() {
    SplittableRandom random = new SplittableRandom(1);
    Set<Boolean> outcomes = new HashSet<>();
    for (byte[] frame : BatchFuzzer.codedFrames(40)) {
      for (int round = 0; round < 300; round++) {
        byte[] damaged =
            Arrays.copyOf(frame, frame.length + (round % 10 == 0 ? random.nextInt(-9, 9) : 0));
        for (int left = random.nextInt(3); left >= 0; left--) {
          damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        outcomes.add(BatchFuzzer.isTaken(damaged));
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }

  @Test
  void checkingAndDecodingAllocateNothingForEachEvent() {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events =
        IntStream.range(0, Batch.MAX_LISTED_EVENTS)
            .mapToObj(
                i ->
                    new Event(
                        random.nextInt(500),
                        "m" + random.nextInt(9000),
                        i % 9 == 0 ? "us" : "eu",
                        i == 77 ? 9_000_000 : random.nextInt(20_000),
                        i % 99 == 0))
            .toList();
    NameList list = listOf(3000);
    byte[] frame = frameOf(events, ID, list);
    DecodedEvents decoded = new DecodedEvents();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocated = 0;
    for (int round = 0; round < 2; round++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      decoded.load(Batch.parse(frame).withList(list));
      List<Object> columns =
          Arrays.asList(
              decoded.smallLatenciesUs(),
              decoded.merchants(),
              decoded.ownNames(),
              decoded.regions(),
              decoded.flags(),
              decoded.timesMs());
      allocated = threads.getCurrentThreadAllocatedBytes() - before;
      assertThat(columns).doesNotContainNull();
    }
    assertThat(allocated).isLessThan(events.size() / 4);
  }
}
