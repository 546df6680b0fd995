package dev.magpie.bridge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.client.http.ClusterApi;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where one bridge after another begins to read. The cluster is out of reach throughout. */
class BeginningTest {
  private static final TopicPartition FIRST = new TopicPartition("t", 0);
  private static final TopicPartition SECOND = new TopicPartition("t", 1);

  private final Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
  private int partitions = 2;
  private long oldestKept;
  private TimedLog log = new TimedLog(0);
  private TopicMemory memory = new TopicMemory();
  private Membership.TopicId topicId = () -> "first";

  private interface Sequel {
    void run(Kafka kafka, Membership member) throws InterruptedException;
  }

  private final class Kafka extends MockConsumer<byte[], byte[]> {
    private Optional<Integer> epochToCheck = Optional.empty();

    Kafka() {
      super("earliest");
      updateBeginningOffsets(Map.of(FIRST, oldestKept, SECOND, oldestKept));
    }

    @Override
    public List<PartitionInfo> partitionsFor(String topic, Duration patience) {
      return IntStream.range(0, partitions)
          .mapToObj(number -> new PartitionInfo(topic, number, null, null, null))
          .toList();
    }

    @Override
    public synchronized void seek(TopicPartition partition, OffsetAndMetadata position) {
      epochToCheck = position.leaderEpoch();
      super.seek(partition, position);
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> all) {
      return Map.copyOf(offsets);
    }

    @Override
    public synchronized void commitAsync(
        Map<TopicPartition, OffsetAndMetadata> marks, OffsetCommitCallback callback) {
      offsets.putAll(marks);
      callback.onComplete(marks, null);
    }
  }

  @Test
  void aBridgeThatNeverReachedTheClusterLeavesItsBeginningToTheNext() throws Exception {
    assertThat(beginningOf(FIRST, 100L)).isEqualTo(100);
    assertThat(beginningOf(FIRST, 500L)).isEqualTo(100);
  }

