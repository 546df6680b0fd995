package dev.magpie.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.csv.EventCsv;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ReplayRows;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.SavedBatch;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
    if (spreadsheet || Terminal.OUT.isWatched()) {
      printForPeople(cluster, layout, out);
    } else {
      printAsSaved(cluster, layout, out);
    }
    return 0;
  }

  private void printAsSaved(ClusterApi cluster, Layout layout, OutputStream out)
      throws IOException {
    byte[] header = ReplayRows.HEADER.getBytes(UTF_8);
    ByteSink text = new ByteSink(2 * WRITE_BYTES).raw(header, 0, header.length);
    replay(
        cluster,
        layout,
        saved -> {
          ReplayRows rows = new ReplayRows(saved, layout, shown.from(), shown.to());
          while (!rows.writeTo(text, WRITE_BYTES)) {
            drain(text, out);
          }
        });
    drain(text, out);
  }

  private static void drain(ByteSink text, OutputStream out) {
    try {
      out.write(text.array(), 0, text.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text.clear();
  }

  /** With names that neither a terminal nor a spreadsheet acts on. */
  private void printForPeople(ClusterApi cluster, Layout layout, OutputStream out)
      throws IOException {
    UnaryOperator<String> names =
        Terminal.OUT.isWatched() ? TextTable::printable : UnaryOperator.identity();
    EventCsv.Writer csv =
        spreadsheet
            ? EventCsv.Writer.forSpreadsheet(out, EventCsv.REPLAY_COLUMNS, names)
            : new EventCsv.Writer(out, EventCsv.REPLAY_COLUMNS, names);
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
                servingReaders(node)
                    .replay(group, first, last, filter, sink.andThen(saved -> begun.set(true)));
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
