package dev.magpie.server.shard.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.TokenLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The batches of one entry, stored field by field: first their {@link Heads}, then the names of
 * their regions, then their {@link Events}. A merchant's name is as a rule there once, however many
 * events it has, so it is compressed, routed and counted once. The events stay packed until they
 * are asked for. No entry depends on another. Immutable.
 *
 * <p>An event takes at most eight bytes more than in its batch, so a full entry still fits the log.
 */
public final class Columns {
  private static final int REGION_NAMES = 2;

  /** The most that a label takes beside its token's name. */
  private static final int LABEL_BYTES = 36;

  /** An event counts for at least this, which bounds the arrays of an entry's {@link Events}. */
  private static final int MIN_EVENT_BYTES = 16;

  static final Columns NONE = new Columns(List.of(), List.of(), List.of());

  private final List<byte[]> items;
  private final List<? extends BatchHead> heads;
  private final List<String> regions;

  private Columns(List<byte[]> items, List<? extends BatchHead> heads, List<String> regions) {
    this.items = items;
    this.heads = heads;
    this.regions = regions;
  }

  /** What a batch counts for when an entry is filled. */
  public static int bytesOf(Batch batch) {
    return Math.max(batch.bytes().length, MIN_EVENT_BYTES * batch.size())
        + batch.spans().bytes().length
        + LABEL_BYTES
        + batch.label().token().length();
  }

  public static Columns of(List<Batch> batches) {
    Events events = Events.ofThisThread();
    int size = 0;
    int bytes = 0;
    int listed = 0;
    for (Batch batch : batches) {
      size += batch.size();
      bytes += batch.bytes().length;
      listed += batch.regions().size();
    }
    events.clear(size, bytes);
    List<String> regions = new ArrayList<>();
    Map<String, Integer> regionNumbers = new HashMap<>(Math.min(2 * listed, 1024));
    for (Batch batch : batches) {
      // No window is charged for the regions that an empty batch lists.
      if (batch.size() > 0) {
        events.add(batch, numbersOf(batch.regions(), regions, regionNumbers));
      }
    }
    ByteSink regionNames = new ByteSink(256);
    regions.forEach(regionNames::text);

    List<byte[]> items = new ArrayList<>();
    Heads.pack(batches, items);
    items.add(Packing.pack(regionNames));
    events.pack(batches, items);
    events.source = items;
    return new Columns(items, batches, regions);
  }

  /** Lists and numbers those names that are new. */
  private static int[] numbersOf(
      List<String> names, List<String> listed, Map<String, Integer> numbers) {
    int[] found = new int[names.size()];
    for (int i = 0; i < found.length; i++) {
      Integer known = numbers.get(names.get(i));
      found[i] = known != null ? known : listed.size();
      if (known == null) {
        numbers.put(names.get(i), listed.size());
        listed.add(names.get(i));
      }
    }
    return found;
  }

  /** Reads what {@link #items} gave. */
  public static Columns parse(List<byte[]> items) {
    List<String> regions = new ArrayList<>();
    for (ByteSource in = new ByteSource(Packing.unpack(items.get(REGION_NAMES))); in.hasMore(); ) {
      regions.add(in.text());
    }
    return new Columns(items, Heads.unpack(items.get(0), items.get(1)), regions);
  }

  /** The packed columns. */
  public List<byte[]> items() {
    return items;
  }

  public List<? extends BatchHead> heads() {
    return heads;
  }

  public List<String> regions() {
    return regions;
  }

  /**
   * Valid until this thread turns to another entry's events. If the thread has just made this
   * entry, they are still at hand and nothing is unpacked.
   */
  @SuppressWarnings("ReferenceEquality")
  public Events events() {
    Events events = Events.ofThisThread();
    if (events.source != items && !heads.isEmpty()) {
      events.unpack(heads, items.listIterator(REGION_NAMES + 1));
      events.source = items;
    }
    return events;
  }

  /** The batches again, with the same names and events. */
  public List<Batch> batches() {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    Events events = events();
    NameIndex names = events.names;
    int i = 0;
    for (BatchHead head : heads) {
      for (int end = i + head.size(); i < end; i++) {
        int merchant = events.merchants[i];
        builder.add(
            events.timesMs[i],
            names.bytes(),
            names.offsetOf(merchant),
            names.lengthOf(merchant),
            regions.get(events.regions[i]),
            events.latenciesUs[i]);
        builder.flagLast(events.flagsOf(i));
      }
      byte[] bytes = builder.toBytes(head.id(), head.settledBelow());
      batches.add(Batch.parsePiece(bytes, head.label(), TokenLimits.NONE));
      builder.clear();
    }
    return batches;
  }
}
