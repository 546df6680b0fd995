package dev.magpie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of a {@link Batch} of forms 1 to 5, with any packed names spelt out. The pass that
 * checks them also leaves their {@link EventNumbers}, as logs before format 11 hold them.
 *
 * <pre>
 * rows    = regionCount region* eventCount event* [eventCount flags*]
 * event   = merchant regionIndex timeStep latency
 * columns = regionCount region* eventCount numbers merchantCount merchant* merchantIndex* padding
 * </pre>
 *
 * A time step is signed, and counts from the event before, or from zero. The {@link EventFlags} are
 * there only if some event has one.
 *
 * <p>Columns begin with the {@link EventNumbers}. Merchants are listed in order of first mention,
 * in form 5 as {@link PackedNames}, and each event's index takes as many {@link Bits} as the last.
 * The padding is 8 bytes, or as many more as make the batch 5 bytes an event.
 */
final class PlainBody implements BatchBody {
  private final byte[] bytes;
  private final List<String> regions;
  private final int size;
  private final int eventsOffset;
  // Only for columns.
  private final @Nullable ListedMerchants listed;
  private final int rowBytes;
  private final long earliestMs;
  private final long latestMs;

  // A Slice of the bytes for each name that is spelt out. In rows, that is each event's.
  final int[] merchants;
  final EventNumbers numbers;
  // Zero unless it was asked for.
  final int digest;

  /** Checks all that follows the preamble. */
  PlainBody(ByteSource in, Preamble head, boolean digested) {
    byte[] sent = in.array();
    boolean inColumns = head.form() >= Batch.COLUMNS_VERSION;
    int regionsOffset = in.position();
    int regionCount = in.count();
    if (regionCount > Batch.MAX_EVENTS) {
      throw Batch.tooLarge();
    }
    String[] names = new String[regionCount];
    long[] regionHashes = new long[regionCount];
    for (int i = 0; i < names.length; i++) {
      RegionName region = RegionName.read(in, sent);
      names[i] = region.text();
      regionHashes[i] = region.hash();
    }
    regions = List.of(names);
    // Columns are padded to a byte for each event, but their head counts towards that.
    long stated = inColumns ? in.unsigned() : in.count();
    if (stated < 0 || stated > sent.length) {
      throw ByteSource.malformed("there are more events than bytes");
    }
    size = (int) stated;
    eventsOffset = in.position();
    if (size > Batch.MAX_EVENTS) {
      throw Batch.tooLarge();
    }
    if (head.form() == Batch.PACKED_VERSION) {
      int merchantsOffset = eventsOffset + new EventNumbers(in, sent, size).length();
      bytes = PackedNames.unpack(new ByteSource(sent, merchantsOffset), sent, size);
      in = new ByteSource(bytes, eventsOffset);
    } else {
      bytes = sent;
    }
    EventSurvey survey;
    if (inColumns) {
      numbers = new EventNumbers(in, bytes, size);
      listed = new ListedMerchants(in, bytes, size);
      checkPadding(bytes, in.position(), size);
      merchants = listed.names;
      int nameBytes = listed.checkPlaces(size);
      if (nameBytes > Batch.MAX_BYTES) {
        throw Batch.tooLarge();
      }
      rowBytes = nameBytes + MAX_ROW_OVERHEAD * size;
      survey =
          !digested || head.id().isRaw()
              ? EventSurvey.withoutDigest(numbers, size, regionCount)
              : surveyWith(regionHashes);
    } else {
      EventArrays events = EventArrays.withRoomFor(size);
      listed = null;
      merchants = EventRows.read(bytes, eventsOffset, size, events);
      rowBytes = bytes.length - eventsOffset;
      survey = EventSurvey.of(bytes, merchants, events, regionHashes);
      numbers = EventNumbers.of(events, size, regionCount);
    }
    earliestMs = survey.earliestMs();
    latestMs = survey.latestMs();
    if (digested && head.id().isRaw()) {
      digest = EventSurvey.digestOf(bytes, regionsOffset, inColumns ? 1 : 0);
    } else {
      digest = digested ? survey.digest() : 0;
    }
  }

