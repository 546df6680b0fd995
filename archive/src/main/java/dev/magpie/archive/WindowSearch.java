package dev.magpie.archive;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds where a run of a group's windows ends. A run may be months long. A question that fails ends
 * the run early, which costs only time.
 */
final class WindowSearch {
  private interface Test {
    boolean holdsFor(long from, long to) throws IOException, InterruptedException;
  }

  /** Ends a replay at its first event. */
  private static final class Found extends RuntimeException {}

  /** So many are asked for singly before the run is written down. */
  private static final int MAX_SINGLE_STEPS = 1000;

  private final Source source;
  private final Layout layout;
  private final int group;

  WindowSearch(Source source, Layout layout, int group) {
    this.source = source;
    this.layout = layout;
    this.group = group;
  }

  /** The last window up to the limit that is gone for the same reason as all since the known. */
  long lastGone(Gone why, long known, long limit) throws InterruptedException {
    Test isGone = (from, to) -> source.gone(group, to).equals(Optional.of(why));
    if (why == Gone.EXPIRED) {
      return gallop(known, limit, isGone);
    }
    long last = known;
    while (last < Math.min(limit, known + MAX_SINGLE_STEPS) && holds(isGone, last + 1, last + 1)) {
      last++;
    }
    return last;
  }

  /** The last window up to the limit that has no events, like all since the known. */
  long lastIdle(long known, long limit) throws InterruptedException {
    return gallop(known, limit, this::isIdle);
  }

  private boolean isIdle(long from, long to) throws IOException, InterruptedException {
    Consumer<SavedBatch> finder =
        saved -> {
          for (Batch.Cursor event = saved.batch().cursor(); event.next(); ) {
            long window = saved.open().place(layout.windowOf(event.timeMs()));
            if (from <= window && window <= to) {
              throw new Found();
            }
          }
        };
    try {
      source.replay(group, from, to, () -> finder);
      return true;
    } catch (Found | Source.Missing notIdle) {
      return false;
    }
  }

  /** By steps that double, and halve from the first that fails. */
  private static long gallop(long known, long limit, Test test) throws InterruptedException {
    long last = known;
    boolean growing = true;
    for (long step = 1; step > 0 && last < limit; step = growing ? 2 * step : step / 2) {
      long to = Math.min(limit, last + step);
      if (holds(test, last + 1, to)) {
        last = to;
      } else {
        growing = false;
      }
    }
    return last;
  }

  private static boolean holds(Test test, long from, long to) throws InterruptedException {
    try {
      return test.holdsFor(from, to);
    } catch (IOException unknown) {
      return false;
    }
  }
}
