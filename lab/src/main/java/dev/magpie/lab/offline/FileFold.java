package dev.magpie.lab.offline;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.csv.FileProgress;
import dev.magpie.lab.csv.RowBytes;
import dev.magpie.lab.csv.WindowSorter;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.Baseline;
import dev.magpie.server.result.publish.Results;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a CSV file, in any order and of any size, into one result for each window from its first to
 * its last. The whole file is read before the first result, so bad input gives no output. Only one
 * window's summaries are in memory at a time.
 */
public final class FileFold {
  /** Takes the results, in window order. */
  public interface Sink {
    void accept(WindowResult result) throws IOException;
  }

  /** A longer gap, over a day at the default window, more likely comes from a wrong time. */
  private static final long SUSPICIOUS_GAP_WINDOWS = 10_000;

  private final Layout layout;
  private final FoldSettings settings;
  private final Sink results;
  private final Consumer<String> notes;
  private final FileProgress progress;
  private final Baseline baseline;
  private final NameCache names = new NameCache();
  private long readEvents;
  private long foldedEvents;
  private @Nullable WindowFold open;

  private FileFold(Layout layout, FoldSettings settings, Sink results, Consumer<String> notes) {
    this.layout = layout;
    this.settings = settings;
    this.results = results;
    this.notes = notes;
    this.progress = new FileProgress(notes);
    this.baseline = new Baseline(layout, Map.of());
  }

  /**
   * Reads and closes the input.
   *
   * @throws IllegalArgumentException with the line number and the reason, for a bad row
   */
  public static void run(
      InputStream csv, Layout layout, FoldSettings settings, Sink results, Consumer<String> notes)
      throws IOException {
    new FileFold(layout, settings, results, notes).run(csv);
  }

  private void run(InputStream csv) throws IOException {
    try (WindowSorter sorter = new WindowSorter();
        EventCsv.Reader rows = new EventCsv.Reader(csv, notes)) {
      rows.readAll(
          row -> {
            readEvents++;
            sorter.add(layout.windowOf(row.timeMs), out -> write(row, out));
          });
      sorter.drain(this::record);
    }
    if (open != null) {
      results.accept(resultOf(open));
    } else {
      notes.accept("the file has no events");
    }
  }

  private static void write(RowBytes row, WireWriter out) {
    write(row.source, out);
    write(row.region, out);
    write(row.merchant, out);
    out.writeVarint(2 * row.latencyUs + (row.failed ? 1 : 0));
  }

  private static void write(RowBytes.Name name, WireWriter out) {
    out.writeVarint(name.length);
    out.writeBytes(name.bytes, name.offset, name.length);
  }

  private String readName(ByteSource in, byte[] page) {
    int length = in.count();
    int offset = in.skip(length);
    return names.decode(page, offset, offset + length);
  }

  private void record(long window, byte[] page) throws IOException {
    WindowFold fold = advanceTo(window);
    for (ByteSource in = new ByteSource(page); in.hasMore(); ) {
      String source = readName(in, page);
      String region = readName(in, page);
      int length = in.count();
      int offset = in.skip(length);
      long outcome = in.unsigned();
      fold.add(source, page, offset, length, region, outcome / 2, outcome % 2 == 1);
      foldedEvents++;
    }
    progress.report(foldedEvents, () -> "folded " + foldedEvents + " of " + readEvents + " events");
  }

  private WindowFold advanceTo(long window) throws IOException {
    if (open == null) {
      open = new WindowFold(layout, settings, window, baseline.limits());
    }
    if (window - open.window() > SUSPICIOUS_GAP_WINDOWS) {
      notes.accept(
          "no events from time_ms %d to %d: writing %d empty windows"
              .formatted(
                  layout.endOf(open.window()), layout.startOf(window), window - open.window() - 1));
    }
    while (open.window() < window) {
      results.accept(resultOf(open));
      open = new WindowFold(layout, settings, open.window() + 1, baseline.limits());
    }
    return open;
  }

  private WindowResult resultOf(WindowFold fold) {
    Contribution root = fold.root();
    return baseline.assess(
        Results.of(layout, root, fold.sources(), fold.failures()), root, fold.suspects());
  }
}
