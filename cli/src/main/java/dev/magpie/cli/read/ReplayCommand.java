package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.csv.EventCsv;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ReplayText;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.SavedBatch;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = {
      "Prints the saved events of some windows as CSV, one group of shards after another.",
      "The output is whole only if the exit status is 0.",
      WindowOptions.HELP
    },
    footer = {"  magpie replay --from -5m --to -1m > events.csv"})
@SuppressWarnings("NullAway.Init")
public final class ReplayCommand implements Callable<Integer> {
  private static final int WRITE_BYTES = 64 << 10;

  @Mixin private UrlOption url;
  @Mixin private FilterOptions filters;

  @Option(names = "--from", required = true, paramLabel = "W", description = "The first window.")
  private String from;

  @Option(names = "--to", required = true, paramLabel = "W", description = "The last window.")
  private String to;

  // Keeps a spreadsheet from running a name as a formula, or turning it into a number or a date.
  // Off, since other programs would take the mark for a part of the name. Turn it on for any file
  // that a spreadsheet will open. See journal/decisions/operations/files-as-saved.md.
  @Option(
      names = "--spreadsheet",
      description = "Puts ' before each name, so that a spreadsheet keeps it as text.")
  private boolean spreadsheet;

  @Option(
      names = "--labels",
      arity = "0..1",
      fallbackValue = LabelColumns.ALL,
      paramLabel = "KEYS",
      description =
          "Adds columns for these labels, the amount and its unit. Without KEYS, it first reads the range once to find them all.")
  private @Nullable String labels;

  @Option(names = "--json", description = "Prints an object on each line, with all labels.")
  private boolean json;

  // The nodes that are known to have the role api.
  private final Set<NodeApi> readers = new HashSet<>();
  private EventFilter filter;
  private long first;
  private long last;

  // The windows in which the rows count.
  private Rollup.Windows shown;

  @Override
  public Integer call() throws IOException, InterruptedException {
    WindowOptions named = WindowOptions.parse(from, to);
    filter = filters.filter();
    if (json && (spreadsheet || (labels != null && !labels.equals(LabelColumns.ALL)))) {
      throw new IllegalArgumentException(
          "--json has no columns, so it takes neither --spreadsheet nor keys");
    }
    LabelColumns columns =
        labels == null || labels.equals(LabelColumns.ALL) ? null : LabelColumns.parse(labels);
    ClusterApi cluster = url.discover();
    WindowOptions.Windows windows = named.resolve(cluster);
    first = Objects.requireNonNull(windows.from());
    last = Objects.requireNonNull(windows.to());
    shown =
        filter.datedByEvent()
            ? new Rollup.Windows(Long.MIN_VALUE, Long.MAX_VALUE)
            : new Rollup.Windows(first, last);
    Layout layout = cluster.readOnce(node -> servingReaders(node).settings()).layout();
    // System.out would hide a full disk or a closed pipe.
    OutputStream out = new FileOutputStream(FileDescriptor.out);
    if (!json && LabelColumns.ALL.equals(labels)) {
      columns = findColumns(cluster, layout);
    }
    if (json) {
      print(cluster, layout, new ReplayText.JsonLines(layout, shown.from(), shown.to()), out);
    } else if (spreadsheet || Terminal.OUT.isWatched()) {
      printForPeople(cluster, layout, columns, out);
    } else {
      print(cluster, layout, new ReplayText.Csv(layout, shown.from(), shown.to(), columns), out);
    }
    return 0;
  }

  /** The windows are sealed, so a second replay has the same events. */
  private LabelColumns findColumns(ClusterApi cluster, Layout layout) throws IOException {
    Set<String> keys = new TreeSet<>();
    replay(
        cluster,
        layout,
        saved -> {
          for (Batch.Cursor event = saved.batch().cursor(); event.next(); ) {
            if (shown.contains(saved.open().place(layout.windowOf(event.timeMs())))) {
              for (int i = 0; i < event.labels().size(); i++) {
                keys.add(event.labels().key(i));
              }
            }
          }
          if (keys.size() > LabelColumns.MAX_KEYS) {
            throw new IllegalArgumentException(
                "the events have over "
                    + LabelColumns.MAX_KEYS
                    + " keys of labels. Name some after --labels, or use --json");
          }
        });
    return new LabelColumns(List.copyOf(keys));
  }

