package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Json;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * How far one partition has come. It is all of the bridge's state, and lies in the metadata of the
 * group's committed offset.
 *
 * <p>Invariant: every record below {@code offset} is settled and counted, and none from {@code end}
 * on was ever sent. Those between are the plan. They may be saved, and only as this session's batch
 * of this sequence.
 *
 * @param refused the regions whose records the plan leaves out
 */
record Mark(
    long offset,
    long end,
    String session,
    long sequence,
    long plannedMs,
    List<String> refused,
    Counts counts) {
  private static final String PREFIX = "magpie1 ";

  /** By default a broker takes 4,096 characters. */
  private static final int MAX_CHARS = 3000;

  static Mark startingAt(long offset) {
    return new Mark(offset, offset, newSession(), 0, 0, List.of(), Counts.NONE);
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
    return new Mark(offset, newEnd, session, sequence, nowMs, List.of(), counts);
  }

  Mark without(String region) {
    List<String> more = Stream.concat(refused.stream(), Stream.of(region)).toList();
    return new Mark(offset, end, session, sequence, plannedMs, more, counts);
  }

  boolean fitsACommit() {
    return toCommit().metadata().length() <= MAX_CHARS;
  }

  Mark settled(Counts outcome) {
    return new Mark(end, end, session, sequence + 1, 0, List.of(), counts.plus(outcome));
  }

  /** Passes over offsets that hold no record, such as those of aborted transactions. */
  Mark movedTo(long later) {
    return new Mark(later, later, session, sequence, 0, List.of(), counts);
  }

  /** The same plan under a name that the cluster has never seen. */
  Mark renamed(long nowMs) {
    return new Mark(offset, end, newSession(), 0, nowMs, refused, counts);
  }

  private static String newSession() {
    return UUID.randomUUID().toString();
  }
}
