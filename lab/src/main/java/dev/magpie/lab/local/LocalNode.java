package dev.magpie.lab.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.load.WallClock;
import dev.magpie.server.config.FirstMembers;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.node.Node;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}: a folder with its configuration, log and data, and at most
 * one process. The process is known by an argument that names the folder, and never by a stored
 * number, which another program may have got since.
 */
public final class LocalNode {
  static final String CONFIG = "node.toml";
  private static final String MARKER = "-Dmagpie.local=";
  private static final String MAIN_CLASS = "dev.magpie.cli.Magpie";
  private static final long EXIT_MS = 30_000;
  private static final long PORT_RELEASE_MS = 3_000;
  private static final long DUMP_MS = 5_000;
  private static final String END_OF_DUMP = "JNI global refs";
  private static final long QUOTA_PERIOD_MS = 100;
  private static final int POLL_MS = 10;
  private static final int KILLED_STATUS = 128 + 9;

  private enum Order {
    RUN,
    STOP,
    DIE
  }

  private final LocalCluster cluster;
  private final Path folder;
  private volatile @Nullable ProcessHandle process;
  private volatile long logStart;
  // Each process has its own, since the news of its exit may come after the next has started.
  private volatile AtomicReference<Order> order = new AtomicReference<>(Order.RUN);
  private volatile IntConsumer ownExits = status -> {};
  private volatile List<String> wrapper = List.of();
  private volatile Map<String, String> environment = Map.of();
  private volatile List<String> program = List.of(MAIN_CLASS, "node", "--config");

  LocalNode(LocalCluster cluster, Path folder) {
    this.cluster = cluster;
    this.folder = folder;
    Map<String, ProcessHandle> running = Processes.byArgumentAfter(MARKER);
    // A process still works in its folder after that was moved, though its argument has the old
    // name.
    process =
        running.values().stream()
            .filter(node -> Processes.worksIn(node, folder))
            .findAny()
            .orElse(running.get(folder.toString()));
  }

  /** The folders in this one whose nodes run, even if those folders have been deleted since. */
  static List<Path> runningIn(Path dir) {
    return Processes.byArgumentAfter(MARKER).keySet().stream()
        .map(Path::of)
        .filter(folder -> dir.equals(folder.getParent()))
        .toList();
  }

  public String id() {
    return folder.getFileName().toString();
  }

  /** It may be edited while the node is down. */
  public Path configFile() {
    return folder.resolve(CONFIG);
  }

