package dev.magpie.server.engine.storage;

import static dev.magpie.server.FreePorts.freePort;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.bookie.Disk;
import dev.magpie.server.engine.storage.bookie.StorageFolder;
import dev.magpie.server.engine.storage.bookie.StorageNode;
import dev.magpie.server.engine.storage.bookie.StorageSettings;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real bookies in this process, with a link that can fail from each client to each of them. */
public final class StorageCluster implements AutoCloseable {
  public static final String ID = "test";

  /** A node's log store, and its own ways to everything else. */
  final class Client implements Directory, AutoCloseable {
    final FaultyDocuments documents =
        new FaultyDocuments(copyOfMetadata == null ? metadata.documents() : copyOfMetadata);
    final Map<String, Link> links = new HashMap<>();
    final LedgerLogStore store;
    private final SortedMap<String, Member> members = new TreeMap<>();
    // While it is set, this client hears of no change.
    volatile @Nullable Guidance stale;

    private Client(String id) throws IOException {
      for (Node node : nodes.values()) {
        Link link = new Link(node.port);
        links.put(node.id, link);
        members.put(
            node.id,
            new Member(
                node.id,
                node.machine,
                zones.get(node.id),
                Set.of(Role.STORAGE),
                "",
                "",
                link.address(),
                Availability.READY));
      }

      for (int i = 0; i < bystanders; i++) {
        members.put(
            "api-" + i,
            new Member("api-" + i, "z", null, Set.of(Role.API), "", "", "", Availability.READY));
      }
      store =
          LedgerLogStore.embedded(
              id, ID, this, documents, settings, node -> CompletableFuture.completedFuture(null));
    }

    Link to(String node) {
      return requireNonNull(links.get(node));
    }

    LogWriter takeOver(String log, long epoch) throws Exception {
      return StorageCluster.takeOver(store, log, epoch);
    }

    Manifest manifest(String log) {
      return store.manifests().readLatest(log).join().manifest();
    }

    @Override
    public ClusterView view() {
      SortedMap<String, Member> current = new TreeMap<>(members);
      current.replaceAll((id, member) -> changes.getOrDefault(id, same -> same).apply(member));
      current.keySet().removeAll(forgotten);
      return new ClusterView(
          current,
          current.keySet(),
          new TreeMap<String, Ownership>(),
          Objects.requireNonNullElse(stale, guidance));
    }

