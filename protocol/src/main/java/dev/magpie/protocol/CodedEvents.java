package dev.magpie.protocol;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events of a batch of form 6, in their sender's order. The client encodes them once, and the
 * log holds those very bytes. This is a checked view of them, and {@link DecodedEvents} reads it.
 * Immutable.
 *
 * <pre>
 * events  = regionCount region* size [columns] listId
 * region  = 1 + rank | 0 text
 * columns = options firstMs steps leastUs latencies home roaming flagged
 *           merchants names [tuples tuple*] [amounts]
 * </pre>
 *
 * <ul>
 *   <li>Ranks and numbers refer to the {@link NameList} with that id. Its 8 bytes come last, where
 *       they let a reader take a whole word at any place before them.
 *   <li>The steps from each time to the next, and the latencies above the least, are {@link
 *       RiceColumn}s. If the times are out of order, an option says that the steps are signed.
 *   <li>Events have the home region unless the {@link SparseColumn} of roaming ones gives another.
 *       The {@link EventFlags} are such a column too.
 *   <li>The merchants are a {@link NumberColumn}, whose own names follow as {@link SpeltNames}.
 *   <li>Options say whether there is such a column for {@link Labels}, and an {@link AmountColumn}.
 * </ul>
 *
 * Each column can be checked from its words without taking them apart, so {@link #parse} costs far
 * less than decoding, and decoding then needs no checks.
 */
public final class CodedEvents {
  static final int SIGNED_STEPS = 1;
  static final int HAS_LABELS = 2;
  static final int HAS_AMOUNTS = 4;
  static final int FLAG_BITS = 3;

  private static final int ALL_OPTIONS = SIGNED_STEPS | HAS_LABELS | HAS_AMOUNTS;

  private final byte[] bytes;
  private final int from;
  private final int to;
  private final long listId;
  // A rank in the list, or else the complement of an index into the spelt regions.
  private final int[] regionRanks;
  private final List<String> speltRegions;
  private final int size;
  private final int options;
  private final long firstMs;
  private final long earliestMs;
  private final long latestMs;
  private final RiceColumn steps;

  final long leastUs;
  final RiceColumn latencies;
  final int homeRegion;
  final SparseColumn roaming;
  final SparseColumn flagged;
  final NumberColumn merchants;
  final SpeltNames names;
  final NumberColumn tuples;
  private final int tuplesAt;
  final @Nullable AmountColumn amounts;

  private CodedEvents(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
    ByteSource in = ByteSource.beforeWord(bytes, from, to);
    listId = Words.get(bytes, to - Long.BYTES);
    regionRanks = new int[in.count(Batch.MAX_LISTED_REGIONS)];
    speltRegions = readRegions(in, regionRanks);
    long stated = in.unsigned();
    if (stated < 0 || stated > 2L * (to - from)) {
      throw ByteSource.malformed("there are more events than the bytes can hold");
    }
    if (stated > Batch.MAX_EVENTS) {
      throw Batch.tooLarge();
    }
    size = (int) stated;
    boolean any = size > 0;
    options = any ? in.atMost(ALL_OPTIONS) : 0;
    firstMs = any ? in.signed() : 0;
    steps = any ? new RiceColumn(in, size - 1, Bits.MAX_WIDTH) : RiceColumn.EMPTY;
    leastUs = any ? in.unsigned() : 0;
    latencies = new RiceColumn(in, size, Bits.widthOf(Event.LATENCY_LIMIT_US - 1));
    int lastRegion = regionRanks.length - 1;
    homeRegion = any ? in.atMost(lastRegion) : 0;
    int regionWidth = Bits.widthOf(lastRegion);
    roaming = any ? new SparseColumn(in, size, regionWidth, 0, lastRegion) : SparseColumn.EMPTY;
    flagged = any ? new SparseColumn(in, size, FLAG_BITS, 1, EventFlags.ALL) : SparseColumn.EMPTY;
    merchants = any ? new NumberColumn(in, size) : NumberColumn.EMPTY;
    names = new SpeltNames(in, merchants.ownCount());
    tuples = hasLabels() ? new NumberColumn(in, size) : NumberColumn.EMPTY;
    tuplesAt = in.position();
    for (int left = tuples.ownCount(); left > 0; left--) {
      Labels.check(in);
    }
    amounts = hasAmounts() ? new AmountColumn(in, size) : null;
    if (in.hasMore()) {
      throw ByteSource.malformed("bytes follow the last column");
    }

    Event.checkNumbers(firstMs, leastUs);
    if (!latencies.isBelow(Event.LATENCY_LIMIT_US - leastUs)) {
      Event.checkNumbers(0, Event.LATENCY_LIMIT_US);
    }
    if (any && (options & SIGNED_STEPS) == 0 && steps.isSummable()) {
      earliestMs = firstMs;
      latestMs = firstMs + steps.sum();
    } else if (any && steps.isSummable() && steps.sum() <= Integer.MAX_VALUE) {
      // The usual disorder. Ints take half the time, and their least is found without a branch.
      EventArrays memory = EventArrays.withRoomFor(size);
      int[] signedSteps = memory.numbers;
      steps.read(0, signedSteps, memory.highs);
      int earliest = 0;
      int latest = 0;
      for (int i = 0, offset = 0, end = size - 1; i < end; i++) {
        offset += (signedSteps[i] >>> 1) ^ -(signedSteps[i] & 1);
        earliest = Math.min(earliest, offset);
        latest = Math.max(latest, offset);
      }
      earliestMs = firstMs + earliest;
      latestMs = firstMs + latest;
    } else {
      long[] timesMs = EventArrays.withRoomFor(size).timesMs;
      readTimes(timesMs);
      long earliest = Long.MAX_VALUE;
      long latest = Long.MIN_VALUE;
      for (int i = 0; i < size; i++) {
        earliest = Math.min(earliest, timesMs[i]);
        latest = Math.max(latest, timesMs[i]);
      }
      earliestMs = earliest;
      latestMs = latest;
    }
    if (any) {
      Event.checkNumbers(earliestMs, 0);
      Event.checkNumbers(latestMs, 0);
    }
    if (listId == NameList.NO_ID) {
      checkRanks(NameList.NONE);
    }
  }

  /**
   * Checks all that can be checked without the list, or throws a {@link Refusal}. It does not copy
   * the bytes, which must not change afterwards.
   */
  public static CodedEvents parse(byte[] bytes, int from, int to) {
    return new CodedEvents(bytes, from, to);
  }

  /** The events of {@link Batch#encodedAgainst}. */
  public static CodedEvents of(Batch batch, NameList list) {
    return Objects.requireNonNull(batch.encodedAgainst(list).coded());
  }

  private static List<String> readRegions(ByteSource in, int[] ranks) {
    List<String> spelt = null;
    for (int i = 0; i < ranks.length; i++) {
      ranks[i] = in.atMost(NameList.MAX_REGIONS) - 1;
      if (ranks[i] < 0) {
        spelt = spelt == null ? new ArrayList<>(ranks.length - i) : spelt;
        ranks[i] = ~spelt.size();
        spelt.add(RegionName.read(in, in.array()).text());
      }
    }
    return spelt == null ? List.of() : List.copyOf(spelt);
  }

  List<Labels> readTuples() {
    return tuples.ownCount() == 0 ? List.of() : new OwnTuples(bytes, tuplesAt, tuples);
  }

  /** Throws a {@link Refusal} unless this is the events' list, and has all that they name. */
  public void checkAgainst(NameList list) {
    if (list.id() != listId) {
      throw Refusal.invalid("list", "is not the one that the events were encoded against");
    }
    if (listId != NameList.NO_ID) {
      checkRanks(list);
    }
  }

  private void checkRanks(NameList list) {
    int highestRegion = -1;
    for (int rank : regionRanks) {
      highestRegion = Math.max(highestRegion, rank);
    }
    if (highestRegion >= list.regions().size()
        || !merchants.fits(list.merchantCount())
        || !tuples.fits(list.tuples().size())) {
      throw Refusal.invalid("list", "does not have all that the events name");
    }
  }

  void readTimes(long[] timesMs) {
    steps.read(0, timesMs);
    long timeMs = firstMs;
    int signed = options & SIGNED_STEPS;
    for (int i = 0; i < size; i++) {
      long step = timesMs[i];
      timesMs[i] = timeMs;
      timeMs += (step >>> signed) ^ -(step & signed);
    }
  }

  public int size() {
    return size;
  }

  /** The greatest long if there are no events. */
  public long earliestMs() {
    return earliestMs;
  }

  /** The least long if there are no events. */
  public long latestMs() {
    return latestMs;
  }

  /** {@link NameList#NO_ID} if all names are spelt out. */
  public long listId() {
    return listId;
  }

  public int regionCount() {
    return regionRanks.length;
  }

  /** The rank that the region with this index has in the list. It is negative for a spelt one. */
  public int regionRank(int index) {
    return regionRanks[index];
  }

  /** Those of the regions that do not come from the list. */
  public List<String> speltRegions() {
    return speltRegions;
  }

  /** The list must have passed {@link #checkAgainst}. */
  public List<String> regions(NameList list) {
    if (speltRegions.size() == regionRanks.length) {
      return speltRegions;
    }
    // A view, since most callers need few of the names, and each has left the cache.
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        int rank = regionRanks[index];
        return rank < 0 ? speltRegions.get(~rank) : list.regions().get(rank);
      }

      @Override
      public int size() {
        return regionRanks.length;
      }
    };
  }

  /** How many events have {@link EventFlags}. */
  public int flaggedCount() {
    return flagged.count();
  }

  /** How many merchants' names are spelt out. */
  public int ownCount() {
    return names.count();
  }

  /** The length of those names together. */
  public int ownBytes() {
    return names.plainBytes();
  }

  public boolean hasLabels() {
    return (options & HAS_LABELS) != 0;
  }

  public boolean hasAmounts() {
    return (options & HAS_AMOUNTS) != 0;
  }

  /** An upper bound on what this holds on the heap beside its bytes and its spelt regions. */
  public int heapBytes() {
    return 512 + Integer.BYTES * regionRanks.length;
  }

  /** The length of what {@link #writeTo} writes. An event can take as little as 6 bits of it. */
  public int length() {
    return to - from;
  }

  public void writeTo(ByteSink out) {
    out.raw(bytes, from, length());
  }
}
