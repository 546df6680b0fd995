package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Json;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * How far one partition has come. It is all of the bridge's state, and lies in the metadata of the
 * group's committed offset.
 *
 * <p>Invariant: every record below {@code offset} is settled and counted, and none from {@code end}
 * on was ever sent. Those between are the plan. They may be saved, and only as this session's batch
 * of this sequence.
 *
 * @param sequence when the plan was made, so that the cluster knows a retry of any age
 * @param refused a bit for each offset of the plan that is left out for its region, in Base64
 */
record Mark(long offset, long end, String session, long sequence, String refused, Counts counts) {
  private static final String PREFIX = "magpie1 ";

  /** A plan spans no more, so that its bits fit the 4,096 characters that a broker takes. */
  static final int MAX_OFFSETS = 16_000;

  static Mark startingAt(long offset) {
    return new Mark(offset, offset, newSession(), 0, "", Counts.NONE);
  }

  /** An offset that was set from outside begins a new session. */
  static Mark of(OffsetAndMetadata committed) {
    String text = committed.metadata();
    if (text.isEmpty()) {
      return startingAt(committed.offset());
    }
    try {
      if (text.startsWith(PREFIX)) {
        Mark mark = Json.read(text.substring(PREFIX.length()).getBytes(UTF_8), Mark.class);
        return mark.offset == committed.offset() ? mark : startingAt(committed.offset());
      }
    } catch (UncheckedIOException damaged) {
      throw new IllegalStateException("the group's offsets hold a damaged mark: " + text, damaged);
    }
    throw new IllegalArgumentException(
        "the group's offsets were committed by another program; give the bridge its own --group");
  }

  OffsetAndMetadata toCommit() {
    return new OffsetAndMetadata(offset, PREFIX + new String(Json.toBytes(this), UTF_8));
  }

  boolean hasPlan() {
    return end > offset;
  }

  Mark planning(long newEnd, long nowMs) {
    return new Mark(offset, newEnd, session, Math.max(sequence, nowMs), "", counts);
  }

  Mark without(List<Long> offsets) {
    BitSet bits = refusedBits();
    offsets.forEach(each -> bits.set((int) (each - offset)));
    String more = Base64.getEncoder().encodeToString(bits.toByteArray());
    return new Mark(offset, end, session, sequence, more, counts);
  }

  /** Counted from {@code offset}. */
  BitSet refusedBits() {
    return BitSet.valueOf(Base64.getDecoder().decode(refused));
  }

  Mark settled(Counts outcome) {
    return new Mark(end, end, session, sequence + 1, "", counts.plus(outcome));
  }

  /** Passes over offsets that hold no record, such as those of aborted transactions. */
  Mark movedTo(long later) {
    return new Mark(later, later, session, sequence, "", counts);
  }

  /** The same plan under a name that the cluster has never seen. */
  Mark renamed(long nowMs) {
    return new Mark(offset, end, newSession(), nowMs, refused, counts);
  }

  private static String newSession() {
    return BatchId.TIMED + UUID.randomUUID().toString();
  }
}
