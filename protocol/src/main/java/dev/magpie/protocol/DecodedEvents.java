package dev.magpie.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@link CodedEvents} into arrays that serve one batch after another. A column is decoded
 * when it is first asked for. An array may be longer than its content, must not be changed, and is
 * valid until the next {@link #load}. Not thread-safe.
 */
public final class DecodedEvents {
  /** Added to the index of one of the batch's own names or tuples, to tell it from a rank. */
  public static final int OWN = NumberColumn.LIMIT + 1;

  private static final int TIMES = 1;
  private static final int LATENCIES = 1 << 1;
  private static final int MERCHANTS = 1 << 2;
  private static final int NAMES = 1 << 3;
  private static final int ROAMING = 1 << 4;
  private static final int REGIONS = 1 << 5;
  private static final int FLAGS = 1 << 6;
  private static final int TUPLES = 1 << 7;
  private static final int AMOUNTS = 1 << 8;
  private static final int SMALL_LATENCIES = 1 << 9;

  private static final long[] NO_LONGS = {};
  private static final int[] NO_INTS = {};
  private static final byte[] NO_BYTES = {};
  private static final CodedEvents NOTHING =
      CodedEvents.parse(new byte[2 + Long.BYTES], 0, 2 + Long.BYTES);

  private CodedEvents events = NOTHING;
  // The columns that are done.
  private int decoded;
  private int size;
  private int ownCount;
  private int repeatedCount;
  private int homeRegion;
  private int roamingCount;
  private int flaggedCount;
  // Only for the events of an older form, which have no other columns left to decode.
  private @Nullable EventNumbers numbers;

  private long[] timesMs = NO_LONGS;
  private long[] latenciesUs = NO_LONGS;
  private long[] amounts = NO_LONGS;
  private int[] smallLatenciesUs = NO_INTS;
  private boolean latenciesAreSmall;
  private int[] merchants = NO_INTS;
  private int[] ownNames = NO_INTS;
  private byte[] spare = NO_BYTES;
  private byte[] ownBytes = NO_BYTES;
  private int[] roamingEvents = NO_INTS;
  private int[] roamingRegions = NO_INTS;
  private int[] regions = NO_INTS;
  private int[] flaggedEvents = NO_INTS;
  private int[] flags = NO_INTS;
  private int[] tuples = NO_INTS;
  private int[] units = NO_INTS;
  private @Nullable List<Labels> ownTuples;
  private @Nullable List<String> unitNames;

  /** Turns to these events, and returns itself. */
  public DecodedEvents load(CodedEvents next) {
    events = next;
    numbers = null;
    ownTuples = null;
    unitNames = null;
    decoded = 0;
    size = next.size();
    ownCount = next.ownCount();
    repeatedCount = next.merchants.repeatedCount();
    homeRegion = next.homeRegion;
    roamingCount = next.roaming.count();
    flaggedCount = next.flaggedCount();
    return this;
  }

  /** Turns to the events of a batch of any form. */
  public DecodedEvents load(Batch batch) {
    CodedEvents coded = batch.coded();
    if (coded != null) {
      return load(coded);
    }
    int[] names = batch.listedMerchants();
    PlainBody body = batch.plain();
    return load(batch.numbers(), batch.bytes(), names, names.length, body::merchantIndexOf);
  }

  /**
   * Turns to events as forms 1 to 5, and logs before format 11, hold them. The names are copied,
   * and all count as repeated.
   *
   * @param names a {@link Slice} of the text for each
   * @param nameOfEvent gives an index into those
   */
  public DecodedEvents load(
      EventNumbers older, byte[] text, int[] names, int nameCount, IntUnaryOperator nameOfEvent) {
    load(NOTHING);
    numbers = older;
    decoded = MERCHANTS | NAMES | ROAMING | FLAGS;
    size = older.size();
    merchants = withRoom(merchants, size);
    for (int i = 0; i < size; i++) {
      merchants[i] = OWN + nameOfEvent.applyAsInt(i);
    }
    copyNames(text, names, nameCount);
    findRoaming(older);
    flaggedCount = older.flaggedCount();
    flaggedEvents = withRoom(flaggedEvents, flaggedCount);
    flags = withRoom(flags, flaggedCount);
    for (int i = 0; i < flaggedCount; i++) {
      flaggedEvents[i] = older.flagged(i) >>> Byte.SIZE;
      flags[i] = older.flagged(i) & 0xFF;
    }
    return this;
  }

  private void copyNames(byte[] text, int[] names, int count) {
    ownCount = repeatedCount = count;
    int length = 0;
    for (int i = 0; i < count; i++) {
      length += Slice.length(names[i]);
    }
    makeRoomForNames(length);
    for (int i = 0, at = Long.BYTES; i < count; at += Slice.length(names[i++])) {
      ownNames[i] = Slice.of(at, Slice.length(names[i]));
      System.arraycopy(text, Slice.offset(names[i]), ownBytes, at, Slice.length(names[i]));
    }
  }

  private void makeRoomForNames(int length) {
    ownNames = withRoom(ownNames, ownCount);
    int needed = Long.BYTES + length + SpeltNames.MARGIN;
    if (ownBytes.length < needed) {
      ownBytes = new byte[grown(ownBytes.length, needed)];
    }
  }

  private void findRoaming(EventNumbers older) {
    roamingEvents = withRoom(roamingEvents, size);
    roamingRegions = withRoom(roamingRegions, size);
    homeRegion = EventEncoder.likelyMajority(older::regionIndex, size);
    int count = 0;
    for (int i = 0; i < size; i++) {
      int region = older.regionIndex(i);
      roamingEvents[count] = i;
      roamingRegions[count] = region;
      count += -(region ^ homeRegion) >>> 31;
    }
    roamingCount = count;
  }

  /** Lets go of the events' bytes, and keeps the arrays. */
  public void clear() {
    load(NOTHING);
  }

  /** For events of an older form, these are empty. */
  public CodedEvents coded() {
    return events;
  }

  public int size() {
    return size;
  }

  /** True only the first time for each column. */
  private boolean lacks(int column) {
    boolean lacking = (decoded & column) == 0;
    decoded |= column;
    return lacking;
  }

  public long[] timesMs() {
    if (lacks(TIMES)) {
      timesMs = withRoom(timesMs, size());
      if (numbers == null) {
        events.readTimes(timesMs);
      } else {
        numbers.readTimes(timesMs, 0);
      }
    }
    return timesMs;
  }

  public long[] latenciesUs() {
    if (lacks(LATENCIES)) {
      latenciesUs = withRoom(latenciesUs, size());
      if (numbers == null) {
        events.latencies.read(events.leastUs, latenciesUs);
      } else {
        numbers.readLatencies(latenciesUs, 0);
      }
    }
    return latenciesUs;
  }

  /** The same as {@link #latenciesUs}, and quicker. Null if one of them does not fit an int. */
  public int @Nullable [] smallLatenciesUs() {
    if (lacks(SMALL_LATENCIES)) {
      smallLatenciesUs = withRoom(smallLatenciesUs, size + RiceColumn.SLACK);
      latenciesAreSmall = true;
      if (numbers == null && events.latencies.isSurelyBelow(Integer.MAX_VALUE - events.leastUs)) {
        events.latencies.read((int) events.leastUs, smallLatenciesUs, spare());
      } else {
        long[] all = latenciesUs();
        long bits = 0;
        for (int i = 0; i < size; i++) {
          smallLatenciesUs[i] = (int) all[i];
          bits |= all[i];
        }
        latenciesAreSmall = bits <= Integer.MAX_VALUE;
      }
    }
    return latenciesAreSmall ? smallLatenciesUs : null;
  }

  /** For each event a rank in the list, or {@link #OWN} plus an index into {@link #ownNames}. */
  public int[] merchants() {
    if (lacks(MERCHANTS)) {
      merchants = withRoom(merchants, size() + NumberColumn.SLACK);
      events.merchants.read(merchants);
    }
    return merchants;
  }

  public int ownCount() {
    return ownCount;
  }

  /**
   * So many own names come first that may have any number of events, or none. Each of the others
   * has one event, and they are in the order of those.
   */
  public int repeatedCount() {
    return repeatedCount;
  }

  /** Each a {@link Slice} of {@link #ownBytes}. One may equal another, or a name of the list. */
  public int[] ownNames() {
    if (lacks(NAMES)) {
      makeRoomForNames(events.ownBytes());
      events.names.read(ownBytes, Long.BYTES, ownNames, 0);
    }
    return ownNames;
  }

  /** With a spare word before and after the names. */
  public byte[] ownBytes() {
    ownNames();
    return ownBytes;
  }

  /** The region of all events but the roaming ones. Regions are indexes into the batch's. */
  public int homeRegion() {
    return homeRegion;
  }

  public int roamingCount() {
    return roamingCount;
  }

  /** The indexes of the events whose region is given by itself, in order. It may be the home. */
  public int[] roamingEvents() {
    if (lacks(ROAMING)) {
      roamingEvents = withRoom(roamingEvents, roamingCount + RiceColumn.SLACK);
      roamingRegions = withRoom(roamingRegions, roamingCount());
      events.roaming.read(roamingEvents, roamingRegions, spare());
    }
    return roamingEvents;
  }

  /** For each of the {@link #roamingEvents}. */
  public int[] roamingRegions() {
    roamingEvents();
    return roamingRegions;
  }

  /** For each event. */
  public int[] regions() {
    if (lacks(REGIONS)) {
      regions = withRoom(regions, size());
      Arrays.fill(regions, 0, size(), homeRegion());
      int[] roamers = roamingEvents();
      for (int i = 0; i < roamingCount(); i++) {
        regions[roamers[i]] = roamingRegions[i];
      }
    }
    return regions;
  }

  public int flaggedCount() {
    return flaggedCount;
  }

  /** The indexes of the events that have {@link EventFlags}, in order. */
  public int[] flaggedEvents() {
    if (lacks(FLAGS)) {
      flaggedEvents = withRoom(flaggedEvents, flaggedCount + RiceColumn.SLACK);
      flags = withRoom(flags, flaggedCount());
      events.flagged.read(flaggedEvents, flags, spare());
    }
    return flaggedEvents;
  }

  /** For each of the {@link #flaggedEvents}. */
  public int[] flags() {
    flaggedEvents();
    return flags;
  }

  /** The {@link EventFlags} of one event, found by a search. */
  public int flagsOf(int event) {
    int place = Arrays.binarySearch(flaggedEvents(), 0, flaggedCount(), event);
    return place < 0 ? 0 : flags[place];
  }

  /**
   * Only if the events {@linkplain CodedEvents#hasLabels have labels}: for each a rank among the
   * list's tuples, or {@link #OWN} plus an index into {@link #ownTuples}.
   */
  public int[] tuples() {
    if (lacks(TUPLES)) {
      tuples = withRoom(tuples, size() + NumberColumn.SLACK);
      events.tuples.read(tuples);
    }
    return tuples;
  }

  /** A view of the batch's bytes, which copies a tuple out when it is asked for. */
  public List<Labels> ownTuples() {
    if (ownTuples == null) {
      ownTuples = events.readTuples();
    }
    return ownTuples;
  }

  public Labels labelsOf(int event, NameList list) {
    if (!events.hasLabels()) {
      return Labels.NONE;
    }
    int tuple = tuples()[event];
    return tuple < OWN ? list.tuples().get(tuple) : ownTuples().get(tuple - OWN);
  }

  /**
   * Only if the events {@linkplain CodedEvents#hasAmounts have amounts}: for each its own, or 0.
   */
  public long[] amounts() {
    AmountColumn column = events.amounts;
    if (column != null && lacks(AMOUNTS)) {
      amounts = withRoom(amounts, size());
      units = withRoom(units, size());
      column.read(amounts, units);
    }
    return amounts;
  }

  /** Likewise, for each an index into {@link #unitNames}, or -1 if it has no amount. */
  public int[] units() {
    amounts();
    return units;
  }

  public List<String> unitNames() {
    if (unitNames == null) {
      unitNames = events.amounts == null ? List.of() : events.amounts.readUnits();
    }
    return unitNames;
  }

  public @Nullable Amount amountOf(int event) {
    int unit = events.hasAmounts() ? units()[event] : -1;
    return unit < 0 ? null : new Amount(amounts[event], unitNames().get(unit));
  }

  private byte[] spare() {
    if (spare.length < size + RiceColumn.SLACK) {
      spare = new byte[grown(spare.length, size + RiceColumn.SLACK)];
    }
    return spare;
  }

  private static long[] withRoom(long[] array, int room) {
    return array.length >= room ? array : new long[grown(array.length, room)];
  }

  private static int[] withRoom(int[] array, int room) {
    return array.length >= room ? array : new int[grown(array.length, room)];
  }

  private static int grown(int length, int needed) {
    return Math.max(needed, length + length / 2);
  }
}
