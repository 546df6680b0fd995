package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes events as a {@link Batch}, one at a time. Not thread-safe. */
public final class BatchBuilder {
  // A batch has few regions, and scanning them touches less memory than a hash table does.
  private static final int SCANNED_REGIONS = 16;

  private static final int MIN_EVENTS_IN_COLUMNS = 16;

  private static final byte[] NO_FLAGS = {};

  private final ByteSink events;
  private final List<String> regions = new ArrayList<>();
  private final Map<String, Integer> furtherRegions = new HashMap<>();
  // By event, up to at least the last that has any.
  private byte[] flags = NO_FLAGS;
  private boolean flagged;
  private @Nullable EventExtras extras;
  private int size;
  private long previousTimeMs;
  // The next event is most likely of this region, and the list may have left the cache.
  private @Nullable String lastRegion;
  private int lastRegionIndex;

  public BatchBuilder() {
    this(256);
  }

  /** With room for so many {@link #eventBytes} at first. */
  public BatchBuilder(int expectedBytes) {
    events = new ByteSink(expectedBytes);
  }

  public void add(Event event) {
    byte[] merchant = event.merchant().getBytes(UTF_8);
    add(
        event.timeMs(),
        merchant,
        0,
        merchant.length,
        event.region(),
        event.latencyUs(),
        event.failed());
    Long amount = event.amount();
    describeLast(event.labels(), amount == null ? null : new Amount(amount, event.unit()));
  }

  /** Adds an event that did not fail. */
  public void add(
      long timeMs, byte[] merchant, int offset, int length, String region, long latencyUs) {
    add(timeMs, merchant, offset, length, region, latencyUs, false);
  }

  /** Adds an event whose fields the caller has checked. If it throws, nothing is added. */
  public void add(
      long timeMs,
      byte[] merchant,
      int offset,
      int length,
      String region,
      long latencyUs,
      boolean failed) {
    if (failed) {
      reserveFlags(size + 1);
    }
    boolean isLast = region.equals(lastRegion);
    int regionIndex = isLast ? lastRegionIndex : indexOf(region);
    boolean isNew = !isLast && regionIndex == regions.size();
    int bytesBefore = events.size();
    try {
      events.event(merchant, offset, length, regionIndex, timeMs - previousTimeMs, latencyUs);
      if (isNew) {
        list(region);
      }
    } catch (RuntimeException | Error failure) {
      events.resize(bytesBefore);
      if (regionIndex == regions.size()) {
        furtherRegions.remove(region);
      }
      throw failure;
    }
    lastRegion = region;
    lastRegionIndex = regionIndex;
    previousTimeMs = timeMs;
    size++;
    flagLast(failed ? EventFlags.FAILED : 0);
  }

  /** Adds {@link EventFlags} to the event that was added last. */
  public void flagLast(int eventFlags) {
    if (eventFlags != 0) {
      reserveFlags(size);
      flags[size - 1] |= (byte) eventFlags;
      flagged = true;
    }
  }

  /** Gives the event that was added last these, which only {@link Batch#CODED_FORM} can hold. */
  public void describeLast(Labels labels, @Nullable Amount amount) {
    describe(size - 1, labels, amount);
  }

  /** The same for any event that has been added. */
  public void describe(int event, Labels labels, @Nullable Amount amount) {
    describe(
        event, labels, amount == null ? 0 : amount.value(), amount == null ? null : amount.unit());
  }

  /**
   * Likewise, with an amount that the caller has checked. The event may also be the next to be
   * added, so that it is added with these or not at all.
   *
   * @param unit null if there is no amount
   */
  public void describe(int event, Labels labels, long amount, @Nullable String unit) {
    if (extras == null && (!labels.isEmpty() || unit != null)) {
      extras = new EventExtras();
    }
    if (extras != null) {
      extras.set(event, labels, amount, unit);
    }
  }

  /** The events without their labels and amounts. Throws a {@link Refusal} if one is bad. */
  public Batch toBare(BatchId id) {
    return Batch.parse(toRows(id, 0, Batch.NO_STAMP, Batch.NO_WATERMARK));
  }

  /**
   * The events with their labels and amounts, or null if no batch can hold those.
   *
   * @param bare the same events without, which lend the batch all else
   */
  public @Nullable Batch describedIfFitting(Batch bare) {
    if (extras == null) {
      return bare;
    }
    if (extras.tupleBytes() > Batch.MAX_BYTES || regions.size() > Batch.MAX_LISTED_REGIONS) {
      return null;
    }
    byte[] bytes = toBytes(bare.id(), bare.settledBelow());
    return bytes.length > Batch.MAX_BYTES ? null : bare.withEventsOf(bytes);
  }

  private void reserveFlags(int count) {
    flags = flags.length < count ? Arrays.copyOf(flags, 2 * count) : flags;
  }

  /** For a new region, the index that it will get. */
  private int indexOf(String region) {
    int count = regions.size();
    int hash = region.hashCode();
    for (int i = 0; i < Math.min(count, SCANNED_REGIONS); i++) {
      if (regions.get(i).hashCode() == hash && regions.get(i).equals(region)) {
        return i;
      }
    }
    Integer known = count <= SCANNED_REGIONS ? null : furtherRegions.get(region);
    return known == null ? count : known;
  }

  private void list(String region) {
    if (regions.size() >= SCANNED_REGIONS) {
      furtherRegions.put(region, regions.size());
    }
    regions.add(region);
  }

  /** Gives back the memory that was reserved for further events. */
  public void trim() {
    events.trim();
  }

