package dev.magpie.archive;

import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the next file of a group. A file may end after any window, so it simply ends before
 * whatever does not fit: a gap, a failing replay, or a label that it has no column for.
 */
final class FileMaker {
  /** A file ends with the window that takes it past this. */
  private static final long ENOUGH_BYTES = 64 << 20;

  private final Source source;
  private final Layout layout;
  private final int group;

  FileMaker(Source source, Layout layout, int group) {
    this.source = source;
    this.layout = layout;
    this.group = group;
  }

  /**
   * A file of one window or more.
   *
   * @param to the last window whose events it may have
   * @param limit the last window that it may cover if it is nothing but a gap
   */
  byte[] make(long from, long to, long limit) throws IOException, InterruptedException {
    EventFile file = null;
    List<Contents.Count> counts = new ArrayList<>();
    List<Long> notInResult = new ArrayList<>();
    long window = from;
    for (; window <= to && (file == null || file.bytes() < ENOUGH_BYTES); window++) {
      List<SavedBatch> batches;
      boolean leftOut;
      try {
        batches = source.batches(group, window);
        leftOut = source.result(window).filter(it -> Source.lacks(it, layout, group)).isPresent();
      } catch (Source.Gone gone) {
        if (window == from) {
          return gap(from, limit, gone);
        }
        break;
      } catch (IOException failure) {
        if (window == from) {
          throw failure;
        }
        break;
      }
      if (!batches.isEmpty()) {
        List<String> keys = keysIn(batches);
        if (file == null) {
          file = new EventFile(layout, keys);
        } else if (file.keys().size() < LabelColumns.MAX_KEYS && !file.keys().containsAll(keys)) {
          break;
        }
        long events = file.add(batches, window);
        if (events > 0) {
          counts.add(new Contents.Count(window, events));
        }
      }
      if (leftOut) {
        notInResult.add(window);
      }
    }
    long events = counts.stream().mapToLong(Contents.Count::events).sum();
    return finish(
        file, new Contents(group, from, window - 1, events, counts, List.of(), notInResult));
  }

  private byte[] gap(long from, long limit, Source.Gone gone)
      throws IOException, InterruptedException {
    Contents.Gap gap =
        gone.withAllEarlier
            ? new Contents.Gap(from, lastExpired(from, limit), "expired")
            : new Contents.Gap(from, from, String.valueOf(gone.getMessage()));
    return finish(null, new Contents(group, from, gap.to(), 0, List.of(), List.of(gap), List.of()));
  }

  /** By doubling steps, since an exporter may have been down for months. */
  private long lastExpired(long known, long limit) throws InterruptedException {
    long last = known;
    for (long step = 1; step > 0; ) {
      if (last + step <= limit && hasExpired(last + step)) {
        last += step;
        step *= 2;
      } else {
        step /= 2;
      }
    }
    return last;
  }

  private boolean hasExpired(long window) throws InterruptedException {
    try {
      source.batches(group, window);
      return false;
    } catch (Source.Gone gone) {
      return gone.withAllEarlier;
    } catch (IOException unknown) {
      return false;
    }
  }

  private byte[] finish(@Nullable EventFile file, Contents contents) throws IOException {
    return (file == null ? new EventFile(layout, List.of()) : file).finish(contents);
  }

  /** The keys in most of the batches' tuples, as many as may have columns, alphabetically. */
  private static List<String> keysIn(List<SavedBatch> batches) {
    Map<Labels, long[]> tuples = new HashMap<>();
    DecodedEvents decoded = new DecodedEvents();
    for (SavedBatch saved : batches) {
      if (saved.batch().hasLabels()) {
        for (Labels tuple : decoded.load(saved.batch()).ownTuples()) {
          tuples.computeIfAbsent(tuple, first -> new long[1])[0]++;
        }
      }
    }
    Map<String, Long> uses = new HashMap<>();
    tuples.forEach(
        (tuple, count) ->
            tuple.asMap().keySet().forEach(key -> uses.merge(key, count[0], Long::sum)));
    return uses.entrySet().stream()
        .sorted(Comparator.comparingLong(key -> -key.getValue()))
        .limit(LabelColumns.MAX_KEYS)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