  public NodeConfig config() {
    try {
      return NodeConfig.read(configFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public URI url() {
    return URI.create(config().url());
  }

  public NodeApi api() {
    return new NodeApi(url());
  }

  public Path dataDir() {
    return config().dataDir();
  }

  public Path logFile() {
    return folder.resolve("node.log");
  }

  /** Empty while the node is down. A paused node has its process. */
  public Optional<ProcessHandle> process() {
    return Optional.ofNullable(process).filter(Processes::isRunning);
  }

  public boolean isRunning() {
    return process().isPresent();
  }

  /** Also true for a process that was started by hand. */
  public boolean isDataInUse() throws IOException {
    try (FileChannel lock =
        FileChannel.open(dataDir().resolve(Node.LOCK_FILE), StandardOpenOption.WRITE)) {
      return lock.tryLock() == null;
    } catch (NoSuchFileException neverStarted) {
      return false;
    }
  }

  public boolean isPaused() {
    return process().filter(Processes::isPaused).isPresent();
  }

  /**
   * Changes how this object starts the node.
   *
   * @param command replaces itself with the launcher, whose command line follows it
   * @param javaArguments more options, and a main class, to which the configuration's path is added
   */
  public void launchWith(List<String> command, List<String> javaArguments) {
    wrapper = List.copyOf(command);
    program = List.copyOf(javaArguments);
  }

  /** More environment variables for the processes that this object starts from now on. */
  public void setEnvironment(Map<String, String> variables) {
    environment = Map.copyOf(variables);
  }

  /** Tells the exit status of each process that this object started, and did not end. */
  public void onOwnExit(IntConsumer listener) {
    ownExits = listener;
  }

  /** Starts the process if there is none, and does not wait for it to be ready. */
  public void start() throws IOException, InterruptedException {
    if (isRunning()) {
      return;
    }
    awaitFreePorts();
    cluster.change(this::launch);
  }

  /** Asks the node to shut down and waits for that. Kills it, and returns false, if it does not. */
  public boolean stop() throws IOException, InterruptedException {
    askToStop();
    return awaitStop();
  }

  /** Ends the process at once, as a crash would, and waits until it is gone. */
  public void kill() throws IOException, InterruptedException {
    sendKill();
    if (!awaitExit()) {
      throw new IOException(id() + " still runs after SIGKILL");
    }
    cluster.writeListing();
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  /** Returns only once the process stands still or is gone, so that its files do not change. */
  public void pauseAndWait() throws IOException, InterruptedException {
    pause();
    while (isRunning() && !isPaused()) {
      Thread.sleep(1);
    }
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /**
   * Lets the node run for only this share of each tenth of a second, as a CPU quota does. Returns
   * at that time of day, with the node running.
   */
  public void throttle(double share, long untilMs) throws IOException, InterruptedException {
    try {
      for (long fromMs = System.currentTimeMillis(); fromMs < untilMs; fromMs += QUOTA_PERIOD_MS) {
        WallClock.sleepUntil(fromMs);
        pause();
        WallClock.sleepUntil(fromMs + Math.round((1 - share) * QUOTA_PERIOD_MS));
        resume();
      }
    } finally {
      resume();
    }
  }

  /** Deletes all the state of a node that is down. */
  public void wipe() throws IOException {
    if (isRunning()) {
      throw new IllegalStateException(id() + " is running");
    }
    Folders.delete(dataDir());
  }

  /** The last lines that the node wrote since this object last started it. */
  public String logTail(int lines) throws IOException {
    if (!Files.exists(logFile())) {
      return "";
    }
    try (InputStream in = Files.newInputStream(logFile())) {
      in.skipNBytes(Math.max(logStart, Files.size(logFile()) - (1 << 16)));
      List<String> all = new String(in.readAllBytes(), UTF_8).lines().toList();
      return String.join("\n", all.subList(Math.max(0, all.size() - lines), all.size()));
    }
  }

  /** What the JVM adds to the log when asked for its threads. Empty if it is down or paused. */
  String dumpThreads() throws IOException, InterruptedException {
    if (!isRunning() || isPaused()) {
      return "";
    }
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(DUMP_MS);
    try (InputStream log = Files.newInputStream(logFile())) {
      log.skipNBytes(Files.size(logFile()));
      signal("QUIT");
      StringBuilder dump = new StringBuilder();
      while (dump.indexOf(END_OF_DUMP) < 0 && isRunning() && System.nanoTime() < deadline) {
        Thread.sleep(POLL_MS);
        dump.append(new String(log.readAllBytes(), UTF_8));
      }
      return dump.toString();
    }
  }

  void sendKill() {
    give(Order.DIE).ifPresent(ProcessHandle::destroyForcibly);
  }

  void askToStop() throws IOException, InterruptedException {
    give(Order.STOP).ifPresent(ProcessHandle::destroy);
    resume();
  }

  boolean awaitStop() throws IOException, InterruptedException {
    boolean clean = awaitExit();
    kill();
    return clean;
  }

  /** Notes the first order to end the process, and returns the process if it still runs. */
  private Optional<ProcessHandle> give(Order toEnd) {
    Optional<ProcessHandle> running = process();
    running.ifPresent(unused -> order.compareAndSet(Order.RUN, toEnd));
    return running;
  }

  /** Only now, since the configurations may have been edited since they were made. */
  private void listFirstMembers() throws IOException {
    List<NodeConfig> all = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      try {
        all.add(node.config());
      } catch (IllegalArgumentException reportedByThatNode) {
        return;
      }
    }
    FirstMembers.writeBeside(configFile(), all);
  }

  private void launch() throws IOException {
    if (Files.notExists(logFile())) {
      listFirstMembers();
    }
    // Native libraries are unpacked here, and a killed JVM does not remove them.
    Path temporary = folder.resolve("tmp");
    Folders.delete(temporary);
    Files.createDirectory(temporary);
    List<String> arguments = new ArrayList<>(List.of(marker(), "-Djava.io.tmpdir=" + temporary));
    arguments.addAll(program);
    arguments.add(configFile().toString());
    ProcessBuilder java = Processes.detachedNode(configFile(), cluster.javaOptions(), arguments);
    java.command().addAll(0, wrapper);
    java.environment().putAll(environment);
    // Its log is read by people, though it is a file.
    java.environment().putIfAbsent("MAGPIE_LOG_FORMAT", "text");
    logStart = logFile().toFile().length();
    Process started =
        java.directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile().toFile()))
            .start();
    AtomicReference<Order> given = new AtomicReference<>(Order.RUN);
    order = given;
    process = started.toHandle();
    started
        .onExit()
        .thenRun(
            () -> {
              int status = started.exitValue();
              // A kill may come too late for a process that was already on its way out.
              if (given.get() == Order.RUN
                  || (given.get() == Order.DIE && status != KILLED_STATUS)) {
                ownExits.accept(status);
              }
            });
  }

  /** A process that was killed a moment ago may still hold them. */
  private void awaitFreePorts() throws IOException, InterruptedException {
    NodeConfig config = config();
    Ports ports = config.ports();
    List<Integer> needed = new ArrayList<>(List.of(ports.client(), ports.peer()));
    if (config.has(Role.STORAGE)) {
      needed.add(ports.storage());
    }
    if (config.has(Role.VOTER)) {
      needed.addAll(List.of(ports.metadata(), ports.quorum(), ports.election()));
    }
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PORT_RELEASE_MS);
    for (int port : needed) {
      while (!PortRange.isFree(port)) {
        if (System.nanoTime() > deadline) {
          throw new IOException(id() + " needs port " + port + ", which is in use");
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  private boolean awaitExit() throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(EXIT_MS);
    while (isRunning() && System.nanoTime() < deadline) {
      Thread.sleep(POLL_MS);
    }
    return !isRunning();
  }

  private void signal(String name) throws IOException, InterruptedException {
    Optional<ProcessHandle> running = process();
    if (running.isPresent()) {
      Processes.signal(running.get(), name);
    }
  }

  private String marker() {
    return MARKER + folder;
  }
}
