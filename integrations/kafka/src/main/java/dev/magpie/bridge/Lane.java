package dev.magpie.bridge;

import dev.magpie.bridge.BridgeSettings.InDoubt;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition, for as long as it is assigned to this bridge. It only decides; its caller talks to
 * Kafka and the cluster. Not thread-safe.
 *
 * <pre>
 * READY -> COMMITTING -> SENDING -> READY   a batch; the next commit records that it is settled
 * READY -> COMMITTING -> READY              progress, when there is nothing to send
 * </pre>
 */
final class Lane {
  /**
   * Fits a batch even if every name is as long as it may be. Large labels, or small nodes, may make
   * it halves.
   */
  static final int BATCH_RECORDS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);
  private static final long BUFFER_BYTES = 8 << 20;

  /** Roughly what the objects around a record's bytes, or a header's, take. */
  private static final int OVERHEAD_BYTES = 200;

  /** By more, no bridge numbers a plan ahead of the cluster's time or of its last plan. */
  private static final long AHEAD_MS = 60_000;

  private enum State {
    READY,
    COMMITTING,
    SENDING
  }

  private final TopicPartition partition;
  private final InDoubt inDoubt;
  private final Map<String, String> fields;
  // Invariant: the batch and then the buffer hold every wanted record in [mark.offset, position).
  private final List<ConsumerRecord<byte[], byte[]>> batch = new ArrayList<>();
  private final Deque<ConsumerRecord<byte[], byte[]>> buffer = new ArrayDeque<>();
  private long bufferBytes;
  private long heldBytes;
  private long position;
  private Mark mark;
  private boolean markCommitted;
  private boolean awaitsCheck;
  // Why the bridge must stop, once a commit has proved that the partition is still its own.
  private @Nullable String obstacle;
  private State state = State.READY;

  Lane(TopicPartition partition, Mark mark, InDoubt inDoubt, Map<String, String> fields) {
    this.partition = partition;
    this.inDoubt = inDoubt;
    this.fields = fields;
    this.mark = mark.fields() == null ? mark.withFields(fields) : mark;
    this.position = mark.offset();
  }

  TopicPartition partition() {
    return partition;
  }

  Mark mark() {
    return mark;
  }

  /** Takes all records up to the next offset that the consumer will read. */
  void read(List<ConsumerRecord<byte[], byte[]>> records, OffsetAndMetadata next) {
    Beginning beginning = mark.beginning();
    Integer epoch = mark.leaderEpoch();
    long reach = mark.reach();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      // Kafka's client has checked the log only up to the plan's start.
      if (record.offset() < reach && epoch != null && record.leaderEpoch().orElse(epoch) > epoch) {
        requireNothingSentFrom(record.offset());
      }
      if (beginning == null || !beginning.passesOver(record)) {
        long bytes = bytesOf(record);
        buffer.add(record);
        bufferBytes += bytes;
        heldBytes += bytes;
      }
    }
    position = next.offset();
    if (position >= reach) {
      mark = next.leaderEpoch().map(mark::withLeaderEpoch).orElse(mark);
    }
  }

  /** Kafka has lost the records from this offset on. Stops the bridge if the mark rests on any. */
  void requireNothingSentFrom(long lost) {
    if (lost >= mark.reach()) {
      return;
    }
    String advice =
        ("Kafka has lost the records of %s from offset %s on, and gives their offsets to new ones."
                + " To read those, stop all bridges and reset the group's offset there to %s")
            .formatted(partition, lost, lost);
    throw new IllegalStateException(
        lost <= mark.offset()
            ? advice
            : "%s, or to %s if `magpie replay` shows that the records between, read at %s, are not saved"
                .formatted(advice, mark.offset(), Instant.ofEpochMilli(mark.sequence())));
  }

  /** For a mark that Kafka has stored. It stays as it is until {@link #check}. */
  void awaitCheck() {
    awaitsCheck = true;
  }

  /** A commit that was made before the cluster's answer proves no title for the time of that. */
  boolean mayCheck() {
    return state == State.READY;
  }

  /**
   * Takes how far the cluster has seen the session come. Each batch follows its commit, so one
   * beyond the mark shows that Kafka has lost a commit. One that no bridge can have numbered puts
   * the next plan in doubt instead.
   */
  void check(long nextSequence, long nowMs) {
    awaitsCheck = false;
    if (nextSequence > mark.sequence() + (mark.hasPlan() ? 1 : 0)
        && nextSequence <= Math.max(nowMs, mark.sequence()) + AHEAD_MS) {
      obstacle =
          ("Kafka has gone back to offset %s of %s, but later records were sent, the last at %s."
                  + " Stop all bridges, and reset the group's offset to where it should go on."
                  + " `magpie replay` shows what is saved")
              .formatted(mark.offset(), partition, Instant.ofEpochMilli(nextSequence - 1));
    }
  }

  /** The memory that its records take. */
  long heldBytes() {
    return heldBytes;
  }

  /** An inherited plan is read whole in any case, since only sending it frees its memory. */
  boolean isFull(boolean memoryIsSpent) {
    return position >= mark.end()
        && (memoryIsSpent || buffer.size() >= BATCH_RECORDS || bufferBytes > BUFFER_BYTES);
  }

  /** Whether Kafka knows that nothing is under way, so that a stop leaves no doubt. */
  boolean isAtRest() {
    return state == State.READY && markCommitted && !mark.hasPlan();
  }

  /** The mark to commit now, if any. An inherited plan is committed again, as a proof of title. */
  @Nullable Mark nextCommit(long nowMs, boolean mayPlan) {
    if (state != State.READY || position < mark.end()) {
      return null;
    }
    if (obstacle != null || awaitsCheck) {
      if (obstacle == null && (markCommitted || mark.hasPlan())) {
        return null;
      }
    } else if (mark.hasPlan()) {
      while (!buffer.isEmpty() && buffer.getFirst().offset() < mark.end()) {
        takeRecord();
      }
    } else if (mayPlan && !buffer.isEmpty()) {
      mark = mark.movedTo(buffer.getFirst().offset());
      if (mark.spentBits().isEmpty()) {
        mark = mark.withFields(fields);
      }
      // Only the fields by which a record was spent tell whether it was saved or is bad.
      long limit = fields.equals(mark.fields()) ? mark.offset() + Mark.MAX_OFFSETS : mark.reach();
      while (!buffer.isEmpty()
          && batch.size() < BATCH_RECORDS
          && buffer.getFirst().offset() < limit) {
        takeRecord();
      }
      mark = mark.planning(batch.get(batch.size() - 1).offset() + 1, nowMs);
    } else if (buffer.isEmpty() && position > mark.offset()) {
      mark = mark.movedTo(position);
    } else if (markCommitted) {
      return null;
    }
    state = State.COMMITTING;
    return mark;
  }

  /** Notes that Kafka took the mark, and returns the batch that may now be sent, if any. */
  @Nullable List<ConsumerRecord<byte[], byte[]>> committed() {
    if (obstacle != null) {
      throw new IllegalStateException(obstacle);
    }
    markCommitted = true;
    state = mark.hasPlan() ? State.SENDING : State.READY;
    return mark.hasPlan() ? List.copyOf(batch) : null;
  }

  /**
   * A bridge that was paused can hear doubt about a batch that others settled long ago, so even a
   * stop waits for one more commit.
   */
  void delivered(PlanOutcome outcome, long nowMs) {
    state = State.READY;
    markCommitted = false;
    if (outcome instanceof PlanOutcome.Settled settled) {
      settle(settled.counts());
    } else if (outcome instanceof PlanOutcome.Withdrawn withdrawn) {
      mark = mark.after(withdrawn, nowMs);
      while (!batch.isEmpty() && batch.get(batch.size() - 1).offset() >= mark.end()) {
        buffer.addFirst(batch.remove(batch.size() - 1));
        bufferBytes += bytesOf(buffer.getFirst());
      }
    } else if (inDoubt == InDoubt.STOP) {
      obstacle =
          "%s. `magpie replay` shows which. Then start once with --in-doubt %s=skip if they are, or with --in-doubt %s=resend if they are not"
              .formatted(doubt(), partition.partition(), partition.partition());
    } else {
      LOG.warn("{}; as told, {}", doubt(), inDoubt == InDoubt.SKIP ? "skipping" : "resending");
      mark = mark.renamed(nowMs);
      if (inDoubt == InDoubt.SKIP) {
        settle(new Counts(0, 0, batch.size()));
      }
    }
  }

  private void settle(Counts outcome) {
    mark = mark.settled(outcome);
    batch.clear();
    heldBytes = bufferBytes;
  }

  private String doubt() {
    return "the cluster can no longer tell if offsets %s to %s of %s, read at %s, are saved"
        .formatted(mark.offset(), mark.end() - 1, partition, Instant.ofEpochMilli(mark.sequence()));
  }

  private void takeRecord() {
    bufferBytes -= bytesOf(buffer.getFirst());
    batch.add(buffer.removeFirst());
  }

  private static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
    long bytes = OVERHEAD_BYTES + lengthOf(record.key()) + lengthOf(record.value());
    for (Header header : record.headers()) {
      bytes += OVERHEAD_BYTES + lengthOf(header.value()) + header.key().length();
    }
    return bytes;
  }

  private static long lengthOf(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
