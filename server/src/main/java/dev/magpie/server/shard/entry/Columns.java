package dev.magpie.server.shard.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.TokenLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The batches of one entry, stored field by field. A merchant's name is there once, however many
 * events it has, so it is compressed, routed and counted once. Immutable.
 *
 * <pre>
 * heads         = (source session sequence sequence-settledBelow size [span] label)*
 * span          = earliestStep latest-earliest   unless the batch has no events
 * regionNames   = name*        in order of first mention
 * merchantNames = count name*  likewise
 * merchants     = number*      for each event: 0 for the next new name, else 1 + the name's index
 * regions       = index*
 * times         = step*        signed: from the event before, or from its batch's earliest time
 * latencies     = number*
 * </pre>
 *
 * An event takes at most three bytes more than in its batch, so a full entry still fits the log.
 */
public final class Columns {
  // The order is part of the format.
  private static final int HEADS = 0;
  private static final int REGION_NAMES = 1;
  private static final int MERCHANT_NAMES = 2;
  private static final int MERCHANTS = 3;
  private static final int REGIONS = 4;
  private static final int TIMES = 5;
  private static final int LATENCIES = 6;

  /** The most that a label takes beside its token's name. */
  private static final int LABEL_BYTES = 26;

  public record Head(
      BatchId id, long settledBelow, BatchLabel label, int size, long earliestMs, long latestMs)
      implements BatchHead {}

  private final List<byte[]> columns;
  private final List<Head> heads = new ArrayList<>();
  private final List<String> regions = new ArrayList<>();
  private final int[] nameOffsets;
  private final int[] nameLengths;

  /** Reads what {@link #encode} made. */
  public Columns(List<byte[]> columns) {
    this.columns = columns;
    long earliestMs = 0;
    for (ByteSource in = open(HEADS); in.hasMore(); ) {
      BatchId id = new BatchId(in.text(), in.text(), in.unsigned());
      long settledBelow = id.sequence() - in.unsigned();
      int size = (int) in.unsigned();
      long fromMs = Long.MAX_VALUE;
      long toMs = Long.MIN_VALUE;
      if (size > 0) {
        earliestMs += in.signed();
        fromMs = earliestMs;
        toMs = earliestMs + in.unsigned();
      }
      heads.add(
          new Head(id, settledBelow, BatchLabel.readFrom(in, earliestMs), size, fromMs, toMs));
    }
    for (ByteSource in = open(REGION_NAMES); in.hasMore(); ) {
      regions.add(in.text());
    }
    ByteSource names = open(MERCHANT_NAMES);
    nameOffsets = new int[names.count()];
    nameLengths = new int[nameOffsets.length];
    for (int i = 0; i < nameOffsets.length; i++) {
      nameLengths[i] = names.count();
      nameOffsets[i] = names.skip(nameLengths[i]);
    }
  }

  /** What a batch counts for when an entry is filled. */
  public static int bytesOf(Batch batch) {
    return batch.bytes().length + LABEL_BYTES + batch.label().token().length();
  }

  public static List<byte[]> encode(List<Batch> batches) {
    int events = batches.stream().mapToInt(Batch::size).sum();
    ByteSink heads = new ByteSink(48 * batches.size());
    Map<String, Integer> regionNames = new LinkedHashMap<>();
    NameIndex merchantNames = new NameIndex(events);
    ByteSink merchants = new ByteSink(2 * events + 16);
    ByteSink regions = new ByteSink(events + 16);
    ByteSink times = new ByteSink(events + 16);
    ByteSink latencies = new ByteSink(3 * events + 16);
    long earliestMs = 0;
    for (Batch batch : batches) {
      BatchId id = batch.id();
      heads.text(id.source()).text(id.session()).unsigned(id.sequence());
      heads.unsigned(id.sequence() - batch.settledBelow()).unsigned(batch.size());
      if (batch.size() > 0) {
        heads.signed(batch.earliestMs() - earliestMs);
        heads.unsigned(batch.latestMs() - batch.earliestMs());
        earliestMs = batch.earliestMs();
      }
      batch.label().writeTo(heads, earliestMs);
      int[] regionIndexes = new int[batch.regions().size()];
      for (int i = 0; i < regionIndexes.length; i++) {
        regionIndexes[i] =
            regionNames.computeIfAbsent(batch.regions().get(i), name -> regionNames.size());
      }
      long timeMs = earliestMs;
      for (Batch.Cursor event = batch.cursor(); event.next(); timeMs = event.timeMs()) {
        merchants.unsigned(
            merchantNames.add(batch.bytes(), event.merchantOffset(), event.merchantLength()));
        regions.unsigned(regionIndexes[event.regionIndex()]);
        times.signed(event.timeMs() - timeMs);
        latencies.unsigned(event.latencyUs());
      }
    }
    ByteSink regionList = new ByteSink(256);
    regionNames.keySet().forEach(regionList::text);
    return Stream.of(heads, regionList, merchantNames.list(), merchants, regions, times, latencies)
        .map(ByteSink::toBytes)
        .toList();
  }

  public List<Head> heads() {
    return heads;
  }

  public List<String> regions() {
    return regions;
  }

  /** An upper bound on what this holds on the heap. A name may take twice its bytes as a string. */
  public long heapBytes() {
    return 500
        + columns.stream().mapToLong(column -> column.length).sum()
        + 2L * (columns.get(HEADS).length + columns.get(REGION_NAMES).length)
        + 260L * heads.size()
        + 56L * regions.size()
        + 8L * nameOffsets.length;
  }

  public int merchantCount() {
    return nameOffsets.length;
  }

  /** The array in which the merchants' names lie. */
  public byte[] names() {
    return columns.get(MERCHANT_NAMES);
  }

  public int offsetOf(int merchant) {
    return nameOffsets[merchant];
  }

  public int lengthOf(int merchant) {
    return nameLengths[merchant];
  }

  public Cursor cursor() {
    return new Cursor();
  }

  /** The batches again, with the same names and events. */
  public List<Batch> batches() {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    Cursor event = cursor();
    for (Head head : heads) {
      for (event.enter(head); event.next(); ) {
        int merchant = event.merchant;
        String region = regions.get(event.region);
        builder.add(
            event.timeMs, names(), offsetOf(merchant), lengthOf(merchant), region, event.latencyUs);
      }
      byte[] bytes = builder.toBytes(head.id(), head.settledBelow());
      batches.add(Batch.parsePiece(bytes, head.label(), TokenLimits.NONE));
      builder.clear();
    }
    return batches;
  }

  private ByteSource open(int column) {
    return new ByteSource(columns.get(column));
  }

  /** Walks all events without allocating. Enter each batch in turn, and read it to its end. */
  public final class Cursor {
    private final ByteSource merchantColumn = open(MERCHANTS);
    private final ByteSource regionColumn = open(REGIONS);
    private final ByteSource timeColumn = open(TIMES);
    private final ByteSource latencyColumn = open(LATENCIES);
    private int mentioned;
    private int left;

    // The current event. The first two are indexes.
    public int merchant;
    public int region;
    public long timeMs;
    public long latencyUs;

    public void enter(Head head) {
      left = head.size();
      timeMs = head.earliestMs();
    }

    public boolean next() {
      if (left == 0) {
        return false;
      }
      left--;
      int known = (int) merchantColumn.unsigned() - 1;
      merchant = known < 0 ? mentioned : known;
      mentioned += known >>> 31;
      region = (int) regionColumn.unsigned();
      timeMs += timeColumn.signed();
      latencyUs = latencyColumn.unsigned();
      return true;
    }
  }
}
