package dev.magpie.server.group.window;

import dev.magpie.protocol.DecodedEvents;
import java.lang.ref.SoftReference;

/**
 * A thread's working memory for one batch at a time, so that an event allocates nothing and the
 * arrays stay in the cache. Each method gives an array of at least the needed length, with any
 * content.
 */
final class Scratch {
  // A huge batch leaves huge arrays, which the collector may take back.
  private static final ThreadLocal<SoftReference<Scratch>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  final DecodedEvents decoder = new DecodedEvents();
  private int[] values = {};
  private int[] indexes = {};
  private int[] merchants = {};

  private Scratch() {}

  static Scratch ofThisThread() {
    Scratch scratch = OF_THREAD.get().get();
    if (scratch == null) {
      scratch = new Scratch();
      OF_THREAD.set(new SoftReference<>(scratch));
    }
    return scratch;
  }

  int[] values(int needed) {
    values = values.length >= needed ? values : new int[roomFor(needed)];
    return values;
  }

  int[] indexes(int needed) {
    indexes = indexes.length >= needed ? indexes : new int[roomFor(needed)];
    return indexes;
  }

  int[] merchants(int needed) {
    merchants = merchants.length >= needed ? merchants : new int[roomFor(needed)];
    return merchants;
  }

  /** With some to spare, since the next batch may be a little larger. */
  private static int roomFor(int needed) {
    return needed + Math.min(needed / 2, 1 << 15);
  }
}
