package dev.magpie.bridge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One spell as a member of the consumer group. Kafka takes commits only from the current members,
 * and nothing is sent without a commit, so a member that was replaced can only repeat a batch.
 *
 * <p>A commit with an unknown outcome ends the spell: it could land late and undo later ones,
 * unless its member is gone by then. For the same reason commits are asynchronous, the only kind
 * that Kafka's client does not retry by itself.
 *
 * <p>The topic's id is looked up between reading records and committing their plan. An id never
 * comes back, so those records are all from the topic that the mark names. Not thread-safe.
 */
final class Membership implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration BUSY_POLL = Duration.ofMillis(2);
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** See {@link TopicLookup#idReadBy}. */
  interface TopicId {
    String lookUp() throws InterruptedException;
  }

  private record Commit(List<Lane> lanes, @Nullable Exception failure) {}

  private final Consumer<byte[], byte[]> consumer;
  private final TopicId topicId;
  private final LogOffsets log;
  private final TopicMemory memory;
  private final BridgeSettings settings;
  private final Delivery delivery;
  private final ExecutorService senders;
  private final Map<TopicPartition, Lane> lanes = new HashMap<>();
  private final Map<Lane, Future<PlanOutcome>> sending = new HashMap<>();
  private final Map<Lane, Future<Long>> nextSequences = new HashMap<>();
  private final Queue<Commit> answeredCommits = new ArrayDeque<>();
  private final Set<TopicPartition> unopened = new HashSet<>();
  // Their marks are committed.
  private final List<Lane> unsent = new ArrayList<>();
  private @Nullable Beginning ofGroup;

  Membership(
      Consumer<byte[], byte[]> consumer,
      TopicId topicId,
      LogOffsets log,
      TopicMemory memory,
      BridgeSettings settings,
      Delivery delivery,
      ExecutorService senders) {
    this.consumer = consumer;
    this.topicId = topicId;
    this.log = log;
    this.memory = memory;
    this.settings = settings;
    this.delivery = delivery;
    this.senders = senders;
    consumer.subscribe(List.of(settings.topic()), new Assignments());
  }

  /** Does what is due, within a moment. After an exception, it may only be closed. */
  void step(boolean mayPlan) throws InterruptedException {
    ConsumerRecords<byte[], byte[]> records = poll();
    // An offset can move without records, over the markers of transactions.
    records
        .nextOffsets()
        .forEach(
            (partition, next) ->
                read(requireNonNull(lanes.get(partition)), records.records(partition), next));
    openLanes();
    sendCommitted();
    // Both may number a plan.
    if (delivery.clock().isKnown(senders)) {
      collectOutcomes();
      commit(lanes.values(), mayPlan);
    } else {
      // Where a lane begins must be noted at once, or the next bridge would begin later.
      commit(lanes.values().stream().filter(lane -> !lane.mark().hasPlan()).toList(), false);
    }
    boolean memoryIsSpent = memoryIsSpent();
    for (Lane lane : lanes.values()) {
      if (lane.isFull(memoryIsSpent)) {
        consumer.pause(List.of(lane.partition()));
      } else {
        consumer.resume(List.of(lane.partition()));
      }
    }
  }

  private boolean memoryIsSpent() {
    return lanes.values().stream().mapToLong(Lane::heldBytes).sum()
        > BridgeSettings.RECORD_BUDGET_BYTES;
  }

  /**
   * The fetch that brings an inherited plan brings more. Without room, that is read again later.
   */
  private void read(
      Lane lane, List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next) {
    long reach = lane.mark().reach();
    int beyond = (int) records.stream().takeWhile(record -> record.offset() < reach).count();
    if (beyond == 0 || beyond == records.size() || !memoryIsSpent()) {
      lane.read(records, next);
      return;
    }
    OffsetAndMetadata back =
        new OffsetAndMetadata(records.get(beyond).offset(), records.get(beyond).leaderEpoch(), "");
    lane.read(records.subList(0, beyond), back);
    consumer.seek(lane.partition(), back);
  }

  private ConsumerRecords<byte[], byte[]> poll() throws InterruptedException {
    try {
      return consumer.poll(isAtRest() ? IDLE_POLL : BUSY_POLL);
    } catch (OffsetOutOfRangeException gone) {
      requireSameTopic();
      if (gone instanceof LogTruncationException cut && !cut.divergentOffsets().isEmpty()) {
        for (Lane lane : lanes.values()) {
          OffsetAndMetadata lost = cut.divergentOffsets().get(lane.partition());
          if (lost != null) {
            lane.requireNothingSentFrom(lost.offset());
          }
        }
        // It is retriable, so the bridge joins afresh and reads on from its marks.
        throw new OffsetNotAvailableException(
            "Kafka has lost unsent records of " + cut.partitions());
      }
      throw gone;
    }
  }

  /** Ends the spell if the lanes are those of a topic that has been made anew. */
  void requireSameTopic() throws InterruptedException {
    if (lanes.isEmpty()) {
      return;
    }
    String id = topicId.lookUp();
    if (lanes.values().stream().anyMatch(lane -> lane.mark().isOfOtherTopicThan(id))) {
      // It is retriable, so the bridge joins afresh. Kafka has dropped the old offsets.
      throw new UnknownTopicIdException(
          settings.topic() + " was deleted with what was still unsaved, and made anew");
    }
  }

  boolean isAtRest() {
    return lanes.values().stream().allMatch(Lane::isAtRest);
  }

  /** What the whole group has committed. */
  Counts counts() {
    return countsOf(consumer, settings.topic(), PATIENCE);
  }

  /** The consumer need not be a member. */
  static Counts countsOf(Consumer<?, ?> consumer, String topic, Duration patience) {
    return consumer.committed(partitionsOf(consumer, topic, patience), patience).values().stream()
        .filter(Objects::nonNull)
        .map(Mark::of)
        .map(Mark::counts)
        .reduce(Counts.NONE, Counts::plus);
  }

  static Set<TopicPartition> partitionsOf(
      Consumer<?, ?> consumer, String topic, Duration patience) {
    Set<TopicPartition> partitions =
        consumer.partitionsFor(topic, patience).stream()
            .map(info -> new TopicPartition(topic, info.partition()))
            .collect(toSet());
    if (partitions.isEmpty()) {
      // It is retriable, since the topic may be about to be made anew.
      throw new UnknownTopicOrPartitionException("Kafka has no topic named " + topic);
    }
    return partitions;
  }

  private void openLanes() throws InterruptedException {
    if (unopened.isEmpty()) {
      return;
    }
    // First, so that no offset of a deleted topic gets the id of its successor.
    String id = topicId.lookUp();
    Set<TopicPartition> known = memory.committedIn(id);
    Map<TopicPartition, OffsetAndMetadata> committed =
        consumer.committed(Stream.concat(unopened.stream(), known.stream()).collect(toSet()));
    if (known.stream()
        .map(committed::get)
        .anyMatch(now -> now == null || Mark.of(now).isOfOtherTopicThan(id))) {
      // To begin anew would save the deleted topic's records twice.
      throw new UnknownTopicIdException(
          ("the group's offsets are gone, so %s was deleted, but a broker still shows it. If instead"
                  + " Kafka has lost the offsets, start this bridge again")
              .formatted(settings.topic()));
    }
    Beginning beginning = beginning();
    recallVoters();
    for (TopicPartition partition : unopened) {
      OffsetAndMetadata stored = committed.get(partition);
      Beginning own =
          stored == null ? beginning.withReader(UUID.randomUUID().toString()) : beginning;
      Mark mark = stored == null ? firstMarkOf(partition, own, id) : Mark.of(stored);
      if (mark.isOfOtherTopicThan(id)) {
        throw new IllegalStateException(
            ("the offset of %s is that of another topic with this name, which was deleted or lies"
                    + " in another Kafka cluster. Stop all bridges, and reset the offsets of the"
                    + " group %s to where they should go on")
                .formatted(partition, settings.group()));
      }
      if (stored != null) {
        memory.noteCommitted(partition, id);
      }
      mark = mark.withBeginning(own).withTopicId(id);
      consumer.seek(partition, mark.position());
      Lane lane =
          new Lane(
              partition,
              mark,
              settings.inDoubtFor(partition.partition()),
              settings.format().pointers());
      lanes.put(partition, lane);
      if (stored != null && !stored.metadata().isEmpty()) {
        Mark inherited = mark;
        lane.awaitCheck();
        nextSequences.put(
            lane, senders.submit(() -> delivery.nextSequenceOf(partition, inherited)));
      }
    }
    LOG.info("Feeding {}", unopened.stream().map(TopicPartition::toString).sorted().toList());
    unopened.clear();
  }

  /** From all partitions, since an idle one may not have been committed since a handover. */
  private void recallVoters() {
    consumer
        .committed(partitionsOf(consumer, settings.topic(), PATIENCE), PATIENCE)
        .values()
        .stream()
        .filter(Objects::nonNull)
        .flatMap(committed -> Mark.seenIn(committed).stream())
        .forEach(delivery.cluster().pin()::recall);
  }

  /** "Now" is another time for each bridge, so the earliest that the group knows of holds. */
  private Beginning beginning() {
    Long toldMs = settings.sinceMs();
    Set<TopicPartition> partitions = partitionsOf(consumer, settings.topic(), PATIENCE);
    Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(partitions, PATIENCE);
    List<Beginning> noted =
        offsets.values().stream()
            .filter(Objects::nonNull)
            .flatMap(committed -> Mark.beginningIn(committed).stream())
            .toList();
    List<Integer> unset =
        partitions.stream()
            .filter(partition -> offsets.get(partition) == null)
            .map(TopicPartition::partition)
            .sorted()
            .toList();
    if (noted.isEmpty() && !unset.isEmpty() && unset.size() < partitions.size()) {
      return beginningAfterReset(unset);
    }
    Beginning told = new Beginning(toldMs == null ? 0 : toldMs, partitions.size(), 0, 0);
    return noted.stream().reduce(told, Beginning::earliest);
  }

  /**
   * A reset wipes out where the group began. A partition without an offset may then have been added
   * since, and must be read whole, or it may hold a history that the operator does not want.
   */
  private Beginning beginningAfterReset(List<Integer> unset) {
    if (requireNonNullElse(settings.sinceMs(), 0L) != 0) {
      throw new IllegalArgumentException(
          ("the offsets of the group %s were set from outside, but not those of the partitions %s,"
                  + " where --since could skip records. Set theirs too, or start once with"
                  + " --since earliest to read them from their start")
              .formatted(settings.group(), unset));
    }
    return Beginning.UNKNOWN;
  }

  private Mark firstMarkOf(TopicPartition partition, Beginning beginning, String id)
      throws InterruptedException {
    if (beginning.precedes(partition.partition())) {
      // If Kafka has deleted its first records, the fetch fails and the bridge says so.
      return Mark.startingAt(0);
    }
    if (beginning.timeMs() == 0) {
      return Mark.startingAt(
          requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition)));
    }
    return new StartByTime(log, partition, beginning)
        .firstMark(
            memory.endAtStart(partition, id),
            requireNonNullElse(settings.sinceMs(), 0L),
            memory.endsDelayMs());
  }

  private void sendCommitted() {
    for (Commit commit; (commit = answeredCommits.poll()) != null; ) {
      Exception failure = commit.failure;
      List<Lane> current = commit.lanes.stream().filter(this::isCurrent).toList();
      if (failure == null) {
        commit.lanes.forEach(lane -> memory.noteCommitted(lane.partition(), lane.mark().topicId()));
        unsent.addAll(current);
      } else if (!(failure instanceof CommitFailedException
          || failure instanceof RebalanceInProgressException)) {
        throw failure instanceof KafkaException known ? known : new KafkaException(failure);
      } else if (!current.isEmpty()) {
        // Refused for certain. The lanes wait for the rebalance, which replaces them.
        consumer.enforceRebalance();
      }
    }
    unsent.removeIf(this::trySend);
  }

  /** That of the first partition stands for the group's. Its bridge commits it at once. */
  private @Nullable Beginning beginningOfGroup() {
    if (ofGroup == null) {
      TopicPartition first = new TopicPartition(settings.topic(), 0);
      OffsetAndMetadata stored = consumer.committed(Set.of(first), PATIENCE).get(first);
      ofGroup = stored == null ? null : Mark.beginningIn(stored).orElse(Beginning.UNKNOWN);
    }
    return ofGroup;
  }

  private boolean isCurrent(Lane lane) {
    return lane.equals(lanes.get(lane.partition()));
  }

  private boolean trySend(Lane lane) {
    Mark plan = lane.mark();
    Beginning group = plan.hasPlan() ? beginningOfGroup() : Beginning.UNKNOWN;
    if (group == null) {
      return false;
    }
    List<ConsumerRecord<byte[], byte[]>> batch = lane.committed();
    if (batch != null) {
      sending.put(
          lane,
          senders.submit(
              () -> {
                delivery.requireFirstReader(lane.partition(), plan, group);
                return delivery.deliver(lane.partition(), plan, batch, log);
              }));
    }
    return true;
  }

  private void collectOutcomes() throws InterruptedException {
    for (Lane lane : lanes.values()) {
      Future<PlanOutcome> outcome = sending.get(lane);
      if (outcome != null && outcome.isDone()) {
        sending.remove(lane);
        lane.delivered(resultOf(outcome), delivery.clock().nowMs());
      }
      Future<Long> nextSequence = nextSequences.get(lane);
      if (nextSequence != null && nextSequence.isDone() && lane.mayCheck()) {
        nextSequences.remove(lane);
        lane.check(resultOf(nextSequence), delivery.clock().nowMs());
      }
    }
  }

  private static <T> T resultOf(Future<T> done) throws InterruptedException {
    try {
      return done.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException known ? known : new IllegalStateException(e);
    }
  }

  private void commit(Collection<Lane> candidates, boolean mayPlan) throws InterruptedException {
    Map<TopicPartition, OffsetAndMetadata> marks = new HashMap<>();
    Map<TopicPartition, Lane> waiting = new HashMap<>();
    for (Lane lane : candidates) {
      Mark mark = lane.nextCommit(delivery.clock().nowMs(), mayPlan);
      if (mark != null) {
        marks.put(lane.partition(), mark.toCommit(delivery.cluster().pin().seen()));
        waiting.put(lane.partition(), lane);
      }
    }
    if (!marks.isEmpty()) {
      requireSameTopic();
      for (Map<TopicPartition, OffsetAndMetadata> some : Commits.split(settings.group(), marks)) {
        List<Lane> ofThose = some.keySet().stream().map(waiting::get).toList();
        consumer.commitAsync(
            some, (offsets, failure) -> answeredCommits.add(new Commit(ofThose, failure)));
      }
    }
  }

  private void dropLanes() {
    sending.values().forEach(outcome -> outcome.cancel(true));
    sending.clear();
    nextSequences.values().forEach(answer -> answer.cancel(true));
    nextSequences.clear();
    lanes.clear();
    unsent.clear();
    ofGroup = null;
    unopened.clear();
  }

  @Override
  public void close() {
    dropLanes();
    consumer.close(CloseOptions.timeout(PATIENCE));
  }

  /** No state outlives a rebalance: the next owner, even this bridge, begins at the mark. */
  private final class Assignments implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      dropLanes();
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      dropLanes();
      unopened.addAll(partitions);
      consumer.pause(partitions);
      // Any position keeps the client from looking for one. Nothing is read before the real one.
      partitions.forEach(partition -> consumer.seek(partition, 0));
    }
  }
}