  @Test
  void nowIsWhereAPartitionEndedWhateverItsRecordsTimesAre() throws Exception {
    memory =
        new TopicMemory(
            "first", Map.of(FIRST, TimedLog.endAt(900), SECOND, TimedLog.endAt(900)), 0);
    assertThat(beginningOf(FIRST, 100L)).isEqualTo(900);
    // A later bridge's ends would skip what has come since the group began.
    assertThat(beginningOf(SECOND, 500L)).isEqualTo(100);
    assertThat(Mark.of(requireNonNull(offsets.get(SECOND))).beginning())
        .usingRecursiveComparison()
        .ignoringFields("reader")
        .isEqualTo(new Beginning(100, 2, 1000, 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 10_000})
  void whatCameWhileKafkaWasAskedForTheEndsIsRead(long delayMs) throws Exception {
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(900)), delayMs);
    assertThat(beginningOf(FIRST, 100L)).isEqualTo(100);
  }

  @Test
  void aRecordThatIsDatedAheadHidesNothingThatCameBeforeLateEnds() throws Exception {
    log = new TimedLog(3_600_000);
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(900)), 10_000);
    assertThat(beginningOf(FIRST, 100L)).isZero();

    Beginning noted = requireNonNull(Mark.of(requireNonNull(offsets.get(FIRST))).beginning());
    assertThat(List.of(dated(0, 3_600_000), dated(1, 99))).allMatch(noted::passesOver);
    assertThat(List.of(dated(898, 100), dated(899, 10_100), dated(900, 99), dated(901, 3_600_000)))
        .noneMatch(noted::passesOver);
  }

  private static ConsumerRecord<String, String> dated(long offset, long timeMs) {
    return new ConsumerRecord<>(
        "t",
        0,
        offset,
        timeMs,
        TimestampType.CREATE_TIME,
        0,
        0,
        "",
        "",
        new RecordHeaders(),
        Optional.empty());
  }

  @Test
  void theNextBridgeHasKafkaCheckThatTheLogStillLeadsToItsOffset() throws Exception {
    beginningOf(FIRST, 100L);
    beginningOf(
        FIRST, 100L, (kafka, member) -> assertThat(kafka.epochToCheck).contains(TimedLog.EPOCH));
  }

  @Test
  void aLostTailStopsTheBridgeOnlyIfItsMarkLiesThere() {
    assertThatIllegalStateException()
        .isThrownBy(() -> loseTailFrom(99))
        .withMessageContaining("t-0 from offset 99");
    assertThatThrownBy(() -> loseTailFrom(100)).isInstanceOf(RetriableException.class);
  }

  private void loseTailFrom(long offset) throws Exception {
    beginningOf(
        FIRST,
        100L,
        (kafka, member) -> {
          kafka.setPollException(
              new LogTruncationException(
                  "cut", Map.of(FIRST, 200L), Map.of(FIRST, new OffsetAndMetadata(offset))));
          member.step(true);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allPartitionsTogetherHoldOnlyAPartOfTheHeap(boolean eachInheritsAPlan) throws Exception {
    // All records share it, so the test itself needs little memory.
    byte[] value = new byte[1 << 20];
    long heap = Runtime.getRuntime().maxMemory();
    partitions = 1;
    beginningOf(
        FIRST,
        null,
        (kafka, member) -> {
          partitions = (int) (heap / value.length / 16);
          List<TopicPartition> all =
              IntStream.range(0, partitions)
                  .mapToObj(number -> new TopicPartition("t", number))
                  .toList();
          kafka.rebalance(List.of());
          if (eachInheritsAPlan) {
            all.forEach(
                each -> offsets.put(each, Mark.startingAt(0).planning(1, 0).toCommit(null)));
          }
          kafka.rebalance(all);
          member.step(true);
          long taken = 0;
          for (TopicPartition partition : all) {
            if (!kafka.paused().contains(partition)) {
              for (int offset = 0; offset < 8; offset++) {
                kafka.addRecord(
                    new ConsumerRecord<>("t", partition.partition(), offset, new byte[0], value));
              }
              member.step(true);
              taken += kafka.position(partition) * value.length;
            }
          }
          assertThat(taken).isBetween(heap / 16, heap / 4);
        });
  }

  @Test
  void theEndsOfADeletedTopicSkipNothingInItsSuccessor() throws Exception {
    memory = new TopicMemory("deleted", Map.of(FIRST, TimedLog.endAt(900)), 0);
    assertThat(beginningOf(FIRST, 100L)).isEqualTo(100);
  }

  @Test
  void anAddedPartitionBeginsAtItsStartHoweverOldItsRecordsAre() throws Exception {
    partitions = 1;
    beginningOf(FIRST, 100L);
    partitions = 2;
    beginningOf(FIRST, 300L);
    assertThat(beginningOf(SECOND, 500L)).isZero();
  }

  @Test
  void aPartitionThatNoBridgeHasOpenedBeginsAtTheTimeAtWhichTheGroupDid() throws Exception {
    beginningOf(FIRST, 100L);
    beginningOf(FIRST, 300L);
    assertThat(beginningOf(SECOND, 500L)).isEqualTo(100);
  }

  @Test
  void anUnopenedPartitionBeginsAtItsStartIfTheGroupBeganAtTheTopicsStart() throws Exception {
    beginningOf(FIRST, null);
    assertThat(beginningOf(SECOND, 500L)).isZero();
  }

  @Test
  void anOffsetThatWasSetFromOutsideBringsNoHistoryIn() throws Exception {
    offsets.put(FIRST, new OffsetAndMetadata(7));
    // Not even a bridge that has only the other partition may decide for this one.
    for (TopicPartition partition : List.of(FIRST, SECOND)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> beginningOf(partition, 500L))
          .withMessageContainingAll("--since", "[1]");
      assertThat(offsets).isEqualTo(Map.of(FIRST, new OffsetAndMetadata(7)));
    }

    offsets.put(SECOND, new OffsetAndMetadata(500));
    assertThat(beginningOf(SECOND, 900L)).isEqualTo(500);
  }

  @Test
  void oneMarkThatAResetHasLeftStillTellsWhereTheGroupBegan() throws Exception {
    partitions = 3;
    beginningOf(FIRST, 100L);
    offsets.put(new TopicPartition("t", 2), new OffsetAndMetadata(7));
    assertThat(beginningOf(SECOND, 500L)).isEqualTo(100);
  }

  @Test
  void afterAResetOneRunWithoutSinceLetsTheGroupGoOnWithIt() throws Exception {
    offsets.put(FIRST, new OffsetAndMetadata(7));
    assertThat(beginningOf(FIRST, null)).isEqualTo(7);
    assertThat(beginningOf(SECOND, 500L)).isZero();
  }

  @Test
  void aPartitionThatWasAddedToTheGroupOfAnEarlierBuildBeginsAtItsStart() throws Exception {
    offsets.put(FIRST, Mark.startingAt(7).toCommit(null));
    assertThat(beginningOf(SECOND, 500L)).isZero();
  }

  @Test
  void aPartitionThatWasAddedAfterAResetIsNotPassedOverInSilence() throws Exception {
    partitions = 1;
    beginningOf(FIRST, 100L);
    offsets.put(FIRST, new OffsetAndMetadata(100));
    partitions = 2;
    try {
      assertThat(beginningOf(SECOND, 500L)).isZero();
    } catch (IllegalArgumentException refusal) {
      assertThat(refusal).hasMessageContaining("--since");
    }
  }

  /** So its fetch fails, and the bridge stops as it does for any records that Kafka has deleted. */
  @ParameterizedTest
  @NullSource
  @ValueSource(longs = 100)
  void anAddedPartitionIsNotBegunBehindRecordsThatWereDeleted(@Nullable Long sinceMs)
      throws Exception {
    partitions = 1;
    beginningOf(FIRST, sinceMs);
    partitions = 2;
    oldestKept = 60;
    assertThat(beginningOf(SECOND, sinceMs)).isZero();
  }

  @Test
  void aPartitionThatWasThereFromTheFirstBeginsWithWhatItStillHas() throws Exception {
    oldestKept = 60;
    assertThat(beginningOf(FIRST, null)).isEqualTo(60);
    assertThat(beginningOf(SECOND, null)).isEqualTo(60);
  }

  @Test
  void oneBesideTheMarkOfAnEarlierBuildIsNotBegunBehindDeletedRecords() throws Exception {
    oldestKept = 60;
    offsets.put(FIRST, Mark.startingAt(70).toCommit(null));
    assertThat(beginningOf(SECOND, null)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionBesideAResetOffsetIsNotBegunBehindDeletedRecords(boolean anotherBridgeCameFirst)
      throws Exception {
    oldestKept = 60;
    offsets.put(FIRST, new OffsetAndMetadata(70));
    if (anotherBridgeCameFirst) {
      assertThat(beginningOf(FIRST, null)).isEqualTo(70);
    }
    assertThat(beginningOf(SECOND, null)).isZero();

    offsets.put(SECOND, new OffsetAndMetadata(60));
    assertThat(beginningOf(SECOND, null)).isEqualTo(60);
  }

  @Test
  void anOffsetThatTheNewTopicLacksMakesTheBridgeJoinAfresh() {
    assertThatThrownBy(() -> failAFetchFrom("second")).isInstanceOf(RetriableException.class);
  }

  @Test
  void anOffsetThatTheSameTopicLacksStopsIt() {
    assertThatThrownBy(() -> failAFetchFrom("first")).isInstanceOf(OffsetOutOfRangeException.class);
  }

  @Test
  void aRunningBridgeOutlivesTheTimeBetweenATopicAndItsSuccessor() throws Exception {
    beginningOf(
        FIRST,
        100L,
        (kafka, member) -> {
          partitions = 0;
          assertThat(catchThrowable(member::counts))
              .satisfiesAnyOf(
                  thrown -> assertThat(thrown).isNull(),
                  thrown -> assertThat(thrown).isInstanceOf(RetriableException.class));
        });
  }

  private void failAFetchFrom(String currentId) throws Exception {
    AtomicReference<String> id = new AtomicReference<>("first");
    topicId = () -> requireNonNull(id.get());
    beginningOf(
        FIRST,
        100L,
        (kafka, member) -> {
          id.set(currentId);
          kafka.setPollException(new OffsetOutOfRangeException(Map.of(FIRST, 100L)));
          member.step(true);
        });
  }

  @Test
  void aBridgeCommitsNothingOnceItsTopicWasMadeAnew() {
    Iterator<String> ids = List.of("first", "second").iterator();
    topicId = ids::next;
    assertThatThrownBy(() -> beginningOf(FIRST, 100L)).isInstanceOf(RetriableException.class);
    assertThat(offsets).isEmpty();
  }

  /** A commit can land just after the topic was made anew. */
  @Test
  void theMarkOfAnotherTopicStopsTheBridgeUntilItIsReset() throws Exception {
    beginningOf(FIRST, 100L);
    topicId = () -> "second";
    assertThatIllegalStateException()
        .isThrownBy(() -> beginningOf(FIRST, null))
        .withMessageContaining("another topic");

    offsets.put(FIRST, new OffsetAndMetadata(7));
    assertThat(beginningOf(FIRST, null)).isEqualTo(7);
  }

  @Test
  void aDeletedTopicThatAStaleBrokerStillShowsIsNotReadAgain() throws Exception {
    beginningOf(FIRST, null, (kafka, member) -> member.step(true));
    offsets.clear();

    assertThatThrownBy(() -> beginningOf(SECOND, null)).isInstanceOf(RetriableException.class);
    assertThat(offsets).isEmpty();
    topicId = () -> "second";
    assertThat(beginningOf(FIRST, null)).isZero();
    topicId = () -> "first";
    assertThatThrownBy(() -> beginningOf(FIRST, null)).isInstanceOf(RetriableException.class);
  }

  @Test
  void aRecordWithAnOldDateThatCameAfterTheStartIsRead() throws Exception {
    // The bridge started at offset 100, and Kafka answered at offset 900.
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(900)), 800);
    beginningOf(FIRST, 100L);

    Beginning noted = requireNonNull(Mark.of(requireNonNull(offsets.get(FIRST))).beginning());
    assertThat(List.of(dated(500, 99))).noneMatch(noted::passesOver);
  }

  /** Nothing tells an oddly dated record just after the start from one just before it. */
  @ParameterizedTest
  @ValueSource(longs = {0, -5_000, 3_600_000})
  void everyRecordFromTheLoggedOffsetOnIsReadWhateverItsDate(long aheadMs) throws Exception {
    log = new TimedLog(aheadMs);
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(900)), 800);
    // The second partition is opened by a bridge that started later, and that Kafka told no end.
    for (TopicPartition partition : List.of(FIRST, SECOND)) {
      boolean isFirst = partition.equals(FIRST);
      long position = beginningOf(partition, isFirst ? 100L : 500L);
      Mark mark = Mark.of(requireNonNull(offsets.get(partition)));
      long logged = StartByTime.readsAllFrom(mark);

      assertThat(logged).isBetween(position, isFirst ? 900L : 1000L);
      assertThat(List.of(dated(logged, 0), dated(logged, 99), dated(logged + 1, Long.MAX_VALUE)))
          .noneMatch(requireNonNull(mark.beginning())::passesOver);
    }
  }

  @Test
  void sinceEarliestReadsAPartitionBesideAResetOffsetFromItsStart() throws Exception {
    offsets.put(FIRST, new OffsetAndMetadata(70));
    assertThat(beginningOf(SECOND, 0L)).isZero();
  }

  @Test
  void aRecordThatIsDatedAheadHidesNothingThatCameBeforePromptEnds() throws Exception {
    log = new TimedLog(3_600_000);
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(900)), 800);
    assertThat(beginningOf(FIRST, 100L)).isZero();
  }

  @Test
  void itDoesNotMakeTheBridgeReadALongHistory() throws Exception {
    log = new TimedLog(3_600_000);
    memory = new TopicMemory("first", Map.of(FIRST, TimedLog.endAt(1_000_000_000)), 800);
    assertThat(beginningOf(FIRST, 100L)).isBetween(990_000_000L, 999_200_000L);
  }

  @Test
  void aMarkThatNamesNoTopicIsTakenForThisOnes() throws Exception {
    String text = Mark.startingAt(7).toCommit(null).metadata();
    assertThat(text).contains(",\"topic_id\":\"\"");
    offsets.put(FIRST, new OffsetAndMetadata(7, text.replace(",\"topic_id\":\"\"", "")));
    assertThat(beginningOf(FIRST, null)).isEqualTo(7);
    assertThat(offsets.values()).allMatch(mark -> Mark.of(mark).topicId().equals("first"));
  }

  /** Runs a bridge that has this partition for a moment. */
  private long beginningOf(TopicPartition partition, @Nullable Long sinceMs) throws Exception {
    return beginningOf(partition, sinceMs, (kafka, member) -> {});
  }

  private long beginningOf(TopicPartition partition, @Nullable Long sinceMs, Sequel sequel)
      throws Exception {
    BridgeSettings settings =
        new BridgeSettings(
            "t",
            "g",
            sinceMs,
            false,
            null,
            InDoubt.STOP,
            Map.of(),
            new EventFormat(Map.of()),
            Map.of("bootstrap.servers", "unused:1"));
    ClusterApi cluster = new ClusterApi(List.of(URI.create("http://127.0.0.1:1")));
    Delivery delivery =
        new Delivery(
            cluster,
            new ClusterTime(cluster),
            new DeadLetters(settings),
            new FeedClaims(cluster, "g"),
            new UploadRoom());
    ExecutorService senders = Executors.newCachedThreadPool();
    Kafka kafka = new Kafka();
    try (Membership member =
        new Membership(kafka, topicId, log, memory, settings, delivery, senders)) {
      kafka.rebalance(List.of(partition));
      member.step(true);
      sequel.run(kafka, member);
      return kafka.position(partition);
    } finally {
      senders.shutdownNow();
    }
  }
}
