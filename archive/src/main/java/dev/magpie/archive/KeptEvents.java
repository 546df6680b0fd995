package dev.magpie.archive;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The events that a cluster still has, to compare with a file's rows. A result says nothing of
 * labels, amounts, or most single events.
 */
final class KeptEvents {
  /** Of a set of rows. */
  static final class Digest implements Consumer<Row> {
    private long count;
    private long sum;

    @Override
    public void accept(Row row) {
      count++;
      sum += row.digest();
    }

    long count() {
      return count;
    }

    boolean matches(Digest other) {
      return count == other.count && sum == other.sum;
    }
  }

  private final Source source;
  private final Layout layout;
  // By group, the first window that is worth asking for.
  private final long[] oldest;
  private boolean mayReplay = true;

  KeptEvents(Source source, Layout layout) {
    this.source = source;
    this.layout = layout;
    oldest = new long[layout.groups()];
  }

  /** Empty if they are gone, or the token may not replay. */
  Optional<Digest> of(int group, long window) throws IOException, InterruptedException {
    if (!mayReplay || window < oldest[group]) {
      return Optional.empty();
    }
    try {
      return Optional.of(source.replay(group, window, window, () -> new Replayed(window)).digest);
    } catch (Source.Missing missing) {
      if (missing.why == Gone.EXPIRED) {
        oldest[group] =
            new WindowSearch(source, layout, group).lastGone(missing.why, window, source.latest())
                + 1;
      }
    } catch (Refusal refusal) {
      if (refusal.status() != Refusal.FORBIDDEN) {
        throw refusal;
      }
      mayReplay = false;
    }
    return Optional.empty();
  }

  private final class Replayed implements Consumer<SavedBatch> {
    final Digest digest = new Digest();
    private final long window;

    Replayed(long window) {
      this.window = window;
    }

    @Override
    public void accept(SavedBatch saved) {
      for (Batch.Cursor event = saved.batch().cursor(); event.next(); ) {
        if (saved.open().place(layout.windowOf(event.timeMs())) == window) {
          boolean sampled = (event.flags() & EventFlags.SAMPLED) != 0;
          digest.accept(new Row(window, saved.batch().id().source(), event.event(), sampled));
        }
      }
    }
  }
}
