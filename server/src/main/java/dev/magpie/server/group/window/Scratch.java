package dev.magpie.server.group.window;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.server.group.entry.LoggedBatch;
import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * A thread's working memory for one batch at a time, so that an event allocates nothing and the
 * arrays stay in the cache. Each method gives an array of at least the needed length, with any
 * content.
 */
final class Scratch {
  // A huge batch leaves huge arrays, which the collector may take back.
  private static final ThreadLocal<SoftReference<Scratch>> OF_THREAD =
      ThreadLocal.withInitial(() -> new SoftReference<>(null));

  private final DecodedEvents decoder = new DecodedEvents();
  private @Nullable LoggedBatch loaded;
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

  /** The columns that are decoded stay so for whoever asks for the same batch next. */
  @SuppressWarnings("ReferenceEquality")
  DecodedEvents eventsOf(LoggedBatch batch) {
    if (loaded != batch) {
      loaded = null;
      batch.loadInto(decoder);
      loaded = batch;
    }
    return decoder;
  }

  /** Lets go of the last batch's bytes. */
  void clear() {
    loaded = null;
    decoder.clear();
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
