package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.RandomEvents.Whole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the events and the list, form 6 gives them back exactly, and in the sender's order. */
class CodedRoundTripTest {
  private static final BatchId RAW = new BatchId("api-1", BatchId.RAW + "x", 7);
  private static final BatchId STAMPED = new BatchId("api-1", BatchId.STAMPED + "x", 7);
  private static final long STAMP_MS = 1_800_000_000_000L;

  // As on a node, it serves batches of all sizes in turn.
  private static final ThreadLocal<DecodedEvents> REUSED =
      ThreadLocal.withInitial(DecodedEvents::new);

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 150));
  }

  private static Batch coded(BatchId id, List<Whole> events, NameList list) {
    byte[] frame =
        RandomEvents.builderOf(events).toCoded(id, 3, STAMP_MS, 5, list, list.progress());
    // All that the port does, but for its refusal of the flags of spans.
    assertThat(Batch.headOf(frame).events()).isEqualTo(events.size());
    return Batch.parse(frame);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aClientsBatchKeepsItsEvents(long seed) {
    RandomEvents random = new RandomEvents(seed);
    NameList list = random.list();
    // The client has only some of the list.
    NameList prefix = NameList.NONE;
    for (int i = 0; i < Math.min(list.pieceCount(), 1 + seed % 40); i++) {
      prefix = prefix.with(list.piece(i));
    }
    for (int round = 0; round < 4; round++) {
      List<Whole> events = random.events();
      Batch sent = coded(RAW, events, prefix);
      Batch batch = sent.withList(NameList.parse(list.toBytes()));

      assertThat(RandomEvents.readFrom(batch)).isEqualTo(events);
      assertThat(RandomEvents.readFrom(batch.spelt())).isEqualTo(RandomEvents.bare(events));
      assertThat(sent.heldList()).isEqualTo(prefix.progress());
      assertThat(sent.settledBelow()).isEqualTo(3);
      var times = events.stream().mapToLong(whole -> whole.event().timeMs()).summaryStatistics();
      assertThat(sent.earliestMs()).isEqualTo(times.getMin());
      assertThat(sent.latestMs()).isEqualTo(times.getMax());
      long firstMs = events.isEmpty() ? Long.MIN_VALUE : events.get(0).event().timeMs();
      assertThat(Batch.headOf(sent.bytes()))
          .isEqualTo(new Batch.Head(RAW, STAMP_MS, 5, events.size(), firstMs));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyBatchCanBeConvertedAndReadFromALog(long seed) {
    RandomEvents random = new RandomEvents(seed);
    NameList list = random.list();
    NameList other = random.list();
    List<Whole> events = random.events();
    List<Whole> bare = RandomEvents.bare(events);
    BatchBuilder builder = RandomEvents.builderOf(bare);

    Batch rows = Batch.parse(builder.toBytes(RAW, 0, STAMP_MS));
    assertThat(throughLog(rows, list)).isEqualTo(bare);
    Batch columns = Batch.parse(builder.toColumns(RAW, 0, STAMP_MS, 0));
    for (Batch older : List.of(rows, columns)) {
      DecodedEvents decoded = REUSED.get().load(older);
      assertDecodes(decoded, older);
      for (int i = 0; i < bare.size(); i++) {
        int name = decoded.ownNames()[decoded.merchants()[i] - DecodedEvents.OWN];
        assertThat(new String(decoded.ownBytes(), Slice.offset(name), Slice.length(name), UTF_8))
            .isEqualTo(bare.get(i).event().merchant());
      }
    }
    assertThat(throughLog(columns, list)).isEqualTo(bare);
    assertThat(throughLog(coded(RAW, events, other).withList(other), list)).isEqualTo(events);
  }

  /** Such a number has a long run of zeros, which the quick way of reading cannot hold. */
  @Test
  void oneNumberFarAboveTheOthersIsKeptInEachColumn() {
    for (int far = 1; far < 3_000_000; far += 1 + far / 8) {
      List<Whole> events = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        long timeMs = (i < 500 ? 0L : far) - i % 2;
        String region = i >= Math.min(far, 600) && i % 3 == 0 ? "us" : "eu";
        Event event = new Event(timeMs, "m", region, i == 500 ? far : i % 3);
        events.add(new Whole(event, 0, Labels.NONE, null));
      }
      Batch rows = Batch.parse(RandomEvents.builderOf(events).toBytes(RAW, 0, STAMP_MS));

      assertThat(throughLog(rows, NameList.NONE)).isEqualTo(events);
      assertThat(coded(RAW, events, NameList.NONE).latestMs()).isEqualTo(far);
    }
  }

  private static void assertDecodes(DecodedEvents decoded, Batch batch) {
    int[] small = decoded.smallLatenciesUs();
    long mostUs = 0;
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int i = event.index();
      long latencyUs = small == null ? decoded.latenciesUs()[i] : small[i];
      assertThat(
              new long[] {
                decoded.timesMs()[i], latencyUs, decoded.regions()[i], decoded.flagsOf(i)
              })
          .isEqualTo(
              new long[] {event.timeMs(), event.latencyUs(), event.regionIndex(), event.flags()});
      mostUs = Math.max(mostUs, latencyUs);
    }
    assertThat(decoded.size()).isEqualTo(batch.size());
    assertThat(small == null).isEqualTo(mostUs > Integer.MAX_VALUE);
  }

  private static List<Whole> throughLog(Batch batch, NameList list) {
    ByteSink entry = new ByteSink(0).word(-1);
    CodedEvents.of(batch, list).writeTo(entry);
    CodedEvents logged = CodedEvents.parse(entry.toBytes(), Long.BYTES, entry.size());
    logged.checkAgainst(list);

    DecodedEvents reused = REUSED.get().load(logged);
    assertDecodes(reused, batch);
    int size = batch.size();
    int[] singles =
        Arrays.stream(reused.merchants(), 0, size)
            .map(number -> number - DecodedEvents.OWN)
            .filter(own -> own >= reused.repeatedCount())
            .toArray();
    assertThat(singles)
        .isEqualTo(IntStream.range(reused.repeatedCount(), reused.ownCount()).toArray());
    return RandomEvents.readFrom(Batch.ofCoded(batch.id(), 0, batch.retryInfo(), logged, list));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRetryInAnotherFormOrWithLabelsHasTheSameDigest(long seed) {
    List<Whole> events = new RandomEvents(seed).events();
    byte[] rows =
        RandomEvents.builderOf(RandomEvents.bare(events)).toBytes(STAMPED, 3, STAMP_MS, 5);

    assertThat(coded(STAMPED, events, NameList.NONE).retryInfo())
        .isEqualTo(Batch.parse(rows).retryInfo());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void piecesKeepLabelsAndAmounts(long seed) {
    List<Whole> events = new RandomEvents(seed).events();
    Batch batch = coded(RAW, events, NameList.NONE);
    BatchSplitter splitter = new BatchSplitter(batch, 2, event -> event.index() % 3 == 0 ? 1 : 0);

    assertThat(RandomEvents.readFrom(splitter.piece(1)))
        .isEqualTo(
            IntStream.range(0, events.size())
                .filter(i -> i % 3 == 0)
                .mapToObj(events::get)
                .toList());
    assertThat(splitter.piece(1).retryInfo()).isEqualTo(batch.retryInfo());
  }
}
