package dev.magpie.bridge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.client.http.ClusterPin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaneTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final long END = 400_000;

  /** Fetches have any size, offsets have gaps, and the bridge dies between any two steps. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aNameAlwaysMeansTheSameRecordsAndEachRecordHasOneName(long seed) {
    Random random = new Random(seed);
    Map<Long, List<Long>> saved = new HashMap<>();
    Mark stored = Mark.startingAt(0);
    while (stored.offset() < END) {
      Lane lane = new Lane(PARTITION, Mark.of(stored.toCommit(null)), InDoubt.STOP, Map.of());
      long position = stored.offset();
      while (random.nextInt(8) > 0) {
        long next = Math.min(END, position + random.nextInt(1 << random.nextInt(15)));
        if (!lane.isFull(false)) {
          lane.read(records(position, next), new OffsetAndMetadata(next));
          position = next;
        }
        Mark mark = lane.nextCommit(0, true);
        if (mark == null) {
          continue;
        } else if (random.nextInt(8) == 0) {
          stored = random.nextBoolean() ? mark : stored;
          break;
        }
        stored = mark;
        List<ConsumerRecord<byte[], byte[]>> batch = lane.committed();
        if (batch != null) {
          assertThat(offsetsOf(batch))
              .hasSizeLessThanOrEqualTo(Lane.BATCH_RECORDS)
              .isEqualTo(saved.computeIfAbsent(mark.sequence(), unused -> offsetsOf(batch)));
          lane.delivered(new PlanOutcome.Settled(new Counts(batch.size(), 0, 0)), 0);
        }
      }
    }
    List<Long> all = new ArrayList<>();
    saved.values().forEach(all::addAll);
    all.sort(null);
    assertThat(all).isEqualTo(offsetsOf(records(0, END)));
    assertThat(stored.counts().saved()).isEqualTo(all.size());
  }

  /** Another try may have been saved in some groups, and the bridge dies between any two steps. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPlanThatIsTooLargeIsHalvedAndEachRecordIsSavedOnce(long seed) {
    Random random = new Random(seed);
    List<ConsumerRecord<byte[], byte[]>> all = records(0, 40_000);
    List<Long> saved = new ArrayList<>();
    Map<Long, PlanOutcome> answers = new HashMap<>();
    Mark stored = Mark.startingAt(0);
    while (stored.offset() < 40_000) {
      Lane lane = new Lane(PARTITION, Mark.of(stored.toCommit(null)), InDoubt.STOP, Map.of());
      lane.read(records(stored.offset(), 40_000), new OffsetAndMetadata(40_000));
      for (Mark next; random.nextInt(6) > 0 && (next = lane.nextCommit(0, true)) != null; ) {
        Mark mark = next;
        stored = mark;
        List<ConsumerRecord<byte[], byte[]>> batch = lane.committed();
        if (batch == null) {
          continue;
        }
        BitSet spent = mark.spentBits();
        List<Long> sent =
            offsetsOf(batch).stream().filter(at -> !spent.get((int) (at - mark.offset()))).toList();
        if (!answers.containsKey(mark.sequence())) {
          boolean fits = sent.size() <= 300;
          int savedGroup = random.nextInt(8);
          Map<Boolean, List<Long>> isSaved =
              sent.stream().collect(partitioningBy(at -> fits || at % 4 == savedGroup));
          saved.addAll(requireNonNull(isSaved.get(true)));
          answers.put(
              mark.sequence(),
              fits
                  ? new PlanOutcome.Settled(new Counts(batch.size(), 0, 0))
                  : new PlanOutcome.Withdrawn(List.of(), requireNonNull(isSaved.get(false)), true));
        }
        lane.delivered(requireNonNull(answers.get(mark.sequence())), 0);
      }
    }
    saved.sort(null);
    assertThat(saved).isEqualTo(offsetsOf(all));
    assertThat(stored.counts().saved()).isEqualTo(all.size());
  }

  @Test
  void doubtStopsOnlyABridgeThatStillOwnsThePartition() {
    Lane lane = new Lane(PARTITION, Mark.startingAt(0), InDoubt.STOP, Map.of());
    lane.read(records(0, 10), new OffsetAndMetadata(10));
    Mark plan = requireNonNull(lane.nextCommit(0, true));
    lane.committed();
    lane.delivered(new PlanOutcome.Doubt(), 0);

    assertThat(lane.nextCommit(1, true)).isEqualTo(plan);
    assertThatThrownBy(lane::committed).hasMessageContaining("--in-doubt");
  }

  @Test
  void refusalsFitACommitAndOnlyAWithdrawalGivesARecordAnotherName() {
    Lane lane = new Lane(PARTITION, Mark.startingAt(0), InDoubt.STOP, Map.of());
    List<ConsumerRecord<byte[], byte[]>> all =
        LongStream.range(0, 400)
            .mapToObj(
                i -> new ConsumerRecord<>("t", 0, 1_000_000 + 199 * i, new byte[0], new byte[0]))
            .toList();
    lane.read(all, new OffsetAndMetadata(2_000_000));
    List<ConsumerRecord<byte[], byte[]>> settled = new ArrayList<>();
    Map<Long, String> names = new HashMap<>();
    Set<String> withdrawn = new HashSet<>();
    for (Mark mark; (mark = lane.nextCommit(0, true)) != null; ) {
      assertThat(mark.toCommit(null).metadata()).hasSizeLessThan(4096);
      List<ConsumerRecord<byte[], byte[]>> batch = lane.committed();
      if (batch == null) {
        continue;
      }
      assertThat(batch.get(batch.size() - 1).offset()).isEqualTo(mark.end() - 1);
      // A paused bridge may still send any earlier try.
      String name = mark.session() + " " + mark.sequence();
      assertThat(withdrawn).doesNotContain(name);
      assertThat(offsetsOf(batch))
          .allMatch(offset -> names.computeIfAbsent(offset, unused -> name).equals(name));
      // Each record has a region of its own, and all are refused.
      int refused = mark.refusedBits().cardinality();
      assertThat(mark.spentBits().cardinality())
          .isEqualTo(refused == 0 ? 0 : mark.end() - mark.offset() - (batch.size() - refused));
      if (refused < batch.size()) {
        List<Long> offsets = offsetsOf(batch);
        assertThat(withdrawn.add(name)).isTrue();
        names.keySet().removeAll(offsets);
        List<Long> rest = offsets.subList(refused + 1, offsets.size());
        lane.delivered(new PlanOutcome.Withdrawn(List.of(offsets.get(refused)), rest, false), 0);
      } else {
        settled.addAll(batch);
        lane.delivered(new PlanOutcome.Settled(new Counts(0, batch.size(), 0)), 0);
      }
    }
    assertThat(settled).isEqualTo(all);
  }

  @Test
  void newRecordsAtThePlansOffsetsAreNotSentUnderItsName() {
    Lane lane = laneAfterEpochs(Mark.startingAt(0), 0, 1, 1);
    Mark plan = Mark.of(requireNonNull(lane.nextCommit(0, true)).toCommit(null));

    assertThat(requireNonNull(laneAfterEpochs(plan, 0, 1, 1, 2).nextCommit(0, true)).end())
        .isEqualTo(3);
    assertThatThrownBy(() -> laneAfterEpochs(plan, 0, 1, 2, 2))
        .hasMessageContainingAll("t-0 from offset 2", "or to 0 if");
  }

  @Test
  void thePlanOfAnEarlierReleaseMaySpanLeaders() {
    Lane lane = laneAfterEpochs(Mark.startingAt(0).planning(3, 0), 0, 1, 2);
    assertThat(requireNonNull(lane.nextCommit(0, true)).leaderEpoch()).isEqualTo(2);
  }

  /** It has read one record of each of these leader epochs, in a fetch of its own. */
  private static Lane laneAfterEpochs(Mark mark, int... epochs) {
    Lane lane = new Lane(PARTITION, mark, InDoubt.STOP, Map.of());
    for (int offset = 0; offset < epochs.length; offset++) {
      Optional<Integer> epoch = Optional.of(epochs[offset]);
      byte[] none = {};
      lane.read(
          List.of(
              new ConsumerRecord<>(
                  "t",
                  0,
                  offset,
                  0,
                  TimestampType.CREATE_TIME,
                  0,
                  0,
                  none,
                  none,
                  new RecordHeaders(),
                  epoch)),
          new OffsetAndMetadata(offset + 1L, epoch, ""));
    }
    return lane;
  }

  @Test
  void theLargestMarkFitsACommit() {
    String path = "/".repeat(EventFormat.MAX_POINTER_BYTES - "{'region':''}".length());
    assertThatThrownBy(() -> new EventFormat(Map.of("region", path + "x")))
        .hasMessageContaining("--field");
    long most = Long.MAX_VALUE;
    String id = UUID.randomUUID().toString();
    Mark full =
        Mark.startingAt(0)
            .planning(Mark.MAX_OFFSETS, 0)
            .after(new PlanOutcome.Withdrawn(List.of(), List.of(), false), 0);
    Mark largest =
        new Mark(
            most,
            most,
            full.session(),
            most,
            full.spent(),
            full.spent(),
            new Counts(most, most, most),
            new Beginning(most, Integer.MAX_VALUE, most, most, new UUID(0, 0).toString()),
            id,
            new EventFormat(Map.of("region", path)).pointers(),
            Integer.MAX_VALUE);
    assertThat(largest.toCommit(new ClusterPin.Seen(id, most)).metadata()).hasSizeLessThan(4096);
  }

  @Test
  void anOffsetThatWasResetBeginsANewSession() {
    Mark mark = Mark.startingAt(7).planning(9, 0);

    for (String metadata : List.of("", mark.toCommit(null).metadata())) {
      Mark reset = Mark.of(new OffsetAndMetadata(3, metadata));
      assertThat(reset.session()).isNotEqualTo(mark.session());
      assertThat(List.of(reset.offset(), reset.end())).containsOnly(3L);
    }
    assertThatThrownBy(() -> Mark.of(new OffsetAndMetadata(3, "theirs")))
        .hasMessageContaining("--group");
  }

  private static List<ConsumerRecord<byte[], byte[]>> records(long from, long to) {
    return LongStream.range(from, to)
        .filter(offset -> offset % 7 != 0 && offset / 900 % 5 != 4)
        .mapToObj(offset -> new ConsumerRecord<>("t", 0, offset, new byte[0], new byte[0]))
        .toList();
  }

  private static List<Long> offsetsOf(List<ConsumerRecord<byte[], byte[]>> records) {
    return records.stream().map(ConsumerRecord::offset).toList();
  }
}
