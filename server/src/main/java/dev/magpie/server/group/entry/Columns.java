package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Bits;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.legacy.Format8Events;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one entry, stored field by field:
 *
 * <pre>
 * senders, heads           see {@link Heads}
 * regionNames = text*
 * lengths, rests, digits   the merchants that are new to the run; see {@link Dictionary#pack}
 * merchants                see {@link MerchantColumn}
 * numbers     = (regionCount regionNumber* eventNumbers)* padding
 * </pre>
 *
 * The first five are {@link Packing packed}. The last column has each batch with events: the
 * entry's number for each region that it lists, and its {@link dev.magpie.protocol.EventNumbers}.
 *
 * <p>Only the merchants' names depend on other entries: the earlier ones of the same run. The
 * events are not decoded until they are asked for.
 */
public final class Columns {
  private static final int REGION_NAMES = 2;
  private static final int NAME_LENGTHS = 3;
  private static final int NAME_RESTS = 4;
  private static final int NAME_DIGITS = 5;
  private static final int MERCHANTS = 6;
  private static final int NUMBERS = 7;

  /** The most that the retry info takes beside its token's name. */
  private static final int RETRY_INFO_BYTES = 36;

  /** About the most that an event's merchant takes beyond what it took in its batch. */
  private static final int MERCHANT_BYTES = 3;

  /** An event counts for at least this, which bounds the arrays of a thread's {@link Scratch}. */
  private static final int MIN_EVENT_BYTES = 16;

  static final Columns NONE = new Columns(List.of(), List.of(), List.of(), null);

  private final List<byte[]> items;
  private final List<? extends BatchHead> heads;
  private final List<String> regions;
  private final @Nullable Dictionary names;

  private Columns(
      List<byte[]> items,
      List<? extends BatchHead> heads,
      List<String> regions,
      @Nullable Dictionary names) {
    this.items = items;
    this.heads = heads;
    this.regions = regions;
    this.names = names;
  }

  /**
   * What a batch counts for when an entry is filled. A full entry and the largest batch together
   * still fit the log.
   */
  public static int bytesOf(Batch batch) {
    int most = batch.bytes().length + batch.numbers().length() + MERCHANT_BYTES * batch.size();
    return Math.max(most, MIN_EVENT_BYTES * batch.size())
        + batch.spans().bytes().length
        + RETRY_INFO_BYTES
        + batch.retryInfo().token().length();
  }

  /** An entry that is a run by itself. */
  public static Columns of(List<Batch> batches) {
    return of(batches, new Dictionary(), 0);
  }

  /**
   * The next entry of the dictionary's run, and its last if the dictionary gets to this size or is
   * of little use.
   */
  public static Columns of(List<Batch> batches, Dictionary names, long fullSize) {
    Scratch memory = Scratch.ofThisThread();
    ByteSink numbers = memory.emptySink();
    int events = 0;
    List<String> regions = new ArrayList<>();
    Map<String, Integer> regionNumbers = new HashMap<>(64);
    for (Batch batch : batches) {
      // No window is charged for the regions that an empty batch lists.
      if (batch.size() > 0) {
        events += batch.size();
        numbers.unsigned(batch.regions().size());
        for (String region : batch.regions()) {
          numbers.unsigned(numberOf(region, regions, regionNumbers));
        }
        batch.numbers().writeTo(numbers);
      }
    }
    ByteSink regionNames = new ByteSink(256);
    regions.forEach(regionNames::text);

    List<byte[]> items = new ArrayList<>();
    Heads.pack(batches, items);
    items.add(Packing.pack(regionNames));
    int firstNew = names.size();
    byte[] merchants = MerchantColumn.pack(batches, events, names, fullSize);
    names.pack(firstNew, events, items, memory);
    items.add(merchants);
    items.add(numbers.raw(new byte[Bits.PADDING], 0, Bits.PADDING).toBytes());
    return new Columns(items, batches, regions, names);
  }

  /** Lists the name if it is new. */
  private static int numberOf(String name, List<String> listed, Map<String, Integer> numbers) {
    Integer known = numbers.get(name);
    if (known != null) {
      return known;
    }
    numbers.put(name, listed.size());
    listed.add(name);
    return listed.size() - 1;
  }

  /** Reads what {@link #items} gave, but for the events, which need {@link #readInto}. */
  public static Columns parse(List<byte[]> items) {
    List<String> regions = new ArrayList<>();
    for (ByteSource in = new ByteSource(Packing.unpack(items.get(REGION_NAMES))); in.hasMore(); ) {
      regions.add(in.text());
    }
    return new Columns(items, Heads.unpack(items.get(0), items.get(1)), regions, null);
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

  /** The size of the columns when they are unpacked. */
  static int plainBytesOf(List<byte[]> items) {
    int bytes = 0;
    for (int i = 0; i < items.size(); i++) {
      bytes +=
          i < NAME_DIGITS || isOfFormat8(items)
              ? Packing.plainSize(items.get(i))
              : items.get(i).length;
    }
    return bytes;
  }

  private static boolean isOfFormat8(List<byte[]> items) {
    return items.size() == NAME_LENGTHS + Format8Events.COLUMNS;
  }

  /** The size that the dictionary has before this entry. Each entry of 0.3 is a run by itself. */
  private int firstNew() {
    return isOfFormat8(items)
        ? Dictionary.FIRST_NUMBER
        : new MerchantColumn(items.get(MERCHANTS)).sizeBefore;
  }

  /** Whether this is an entry of batches that needs no earlier one. */
  public boolean beginsRun() {
    return !items.isEmpty() && firstNew() == Dictionary.FIRST_NUMBER;
  }

  /** Whether this entry of batches is known to be its run's last. */
  public boolean endsRun() {
    return new MerchantColumn(items.get(MERCHANTS)).endsRun();
  }

  /**
   * Adds the entry's merchants to a dictionary that has had all earlier entries of its run.
   *
   * @return columns whose events can be read, until the dictionary takes another entry
   */
  public Columns readInto(Dictionary dictionary) {
    if (items.isEmpty()) {
      return this;
    }
    if (isOfFormat8(items)) {
      dictionary.restart();
      List<byte[]> columns = items.stream().skip(NAME_LENGTHS).map(Packing::unpack).toList();
      Columns made =
          of(Format8Events.read(heads, regions, columns, Columns::finish), dictionary, 0);
      return new Columns(made.items, heads, made.regions, dictionary);
    }
    dictionary.unpack(
        firstNew(),
        items.get(NAME_LENGTHS),
        items.get(NAME_RESTS),
        items.get(NAME_DIGITS),
        Scratch.ofThisThread());
    return new Columns(items, heads, regions, dictionary);
  }

  /** It tells the names of {@link BatchCursor#merchantOf}. */
  public Dictionary names() {
    return Objects.requireNonNull(names, "the entry has not been read into a dictionary");
  }

  /** The entry must be one of batches. */
  public BatchCursor cursor() {
    return new BatchCursor(heads, items.get(MERCHANTS), items.get(NUMBERS));
  }

  /** Likewise, for a reader of the {@link #names}, which must have just taken this entry. */
  public BatchCursor cursorWithNames() {
    if (new MerchantColumn(items.get(MERCHANTS)).sizeAfter != names().size()) {
      throw new IllegalStateException("an entry is read with the names of another");
    }
    return cursor();
  }

  /** The batches again, with the same names and events. */
  public List<Batch> batches() {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder();
    if (heads.isEmpty()) {
      return batches;
    }
    Dictionary known = names();
    for (BatchCursor batch = cursorWithNames(); batch.next(); ) {
      long[] timesMs = new long[batch.head().size()];
      batch.readTimes(timesMs);
      for (int i = 0; i < timesMs.length; i++) {
        int merchant = batch.merchantOf(i);
        builder.add(
            timesMs[i],
            known.bytes(),
            known.offsetOf(merchant),
            known.lengthOf(merchant),
            regions.get(batch.regionOf(i)),
            batch.latencyUsOf(i));
        builder.flagLast(batch.flagsOf(i));
      }
      batches.add(finish(builder, batch.head()));
    }
    return batches;
  }

  /** Empties the builder into the batch with this head. */
  static Batch finish(BatchBuilder builder, BatchHead head) {
    byte[] bytes = builder.toBytes(head.id(), head.settledBelow());
    builder.clear();
    return Batch.parsePiece(bytes, head.retryInfo(), TokenLimits.NONE);
  }
}
