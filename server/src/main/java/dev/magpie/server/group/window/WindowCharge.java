package dev.magpie.server.group.window;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.Names;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.GroupFold.CellOutlook;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.latency.LatencyRecorder;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * An upper bound on the heap that one window of one group takes, from now until its part is made.
 * Not thread-safe.
 *
 * <p>Each batch is charged the most that it could add, which takes no look at its events. Most add
 * far less, so when the sum gets in the way it is brought down to what the summaries have in fact
 * reserved. That amount depends on the events alone, and so is the same in any replay.
 */
public final class WindowCharge {
  /**
   * The most that some events add.
   *
   * @param keyBytes to the counter tables
   * @param slowBytes to the table of merchants with slow events. Any event may turn out to be slow
   * @param failedBytes to that of merchants with failures
   */
  public record Growth(
      long events, long keyBytes, long slowBytes, long failedBytes, Collection<String> regions) {
    static final Growth NONE = new Growth(0, 0, 0, 0, Set.of());

    /** If every event has a new merchant. */
    static Growth atWorst(long events, long nameBytes, Collection<String> regions) {
      long badBytes =
          SuspectRecorder.bytesForMerchants(events, nameBytes) + queued(events, nameBytes);
      return new Growth(events, bytesForKeys(events, nameBytes), badBytes, badBytes, regions);
    }

    /** The same if names may have any length, as listed ones may, and only so many can fail. */
    static Growth ofAnyNames(long events, long flagged, Collection<String> regions) {
      Growth worst = atWorst(events, events * Names.MAX_BYTES, regions);
      long failedBytes = atWorst(flagged, flagged * Names.MAX_BYTES, regions).failedBytes;
      return new Growth(events, worst.keyBytes, worst.slowBytes, failedBytes, regions);
    }

    /** The same for a batch, which tells without a look at its events whether any has failed. */
    static Growth atWorst(Batch batch, Collection<String> regions) {
      CodedEvents coded = batch.coded();
      if (coded != null) {
        return ofAnyNames(coded.size(), coded.flaggedCount(), regions);
      }
      Growth worst = atWorst(batch.size(), batch.bytes().length, regions);
      return batch.hasFlags()
          ? worst
          : new Growth(worst.events, worst.keyBytes, worst.slowBytes, 0, worst.regions);
    }

    /**
     * By a look at each event. Only those whose times are counted here add anything. It holds if no
     * count is left waiting in a queue.
     */
    static Growth of(Batch batch, int shards, LongPredicate counted) {
      // The keys must be comparable, or names that share a hash code take quadratic time.
      Set<String> merchants = new HashSet<>();
      Set<String> used = new HashSet<>();
      long events = 0;
      long nameBytes = 0;
      long failedBytes = 0;
      for (Batch.Cursor event = batch.cursor(); event.next(); ) {
        if (counted.test(event.timeMs())) {
          events++;
          int length = event.merchantLength();
          nameBytes += merchants.add(event.merchant()) ? length : 0;
          failedBytes += event.failed() ? SuspectRecorder.bytesForMerchants(1, length) : 0;
          used.add(event.region());
        }
      }
      long badBytes = SuspectRecorder.bytesForMerchants(merchants.size(), nameBytes);
      return new Growth(
          events,
          bytesForKeys(merchants.size(), nameBytes, (long) CountQueue.MAX_HEAP_BYTES * shards),
          badBytes,
          Math.min(failedBytes, badBytes),
          used);
    }

    /** What so many events add to one queue, which is at most half empty. */
    private static long queued(long events, long nameBytes) {
      return Math.min(2 * (CountQueue.ITEM_BYTES * events + nameBytes), CountQueue.MAX_HEAP_BYTES);
    }
  }

  /** A shard's objects, and the first growth of its table. */
  private static final int SHARD_BYTES = 1200;

  /** A latency recorder with its first buffer, and its place in the group's map. */
  static final int RECORDER_BYTES = 220;

