package dev.magpie.server.shard.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Bits;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.EventNumbers;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one entry, in arrays, batch after batch. Each thread has one of these and fills it
 * again for each entry, so that an event allocates nothing and the arrays stay in the cache. {@link
 * Columns} says how they are stored.
 */
public final class Events {
  /** Fewer new names in an entry say nothing about whether they will repeat. */
  private static final int MANY_NAMES = 2048;

  // A huge entry leaves huge arrays, which the collector may take back.
  private static final ThreadLocal<SoftReference<Events>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  // By event. The first has numbers of the dictionary, and the second of the entry's regions.
  public int[] merchants = {};
  public int[] regions = {};
  public long[] latenciesUs = {};

  /** Working memory for the reader, with a place for each event. */
  public int[] spareInts = {};

  /** The stored form of what the arrays hold, or null while they change. */
  @Nullable List<byte[]> source;

  private final List<EventNumbers> numbersOfBatches = new ArrayList<>();
  private int size;
  private long[] timesMs = {};
  private byte[] flags = {};
  private long[] spareLongs = {};
  private byte[] lengths = {};
  private byte[] rests = {};

  private Events() {}

  static Events ofThisThread() {
    Events events = OF_THREAD.get().get();
    if (events == null) {
      events = new Events();
      OF_THREAD.set(new SoftReference<>(events));
    }
    return events;
  }

  public int size() {
    return size;
  }

  /** The {@link dev.magpie.protocol.EventFlags} of an event. */
  public int flagsOf(int event) {
    return flags[event];
  }

  /**
   * The times by event, valid for the batch whose events begin at {@code from}. They are decoded
   * only on demand, since most batches lie within one window.
   */
  public long[] timesMsOf(int batch, int from) {
    numbersOfBatches.get(batch).readTimes(timesMs, from);
    return timesMs;
  }

  /** Working memory for the first of a dictionary's two columns. */
  byte[] lengths(int needed) {
    lengths = withRoom(lengths, needed);
    return lengths;
  }

  /** And for the second. */
  byte[] rests(int needed) {
    rests = withRoom(rests, needed + Dictionary.MARGIN);
    return rests;
  }

  /** With some to spare, since the next entry may be a little larger. */
  private static int roomFor(int needed) {
    return needed + Math.min(needed / 2, 1 << 15);
  }

  private static byte[] withRoom(byte[] array, int needed) {
    return array.length >= needed ? array : new byte[roomFor(needed)];
  }

  private void empty(List<? extends BatchHead> heads) {
    source = null;
    numbersOfBatches.clear();
    size = 0;
    for (BatchHead head : heads) {
      size += head.size();
    }
    if (merchants.length < size) {
      int room = roomFor(size);
      regions = new int[room];
      timesMs = new long[room];
      latenciesUs = new long[room];
      flags = new byte[room];
      spareInts = new int[room];
      spareLongs = new long[room];
      merchants = new int[room];
    }
  }

  /** Adds the batches' new names to the dictionary, and returns the column of merchants. */
  byte[] packMerchants(List<Batch> batches, Dictionary names, long fullSize) {
    empty(batches);
    int sizeBefore = names.size();
    int at = 0;
    for (Batch batch : batches) {
      byte[] padded = rests(batch.bytes().length);
      System.arraycopy(batch.bytes(), 0, padded, 0, batch.bytes().length);
      names.number(padded, batch.listedMerchants(), merchants);
      batch.mapMerchants(merchants, spareLongs, at);
      at += batch.size();
    }
    int width = Bits.widthOf(names.size() - 1);
    int added = names.size() - sizeBefore;
    // Where few names repeat, a longer run would only push the dictionary out of the cache.
    boolean isLast = names.size() >= fullSize || added > Math.max(MANY_NAMES, size * 2 / 3);
    ByteSink head = new ByteSink(32).unsigned(sizeBefore).unsigned(isLast ? 1 : 0);
    int start = head.unsigned(names.size()).size();
    byte[] column = Arrays.copyOf(head.array(), start + Bits.bytesOf(size, width) + Bits.PADDING);
    Bits.pack(spareLongs, size, 0, width, column, start);
    return column;
  }

  /** Starts again with these events. The dictionary must have just taken their entry. */
  void unpack(
      List<? extends BatchHead> heads, byte[] merchantColumn, byte[] numbers, Dictionary names) {
    empty(heads);
    ByteSource in = new ByteSource(merchantColumn);
    in.unsigned();
    in.unsigned();
    if (in.unsigned() != names.size()) {
      throw new IllegalStateException("an entry is read with the names of another");
    }
    readMerchants(merchantColumn, in.skip(0), Bits.widthOf(names.size() - 1));
    Arrays.fill(flags, 0, size, (byte) 0);
    in = new ByteSource(numbers);
    int at = 0;
    for (BatchHead head : heads) {
      readNumbers(in, numbers, head.size(), at);
      at += head.size();
    }
  }

  private void readMerchants(byte[] column, int start, int width) {
    for (int i = 0; i < size; i++) {
      merchants[i] = (int) Bits.get(column, start, width, i);
    }
  }

  private void readNumbers(ByteSource in, byte[] bytes, int count, int at) {
    if (count == 0) {
      numbersOfBatches.add(EventNumbers.NONE);
      return;
    }
    int[] regionNumbers = new int[in.count()];
    for (int i = 0; i < regionNumbers.length; i++) {
      regionNumbers[i] = (int) in.unsigned();
    }
    EventNumbers numbers = new EventNumbers(in, bytes, count);
    numbersOfBatches.add(numbers);
    numbers.readLatencies(latenciesUs, at);
    numbers.readRegions(regionNumbers, regions, at);
    for (int i = 0; i < numbers.flaggedCount(); i++) {
      flags[at + (numbers.flagged(i) >>> Byte.SIZE)] = (byte) numbers.flagged(i);
    }
  }
}
