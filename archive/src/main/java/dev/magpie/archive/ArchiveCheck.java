package dev.magpie.archive;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Holds an archive against the results: each group's files cover each window once, are as their
 * manifests say, and together have as many events as the result. It does not decode the events.
 */
public final class ArchiveCheck {
  /**
   * The outcome.
   *
   * @param windows those whose count was compared with a result
   */
  public record Total(boolean ok, long windows, long events, long faults) {}

  private static final int WINDOWS_AT_ONCE = 10_000;

  private final Archive archive;
  private final Source source;
  private final Layout layout;
  private final Consumer<String> report;
  private long windows;
  private long events;
  private long faults;

  /** For one run. It reports each fault, each gap, and each window that it could not check. */
  public ArchiveCheck(Archive archive, Source source, Consumer<String> report) {
    this.archive = archive;
    this.source = source;
    this.report = report;
    layout = archive.origin().layout();
  }

  /** The last window that every group's files have reached. */
  public long lastWindow() throws IOException {
    long next = Long.MAX_VALUE;
    for (int group = 0; group < layout.groups(); group++) {
      next = Math.min(next, archive.resumeAt(group));
    }
    return next - 1;
  }

  public Total run(long from, long to, LongConsumer progress)
      throws IOException, InterruptedException {
    long first = Math.max(from, archive.origin().firstWindow());
    long last = Math.min(to, lastWindow());
    if (from < first) {
      fault("the archive begins with window " + first);
    }
    for (long start = first; start <= last; start += WINDOWS_AT_ONCE) {
      progress.accept(start);
      checkPart(start, Math.min(last, start + WINDOWS_AT_ONCE - 1));
    }
    if (to > last || first > last) {
      fault("not all groups are exported beyond window " + last);
    }
    return new Total(faults == 0, windows, events, faults);
  }

  private void checkPart(long from, long to) throws IOException, InterruptedException {
    // By window, each group's events.
    Map<Long, long[]> counts = new HashMap<>();
    for (int group = 0; group < layout.groups(); group++) {
      long next = from;
      for (Manifest manifest : archive.manifests(group, from, to)) {
        Contents contents = manifest.contents();
        if (Math.max(from, contents.from()) < next) {
          fault(manifest.file() + " overlaps the file before it");
        }
        requireNone(group, next, contents.from() - 1);
        next = contents.to() + 1;
        checkFile(manifest);
        for (Contents.Gap gap : contents.missing()) {
          fault("group " + group + " lacks " + span(gap.from(), gap.to()) + ": " + gap.reason());
        }
        for (Contents.Count count : contents.windows()) {
          counts.computeIfAbsent(count.window(), it -> new long[layout.groups()])[group] +=
              count.events();
        }
      }
      requireNone(group, next, to);
    }
    for (long window = from; window <= to; window++) {
      compare(window, counts.getOrDefault(window, new long[layout.groups()]));
    }
  }

  private void requireNone(int group, long from, long to) {
    if (from <= to) {
      fault("no manifest of group " + group + " covers " + span(from, to));
    }
  }

  private void checkFile(Manifest manifest) {
    try {
      if (!Manifest.of(manifest.file(), archive.read(manifest.file())).equals(manifest)) {
        fault(manifest.file() + " is not as its manifest says");
      }
    } catch (IOException unreadable) {
      fault(String.valueOf(unreadable.getMessage()));
    }
  }

  private void compare(long window, long[] byGroup) throws IOException, InterruptedException {
    Optional<WindowResult> result = source.result(window);
    if (result.isEmpty()) {
      fault("window " + window + " is not checked, since the cluster has no result for it");
      return;
    }
    long archived = 0;
    for (int group = 0; group < byGroup.length; group++) {
      archived += Source.lacks(result.get(), layout, group) ? 0 : byGroup[group];
    }
    windows++;
    events += archived;
    if (archived != result.get().events()) {
      fault(
          "window %s has %s events in the archive, and %s in its result"
              .formatted(window, archived, result.get().events()));
    }
  }

  private static String span(long from, long to) {
    return from == to ? "window " + from : "windows " + from + " to " + to;
  }

  private void fault(String what) {
    faults++;
    report.accept(what);
  }
}
