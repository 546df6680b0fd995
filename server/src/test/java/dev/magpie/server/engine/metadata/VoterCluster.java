package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Real voters, named v0, v1 and so on, and a record of every write that they have committed. A node
 * joins only when it is told to, so that a test knows when writes are made.
 */
final class VoterCluster implements AutoCloseable {
  static final class Node implements AutoCloseable {
    final NodeConfig config;
    final NettyPeers peers;
    final SeatKeeper seatKeeper;
    private final EventLoops loops = new EventLoops();
    private @Nullable Metadata metadata;

    private Node(NodeConfig config) throws IOException {
      this(config, UnaryOperator.identity());
    }

    private Node(NodeConfig config, UnaryOperator<Peers> network) throws IOException {
      this.config = config;
      peers =
          new NettyPeers(
              loops,
              new InetSocketAddress(config.listen(), config.ports().peer()),
              config.self().peerAddress());
      seatKeeper =
          new SeatKeeper(config, network.apply(peers), new Seating(config), RunningTime::nowMs);
    }

    Metadata join() throws Exception {
      if (metadata == null) {
        metadata =
            Metadata.join(config, peers, seatKeeper::servers, seatKeeper.seating()::seats, () -> 0);
        seatKeeper.joined(metadata);
      }
      return metadata;
    }

    CompletableFuture<SeatKeeper.Voters> askToReplace(String leaver) {
      return peers.ask(
          config.self().peerAddress(), new SeatKeeper.TakeSeat(leaver, config.id()), 20_000);
    }

    boolean hasSeat() {
      return seatKeeper.seating().isVoter(config.id());
    }

    String waitingFor() {
      return String.join("; ", seatKeeper.waitingFor());
    }

    boolean serves() {
      return hasSeat() && waitingFor().isEmpty();
    }

    @Override
    public void close() {
      Optional.ofNullable(metadata).ifPresent(Metadata::close);
      seatKeeper.close();
      peers.close();
      loops.close();
    }
  }