  public int size() {
    return size;
  }

  /** The bytes that the events take so far, without the batch's names and regions. */
  public int eventBytes() {
    return events.size() + (flagged ? size : 0);
  }

  public int regionCount() {
    return regions.size();
  }

  /** Starts another batch in the same memory. */
  public void clear() {
    events.clear();
    regions.clear();
    furtherRegions.clear();
    flags = NO_FLAGS;
    extras = null;
    lastRegion = null;
    flagged = false;
    size = 0;
    previousTimeMs = 0;
  }

  /** See {@link Batch#settledBelow}. */
  public byte[] toBytes(BatchId id, long settledBelow) {
    return toBytes(id, settledBelow, Batch.NO_STAMP);
  }

  /** A stamp is only for a node whose greeting gave the cluster's time. */
  public byte[] toBytes(BatchId id, long settledBelow, long stampMs) {
    return toBytes(id, settledBelow, stampMs, Batch.NO_WATERMARK);
  }

  /**
   * In rows, unless an event has labels or an amount. A node that takes no stamps takes no
   * watermarks either, so it is then left out.
   */
  public byte[] toBytes(BatchId id, long settledBelow, long stampMs, long watermarkMs) {
    return extras == null
        ? toRows(id, settledBelow, stampMs, watermarkMs)
        : toCoded(id, settledBelow, stampMs, watermarkMs, NameList.NONE, null);
  }

  /** In rows, which have no labels and no amounts. */
  public byte[] toRows(BatchId id, long settledBelow, long stampMs, long watermarkMs) {
    boolean stamped = stampMs != Batch.NO_STAMP;
    boolean marked = stamped && watermarkMs != Batch.NO_WATERMARK;
    int version =
        marked ? Batch.WATERMARKED_VERSION : stamped ? Batch.STAMPED_VERSION : Batch.VERSION;
    return withRows(headOf(version, id, settledBelow, stampMs, watermarkMs));
  }

  /**
   * The same batch in {@link Batch#CODED_FORM}, for a node whose greeting offers that.
   *
   * @param held null if the sender takes no lists
   */
  public byte[] toCoded(
      BatchId id,
      long settledBelow,
      long stampMs,
      long watermarkMs,
      NameList list,
      @Nullable ListProgress held) {
    return toCoded(id, settledBelow, stampMs, watermarkMs, 0, list, held);
  }

  /** Likewise, from a sender that has a {@link RetryInfo#backlog}. */
  public byte[] toCoded(
      BatchId id,
      long settledBelow,
      long stampMs,
      long watermarkMs,
      int backlog,
      NameList list,
      @Nullable ListProgress held) {
    if (size > Batch.MAX_EVENTS) {
      throw Batch.tooLarge();
    }
    ByteSink out = EventArrays.sink();
    new Preamble(Batch.CODED_FORM, id, settledBelow, stampMs, watermarkMs, backlog, held)
        .writeTo(out, list.id());
    EventArrays arrays = EventArrays.withRoomFor(size);
    int[] merchants = readInto(arrays);
    new EventEncoder(arrays, size, list, out)
        .write(regions, events.array(), merchants, null, extras);
    return out.toBytes();
  }

  /** Returns a {@link Slice} of the rows for each event's merchant. */
  private int[] readInto(EventArrays arrays) {
    int[] merchants = EventRows.read(events.array(), 0, events.size(), size, arrays);
    arrays.listFlags(flags, 0, Math.min(size, flags.length));
    return merchants;
  }

  /**
   * The same batch in columns, which are smaller and cost a node less. It stays in rows if it has
   * no stamp, or too few events to gain. Labels and amounts are left out.
   */
  public byte[] toColumns(BatchId id, long settledBelow, long stampMs, long watermarkMs) {
    if (stampMs == Batch.NO_STAMP || size < MIN_EVENTS_IN_COLUMNS || size > Batch.MAX_EVENTS) {
      return toRows(id, settledBelow, stampMs, watermarkMs);
    }
    ByteSink out = headOf(Batch.COLUMNS_VERSION, id, settledBelow, stampMs, watermarkMs);
    EventArrays arrays = EventArrays.withRoomFor(size);
    int[] merchants = readInto(arrays);
    EventNumbers.of(arrays, size, regions.size()).writeTo(out);
    // Names are read by whole words. Only a trimmed array lacks the room.
    int room = events.size() + Long.BYTES;
    byte[] rows =
        events.array().length < room ? Arrays.copyOf(events.array(), room) : events.array();
    if (ListedMerchants.write(rows, merchants, arrays.spare, out)) {
      out.array()[0] = Batch.PACKED_VERSION;
    }
    byte[] padded = new byte[PlainBody.paddedLength(out.size(), size)];
    System.arraycopy(out.array(), 0, padded, 0, out.size());
    return padded;
  }

  private ByteSink headOf(
      int version, BatchId id, long settledBelow, long stampMs, long watermarkMs) {
    int likelyBytes = version == Batch.COLUMNS_VERSION ? eventBytes() * 5 / 8 : eventBytes();
    ByteSink out = new ByteSink(likelyBytes + 256 + 16 * regions.size());
    new Preamble(version, id, settledBelow, stampMs, watermarkMs, 0, null)
        .writeTo(out, NameList.NO_ID);
    out.unsigned(regions.size());
    regions.forEach(out::text);
    return out.unsigned(size);
  }

  private byte[] withRows(ByteSink head) {
    head.raw(events);
    return (flagged ? head.sized(Arrays.copyOf(flags, size)) : head).toBytes();
  }
}
