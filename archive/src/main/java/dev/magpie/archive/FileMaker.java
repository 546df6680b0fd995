package dev.magpie.archive;

import dev.magpie.archive.store.Scratch;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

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
  private final WindowSearch search;

  FileMaker(Source source, Layout layout, int group) {
    this.source = source;
    this.layout = layout;
    this.group = group;
    search = new WindowSearch(source, layout, group);
  }

  /**
   * Writes a file of one window or more.
   *
   * @param to the last window whose events it may have
   * @param limit the last window that it may cover, with windows that have no events or with a gap
   */
  void make(long from, long to, long limit, Scratch into) throws IOException, InterruptedException {
    try (Scratch replay = new Scratch()) {
      make(from, to, limit, replay, into);
    }
  }

  private void make(long from, long to, long limit, Scratch replay, Scratch into)
      throws IOException, InterruptedException {
    EventFile file = null;
    List<Contents.Count> counts = new ArrayList<>();
    List<Long> notInResult = new ArrayList<>();
    long next = from;
    while (next <= to && (file == null || file.bytes() < ENOUGH_BYTES)) {
      HeldWindow held;
      boolean leftOut;
      try {
        held = source.replay(group, next, next, () -> new HeldWindow(replay));
        leftOut =
            !held.isEmpty()
                && source.result(next).filter(it -> Source.lacks(it, layout, group)).isPresent();
      } catch (Source.Missing missing) {
        if (next == from) {
          new EventFile(layout, List.of(), into).finish(gap(from, limit, missing));
          return;
        }
        break;
      } catch (IOException | RuntimeException failure) {
        if (next == from) {
          throw failure;
        }
        break;
      }
      long events = 0;
      if (!held.isEmpty()) {
        List<String> keys = held.keys();
        if (file == null) {
          file = new EventFile(layout, keys, into);
        } else if (file.keys().size() < LabelColumns.MAX_KEYS && !file.keys().containsAll(keys)) {
          break;
        }
        events = held.addTo(file, next);
      }
      if (events > 0) {
        counts.add(new Contents.Count(next, events));
        if (leftOut) {
          notInResult.add(next);
        }
      }
      next = 1 + (events > 0 ? next : search.lastIdle(next, limit));
    }
    long events = counts.stream().mapToLong(Contents.Count::events).sum();
    (file == null ? new EventFile(layout, List.of(), into) : file)
        .finish(new Contents(group, from, next - 1, events, counts, List.of(), notInResult));
  }

  private Contents gap(long from, long limit, Source.Missing missing) throws InterruptedException {
    long to = search.lastGone(missing.why, from, limit);
    String reason =
        missing.why == Gone.EXPIRED ? Contents.Gap.EXPIRED : String.valueOf(missing.getMessage());
    return new Contents(
        group, from, to, 0, List.of(), List.of(new Contents.Gap(from, to, reason)), List.of());
  }
}
