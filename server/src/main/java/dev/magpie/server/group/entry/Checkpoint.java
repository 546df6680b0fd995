package dev.magpie.server.group.entry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;

/** Writes a series of items, cut into parts that each fit a log entry. Not thread-safe. */
@SuppressWarnings("EnumOrdinal")
public final class Checkpoint {
  /** The order is part of the format. */
  public enum Item {
    ASSIGNMENT,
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
    /** The items about fingerprints that follow it are no longer needed. */
    BRIEF_MARKS,
    WINNER,
    FORGOTTEN_WINNERS,
    SPAN_RUNS,
    /** Only 0.4 writes it. */
    STRANDED,
    /** The items about fingerprints that follow it are about traces. */
    TRACES,
    // The next five held indexes for the pairing of nested spans, and are no longer written.
    OUTER_MARKS,
    INNER_MARKS,
    TRACE_ENTRIES,
    KEY_PAGE,
    KEY_BUFFER,
    /** Only format 10 has it. */
    FORMAT_10_SENDER,
    HELD_SPAN,
    RETIRED_NAMES,
    SENDER,
    // Since format 12.
    NESTING_PROCESS,
    FORGOTTEN_SPOOLS,
    SPOOL_NAMES
  }

  private static final List<Item> ITEMS = List.of(Item.values());

  private final List<byte[]> parts = new ArrayList<>();
  private final ByteSink part = new ByteSink(1024);

  /** Returns where to write the item's fields. */
  public ByteSink begin(Item item) {
    if (part.size() >= GroupEntry.FULL_BYTES) {
      endPart();
    }
    return part.unsigned(item.ordinal());
  }

  private void endPart() {
    parts.add(part.toBytes());
    part.clear();
  }

  public List<byte[]> finish() {
    parts.add(part.toBytes());
    return parts;
  }

  public static Item nextIn(ByteSource in) {
    return ITEMS.get((int) in.unsigned());
  }
}