  /** Rows that are known to be valid. */
  PlainBody(
      byte[] bytes,
      List<String> regions,
      int size,
      int eventsOffset,
      long earliestMs,
      long latestMs) {
    this.bytes = bytes;
    this.regions = regions;
    this.size = size;
    this.eventsOffset = eventsOffset;
    EventArrays events = EventArrays.withRoomFor(size);
    this.merchants = EventRows.read(bytes, eventsOffset, size, events);
    this.numbers = EventNumbers.of(events, size, regions.size());
    this.listed = null;
    this.rowBytes = bytes.length - eventsOffset;
    this.earliestMs = earliestMs;
    this.latestMs = latestMs;
    this.digest = 0;
  }

  static int paddedLength(int length, int events) {
    return Math.max(length + Bits.PADDING, Batch.MIN_EVENT_BYTES * events);
  }

  static void checkPadding(byte[] bytes, int length, int events) {
    if (bytes.length != paddedLength(length, events)) {
      throw ByteSource.malformed("the padding has the wrong length");
    }
  }

  private int[] merchantsByEvent() {
    return listed == null ? merchants : listed.byEvent(size);
  }

  private EventSurvey surveyWith(long[] regionHashes) {
    return EventSurvey.of(bytes, merchantsByEvent(), EventArrays.of(numbers, size), regionHashes);
  }

  /** An index into the merchants that are spelt out. */
  int merchantIndexOf(int event) {
    return listed == null ? event : listed.placeOf(event);
  }

  @Override
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long earliestMs() {
    return earliestMs;
  }

  @Override
  public long latestMs() {
    return latestMs;
  }

  @Override
  public List<String> regions() {
    return regions;
  }

  @Override
  public List<String> speltRegions() {
    return regions;
  }

  @Override
  public int flaggedCount() {
    return numbers.flaggedCount();
  }

  @Override
  public boolean flagsOnlyFailures() {
    for (int i = 0; i < flaggedCount(); i++) {
      if ((numbers.flagged(i) & 0xFF & ~EventFlags.FAILED) != 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int rowBytes() {
    return rowBytes;
  }

  /** A name may take twice its bytes as a string. */
  @Override
  public int headHeapBytes() {
    return OBJECT_BYTES + 3 * eventsOffset + 52 * regions.size();
  }

  @Override
  public int eventHeapBytes() {
    int decodedBytes = Integer.BYTES * merchants.length + (listed == null ? numbers.length() : 0);
    return bytes.length - eventsOffset + decodedBytes;
  }

  @Override
  public int digestWith(long[] regionHashes) {
    return surveyWith(regionHashes).digest();
  }

  @Override
  public void encode(NameList list, ByteSink out) {
    new EventEncoder(EventArrays.of(numbers, size), size, list, out)
        .write(regions, bytes, merchants, listed == null ? null : listed.places(size), null);
  }

  @Override
  public Batch.Cursor cursor() {
    return new Walk();
  }

  private final class Walk extends Batch.Cursor {
    private long timeMs = numbers.firstMs();

    @Override
    public boolean next() {
      if (index + 1 == size) {
        return false;
      }
      timeMs += numbers.stepMs(++index);
      return true;
    }

    @Override
    public byte[] merchantBytes() {
      return bytes;
    }

    @Override
    int merchantSlice() {
      return merchants[merchantIndex()];
    }

    @Override
    public int merchantIndex() {
      return merchantIndexOf(index);
    }

    @Override
    public int regionIndex() {
      return numbers.regionIndex(index);
    }

    @Override
    public String region() {
      return regions.get(regionIndex());
    }

    @Override
    public long timeMs() {
      return timeMs;
    }

    @Override
    public long latencyUs() {
      return numbers.latencyUs(index);
    }

    @Override
    public int flags() {
      return numbers.flagsOf(index);
    }

    @Override
    public Labels labels() {
      return Labels.NONE;
    }

    @Override
    public @Nullable Amount amount() {
      return null;
    }
  }
}