  private void print(ClusterApi cluster, Layout layout, ReplayText form, OutputStream out)
      throws IOException {
    byte[] header = form.header();
    ByteSink text = new ByteSink(2 * WRITE_BYTES).raw(header, 0, header.length);
    replay(
        cluster,
        layout,
        saved -> {
          ReplayText.Lines rows = form.linesOf(saved);
          while (!rows.writeTo(text, WRITE_BYTES)) {
            drain(text, out);
          }
        });
    drain(text, out);
  }

  /** The text ends with a whole line. */
  private static void drain(ByteSink text, OutputStream out) {
    try {
      if (Terminal.OUT.isWatched()) {
        // Only JSON comes this way to a terminal.
        out.write(
            TextTable.printableJson(new String(text.array(), 0, text.size(), UTF_8))
                .getBytes(UTF_8));
      } else {
        out.write(text.array(), 0, text.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text.clear();
  }

  /** With names that neither a terminal nor a spreadsheet acts on. */
  private void printForPeople(
      ClusterApi cluster, Layout layout, @Nullable LabelColumns columns, OutputStream out)
      throws IOException {
    UnaryOperator<String> names =
        Terminal.OUT.isWatched() ? TextTable::printable : UnaryOperator.identity();
    EventCsv.Writer csv =
        spreadsheet
            ? EventCsv.Writer.forSpreadsheet(out, EventCsv.REPLAY_COLUMNS, columns, names)
            : new EventCsv.Writer(out, EventCsv.REPLAY_COLUMNS, columns, names);
    replay(cluster, layout, saved -> write(saved, layout, csv));
    csv.flush();
  }

  private void replay(ClusterApi cluster, Layout layout, Consumer<SavedBatch> sink)
      throws IOException {
    // Rows on the screen are progress enough.
    try (Activity activity = Terminal.OUT.isWatched() ? null : new Activity("Replaying")) {
      for (int group = 0; group < layout.groups(); group++) {
        if (activity != null) {
          activity.update("Replaying group " + (group + 1) + " of " + layout.groups());
        }
        replayGroup(cluster, group, sink);
      }
    }
  }

  /** Turns to another node only before the group's first row, since none can be taken back. */
  private void replayGroup(ClusterApi cluster, int group, Consumer<SavedBatch> sink)
      throws IOException {
    AtomicBoolean begun = new AtomicBoolean();
    Optional<IOException> breakOff =
        cluster.readOnce(
            node -> {
              try {
                Consumer<SavedBatch> noted = sink.andThen(saved -> begun.set(true));
                if (json || labels != null) {
                  servingReaders(node).replayWithLabels(group, first, last, filter, noted);
                } else {
                  servingReaders(node).replay(group, first, last, filter, noted);
                }
                return Optional.empty();
              } catch (IOException | Refusal failure) {
                if (begun.get()) {
                  return Optional.of(new IOException(failure.getMessage(), failure));
                }
                throw failure;
              }
            });
    if (breakOff.isPresent()) {
      throw breakOff.get();
    }
  }

  private NodeApi servingReaders(NodeApi node) throws IOException {
    if (readers.contains(node)) {
      return node.patient();
    }
    ClusterStatus status = node.joinedStatus();
    if (status.nodes().stream()
        .anyMatch(its -> its.id().equals(status.node()) && !its.has("api"))) {
      throw Refusal.unavailable(status.node() + " does not have the role api");
    }
    readers.add(node);
    return node.patient();
  }

  private void write(SavedBatch saved, Layout layout, EventCsv.Writer csv) {
    String source = saved.batch().id().source();
    for (Event event : saved.batch().events()) {
      long window = saved.open().place(layout.windowOf(event.timeMs()));
      if (shown.contains(window)) {
        csv.write(source, event, layout.shardOf(source, event.merchant()), window);
      }
    }
  }
}
