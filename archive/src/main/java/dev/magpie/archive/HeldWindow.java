package dev.magpie.archive;

import dev.magpie.archive.store.Scratch;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.SavedBatch;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One replay, kept on disk until it is whole and the keys of its labels are known. Senders decide
 * its size, so only one batch at a time is in memory.
 */
final class HeldWindow implements Consumer<SavedBatch> {
  /** Further keys get no column, and so stand among the other labels. */
  private static final int MAX_COUNTED_KEYS = 4096;

  private final Scratch scratch;
  private final DataOutputStream out;
  private final DecodedEvents decoded = new DecodedEvents();
  private final Map<String, long[]> uses = new HashMap<>();
  private long batches;

  /** It takes the place of whatever the scratch holds. */
  HeldWindow(Scratch scratch) {
    this.scratch = scratch;
    try {
      out = new DataOutputStream(scratch.rewrite());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void accept(SavedBatch saved) {
    if (saved.batch().hasLabels()) {
      decoded.load(saved.batch()).ownTuples().forEach(this::countKeysOf);
    }
    try {
      byte[] bytes = saved.toBytes();
      out.writeInt(bytes.length);
      out.write(bytes);
      batches++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void countKeysOf(Labels tuple) {
    for (int i = 0; i < tuple.size(); i++) {
      long[] count = uses.get(tuple.key(i));
      if (count != null) {
        count[0]++;
      } else if (uses.size() < MAX_COUNTED_KEYS) {
        uses.put(tuple.key(i), new long[] {1});
      }
    }
  }

  boolean isEmpty() {
    return batches == 0;
  }

  /** The keys in most of the batches' tuples, as many as may have columns, alphabetically. */
  List<String> keys() {
    return uses.entrySet().stream()
        .sorted(Comparator.comparingLong(key -> -key.getValue()[0]))
        .limit(LabelColumns.MAX_KEYS)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Adds the events that count in this window, and returns their number. */
  long addTo(EventFile file, long window) throws IOException {
    out.flush();
    long events = 0;
    try (DataInputStream in = new DataInputStream(scratch.openBufferedStream())) {
      for (long i = 0; i < batches; i++) {
        byte[] bytes = new byte[in.readInt()];
        in.readFully(bytes);
        events += file.add(SavedBatch.parse(bytes), window);
      }
    }
    return events;
  }
}