  /** Two copies of the longest name, and its places in three maps and the part. */
  static final int REGION_BYTES = 1100;

  private static final long MAX_TABLE_BYTES =
      new CounterTable(CounterTable.DEFAULT_CAPACITY).maxMemoryBytes() + CountQueue.MAX_HEAP_BYTES;

  private static final long MAX_BAD_BYTES =
      SuspectRecorder.MAX_MERCHANT_BYTES + CountQueue.MAX_HEAP_BYTES;

  /** A listed merchant in the sealed part, without its name. */
  private static final int LISTED_BYTES = 72;

  /** A tuple and a histogram cell in the part, unless they are packed. */
  private static final int UNPACKED_VALUE_BYTES = 34;

  private final int shards;
  private final long maxListBytes;
  private final Set<String> regions = new HashSet<>();
  private long events;
  private long keyBytes;
  private long slowBytes;
  private long failedBytes;
  private long sourceBytes;
  // By how much the names of the regions that were measured are shorter than was charged.
  private long spareNameBytes;
  private long latencyBytes;
  private long sources;
  private long bytes;
  // As of the last measuring. With thousands of regions, none may ever have enough values for
  // cells.
  private CellOutlook cells = CellOutlook.UNKNOWN;
  private long eventsAfterOutlook;

  WindowCharge(int shards) {
    this.shards = shards;
    long listed = Math.min(Contribution.MERGE_KEEP, (long) CounterTable.DEFAULT_KEEP * shards);
    this.maxListBytes = listed * (LISTED_BYTES + Names.MAX_BYTES);
    this.bytes = bytesWith(Growth.NONE, 0);
  }

  /** For distinct merchants: in a table, in its queue, which is at most half empty, and listed. */
  static long bytesForKeys(long keys, long nameBytes) {
    return bytesForKeys(keys, nameBytes, Long.MAX_VALUE);
  }

  private static long bytesForKeys(long keys, long nameBytes, long mostQueuedBytes) {
    return CounterTable.bytesForKeys(keys, nameBytes)
        + Math.min(2 * (CountQueue.ITEM_BYTES * keys + nameBytes), mostQueuedBytes)
        + LISTED_BYTES * keys
        + nameBytes;
  }

  public long bytes() {
    return bytes;
  }

  public int regionCount() {
    return regions.size();
  }

  /** How many of these would be new. A name that is listed twice may count twice. */
  public int countNew(Collection<String> names) {
    int fresh = 0;
    for (String name : names) {
      fresh += regions.contains(name) ? 0 : 1;
    }
    return fresh;
  }

  /** What the charge would be. {@code newRegions} is from {@link #countNew}. */
  public long bytesWith(Growth growth, int newRegions) {
    long regionCount = (long) regions.size() + newRegions;
    return (long) SHARD_BYTES * shards
        + regionCount * (REGION_BYTES + RECORDER_BYTES)
        - spareNameBytes
        + Math.min(keyBytes + growth.keyBytes(), MAX_TABLE_BYTES * shards + maxListBytes)
        + (sources + Long.signum(growth.events())) * SourceRoll.BYTES_EACH
        + suspectBytesWith(growth, regionCount)
        + latencyBytes
        + GroupFold.maxCellBytes(
            shards,
            events + growth.events(),
            Math.min(regionCount, cells.regionsAfter(eventsAfterOutlook + growth.events())))
        + growth.events() * LatencyRecorder.MAX_BYTES_PER_VALUE
        + Math.min(
            (events + growth.events()) * UNPACKED_VALUE_BYTES,
            Contribution.maxUnpackedBytes(shards));
  }

  private long suspectBytesWith(Growth growth, long regionCount) {
    return SuspectRecorder.EMPTY_BYTES
        + regionCount * SuspectRecorder.REGION_BYTES
        + sourceBytes
        + Long.signum(growth.events()) * SuspectRecorder.MAX_SOURCE_BYTES
        + Math.min(slowBytes + growth.slowBytes(), MAX_BAD_BYTES)
        + Math.min(failedBytes + growth.failedBytes(), MAX_BAD_BYTES);
  }

