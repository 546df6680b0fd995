package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.client.http.ClusterPin;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Json;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * How far one partition has come. It is all of the bridge's state, and lies in the metadata of the
 * group's committed offset.
 *
 * <p>Invariant: every record below {@code offset} is settled and counted. Those from there to
 * {@code end} are the plan. Unless they are spent, they may be saved, and only as this session's
 * batch of this sequence. None from {@code end} on is saved unless it is spent, which can be so
 * only after a plan was halved.
 *
 * @param sequence when the plan was made, so that the cluster knows a retry of any age
 * @param refused a bit for each offset that is set aside for its region, in Base64
 * @param spent likewise for each that an earlier, withdrawn sequence has settled, saved or refused
 * @param beginning that of the whole group, for partitions without a mark. Null until it is noted
 * @param topicId Kafka's id of the topic whose offsets these are. Empty if it is not known
 * @param fields the {@link EventFormat} by which the plan and the spent records are read. Null if
 *     it is not known
 * @param leaderEpoch no record below {@link #reach} has a later one, unless Kafka has lost it and
 *     given its offset to another. Null if it is not known
 */
record Mark(
    long offset,
    long end,
    String session,
    long sequence,
    String refused,
    String spent,
    Counts counts,
    @Nullable Beginning beginning,
    String topicId,
    @Nullable Map<String, String> fields,
    @Nullable Integer leaderEpoch) {
  private static final String PREFIX = "magpie1 ";

  /** A plan spans no more, so that its bits fit the 4,096 characters that a broker takes. */
  static final int MAX_OFFSETS = 8_000;

  /** A session that is further ahead was numbered by a wrong clock, and could not go on. */
  private static final long MAX_AHEAD_MS = 12 * 3_600_000;

  /** What lies beside a mark's own fields. */
  record Sighting(ClusterPin.@Nullable Seen seen) {}

  Mark {
    // Earlier builds did not write these.
    spent = requireNonNullElse(spent, "");
    topicId = requireNonNullElse(topicId, "");
  }

  static Mark startingAt(long offset) {
    return new Mark(offset, offset, newSession(), 0, "", "", Counts.NONE, null, "", null, null);
  }

  /** An offset that was set from outside begins a new session. */
  static Mark of(OffsetAndMetadata committed) {
    String text = committed.metadata();
    if (text.isEmpty()) {
      return startingAt(committed.offset());
    }
    if (text.startsWith(PREFIX)) {
      Mark mark = read(text, Mark.class);
      return mark.offset == committed.offset() ? mark : startingAt(committed.offset());
    }
    throw new IllegalArgumentException(
        "the group's offsets were committed by another program; give the bridge its own --group");
  }

  /**
   * An earlier build did not note where its group began. But it committed each partition that it
   * opened, so any other is read whole. An offset that was set from outside says nothing.
   */
  static Optional<Beginning> beginningIn(OffsetAndMetadata committed) {
    boolean fromOutside = committed.metadata().isEmpty();
    return fromOutside
        ? Optional.empty()
        : Optional.of(requireNonNullElse(of(committed).beginning, Beginning.UNKNOWN));
  }

  /** What the bridge that committed this had seen of the cluster's voters. */
  static Optional<ClusterPin.Seen> seenIn(OffsetAndMetadata committed) {
    String text = committed.metadata();
    return text.startsWith(PREFIX)
        ? Optional.ofNullable(read(text, Sighting.class).seen())
        : Optional.empty();
  }

  private static <T> T read(String text, Class<T> type) {
    try {
      return Json.read(text.substring(PREFIX.length()).getBytes(UTF_8), type);
    } catch (UncheckedIOException damaged) {
      throw new IllegalStateException("the group's offsets hold a damaged mark: " + text, damaged);
    }
  }

  /** {@code seen} lets the next bridge refuse former voters that were restored from backups. */
  OffsetAndMetadata toCommit(ClusterPin.@Nullable Seen seen) {
    ObjectNode json = Json.MAPPER.valueToTree(this);
    return new OffsetAndMetadata(offset, PREFIX + json.set("seen", Json.MAPPER.valueToTree(seen)));
  }

  /** Notes where the group began, unless that is known. */
  Mark withBeginning(Beginning ofGroup) {
    return new Mark(
        offset,
        end,
        session,
        sequence,
        refused,
        spent,
        counts,
        requireNonNullElse(beginning, ofGroup),
        topicId,
        fields,
        leaderEpoch);
  }

  /** Whether its offsets are known to be those of another topic. */
  boolean isOfOtherTopicThan(String id) {
    return !topicId.isEmpty() && !id.isEmpty() && !topicId.equals(id);
  }

  Mark withTopicId(String id) {
    return new Mark(
        offset, end, session, sequence, refused, spent, counts, beginning, id, fields, leaderEpoch);
  }

  Mark withFields(Map<String, String> pointers) {
    return new Mark(
        offset,
        end,
        session,
        sequence,
        refused,
        spent,
        counts,
        beginning,
        topicId,
        pointers,
        leaderEpoch);
  }

  Mark withLeaderEpoch(int epoch) {
    int latest = Math.max(epoch, requireNonNullElse(leaderEpoch, epoch));
    return new Mark(
        offset, end, session, sequence, refused, spent, counts, beginning, topicId, fields, latest);
  }

  /** Where to read on. By the epoch, Kafka's client checks that the log still leads there. */
  OffsetAndMetadata position() {
    return new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpoch), "");
  }

  /** No record from this offset on is planned or spent. */
  long reach() {
    return Math.max(end, offset + spentBits().length());
  }

  boolean hasPlan() {
    return end > offset;
  }

  Mark planning(long newEnd, long nowMs) {
    return new Mark(
        offset,
        newEnd,
        session,
        Math.max(sequence, nowMs),
        refused,
        spent,
        counts,
        beginning,
        topicId,
        fields,
        leaderEpoch);
  }

  /** The rest of the plan under the next name, or its first half if it was too large. */
  Mark after(PlanOutcome.Withdrawn withdrawn, long nowMs) {
    BitSet nowRefused = refusedBits();
    withdrawn.refused().forEach(each -> nowRefused.set((int) (each - offset)));
    BitSet nowSpent = spentBits();
    nowSpent.set(0, (int) (end - offset));
    withdrawn.rest().forEach(each -> nowSpent.clear((int) (each - offset)));
    long next = Math.max(sequence + 1, nowMs);
    List<Long> rest = withdrawn.rest();
    long newEnd = withdrawn.tooLarge() && rest.size() > 1 ? rest.get(rest.size() / 2) : end;
    Mark after =
        new Mark(
            offset,
            newEnd,
            session,
            next,
            encode(nowRefused),
            encode(nowSpent),
            counts,
            beginning,
            topicId,
            fields,
            leaderEpoch);
    return next - nowMs > MAX_AHEAD_MS ? after.renamed(nowMs) : after;
  }

  /** Counted from {@code offset}. */
  BitSet refusedBits() {
    return decode(refused);
  }

  /** Counted from {@code offset}. */
  BitSet spentBits() {
    return decode(spent);
  }

  Mark settled(Counts outcome) {
    return new Mark(
        end,
        end,
        session,
        sequence + 1,
        from(end, refused),
        from(end, spent),
        counts.plus(outcome),
        beginning,
        topicId,
        fields,
        leaderEpoch);
  }

  /** Passes over offsets that hold no record, such as those of aborted transactions. */
  Mark movedTo(long later) {
    return new Mark(
        later,
        later,
        session,
        sequence,
        from(later, refused),
        from(later, spent),
        counts,
        beginning,
        topicId,
        fields,
        leaderEpoch);
  }

  /** The same bits, counted from a later offset. */
  private String from(long later, String bits) {
    return encode(decode(bits).get((int) Math.min(MAX_OFFSETS, later - offset), MAX_OFFSETS));
  }

  /** The same plan under a name that the cluster has never seen. */
  Mark renamed(long nowMs) {
    return new Mark(
        offset,
        end,
        newSession(),
        nowMs,
        refused,
        spent,
        counts,
        beginning,
        topicId,
        fields,
        leaderEpoch);
  }

  private static String encode(BitSet bits) {
    return Base64.getEncoder().encodeToString(bits.toByteArray());
  }

  private static BitSet decode(String bits) {
    return BitSet.valueOf(Base64.getDecoder().decode(bits));
  }

  private static String newSession() {
    return BatchId.TIMED + UUID.randomUUID().toString();
  }
}
