package dev.magpie.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.io.Closer;
import com.google.common.primitives.Longs;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Checks an archive: each group's files cover each window once and are as their manifests say, no
 * other file lies among them, their rows bear out the results, and they equal the events that the
 * cluster still has.
 */
public final class ArchiveCheck {
  /** Holds one result's claims against the rows that it speaks of. */
  public interface Judge extends Consumer<Row> {
    List<String> violations();
  }

  /**
   * The outcome.
   *
   * @param to the last window that all groups were checked up to
   * @param windows those whose rows were held against a result, or against the cluster's events
   * @param replayedEvents how many of the events were compared with the cluster's, field by field
   */
  public record Total(
      boolean ok,
      long from,
      long to,
      long windows,
      long events,
      long replayedEvents,
      long faults) {}

  private static final int WINDOWS_AT_ONCE = 10_000;

  private final Archive archive;
  private final Source source;
  private final Layout layout;
  private final Function<WindowResult, Judge> judges;
  private final Consumer<String> report;
  private final KeptEvents kept;
  private final RangeSet<Long> unchecked = TreeRangeSet.create();
  // By group, the first window that its files do not cover.
  private final long[] ends;
  private final Set<String> unlisted = new HashSet<>();
  private long windows;
  private long events;
  private long replayedEvents;
  private long faults;

  /** For one run. It reports each fault, each gap, and each window that it could not check. */
  public ArchiveCheck(
      Archive archive, Source source, Function<WindowResult, Judge> judges, Consumer<String> report)
      throws IOException {
    this.archive = archive;
    this.source = source;
    this.judges = judges;
    this.report = report;
    layout = archive.origin().layout();
    kept = new KeptEvents(source, layout);
    ends = new long[layout.groups()];
    for (int group = 0; group < ends.length; group++) {
      ends[group] = archive.resumeAt(group);
    }
  }

  /**
   * Checks every file from this window on. The groups of a running export end at different windows,
   * so one that is behind the furthest by no more than so many is no fault.
   */
  public Total runToTheEnd(long from, long lagWindows, LongConsumer progress)
      throws IOException, InterruptedException {
    long furthest = Longs.max(ends) - 1;
    return run(from, furthest, Math.max(from, furthest - lagWindows), progress);
  }

  /** It throws if the store or the cluster fails, which is no verdict. */
  public Total run(long from, long to, LongConsumer progress)
      throws IOException, InterruptedException {
    return run(from, to, to, progress);
  }

  private Total run(long from, long to, long dueTo, LongConsumer progress)
      throws IOException, InterruptedException {
    long first = Math.max(from, archive.origin().firstWindow());
    long last = Math.min(to, Longs.max(ends) - 1);
    long common = Math.min(to, Longs.min(ends) - 1);
    if (from < first) {
      fault("the archive begins with window " + first);
    }
    for (long start = first; start <= last; start += WINDOWS_AT_ONCE) {
      checkPart(start, Math.min(last, start + WINDOWS_AT_ONCE - 1), progress);
    }
    for (Range<Long> run : unchecked.asRanges()) {
      fault(
          "the cluster has neither results nor events to check the rows of "
              + span(run.lowerEndpoint(), run.upperEndpoint() - 1));
    }
    if (common < Math.max(first, dueTo)) {
      fault(
          "not all groups are exported beyond window %s; group %s ends there"
              .formatted(Longs.min(ends) - 1, Longs.indexOf(ends, Longs.min(ends))));
    }
    return new Total(faults == 0, first, common, windows, events, replayedEvents, faults);
  }

  private void checkPart(long from, long to, LongConsumer progress)
      throws IOException, InterruptedException {
    try (Closer closer = Closer.create()) {
      List<GroupRows> groups = new ArrayList<>();
      Set<String> listed = new HashSet<>();
      for (int group = 0; group < layout.groups(); group++) {
        long last = Math.min(to, ends[group] - 1);
        List<Manifest> manifests = last < from ? List.of() : archive.manifests(group, from, last);
        checkChain(group, manifests, from, last);
        manifests.forEach(manifest -> listed.add(manifest.file()));
        groups.add(closer.register(new GroupRows(archive, group, manifests, this::fault)));
      }
      for (String file : archive.filesAmong(from, to, ends)) {
        if (!listed.contains(file) && unlisted.add(file)) {
          fault("no manifest lists " + file + ", but a query would count its rows");
        }
      }
      for (long window = from; window <= to; window++) {
        progress.accept(window);
        checkWindow(window, groups);
      }
    }
  }

  private void checkChain(int group, List<Manifest> manifests, long from, long to) {
    long next = from;
    for (Manifest manifest : manifests) {
      Contents contents = manifest.contents();
      if (Math.max(from, contents.from()) < next) {
        fault(manifest.file() + " overlaps the file before it");
      }
      requireNone(group, next, contents.from() - 1);
      next = contents.to() + 1;
      for (Contents.Gap gap : archive.origin().gapsIn(contents)) {
        fault("group " + group + " lacks " + span(gap.from(), gap.to()) + ": " + gap.reason());
      }
    }
    requireNone(group, next, to);
  }

  private void requireNone(int group, long from, long to) {
    if (from <= to) {
      fault("no manifest of group " + group + " covers " + span(from, to));
    }
  }

  private void checkWindow(long window, List<GroupRows> groups)
      throws IOException, InterruptedException {
    Optional<WindowResult> result = source.result(window);
    Optional<Judge> judge = result.map(judges);
    boolean whole = true;
    boolean checked = true;
    long count = 0;
    for (int group = 0; group < groups.size(); group++) {
      boolean judged = result.isPresent() && !Source.lacks(result.get(), layout, group);
      KeptEvents.Digest rows = new KeptEvents.Digest();
      if (!groups.get(group).read(window, judged ? rows.andThen(judge.orElseThrow()) : rows)) {
        whole = false;
        continue;
      }
      count += rows.count();
      // The result's own count shows whether a group without rows is right.
      Optional<KeptEvents.Digest> saved =
          judged && rows.count() == 0 ? Optional.empty() : kept.of(group, window);
      checked &= result.isPresent() || saved.isPresent();
      replayedEvents += saved.isPresent() ? rows.count() : 0;
      if (saved.isPresent() && !saved.get().matches(rows)) {
        fault(
            "the %s rows of group %s in window %s are not the %s events that the cluster has"
                .formatted(rows.count(), group, window, saved.get().count()));
      }
    }
    if (whole && checked) {
      windows++;
      events += count;
      judge.map(Judge::violations).orElse(List.of()).stream()
          .map(claim -> "window " + window + " has rows that refute its result: " + claim)
          .forEach(this::fault);
    } else if (whole) {
      unchecked.add(Range.closedOpen(window, window + 1));
    } else if (result.isPresent()) {
      compareStatedCounts(result.get(), groups);
    }
  }

  /**
   * For a window with a faulty file, this tells whether a sound copy of that file would mend it.
   */
  private void compareStatedCounts(WindowResult result, List<GroupRows> groups) {
    long stated = 0;
    for (int group = 0; group < groups.size(); group++) {
      OptionalLong count = groups.get(group).stated(result.window());
      if (count.isEmpty()) {
        return;
      }
      stated += Source.lacks(result, layout, group) ? 0 : count.getAsLong();
    }
    if (stated != result.events()) {
      fault(
          "window %s has %s events in the archive, and %s in its result"
              .formatted(result.window(), stated, result.events()));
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
