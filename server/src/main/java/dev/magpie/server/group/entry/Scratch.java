package dev.magpie.server.group.entry;

import dev.magpie.protocol.ByteSink;
import java.lang.ref.SoftReference;

/**
 * A thread's working memory for one entry at a time, so that an event allocates nothing and the
 * arrays stay in the cache. Each method gives an array of at least the needed length, with any
 * content.
 */
public final class Scratch {
  // A huge entry leaves huge arrays, which the collector may take back.
  private static final ThreadLocal<SoftReference<Scratch>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  private final ByteSink sink = new ByteSink(0);
  private int[] values = {};
  private int[] indexes = {};
  private long[] longs = {};
  private byte[] lengths = {};
  private byte[] rests = {};

  private Scratch() {}

  public static Scratch ofThisThread() {
    Scratch scratch = OF_THREAD.get().get();
    if (scratch == null) {
      scratch = new Scratch();
      OF_THREAD.set(new SoftReference<>(scratch));
    }
    return scratch;
  }

  public int[] values(int needed) {
    values = values.length >= needed ? values : new int[roomFor(needed)];
    return values;
  }

  public int[] indexes(int needed) {
    indexes = indexes.length >= needed ? indexes : new int[roomFor(needed)];
    return indexes;
  }

  public long[] longs(int needed) {
    longs = longs.length >= needed ? longs : new long[roomFor(needed)];
    return longs;
  }

  byte[] lengths(int needed) {
    lengths = withRoom(lengths, needed);
    return lengths;
  }

  /** For names, after which whole words can be read and written. */
  byte[] rests(int needed) {
    rests = withRoom(rests, needed + Dictionary.MARGIN);
    return rests;
  }

  ByteSink emptySink() {
    sink.clear();
    return sink;
  }

  /** With some to spare, since the next entry may be a little larger. */
  private static int roomFor(int needed) {
    return needed + Math.min(needed / 2, 1 << 15);
  }

  private static byte[] withRoom(byte[] array, int needed) {
    return array.length >= needed ? array : new byte[roomFor(needed)];
  }
}
