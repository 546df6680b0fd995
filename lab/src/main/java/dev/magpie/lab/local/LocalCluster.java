package dev.magpie.lab.local;

import dev.magpie.client.http.Keyring;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.config.VoterPlacement;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on this machine, each of which counts as a machine of its own. They outlive this
 * object and its JVM; see {@link TemporaryCluster} for ones that do not.
 *
 * <p>The nodes are the folders n1, n2, ... that hold a configuration. One that is lost is made
 * again from a sibling's. {@code cluster.json} is written for other programs, and read only for the
 * number of nodes.
 */
public final class LocalCluster {
  public static final int PORTS_PER_NODE = 6;
  public static final long READY_WITHIN_MS = 120_000;

  private static final String HOST = "127.0.0.1";
  private static final String SECRETS = "secrets";
  private static final int STATUS_SILENCE_MS = 3_000;
  private static final int POLL_MS = 100;

  interface Change {
    void run() throws IOException;
  }

  private record Listed(String id, URI url, @Nullable Long pid, String dataDir) {}

  private final Path dir;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private volatile List<String> moreJavaOptions = List.of();
  private volatile boolean sharesMemory = true;
  private boolean destroyed;

  private LocalCluster(Path dir) throws IOException {
    this.dir = dir.toRealPath();
    restoreLostConfigs();
    while (Files.exists(nextFolder().resolve(LocalNode.CONFIG))) {
      nodes.add(new LocalNode(this, nextFolder()));
    }
    if (isSecured()) {
      presentAdminToken();
    }
  }

  public static boolean existsIn(Path dir) {
    return !configuredIn(dir).isEmpty();
  }

  /** The numbers of the nodes that have their configuration, in order. */
  private static List<Integer> configuredIn(Path dir) {
    String[] names = dir.toFile().list();
    return Stream.of(names == null ? new String[0] : names)
        .filter(name -> name.matches("n[1-9]\\d{0,3}"))
        .filter(name -> Files.exists(dir.resolve(name).resolve(LocalNode.CONFIG)))
        .map(name -> Integer.valueOf(name.substring(1)))
        .sorted()
        .toList();
  }

  /** The first voter's ports tell how many nodes there were at first, and so every node's ports. */
  private void restoreLostConfigs() throws IOException {
    List<Integer> numbers = configuredIn(dir);
    if (numbers.isEmpty()) {
      return;
    }
    NodeConfig sibling =
        NodeConfig.read(dir.resolve("n" + numbers.get(0)).resolve(LocalNode.CONFIG));
    List<Endpoint> voters = sibling.voters();
    Ports first = voters.isEmpty() ? sibling.ports() : voters.get(0).ports();
    int firstNodes = first.peer() - first.client();
    if (!voters.equals(votersOf(first.client(), firstNodes, voters.size())) || voters.isEmpty()) {
      // It has been edited, so the ports cannot be known.
      if (numbers.get(numbers.size() - 1) != numbers.size()) {
        throw new IOException(
            "a node in "
                + dir
                + " has lost its "
                + LocalNode.CONFIG
                + "; write it again like a sibling's");
      }
      return;
    }
    int known = Math.max(listedNodes(), numbers.get(numbers.size() - 1));
    for (int i = 0; i < Math.max(firstNodes, known); i++) {
      if (!numbers.contains(i + 1)) {
        String id = "n" + (i + 1);
        Endpoint self =
            i < firstNodes
                ? endpoint(id, first.client() + i, firstNodes)
                : endpoint(id, first.client() + i * PORTS_PER_NODE, 1);
        Path folder = Files.createDirectories(dir.resolve(id));
        NodeConfig config = sibling.forSibling(self, folder.resolve("data"));
        write(
            folder.resolve(LocalNode.CONFIG),
            config.security() == null ? config : config.withSecurity(securityFilesOf(id)));
      }
    }
  }

  /** Nothing else tells of the node that was added last. */
  private int listedNodes() {
    try {
      return Json.MAPPER.readTree(dir.resolve("cluster.json").toFile()).path("nodes").size();
    } catch (IOException missingOrDamaged) {
      return 0;
    }
  }

  private static List<Endpoint> votersOf(int basePort, int nodes, int voters) {
    return IntStream.range(0, voters)
        .mapToObj(i -> endpoint("n" + (i + 1), basePort + i, nodes))
        .toList();
  }

  private static SecurityFiles securityFilesOf(String id) {
    return SecurityFiles.in(Path.of("..", SECRETS), id);
  }

  public static LocalCluster open(Path dir) throws IOException {
    if (!existsIn(dir)) {
      throw new IllegalArgumentException("there is no cluster in " + dir);
    }
    return new LocalCluster(dir);
  }

