package dev.magpie.server.node;

import dev.magpie.protocol.Durations;
import dev.magpie.server.Context;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.Copies.Choice;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.DiskCalls;
import dev.magpie.server.engine.metadata.Metadata;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.LogSettings;
import dev.magpie.server.engine.storage.bookie.StorageFolder;
import dev.magpie.server.engine.storage.bookie.StorageNode;
import dev.magpie.server.engine.storage.bookie.StorageSettings;
import dev.magpie.server.engine.storage.fleet.BookieConnections.Gate;
import dev.magpie.server.failover.placement.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The logs as this node reaches them, and its own share of their copies if it holds one. */
record Storage(LedgerLogStore logs, @Nullable StorageNode copies) implements AutoCloseable {
  private static final long MIN_SEGMENT_AGE_MS = 2000;
  private static final long MAX_SEGMENT_AGE_MS = Durations.parseMs("1h");
  private static final Set<String> LOGS_OF_RESULTS =
      Stream.concat(Stream.of(Context.RESULTS_LOG), Context.SIDE_LOGS.stream())
          .collect(Collectors.toUnmodifiableSet());

  static StorageFolder folderOf(NodeConfig config) {
    return new StorageFolder(
        new StorageSettings(
            config.dataDir().resolve("storage"),
            config.listen(),
            config.ports().storage(),
            config.maxStoredBytes(),
            Duration.ofMillis(config.replaceAfterMs()),
            config.engine(),
            LOGS_OF_RESULTS,
            System::nanoTime));
  }

  static Storage open(NodeConfig config, Metadata metadata, StorageFolder folder, Gate gate)
      throws IOException {
    List<String> names = Context.logsOf(config.settings().layout());
    Supplier<Choice> choice = choiceIn(metadata, config.copies());
    LogSettings settings =
        new LogSettings(
            () -> choice.get().copies(),
            () -> choice.get().allThree(),
            LogSettings.SEGMENT_BYTES,
            log -> segmentAge(config, log),
            log ->
                Placement.nextOwnerOf(log, metadata.directory().view(), names, metadata.format()));
    LedgerLogStore logs =
        LedgerLogStore.embedded(
            config.id(),
            metadata.clusterId(),
            metadata.directory(),
            metadata.documents(),
            settings,
            gate);
    return new Storage(logs, config.has(Role.STORAGE) ? StorageNode.start(logs, folder) : null);
  }

  /** Every writer asks at every tick, and a crowd is long to go through. */
  private static Supplier<Choice> choiceIn(Metadata metadata, int setting) {
    record Known(ClusterView view, Choice choice) {}
    AtomicReference<@Nullable Known> last = new AtomicReference<>();
    return () -> {
      ClusterView view = metadata.directory().view();
      Known known = last.get();
      if (known == null || !known.view().equals(view)) {
        known = new Known(view, Copies.in(view, setting));
        last.set(known);
      }
      return known.choice();
    };
  }

  /** Logs are trimmed by whole segments, so this is how long data may outlive its retention. */
  private static Duration segmentAge(NodeConfig config, String log) {
    if (log.equals(Context.HISTORY_LOG) || log.equals(Context.chunksLogOf(Context.HISTORY_LOG))) {
      // It gets an entry an hour, and keeps them for over a year.
      return Duration.ofDays(1);
    }
    long retentionMs =
        LOGS_OF_RESULTS.contains(log)
            ? config.resultsRetentionMs()
            : config.settings().retentionMs();
    return Duration.ofMillis(
        Math.max(MIN_SEGMENT_AGE_MS, Math.min(MAX_SEGMENT_AGE_MS, retentionMs / 4)));
  }

  /** Also true on a node that holds no copies. */
  boolean isRunning() {
    return copies == null || copies.isRunning();
  }

  long storedBytes() {
    return copies == null ? 0 : copies.storedBytes();
  }

  int shortSegments() {
    return copies == null ? 0 : copies.shortSegments();
  }

  /** At least 1 while a disk hangs, since repair then checks nothing. */
  int underReplicatedSegments() {
    int known = copies == null ? 0 : copies.underReplicatedSegments();
    return DiskCalls.overdue().isEmpty() ? known : Math.max(1, known);
  }

  List<String> waitingFor() {
    List<String> reasons = new ArrayList<>(logs.waitingFor());
    reasons.addAll(DiskCalls.overdue());
    if (copies != null) {
      reasons.addAll(copies.waitingFor());
    }
    return reasons;
  }

  @Override
  public void close() {
    if (copies != null) {
      copies.close();
    }
    logs.close();
  }
}
