package dev.magpie.server.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which of one session's recent batches a group has saved, and how it dated them. A high-water mark
 * would not do: batch 6 may be saved while batch 5 is still being retried.
 *
 * <p>Invariant: for every sequence from {@code floor} up, the answer is exact.
 */
final class Session {
  static final int REMEMBERED = 1024;
  private static final long[] NOTHING = {};

  /** Consecutive sequences, up to {@code last}, that were redated alike. */
  private record Run(long last, OpenWindows open) {}

  private long floor;
  private long highest = -1;
  // A bit for each sequence in [floor, highest], at its place in a ring. Empty while idle.
  private long[] saved = NOTHING;
  private final NavigableMap<Long, Run> redated = new TreeMap<>();
  private long idleSeals;

  long highest() {
    return highest;
  }

  boolean hasForgotten(long sequence) {
    return sequence < floor;
  }

  /** How a batch that is not forgotten was dated, or null if it is not saved. */
  @Nullable OpenWindows datingOf(long sequence) {
    if (sequence > highest || (saved[word(sequence)] & bit(sequence)) == 0) {
      return null;
    }
    Map.Entry<Long, Run> run = redated.floorEntry(sequence);
    return run != null && sequence <= run.getValue().last()
        ? run.getValue().open()
        : OpenWindows.ALL;
  }

  /** Notes a batch that is neither forgotten nor saved. */
  void add(long sequence, long settledBelow, OpenWindows dating) {
    if (saved.length == 0) {
      saved = new long[REMEMBERED / Long.SIZE];
    }
    if (sequence > highest) {
      // The places of the skipped sequences still hold the bits of the ring's last turn.
      for (long skipped = sequence - 1;
          skipped > Math.max(highest, sequence - REMEMBERED);
          skipped--) {
        saved[word(skipped)] &= ~bit(skipped);
      }
      highest = sequence;
    }
    saved[word(sequence)] |= bit(sequence);
    if (!dating.equals(OpenWindows.ALL)) {
      Map.Entry<Long, Run> before = redated.lowerEntry(sequence);
      boolean continues = before != null && before.getValue().equals(new Run(sequence - 1, dating));
      redated.put(
          before != null && continues ? before.getKey() : sequence, new Run(sequence, dating));
    }
    floor = Math.max(floor, Math.max(settledBelow, highest - REMEMBERED + 1));
    while (!redated.isEmpty() && redated.firstEntry().getValue().last() < floor) {
      redated.pollFirstEntry();
    }
    idleSeals = 0;
  }

  /** Returns how many seals have passed since the last batch. */
  long age() {
    return ++idleSeals;
  }

  /** Keeps only the highest sequence, and so can no longer tell about any up to it. */
  void shrink() {
    floor = highest + 1;
    saved = NOTHING;
    redated.clear();
  }

  int redatedRuns() {
    return redated.size();
  }

  void writeTo(ByteSink out) {
    out.unsigned(floor).unsigned(highest + 1 - floor).unsigned(idleSeals).unsigned(saved.length);
    for (long word : saved) {
      out.signed(word); // A word that is all set or all clear takes one byte.
    }
    out.unsigned(redated.size());
    redated.forEach(
        (first, run) ->
            out.unsigned(first)
                .unsigned(run.last() - first)
                .signed(run.open().oldest())
                .signed(run.open().newest()));
  }

  static Session readFrom(ByteSource in) {
    Session session = new Session();
    session.floor = in.unsigned();
    session.highest = session.floor + in.unsigned() - 1;
    session.idleSeals = in.unsigned();
    session.saved = new long[in.count()];
    for (int i = 0; i < session.saved.length; i++) {
      session.saved[i] = in.signed();
    }
    for (int runs = in.count(); runs > 0; runs--) {
      long first = in.unsigned();
      long last = first + in.unsigned();
      session.redated.put(first, new Run(last, new OpenWindows(in.signed(), in.signed())));
    }
    return session;
  }

  private static int word(long sequence) {
    return (int) (sequence % REMEMBERED) / Long.SIZE;
  }

  private static long bit(long sequence) {
    return 1L << (sequence % Long.SIZE);
  }
}
