package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.pipeline.shard.entry.GroupEntry;
import java.util.ArrayList;
import java.util.List;

/** Writes a series of items, cut into parts that each fit a log entry. Not thread-safe. */
@SuppressWarnings("EnumOrdinal")
final class Checkpoint {
  /** The order is part of the format. */
  enum Item {
    DATING,
    ACCOUNT,
    SESSION,
    FINGERPRINTS,
    TOMBSTONE,
    FORGOTTEN_SESSIONS,
    FORGOTTEN_EXPORTS,
    EARLY_SPANS,
    UNTRACKED,
    LIVE_EXPORTER,
    LOSS,
    GENERATION,
    SHARE_OF_GENERATION,
    ATTRIBUTES,
    SPAN_FILTER,
    /** The items about fingerprints that follow it are about brief marks. */
    BRIEF_MARKS,
    WINNER,
    FORGOTTEN_WINNERS,
    SPAN_RUNS,
    /** Only 0.4 writes it. */
    STRANDED,
    /** The items about fingerprints that follow it are about traces. */
    TRACES,
    // Each of these three names the EntryIndex that the next pages and buffer belong to.
    // Only 0.4 writes the first two.
    OUTER_MARKS,
    INNER_MARKS,
    TRACE_ENTRIES,
    KEY_PAGE,
    KEY_BUFFER,
    ROSTER,
    HELD_SPAN,
    RETIRED_NAMES
  }

  private static final List<Item> ITEMS = List.of(Item.values());

  /** A finished item of this size is worth an entry of its own. */
  private static final int OWN_PART_BYTES = 64 << 10;

  private final List<byte[]> parts = new ArrayList<>();
  private final ByteSink part = new ByteSink(1024);

  /** Returns where to write the item's fields. */
  ByteSink begin(Item item) {
    if (part.size() >= GroupEntry.FULL_BYTES) {
      endPart();
    }
    return part.unsigned(item.ordinal());
  }

  /** A finished item with one field, for a table that keeps its data in this form. */
  static byte[] itemOf(Item item, byte[] field) {
    return new ByteSink(field.length + 16).unsigned(item.ordinal()).sized(field).toBytes();
  }

  /** Takes what {@link #itemOf} made, which must not change afterwards. */
  void add(byte[] item) {
    boolean copied = copiedBytesOf(item) > 0;
    if (part.size() >= (copied ? GroupEntry.FULL_BYTES : 1)) {
      endPart();
    }
    if (copied) {
      part.raw(item, 0, item.length);
    } else {
      parts.add(item);
    }
  }

  static int copiedBytesOf(byte[] item) {
    return item.length < OWN_PART_BYTES ? item.length : 0;
  }

  private void endPart() {
    parts.add(part.toBytes());
    part.clear();
  }

  List<byte[]> finish() {
    parts.add(part.toBytes());
    return parts;
  }

  static Item nextIn(ByteSource in) {
    return ITEMS.get((int) in.unsigned());
  }
}
