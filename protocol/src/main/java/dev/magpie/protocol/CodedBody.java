package dev.magpie.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of a {@link Batch} of form 6, and their list if it is known. */
final class CodedBody implements BatchBody {
  /** Sets this form's digests of bytes apart from those of rows and of columns. */
  private static final int DIGEST_KIND = 2;

  final CodedEvents events;

  private final byte[] bytes;
  private final @Nullable NameList list;
  // By event. Made on first use, since only spans are asked for theirs one by one.
  private volatile byte @Nullable [] flags;

  /** The events must be the last of the bytes, and have been checked against any list. */
  CodedBody(byte[] bytes, CodedEvents events, @Nullable NameList list) {
    this.bytes = bytes;
    this.events = events;
    this.list = events.listId() == NameList.NO_ID ? NameList.NONE : list;
  }

  private NameList list() {
    if (list == null) {
      throw Refusal.invalid("list", "is not known where the batch's names are needed");
    }
    return list;
  }

  int flagsOf(int event) {
    if (flaggedCount() == 0) {
      return 0;
    }
    byte[] known = flags;
    if (known == null) {
      DecodedEvents decoded = new DecodedEvents().load(events);
      known = new byte[size()];
      for (int i = 0; i < flaggedCount(); i++) {
        known[decoded.flaggedEvents()[i]] = (byte) decoded.flags()[i];
      }
      flags = known;
    }
    return known[event];
  }

  /** A node that lacks the list can take only a digest of the bytes. */
  int digestFor(BatchId id) {
    if (id.isRaw()) {
      return EventSurvey.digestOf(bytes, bytes.length - events.length(), DIGEST_KIND);
    }
    if (list == null) {
      throw Refusal.invalid("session", "must begin with " + BatchId.RAW + " to use a list");
    }
    return digestWith(regions().stream().mapToLong(RegionName::hashOf).toArray());
  }

  @Override
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public int size() {
    return events.size();
  }

  @Override
  public long earliestMs() {
    return events.earliestMs();
  }

  @Override
  public long latestMs() {
    return events.latestMs();
  }

  @Override
  public List<String> regions() {
    return events.regions(list());
  }

  @Override
  public List<String> speltRegions() {
    return events.speltRegions();
  }

  @Override
  public int flaggedCount() {
    return events.flaggedCount();
  }

  @Override
  public boolean flagsOnlyFailures() {
    return events.flagged.allAre(EventFlags.FAILED);
  }

  @Override
  public int rowBytes() {
    int longest = events.listId() == NameList.NO_ID ? events.names.mostBytes() : Names.MAX_BYTES;
    return (longest + MAX_ROW_OVERHEAD) * size();
  }

  @Override
  public int headHeapBytes() {
    int heap =
        OBJECT_BYTES + 3 * (bytes.length - events.length()) + Integer.BYTES * events.regionCount();
    for (String region : speltRegions()) {
      heap += 52 + 3 * region.length();
    }
    return heap;
  }

  @Override
  public int eventHeapBytes() {
    return Math.max(events.length(), Batch.MIN_EVENT_BYTES * size()) + events.heapBytes();
  }

  /**
   * Labels and amounts are left out, so that a retry may have them where the first try had none.
   */
  @Override
  public int digestWith(long[] regionHashes) {
    DecodedEvents decoded = new DecodedEvents().load(events);
    int[] merchants = new int[size()];
    byte[] text = spell(decoded, merchants);
    return EventSurvey.of(text, merchants, EventArrays.of(decoded), regionHashes).digest();
  }

  @Override
  public void encode(NameList other, ByteSink out) {
    DecodedEvents decoded = new DecodedEvents().load(events);
    int[] merchants = new int[size()];
    byte[] text = spell(decoded, merchants);
    EventExtras extras = new EventExtras();
    for (int i = 0; i < size(); i++) {
      extras.set(i, decoded.labelsOf(i, list()), decoded.amountOf(i));
    }
    new EventEncoder(EventArrays.of(decoded), size(), other, out)
        .write(regions(), text, merchants, null, extras);
  }

  /** Returns one array with all names, and gives each event a {@link Slice} of it. */
  private byte[] spell(DecodedEvents decoded, int[] merchants) {
    int[] numbers = decoded.merchants();
    ByteSink text = new ByteSink(0).raw(decoded.ownBytes(), 0, Long.BYTES + events.ownBytes());
    for (int i = 0; i < merchants.length; i++) {
      if (numbers[i] >= DecodedEvents.OWN) {
        merchants[i] = decoded.ownNames()[numbers[i] - DecodedEvents.OWN];
      } else {
        int name = list().merchantSlice(numbers[i]);
        merchants[i] = Slice.of(text.size(), Slice.length(name));
        text.raw(list().merchantBytes(), Slice.offset(name), Slice.length(name));
      }
    }
    return text.array();
  }

  @Override
  public Batch.Cursor cursor() {
    return new Walk();
  }

  private final class Walk extends Batch.Cursor {
    private final DecodedEvents decoded = new DecodedEvents().load(events);
    private @Nullable List<String> regions;

    @Override
    public boolean next() {
      if (index + 1 == size()) {
        return false;
      }
      index++;
      return true;
    }

    @Override
    public byte[] merchantBytes() {
      return merchantIndex() < DecodedEvents.OWN ? list().merchantBytes() : decoded.ownBytes();
    }

    @Override
    int merchantSlice() {
      int number = merchantIndex();
      return number < DecodedEvents.OWN
          ? list().merchantSlice(number)
          : decoded.ownNames()[number - DecodedEvents.OWN];
    }

    @Override
    public int merchantIndex() {
      return decoded.merchants()[index];
    }

    @Override
    public int regionIndex() {
      return decoded.regions()[index];
    }

    @Override
    public String region() {
      if (regions == null) {
        regions = regions();
      }
      return regions.get(regionIndex());
    }

    @Override
    public long timeMs() {
      return decoded.timesMs()[index];
    }

    @Override
    public long latencyUs() {
      return decoded.latenciesUs()[index];
    }

    @Override
    public int flags() {
      return decoded.flagsOf(index);
    }

    @Override
    public Labels labels() {
      return events.hasLabels() ? decoded.labelsOf(index, list()) : Labels.NONE;
    }

    @Override
    public @Nullable Amount amount() {
      return decoded.amountOf(index);
    }
  }
}
