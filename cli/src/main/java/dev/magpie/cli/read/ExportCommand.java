package dev.magpie.cli.read;

import dev.magpie.archive.Archive;
import dev.magpie.archive.Beginning;
import dev.magpie.archive.ClusterSource;
import dev.magpie.archive.Contents;
import dev.magpie.archive.ExportMetrics;
import dev.magpie.archive.Exporter;
import dev.magpie.archive.Manifest;
import dev.magpie.archive.Source;
import dev.magpie.archive.store.FolderStore;
import dev.magpie.archive.store.Store;
import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.StoreOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.WindowName;
import dev.magpie.server.security.PrivateFolders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description = {
      "Writes the saved events as Parquet files, to a folder or to S3.",
      "Run again, it goes on where the archive ends. Exits with 1 if it met a gap.",
      WindowOptions.HELP
    },
    footer = {
      "  magpie export --to /archive/magpie",
      "  magpie export --to s3://bucket/magpie --follow --metrics 127.0.0.1:7480"
    })
@SuppressWarnings("NullAway.Init")
public final class ExportCommand implements Callable<Integer> {
  private interface Step<T> {
    T run() throws IOException, InterruptedException;
  }

  private static final long PAUSE_MS = 1000;
  private static final long USUAL_EVERY_MS = Durations.parseMs("5m");
  private static final Pattern PART = Pattern.compile("(\\d{1,4})/(\\d{1,4})");
  private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5})");

  private final Reporter reporter = new Reporter();

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;
  @Mixin private StoreOption stores;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      description = "A folder, or s3://BUCKET/PREFIX.")
  private String place;

  @Option(
      names = "--from",
      paramLabel = "W",
      description = "Where a new archive begins (the oldest events that are not about to expire).")
  private @Nullable String from;

  @Option(names = "--to-window", paramLabel = "W", description = "The last window (the newest).")
  private @Nullable String to;

  // For a standing export. Off, since it never ends. It only chooses what the command does, so it
  // has no figures and no journal entry.
  @Option(names = "--follow", description = "Goes on for ever, and outlasts outages.")
  private boolean follow;

  @Option(
      names = "--every",
      paramLabel = "D",
      description = "How often each group gets a file (5m, or a quarter of the retention).")
  private @Nullable String every;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Exports only the I-th of N parts of the groups (1/1).")
  private String part = "1/1";

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serves /metrics there, without TLS or tokens.")
  private @Nullable String metrics;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (follow && to != null) {
      throw new IllegalArgumentException("--follow has no last window, so it takes no --to-window");
    }
    WindowOptions named =
        new WindowOptions(
            from == null ? null : WindowName.parse("--from", from),
            to == null ? null : WindowName.parse("--to-window", to));
    InetSocketAddress metricsAt = metrics == null ? null : addressOf(metrics);
    Store store = stores.open(place);
    ClusterApi cluster = patiently(url::discover);
    ClusterSettings settings = patiently(() -> cluster.read(NodeApi::settings));
    WindowOptions.Windows windows = patiently(() -> named.resolve(cluster));
    List<Integer> groups = groupsOf(settings.layout().groups());
    long everyMs = everyMs(settings);
    if (store instanceof FolderStore folder && "https".equals(cluster.urls().get(0).getScheme())) {
      PrivateFolders.closeToOthers(Files.createDirectories(folder.root()));
    }
    ClusterSource source = new ClusterSource(cluster);
    long last = follow ? Exporter.NO_END : windows.to() != null ? windows.to() : source.latest();
    Archive archive = patiently(() -> open(store, cluster, settings, windows.from(), last));

    Thread discovery = new Thread(() -> cluster.keepDiscovering(() -> {}), "discovery");
    discovery.setDaemon(true);
    discovery.start();
    Exporter.Progress done;
    try (Activity activity = new Activity("Exporting")) {
      Exporter exporter = patiently(() -> new Exporter(archive, source, groups, everyMs, reporter));
      try (ExportMetrics served =
          metricsAt == null ? null : new ExportMetrics(metricsAt, settings, exporter::progress)) {
        exporter.run(last, now -> activity.update(describe(now)));
      }
      done = exporter.progress();
    } finally {
      discovery.interrupt();
    }
    json.print(
        done,
        String.format(
            Locale.ROOT,
            "%s has windows %d to %d. This run listed %,d events in %,d files of %,d bytes.",
            store,
            archive.origin().firstWindow(),
            done.next() - 1,
            done.events(),
            done.files(),
            done.bytes()));
    // Who names a first window asks for all since then, also for what earlier runs were to export.
    if (done.missingWindows() > 0
        || (windows.from() != null && archive.gapsAmong(groups, windows.from(), last) > 0)) {
      throw new IOException("the archive has gaps, which its manifests name");
    }
    return 0;
  }

  /** With {@code --follow}, a step of the start is tried until the cluster and the store answer. */
  private <T> T patiently(Step<T> step) throws IOException, InterruptedException {
    while (true) {
      try {
        return step.run();
      } catch (IOException failure) {
        if (!follow) {
          throw failure;
        }
        reporter.failed("the start", failure);
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  private Archive open(
      Store store, ClusterApi cluster, ClusterSettings settings, @Nullable Long wanted, long last)
      throws IOException, InterruptedException {
    Source source = new ClusterSource(cluster);
    String id = Objects.requireNonNull(cluster.clusterId());
    Optional<Long> begun =
        Archive.open(store, id, settings.layout()).map(it -> it.origin().firstWindow());
    Beginning beginning;
    if (begun.isPresent() && (wanted == null || wanted >= begun.get())) {
      beginning = Beginning.at(begun.get());
    } else if (wanted == null) {
      beginning = Beginning.of(source, settings, reporter::warn);
    } else {
      beginning = Beginning.at(ownFrom(wanted, source));
    }
    long needed = wanted == null ? Long.MAX_VALUE : Math.max(wanted, beginning.window());
    requireBeginning(store, begun.orElse(beginning.window()), needed, last);
    Archive archive = Archive.openOrBegin(store, id, settings.layout(), beginning);
    // Another exporter may have begun it meanwhile.
    requireBeginning(store, archive.origin().firstWindow(), needed, last);
    return archive;
  }

  private static void requireBeginning(Store store, long begins, long wanted, long last) {
    if (wanted < begins) {
      throw new IllegalArgumentException(
          "%s begins with window %s, and grows only at its end".formatted(store, begins));
    }
    if (last < begins) {
      throw new IllegalArgumentException(
          "the archive begins with window %s, which is after %s".formatted(begins, last));
    }
  }

  private long ownFrom(long wanted, Source source) throws IOException, InterruptedException {
    long first = source.first();
    if (wanted < first) {
      reporter.warn("This cluster has no events from before its first window, " + first + ".");
    }
    return Math.max(wanted, first);
  }

  private long everyMs(ClusterSettings settings) {
    long mostMs = Math.max(1, settings.retentionMs() / 4);
    long ms = every == null ? Math.min(USUAL_EVERY_MS, mostMs) : Durations.parseMs(every);
    if (ms <= 0 || ms > mostMs) {
      throw new IllegalArgumentException(
          "--every must be above zero, and at most a quarter of the cluster's retention");
    }
    return ms;
  }

  private List<Integer> groupsOf(int all) {
    Matcher numbers = PART.matcher(part);
    int index = numbers.matches() ? Integer.parseInt(numbers.group(1)) : 0;
    int parts = numbers.matches() ? Integer.parseInt(numbers.group(2)) : 0;
    if (index < 1 || index > parts || parts > all) {
      throw new IllegalArgumentException(
          "--part must be like 2/3, with no more parts than the " + all + " groups");
    }
    return IntStream.range(0, all).filter(group -> group % parts == index - 1).boxed().toList();
  }

  private static InetSocketAddress addressOf(String text) {
    Matcher parts = ADDRESS.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException("--metrics must be like 127.0.0.1:7480");
    }
    return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  private static String describe(Exporter.Progress now) {
    return String.format(
        Locale.ROOT, "Exported %,d events; %,d windows to go", now.events(), now.windowsBehind());
  }

  private final class Reporter implements Exporter.Listener {
    @Override
    public void listed(Manifest manifest) {
      for (Contents.Gap gap : manifest.contents().missing()) {
        warn(
            "GAP: group %s lacks windows %s to %s: %s"
                .formatted(manifest.contents().group(), gap.from(), gap.to(), gap.reason()));
      }
    }

    @Override
    public void failed(String what, Throwable failure) {
      warn("Trouble with " + what + ": " + failure);
    }

    void warn(String line) {
      spec.commandLine().getErr().println(TextTable.printable(line));
    }
  }
}
