package dev.magpie.server.shard.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.EventFlags;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one entry, in arrays, batch after batch. Each thread has one of these and fills it
 * again for each entry, so that an event allocates nothing and the arrays stay in the cache.
 *
 * <p>They are stored as these columns, each packed by itself:
 *
 * <pre>
 * nameLengths, nameRests     see {@link NameIndex#pack}
 * firsts    = byte*          a code is 0 for the next new name, else 1 + the name's number. This is
 *                            the code if it is below 128, else the complement of its high byte
 * extras    = byte*          the low byte, only for those longer codes
 * controls  = byte*          bits 0-3: the step from the time before, or from the batch's earliest
 *                            bits 4-5: the latency's bits from 16 up
 *                            bit 6: the region is not the last that came twice in a row
 *                            bit 7: always 0
 * lows      = byte*          the latency's bits 0-7
 * middles   = byte*          its bits 8-15
 * steps, highs, regions      numbers, only for the events whose control field is all ones
 * flags     = byte*          each event's {@link EventFlags}. The column is there only if one has any
 * </pre>
 *
 * Three fields that are nearly always the same share a byte on purpose. Zstandard is fast where it
 * only has to weigh bytes by their frequency, and slow where it finds short runs.
 */
public final class Events {
  private static final int STEP_FIELD = 0x0F;
  private static final int HIGH_SHIFT = 4;
  private static final int HIGH_FIELD = 0x03;
  private static final int OTHER_REGION = 0x40;

  // A huge entry leaves huge arrays, which the collector may take back.
  private static final ThreadLocal<SoftReference<Events>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  public final NameIndex names = new NameIndex();

  // By event. The first two are numbers of the entry's merchants and regions.
  public int[] merchants = {};
  public int[] regions = {};
  public long[] timesMs = {};
  public long[] latenciesUs = {};

  /** The stored form of what the arrays hold, or null while they change. */
  @Nullable List<byte[]> source;

  private int size;
  // By event, and valid only if any has flags.
  private byte[] flags = {};
  private boolean flagged;
  private int[] spareInts = {};
  private long[] spareLongs = {};
  private byte[] controls = {};
  private byte[] lows = {};
  private byte[] middles = {};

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

  /** The {@link EventFlags} of an event. */
  public int flagsOf(int event) {
    return flagged ? flags[event] : 0;
  }

  /** Working memory for the reader, with a place for each event. */
  public int[] spareInts() {
    return spareInts;
  }

  /** Likewise. */
  public long[] spareLongs() {
    return spareLongs;
  }

  /** With some to spare, since the next entry may be a little larger. */
  static int roomFor(int needed) {
    return needed + Math.min(needed / 2, 1 << 15);
  }

  static byte[] withRoom(byte[] array, int needed) {
    return array.length >= needed ? array : new byte[roomFor(needed)];
  }

  /** Starts again, for batches of this many events and bytes in all. */
  void clear(int events, int batchBytes) {
    empty(events);
    names.clear(events, batchBytes);
  }

  private void empty(int events) {
    source = null;
    size = 0;
    flagged = false;
    if (merchants.length < events) {
      int room = roomFor(events);
      merchants = new int[room];
      regions = new int[room];
      timesMs = new long[room];
      latenciesUs = new long[room];
      spareInts = new int[room];
      spareLongs = new long[room];
      controls = new byte[room];
      lows = new byte[room];
      middles = new byte[room];
    }
  }

  /** {@code regionNumbers} has the entry's number for each region that the batch lists. */
  void add(Batch batch, int[] regionNumbers) {
    int copy = names.copy(batch.bytes());
    int i = size;
    for (Batch.Cursor event = batch.cursor(); event.next(); i++) {
      spareInts[i] = NameIndex.spanOf(copy + event.merchantOffset(), event.merchantLength());
      regions[i] = regionNumbers[event.regionIndex()];
      timesMs[i] = event.timeMs();
      latenciesUs[i] = event.latencyUs();
    }
    names.number(spareInts, merchants, size, i);
    if (flagged || batch.hasFlags()) {
      addFlags(batch);
    }
    size = i;
  }

  private void addFlags(Batch batch) {
    if (!flagged) {
      flags = withRoom(flags, merchants.length);
      Arrays.fill(flags, 0, size, (byte) 0);
      flagged = true;
    }
    for (int i = 0; i < batch.size(); i++) {
      flags[size + i] = (byte) batch.flagsOf(i);
    }
  }

  /** Adds the packed columns to the list. */
  void pack(List<? extends BatchHead> heads, List<byte[]> columns) {
    names.pack(columns);
    int extras = writeMerchants(controls, lows);
    columns.add(Packing.pack(controls, size));
    columns.add(Packing.keep(lows, extras));
    ByteSink steps = new ByteSink(64);
    ByteSink highs = new ByteSink(64);
    ByteSink others = new ByteSink(size / 8);
    writeNumbers(heads, steps, highs, others);
    columns.add(Packing.pack(controls, size));
    columns.add(Packing.packUnlessRandom(lows, size));
    columns.add(Packing.packUnlessRandom(middles, size));
    columns.add(Packing.pack(steps));
    columns.add(Packing.pack(highs));
    columns.add(Packing.pack(others));
    if (flagged) {
      columns.add(Packing.pack(flags, size));
    }
  }

  /** Returns the number of extra bytes. Which kind an event is, is too random to branch on. */
  private int writeMerchants(byte[] firsts, byte[] extras) {
    int written = 0;
    for (int i = 0, mentioned = 0; i < size; i++) {
      int isKnown = (merchants[i] - mentioned) >> 31;
      mentioned += 1 + isKnown;
      int code = (merchants[i] + 1) & isKnown;
      int isLong = (Byte.MAX_VALUE - code) >> 31;
      firsts[i] = (byte) ((code & ~isLong) | (~(code >>> Byte.SIZE) & isLong));
      extras[written] = (byte) code;
      written -= isLong;
    }
    return written;
  }

  private void writeNumbers(
      List<? extends BatchHead> heads, ByteSink steps, ByteSink highs, ByteSink others) {
    int i = 0;
    int usual = 0;
    for (BatchHead head : heads) {
      long timeMs = head.earliestMs();
      for (int end = i + head.size(); i < end; timeMs = timesMs[i++]) {
        long step = timesMs[i] - timeMs;
        if (step < 0 || step >= STEP_FIELD) {
          steps.signed(step);
          step = STEP_FIELD;
        }
        long latencyUs = latenciesUs[i];
        long high = latencyUs >>> Short.SIZE;
        if (high >= HIGH_FIELD) {
          highs.unsigned(high);
          high = HIGH_FIELD;
        }
        long control = step | high << HIGH_SHIFT;
        if (regions[i] != usual) {
          others.unsigned(regions[i]);
          control |= OTHER_REGION;
          usual = usualAfter(i, usual);
        }
        controls[i] = (byte) control;
        lows[i] = (byte) latencyUs;
        middles[i] = (byte) (latencyUs >>> Byte.SIZE);
      }
    }
  }

  private int usualAfter(int event, int usual) {
    return event > 0 && regions[event] == regions[event - 1] ? regions[event] : usual;
  }

  /** Starts again with the events that {@link #pack} stored. */
  void unpack(List<? extends BatchHead> heads, Iterator<byte[]> columns) {
    int events = heads.stream().mapToInt(BatchHead::size).sum();
    empty(events);
    size = events;
    names.unpack(columns);
    readMerchants(Packing.unpack(columns.next(), controls), Packing.unpack(columns.next(), lows));
    for (byte[] plane : List.of(controls, lows, middles)) {
      Packing.unpack(columns.next(), plane);
    }
    readNumbers(heads, open(columns), open(columns), open(columns));
    flagged = columns.hasNext();
    if (flagged) {
      flags = withRoom(flags, size);
      Packing.unpack(columns.next(), flags);
    }
  }

  private static ByteSource open(Iterator<byte[]> columns) {
    return new ByteSource(Packing.unpack(columns.next()));
  }

  private void readMerchants(byte[] firsts, byte[] extras) {
    for (int i = 0, mentioned = 0, read = 0; i < size; i++) {
      int first = firsts[i];
      int isLong = first >> 31;
      int longCode = ~first << Byte.SIZE | (extras[read] & 0xFF);
      int code = (first & ~isLong) | (longCode & isLong);
      read -= isLong;
      int isNew = (code - 1) >> 31;
      merchants[i] = code - 1 + ((mentioned + 1) & isNew);
      mentioned -= isNew;
    }
  }

  private void readNumbers(
      List<? extends BatchHead> heads, ByteSource steps, ByteSource highs, ByteSource others) {
    int i = 0;
    int usual = 0;
    for (BatchHead head : heads) {
      long timeMs = head.earliestMs();
      for (int end = i + head.size(); i < end; i++) {
        int control = controls[i];
        int step = control & STEP_FIELD;
        timeMs += step == STEP_FIELD ? steps.signed() : step;
        timesMs[i] = timeMs;
        int field = control >> HIGH_SHIFT & HIGH_FIELD;
        long high = field == HIGH_FIELD ? highs.unsigned() : field;
        latenciesUs[i] = high << Short.SIZE | (middles[i] & 0xFF) << Byte.SIZE | (lows[i] & 0xFF);
        regions[i] = usual;
        if ((control & OTHER_REGION) != 0) {
          regions[i] = (int) others.unsigned();
          usual = usualAfter(i, usual);
        }
      }
    }
  }
}