  /** With the default number of voters. */
  public static LocalCluster create(Path dir, int nodes, int basePort, ClusterSettings settings)
      throws IOException {
    return create(dir, nodes, VoterPlacement.countFor(nodes), basePort, settings);
  }

  /**
   * Writes the configurations and starts nothing. The nodes' URLs have consecutive ports, and their
   * other ports follow. The first nodes are the voters. Fewer than three nodes keep one copy each.
   */
  public static LocalCluster create(
      Path dir, int nodes, int seats, int basePort, ClusterSettings settings) throws IOException {
    if (nodes < 1 || existsIn(dir)) {
      throw new IllegalArgumentException(
          nodes < 1 ? "a cluster needs a node" : dir + " already holds a cluster");
    }
    if (seats > nodes || !VoterPlacement.allows(seats)) {
      throw new IllegalArgumentException(VoterPlacement.RULE + ", and as many nodes");
    }
    List<Endpoint> all =
        IntStream.range(0, nodes)
            .mapToObj(i -> endpoint("n" + (i + 1), basePort + i, nodes))
            .toList();
    for (int port = basePort; port < basePort + nodes * PORTS_PER_NODE; port++) {
      if (!PortRange.isFree(port)) {
        throw new IOException("port " + port + " is in use; choose another base port");
      }
    }
    List<Endpoint> voters = votersOf(basePort, nodes, seats);
    LocalCluster cluster = new LocalCluster(Files.createDirectories(dir));
    for (Endpoint self : all) {
      cluster.add(self, voters, nodes < 3 ? nodes : Copies.AUTO, settings);
    }
    return cluster;
  }

  /**
   * Configures one more node like the first, on the ports after the last, and does not start it.
   */
  public LocalNode addNode() throws IOException {
    NodeConfig first = nodes.get(0).config();
    int port = first.ports().client() + nodes.size() * PORTS_PER_NODE;
    LocalNode node =
        add(endpoint(nextId(), port, 1), first.voters(), first.copies(), first.settings());
    if (isSecured()) {
      secure();
    }
    return node;
  }

  /** Turns on TLS and tokens for the nodes that lack them, which must be down. */
  public void secure() throws IOException {
    Secrets secrets = secrets();
    for (LocalNode node : nodes) {
      NodeConfig config = node.config();
      if (config.security() == null) {
        secrets.certify(node.id(), List.of(config.self().host(), "localhost"));
        write(node.configFile(), config.withSecurity(securityFilesOf(node.id())));
      }
    }
    presentAdminToken();
  }

  public boolean isSecured() {
    return !nodes.isEmpty() && nodes.get(0).config().security() != null;
  }

  /** Makes them if there are none. */
  public Secrets secrets() throws IOException {
    return Secrets.open(dir.resolve(SECRETS));
  }

  private void presentAdminToken() throws IOException {
    Secrets secrets = secrets();
    urls()
        .forEach(
            url ->
                Keyring.put(url, new Credentials(secrets.ca(), null, secrets.token(Scope.ADMIN))));
  }

  public Path dir() {
    return dir;
  }