    @Override
    public CompletableFuture<Boolean> claim(String log, long epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> isCurrent(String log, long epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> announce(Availability availability, @Nullable Integer mostLogs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Guidance> amend(UnaryOperator<Guidance> change) {
      guidance = change.apply(guidance);
      return completedFuture(guidance);
    }

    @Override
    public CompletableFuture<Void> expel(String node) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() throws IOException {
      if (clients.remove(this)) {
        store.close();
        for (Link link : links.values()) {
          link.close();
        }
      }
    }
  }

  /** A storage node. */
  final class Node {
    final String id;
    int port = freePort();
    final String machine;
    Path disk;
    long maxStoredBytes = Long.MAX_VALUE;
    // The time that has passed while it stood still.
    volatile Duration skipped = Duration.ZERO;
    volatile LongSupplier nanoTime = System::nanoTime;
    private @Nullable Client client;
    private @Nullable StorageNode storage;

    private Node(String id, String machine) {
      this.id = id;
      this.machine = machine;
      this.disk = folder.resolve(id);
    }

    void start() throws IOException {
      client = StorageCluster.this.client(id);
      storage =
          StorageNode.start(
              client.store,
              new StorageFolder(
                  new StorageSettings(
                      disk,
                      "127.0.0.1",
                      port,
                      maxStoredBytes,
                      replaceAfter,
                      StorageEngine.DIRECT,
                      Set.of(),
                      () -> nanoTime.getAsLong() + skipped.toNanos())));
    }

    void stop() throws IOException {
      if (storage != null) {
        storage.close();
        requireNonNull(client).close();
        storage = null;
      }
    }

    StorageNode storage() {
      return requireNonNull(storage);
    }

    Client client() {
      return requireNonNull(client);
    }

    LedgerLogStore store() {
      return requireNonNull(client).store;
    }

    FaultyDocuments documents() {
      return requireNonNull(client).documents;
    }

    void awaitRepair() throws Exception {
      await(() -> storage().shortSegments() == 0, () -> id + ": " + storage().waitingFor());
    }

    void awaitListening() throws Exception {
      // In a crowd, a node is presumed to be up before it has answered.
      await(() -> storage().isRunning() && store().health().of(id).isUp());
    }

    void wipe() throws IOException {
      Disk.delete(disk);
    }

    /** For a stopped node: keeps its disk as it is now. */
    void snapshot() throws IOException {
      Disk.delete(folder.resolve(id + "-old"));
      LiveFolders.copy(disk, folder.resolve(id + "-old"));
    }

    boolean hasSnapshot() {
      return Files.exists(folder.resolve(id + "-old"));
    }

    void rollBack() throws IOException {
      wipe();
      LiveFolders.copy(folder.resolve(id + "-old"), disk);
    }

    List<Path> files(String ending) {
      return LiveFolders.walk(disk).stream()
          .filter(path -> path.toString().matches(".*" + ending))
          .toList();
    }
  }

  private final Path folder;
  final MetadataServer metadata;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final List<Node> replaced = new ArrayList<>();
  private final List<Client> clients = new CopyOnWriteArrayList<>();
  LogSettings settings = new LogSettings(3, LogSettings.SEGMENT_BYTES, log -> Duration.ofHours(1));
  final Map<String, String> zones = new HashMap<>();
  // By node, what it now says of itself, which every client hears at once.
  final Map<String, UnaryOperator<Member>> changes = new ConcurrentHashMap<>();
  // The nodes that are no members, as after the metadata has gone back to before they joined.
  final Set<String> forgotten = ConcurrentHashMap.newKeySet();
  volatile Guidance guidance = Guidance.NONE;
  // While it is set, new clients use this instead of the real metadata store.
  @Nullable Documents copyOfMetadata;
  // Members without storage.
  int bystanders;
  Duration replaceAfter = Duration.ofMinutes(5);

  StorageCluster(Path folder) throws Exception {
    this.folder = folder;
    this.metadata = new MetadataServer(folder.resolve("metadata"));
  }

  void segmentBytes(long bytes) {
    settings =
        new LogSettings(
            settings.copiesNow(),
            settings.allThreeNow(),
            bytes,
            settings.segmentAge(),
            settings.heir());
  }

  /** For the clients and nodes that start from now on. */
  void copies(IntSupplier copies, BooleanSupplier allThree) {
    settings =
        new LogSettings(
            copies, allThree, settings.segmentBytes(), settings.segmentAge(), settings.heir());
  }

  /** Adds nodes. Those whose names begin with the same letter share a machine. */
  void add(String... ids) {
    for (String id : ids) {
      nodes.put(id, new Node(id, id.substring(0, 1)));
    }
  }

  void start(String... ids) throws Exception {
    add(Stream.of(ids).filter(id -> !nodes.containsKey(id)).toArray(String[]::new));
    for (String id : ids) {
      node(id).start();
    }
    for (String id : ids) {
      node(id).awaitListening();
    }
  }

  void stop(String... ids) throws IOException {
    for (String id : ids) {
      node(id).stop();
    }
  }

  /**
   * Starts an empty machine under this id, and gives the old one. That runs on, cut off from the
   * other nodes and the metadata store, but within reach of the clients that exist by now.
   */
  Node replace(String id) throws Exception {
    Node old = node(id);
    old.documents().out = true;
    replaced.add(old);
    add(id);
    node(id).disk = folder.resolve(id + "-" + replaced.size());
    for (Node other : nodes.values()) {
      if (other.client != null) {
        other.client.to(id).reset(node(id).port);
      }
    }
    start(id);
    return old;
  }

  Node node(String id) {
    return requireNonNull(nodes.get(id));
  }

  Client client() throws IOException {
    return client("client");
  }

  @Override
  public void close() throws IOException {
    stop(nodes.keySet().toArray(String[]::new));
    for (Node node : replaced) {
      node.stop();
    }
    for (Client client : clients) {
      client.close();
    }
    metadata.close();
  }

  /** Tries until it works, as a node does. */
  static LogWriter takeOver(LogStore store, String log, long epoch) throws Exception {
    for (long began = System.nanoTime(); ; ) {
      try {
        return store.takeOver(log, epoch).get();
      } catch (ExecutionException e) {
        if (Futures.millisSince(began) > 60_000) {
          throw e;
        }
      }
    }
  }

  static void await(Callable<Boolean> condition) throws Exception {
    await(condition, () -> "a condition");
  }

  static void await(Callable<Boolean> condition, Supplier<String> what) throws Exception {
    for (long began = System.nanoTime(); !condition.call(); Thread.sleep(10)) {
      if (Futures.millisSince(began) > 60_000) {
        throw new AssertionError("waited a minute for " + what.get());
      }
    }
  }

  /** A client on that node's machine. */
  Client client(String id) throws IOException {
    Client client = new Client(id);
    clients.add(client);
    return client;
  }
}