  void add(Growth growth, int newRegions) {
    if (newRegions > 0) {
      regions.addAll(growth.regions());
    }
    events += growth.events();
    eventsAfterOutlook += growth.events();
    keyBytes += growth.keyBytes();
    slowBytes += growth.slowBytes();
    failedBytes += growth.failedBytes();
    sources += Long.signum(growth.events());
    sourceBytes += Long.signum(growth.events()) * SuspectRecorder.MAX_SOURCE_BYTES;
    latencyBytes += growth.events() * LatencyRecorder.MAX_BYTES_PER_VALUE;
    bytes = bytesWith(Growth.NONE, 0);
  }

  /**
   * Lowers the charge to what the shards have reserved. No count may wait in a queue.
   *
   * @param coming the events that were charged for, and are still on their way to the log
   */
  void measure(
      ShardRecorder[] recorded,
      SuspectRecorder suspects,
      GroupFold fold,
      long recordedEvents,
      int seenSources,
      long coming) {
    Set<String> usedRegions = fold.regions();
    long seenKeyBytes = bytesForKeys(coming, coming * Names.MAX_BYTES);
    long seenLatencyBytes = fold.reservedBytes() + coming * LatencyRecorder.MAX_BYTES_PER_VALUE;
    long listBytes = 0;
    for (ShardRecorder shard : recorded) {
      seenKeyBytes += shard.reservedTableBytes();
      listBytes += LISTED_BYTES * shard.keyCount() + shard.keyBytes();
    }
    if (coming == 0) {
      regions.retainAll(usedRegions);
    }
    spareNameBytes =
        usedRegions.stream().mapToLong(name -> 4L * (Names.MAX_BYTES - name.length())).sum();
    events = Math.min(events, recordedEvents + coming);
    CellOutlook seenCells = fold.cellOutlook();
    if (seenCells.regionsAfter(coming) <= cells.regionsAfter(eventsAfterOutlook)) {
      cells = seenCells;
      eventsAfterOutlook = coming;
    }
    sources = Math.min(sources, seenSources + coming);
    keyBytes = Math.min(keyBytes, seenKeyBytes + Math.min(listBytes, maxListBytes));
    sourceBytes =
        Math.min(sourceBytes, suspects.sourceBytes() + coming * SuspectRecorder.MAX_SOURCE_BYTES);
    long comingBytes = Growth.ofAnyNames(coming, 0, Set.of()).slowBytes();
    slowBytes = Math.min(slowBytes, suspects.reservedMerchantBytes(Kind.SLOW) + comingBytes);
    failedBytes = Math.min(failedBytes, suspects.reservedMerchantBytes(Kind.FAILED) + comingBytes);
    latencyBytes = Math.min(latencyBytes, seenLatencyBytes);
    bytes = bytesWith(Growth.NONE, 0);
  }

  void writeTo(WireWriter out) {
    out.writeVarint(regions.size());
    regions.forEach(out::writeString);
    LongStream.of(
            events,
            keyBytes,
            slowBytes,
            failedBytes,
            sourceBytes,
            spareNameBytes,
            latencyBytes,
            sources)
        .forEach(out::writeSignedVarint);
  }

  void load(WireReader in) {
    for (int left = in.readCount("the number of regions", 1); left > 0; left--) {
      regions.add(in.readString());
    }
    events = in.readSignedVarint();
    keyBytes = in.readSignedVarint();
    slowBytes = in.readSignedVarint();
    failedBytes = in.readSignedVarint();
    sourceBytes = in.readSignedVarint();
    spareNameBytes = in.readSignedVarint();
    latencyBytes = in.readSignedVarint();
    sources = in.readSignedVarint();
    bytes = bytesWith(Growth.NONE, 0);
  }
}