  public List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  public LocalNode node(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("there is no node " + id));
  }

  public List<URI> urls() {
    return nodes.stream().map(LocalNode::url).toList();
  }

  /**
   * JVM options for nodes started from now on, as an operator would give them to the launcher. They
   * overrule its heap and collector, and must have no spaces.
   */
  public void setJavaOptions(List<String> options) {
    moreJavaOptions = List.copyOf(options);
  }

  /** Nodes started from now on get the launcher's heap and compiler, however small the machine. */
  public void useLauncherDefaults() {
    moreJavaOptions = List.of();
    sharesMemory = false;
  }

  /**
   * Starts the nodes that are down, and returns when every node that is not paused says that the
   * cluster is serving, as it also does while its storage is full. Otherwise throws, with the
   * nodes' own reasons, and leaves them running.
   */
  public void start() throws IOException, InterruptedException {
    start(reason -> {});
  }

  /** The same, and tells again and again of one thing that it waits for. */
  public void start(Consumer<String> progress) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(READY_WITHIN_MS);
    Set<LocalNode> launched = new HashSet<>();
    while (true) {
      // Looked at each time: a node that was killed just before this call takes a moment to go.
      for (LocalNode node : nodes) {
        if (!node.isRunning()) {
          if (!launched.add(node)) {
            writeListing();
            throw new IOException(
                node.id() + " exited. The end of " + node.logFile() + ":\n" + node.logTail(20));
          }
          node.start();
        }
      }
      List<String> reasons = reasonsToWait();
      if (reasons.isEmpty()) {
        writeListing();
        return;
      }
      progress.accept(reasons.get(0));
      if (System.nanoTime() > deadline) {
        throw new IOException(
            "the cluster in " + dir + " is not ready:\n  " + String.join("\n  ", reasons));
      }
      Thread.sleep(POLL_MS);
    }
  }

  /** Shuts all nodes down and keeps their data. Returns the ids of those that had to be killed. */
  public List<String> stop() throws IOException, InterruptedException {
    List<LocalNode> all = new ArrayList<>(nodes);
    for (Path folder : LocalNode.runningIn(dir)) {
      if (nodes.stream().noneMatch(node -> folder.endsWith(node.id()))) {
        all.add(new LocalNode(this, folder));
      }
    }
    for (LocalNode node : all) {
      node.askToStop();
    }
    List<String> killed = new ArrayList<>();
    for (LocalNode node : all) {
      if (!node.awaitStop()) {
        killed.add(node.id());
      }
    }
    return killed;
  }

  /** Kills all nodes at the same moment. */
  public void kill() throws IOException, InterruptedException {
    nodes.forEach(LocalNode::sendKill);
    for (LocalNode node : nodes) {
      node.kill();
    }
  }

  /**
   * Copies each node's log into a folder, with a dump of its threads. Call it just before the end.
   */
  public void keepLogsIn(Path folder) throws IOException, InterruptedException {
    Files.createDirectories(folder);
    for (LocalNode node : nodes) {
      if (Files.exists(node.logFile())) {
        Files.copy(
            node.logFile(),
            folder.resolve(node.id() + ".log"),
            StandardCopyOption.REPLACE_EXISTING);
        // The signal ends a JVM that has only just been started.
        node.onOwnExit(status -> {});
        Files.writeString(folder.resolve(node.id() + ".threads"), node.dumpThreads());
      }
    }
  }

  /** Kills all nodes and deletes the folder. No node can be started afterwards. */
  void destroy() throws IOException, InterruptedException {
    synchronized (this) {
      destroyed = true;
    }
    kill();
    Folders.delete(dir);
  }

  synchronized void change(Change change) throws IOException {
    if (destroyed) {
      throw new IOException("the cluster was shut down");
    }
    change.run();
    writeListing();
  }

  synchronized void writeListing() throws IOException {
    if (destroyed) {
      return;
    }
    List<Listed> listed = new ArrayList<>();
    for (LocalNode node : nodes) {
      NodeConfig config = node.config();
      Long pid = node.process().map(ProcessHandle::pid).orElse(null);
      listed.add(new Listed(node.id(), URI.create(config.url()), pid, config.dataDir().toString()));
    }
    String json =
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(Map.of("nodes", listed));
    Folders.replace(dir.resolve("cluster.json"), json + "\n");
  }

  List<String> javaOptions() {
    List<String> options = new ArrayList<>(List.of(Processes.coreShare(nodes.size())));
    if (sharesMemory) {
      Processes.heapShare(nodes.size()).ifPresent(options::add);
    }
    options.addAll(moreJavaOptions);
    return options;
  }

  private List<String> reasonsToWait() {
    List<LocalNode> awake = nodes.stream().filter(node -> !node.isPaused()).toList();
    List<String> reasons = new ArrayList<>(awake.isEmpty() ? List.of("all are paused") : List.of());
    for (LocalNode node : awake) {
      try {
        ClusterStatus status = new NodeApi(node.url(), STATUS_SILENCE_MS).status();
        if (!status.serving()) {
          reasons.add(node.id() + " waits for: " + String.join("; ", status.waitingFor()));
        }
      } catch (IOException | Refusal e) {
        reasons.add(node.id() + ": " + e.getMessage());
      }
    }
    return reasons;
  }

  private LocalNode add(Endpoint self, List<Endpoint> voters, int copies, ClusterSettings settings)
      throws IOException {
    Path folder = nextFolder();
    write(
        Files.createDirectories(folder).resolve(LocalNode.CONFIG),
        NodeConfig.local(self, folder.resolve("data"), voters, copies, settings));
    LocalNode node = new LocalNode(this, folder);
    nodes.add(node);
    return node;
  }

  private static void write(Path file, NodeConfig config) throws IOException {
    String toml = config.toToml();
    if (config.dataDir().equals(file.resolveSibling("data"))) {
      // Relative, so that a copy of the cluster's folder does not write into the original.
      toml = toml.replaceFirst("(?m)^data_dir = .*$", "data_dir = \"data\"");
    }
    Folders.replaceDurably(file, toml);
  }

  private static Endpoint endpoint(String id, int port, int step) {
    return new Endpoint(
        id,
        HOST,
        new Ports(
            port, port + step, port + 2 * step, port + 3 * step, port + 4 * step, port + 5 * step));
  }

  private String nextId() {
    return "n" + (nodes.size() + 1);
  }

  private Path nextFolder() {
    return dir.resolve(nextId());
  }
}