  /** Answers, but does not reach the addresses that are cut off. */
  private record OneWay(Peers real, Predicate<String> isCutOff) implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      return isCutOff.test(address)
          ? CompletableFuture.failedFuture(new NoAnswer(address, "cut off"))
          : real.ask(address, request, timeoutMs);
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      real.serve(type, handler);
    }
  }

  private record Without(Peers real, String name) implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      return real.ask(address, request, timeoutMs);
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      if (!type.getAnnotation(Peers.Named.class).value().equals(name)) {
        real.serve(type, handler);
      }
    }
  }

  /** Neither asks nor answers while it is frozen. */
  private record Freezing(Peers real, BooleanSupplier isFrozen) implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      return new OneWay(real, any -> isFrozen.getAsBoolean()).ask(address, request, timeoutMs);
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
      real.serve(
          type,
          request -> isFrozen.getAsBoolean() ? new CompletableFuture<>() : handler.apply(request));
    }
  }

  private interface Visit {
    void with(ZooKeeper client) throws KeeperException, InterruptedException;
  }

  final Rig rig;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final Map<String, String> folders = new HashMap<>();
  private final Map<String, Node> running = new TreeMap<>();
  private final List<String> committed = new ArrayList<>();
  private int attempts;
  private int copies;

  /** The {@code storage.copies} of nodes that are started from now on. */
  int storageCopies = 3;

  VoterCluster(Path dir, int voters) {
    rig = new Rig(dir, voters);
    rig.voters.forEach(voter -> endpoints.put(voter.id(), voter));
  }

  /** Returns with all founders serving, and their data folders marked as this cluster's. */
  VoterCluster found() throws Exception {
    start(rig.voters.stream().map(Endpoint::id).toArray(String[]::new));
    for (Node founder : running.values()) {
      founder.join();
    }
    awaitServing(running.keySet().toArray(String[]::new));
    return this;
  }

  Endpoint endpoint(String id) {
    return endpoints.computeIfAbsent(id, Rig::endpoint);
  }

  Node node(String id) {
    return requireNonNull(running.get(id));
  }

  Path dataDir(String id) {
    return rig.dir.resolve(folders.getOrDefault(id, id));
  }

  private NodeConfig config(String id) {
    List<Endpoint> founders = rig.voters.stream().map(founder -> endpoint(founder.id())).toList();
    return NodeConfig.local(endpoint(id), dataDir(id), founders, storageCopies, Rig.SETTINGS);
  }

  /** The note that a node makes beside its data folder when its seat passes on. */
  Path retirement(String id) {
    return Path.of(dataDir(id) + ".retired");
  }

  void start(String... ids) throws IOException {
    for (String id : ids) {
      if (!running.containsKey(id)) {
        running.put(id, new Node(config(id)));
      }
    }
  }

  /** Starts a voter that is proven and answers, but cannot catch up. */
  void startCutOff(String id) throws Exception {
    startOneWay(id);
    overrule(id);
  }

  /** Starts a voter that answers, but reaches nobody. */
  void startOneWay(String id) throws Exception {
    running.put(id, new Node(config(id), real -> new OneWay(real, any -> true)));
    await("it is up", () -> VoterRequests.hasDatabase(endpoint(id), node(id).peers).get());
  }

  /** Starts a node that exchanges no messages with other nodes while the condition holds. */
  Node startFreezing(String id, BooleanSupplier isFrozen) throws IOException {
    running.put(id, new Node(config(id), real -> new Freezing(real, isFrozen)));
    return node(id);
  }

  /** Gives the id to a new machine with an empty disk. The caller must close the old process. */
  Node disown(String id) {
    endpoints.put(id, Rig.endpoint(id));
    folders.put(id, id + "-twin-" + ++copies);
    return requireNonNull(running.remove(id));
  }

  /** Configurations made from now on have another name for that node's host. */
  void rename(String id) {
    endpoints.put(id, new Endpoint(id, "localhost", endpoint(id).ports()));
  }

  /** Configurations made from now on have that node at the other's address. */
  void moveTo(String id, Endpoint other) {
    endpoints.put(id, new Endpoint(id, other.host(), other.ports()));
  }

  /** Starts a node whose configuration lists these voters. */
  Node startListing(String id, String... voters) throws IOException {
    return start(configListing(id, voters));
  }

  Node start(NodeConfig config) throws IOException {
    running.put(config.id(), new Node(config));
    return node(config.id());
  }

  /** Starts a voter that serves no request of that name, like an earlier release. */
  void startWithout(String request, NodeConfig config) throws IOException {
    running.put(config.id(), new Node(config, real -> new Without(real, request)));
  }

  /** Starts a voter that reaches none of the other's ports. */
  void startCutFrom(String id, String other) throws IOException {
    Ports ports = endpoint(other).ports();
    NodeConfig config = withOtherPorts(id, ports.quorum(), ports.election());
    String cut = endpoint(other).peerAddress();
    running.put(id, new Node(config, real -> new OneWay(real, cut::equals)));
  }

  /** That node's configuration, with unused ports in place of these. */
  NodeConfig withOtherPorts(String id, int... ports) {
    String toml = config(id).toToml();
    for (int port : ports) {
      toml = toml.replace("_port = " + port, "_port = " + Rig.port());
    }
    return NodeConfig.parse(toml, rig.dir);
  }

  NodeConfig configListing(String id, String... voters) {
    List<Endpoint> listed = Stream.of(voters).map(this::endpoint).toList();
    return NodeConfig.local(endpoint(id), dataDir(id), listed, storageCopies, Rig.SETTINGS);
  }

  void stop(String... ids) {
    for (String id : ids) {
      Optional.ofNullable(running.remove(id)).ifPresent(Node::close);
    }
  }

  /** Stops a node but not its session, which the caller must close. */
  Metadata crash(String id) throws Exception {
    Metadata session = node(id).join();
    node(id).metadata = null;
    stop(id);
    return session;
  }

  void stopAll() {
    stop(running.keySet().toArray(String[]::new));
  }

  /** Stops all, and returns once these serve in a new epoch. */
  void restart(String... ids) throws Exception {
    stopAll();
    start(ids);
    awaitServing(ids);
  }

  void awaitServing(String... ids) throws Exception {
    awaitOrExplain("all serve", () -> Stream.of(ids).map(this::node).allMatch(Node::serves));
  }

  String leader() throws Exception {
    await("one leads", () -> running.values().stream().anyMatch(node -> node.seatKeeper.leads()));
    return running.keySet().stream()
        .filter(id -> node(id).seatKeeper.leads())
        .findAny()
        .orElseThrow();
  }

  /** Returns once that voter gives this reason, and fails if it serves instead. */
  void awaitWaiting(String id, String reason) throws Exception {
    assertThat(servesUnless(id, reason)).as(id + " serves").isFalse();
  }

  /** Returns once that voter serves or gives this reason, and says whether it serves. */
  boolean servesUnless(String id, String reason) throws Exception {
    awaitOrExplain(
        id + " says: " + reason, () -> node(id).waitingFor().contains(reason) || node(id).serves());
    return node(id).serves();
  }

  /** Returns once these running voters trust their disks. */
  void overrule(String... ids) throws Exception {
    List<Endpoint> voters = Stream.of(ids).map(this::endpoint).toList();
    await(
        "they trust their disks",
        () -> VoterRequests.overrule(voters, node(ids[0]).peers).get().size() == ids.length);
  }

  /** For a test that takes the others back to before an epoch in which that voter has seen them. */
  void forgetAttendance(String id) throws IOException {
    for (Path file : files(id, "attendance")) {
      Files.delete(file);
    }
  }

  void handOver(String leaver, String heir) throws Exception {
    start(heir);
    node(heir).join();
    awaitOrExplain(
        heir + " has replaced " + leaver,
        () ->
            node(heir)
                .askToReplace(leaver)
                .handle((now, no) -> no == null && now.caughtUp())
                .get());
  }

  /** Returns once that node's disk says that the heir has a seat. */
  void awaitNoted(String id, String heir) throws Exception {
    Path seats = dataDir(id).resolve("voters");
    await(
        id + " has noted the seat of " + heir,
        () ->
            Files.exists(seats) && Files.readString(seats, ISO_8859_1).contains('"' + heir + '"'));
  }

  /** Returns once that founder's disk says that both others have been in its present epoch. */
  void awaitAttendance(String id) throws Exception {
    awaitAttendance(id, "voter", 2);
  }

  void awaitAttendance(String id, String databaseFolder, int others) throws Exception {
    Path database = dataDir(id).resolve(databaseFolder);
    String epoch =
        "\"epoch\":" + Files.readString(database.resolve("version-2/currentEpoch")).strip() + "}";
    Path attendance = database.resolve("attendance");
    await(
        id + " has noted the others",
        () ->
            Files.exists(attendance)
                && Files.readString(attendance, ISO_8859_1).split(Pattern.quote(epoch)).length
                    == others + 1);
  }

  /** Makes some writes through that voter, and notes them as committed. */
  void write(String through, int writes) throws Exception {
    int total = committed.size() + writes;
    visit(
        through,
        client -> {
          while (committed.size() < total) {
            String name = "write-" + ++attempts;
            client.create(
                "/" + name, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
            committed.add(name);
          }
        });
  }

  /** Makes a write that the real cluster need not keep. */
  void writeInACopy(String through) throws Exception {
    write(through, 1);
    committed.remove(committed.size() - 1);
  }

  /** For a fault beyond the guarantees, which may lose so many of the latest writes. */
  void allowLossOfLast(int writes) {
    committed.subList(committed.size() - writes, committed.size()).clear();
  }

  /** Notes one more write as committed, if that process takes it. */
  void tryToWrite(Node through) throws IOException, InterruptedException {
    String name = "write-" + ++attempts;
    String address = "127.0.0.1:" + through.config.ports().metadata();
    try (ZooKeeper client = new ZooKeeper(address, 4000, event -> {})) {
      client.create("/" + name, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      committed.add(name);
    } catch (KeeperException refused) {
      // It may refuse.
    }
  }

  /** Each of these must come to serve, and its own copy must then hold every committed write. */
  void assertNothingLost(String... ids) throws Exception {
    awaitServing(ids);
    for (String id : ids) {
      visit(
          id,
          client -> {
            List<String> lost = new ArrayList<>(committed);
            lost.removeAll(client.getChildren("/", false));
            assertThat(lost.size()).as("committed writes that %s lacks", id).isZero();
          });
    }
  }

  /** From now on the writes of that copy of this cluster must not be lost here either. */
  void expectWritesOf(VoterCluster copy) {
    committed.addAll(copy.committed);
  }

  Path backUp(String id) throws IOException {
    Path copy = rig.dir.resolve("copy-" + ++copies);
    Rig.copy(Files.createDirectories(dataDir(id)), copy);
    return copy;
  }

  /** The node's files whose names begin so, in the order of their names. */
  List<Path> files(String id, String prefix) {
    return LiveFolders.walk(dataDir(id)).stream()
        .filter(
            file -> Files.isRegularFile(file) && file.getFileName().toString().startsWith(prefix))
        .sorted(Comparator.comparing(Path::toString))
        .toList();
  }

  @Override
  public void close() throws Exception {
    stopAll();
    rig.close();
  }

  /** Leaves the metadata as if this entry had not been made yet. */
  void forget(String voter, String path) throws Exception {
    visit(voter, client -> client.delete(path, -1));
  }

  /** A new session is a write, so the visitor sees all that was committed before. */
  private void visit(String id, Visit visit) throws Exception {
    awaitOrExplain(
        id + " answers a client",
        () -> {
          if (!node(id).serves()) {
            return false;
          }
          String address = "127.0.0.1:" + endpoint(id).ports().metadata();
          try (ZooKeeper client = new ZooKeeper(address, 10_000, event -> {})) {
            WriteAccess.claim(client);
            visit.with(client);
            return true;
          } catch (KeeperException interrupted) {
            return false;
          }
        });
  }

  private void awaitOrExplain(String what, Callable<Boolean> condition) throws Exception {
    try {
      await(what, condition);
    } catch (AssertionError failed) {
      throw new AssertionError(
          failed.getMessage() + " " + running.values().stream().map(Node::waitingFor).toList(),
          failed);
    }
  }
}
