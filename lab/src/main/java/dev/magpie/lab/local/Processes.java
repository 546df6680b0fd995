package dev.magpie.lab.local;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.magpie.server.config.Environment;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a local cluster needs of the operating system. */
final class Processes {
  private static final long MIN_HEAP_MB = 512;
  // A machine that cannot give each node this much gets smaller heaps than the launcher's.
  private static final long ROOMY_HEAP_MB = 2048;

  private Processes() {}

  /**
   * A JVM with this one's class path. It runs in a session of its own, where signals to this
   * terminal or process group do not reach it, and holds none of this process's streams.
   */
  static ProcessBuilder detachedJava(List<String> arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return detached(List.of(java), arguments);
  }

  /**
   * The same, started by the release's launcher with the JVM options that it gives this node.
   *
   * @param options what an operator would put into MAGPIE_JAVA_OPTS. MAGPIE_NODE_JAVA_OPTS follows
   */
  static ProcessBuilder detachedNode(Path config, List<String> options, List<String> arguments)
      throws IOException {
    String launcher;
    try (InputStream in = requireNonNull(Processes.class.getResourceAsStream("magpie"))) {
      launcher = new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
    ProcessBuilder builder =
        detached(
            List.of("sh", "-c", launcher, "magpie", "--java-for", config.toString()), arguments);
    // They may be those of a real node on this machine, with its data folder.
    new Environment(System.getenv()).names().forEach(builder.environment()::remove);
    String overrides = System.getenv().getOrDefault("MAGPIE_NODE_JAVA_OPTS", "");
    builder.environment().put("MAGPIE_JAVA_OPTS", String.join(" ", options) + " " + overrides);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  private static ProcessBuilder detached(List<String> java, List<String> arguments) {
    List<String> command = new ArrayList<>();
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(file -> Files.isExecutable(Path.of(file)))
        .limit(1)
        .forEach(command::add);
    command.addAll(java);
    // These counters live in a file under /tmp, which a killed JVM leaves behind.
    command.add("-XX:-UsePerfData");
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .put(
            "CLASSPATH",
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(File::new)
                // The JVM can archive classes only from jars that no folder comes before.
                .sorted(Comparator.comparing(File::isDirectory))
                .map(File::getAbsolutePath)
                .collect(Collectors.joining(File.pathSeparator)));
    return builder.redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
  }

  /** The JVM option that gives each of this many nodes a share of the cores. */
  static String coreShare(int nodes) {
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / nodes);
    return "-XX:ActiveProcessorCount=" + cores;
  }

  /** A smaller heap than the launcher's, if this machine is too small for so many nodes. */
  static Optional<String> heapShare(int nodes) {
    long memoryMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    // A node needs about as much again outside its heap, and the load needs room too.
    long heapMb = Math.max(MIN_HEAP_MB, memoryMb / 3 / nodes);
    return heapMb < ROOMY_HEAP_MB ? Optional.of("-Xmx" + heapMb + "m") : Optional.empty();
  }

  /** The running JVMs by what follows this prefix in an argument. A zombie has no arguments. */
  static Map<String, ProcessHandle> byArgumentAfter(String prefix) {
    Map<String, ProcessHandle> found = new HashMap<>();
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      ProcessHandle.Info info = process.info();
      if (info.command().orElse("").matches(".*/(java|setsid)( \\(deleted\\))?")) {
        Stream.of(info.arguments().orElse(new String[0]))
            .filter(argument -> argument.startsWith(prefix))
            .forEach(argument -> found.putIfAbsent(argument.substring(prefix.length()), process));
      }
    }
    return found;
  }

  /**
   * A process that has ended but was not reaped counts as alive to Java, for ever if its parent is
   * a container's careless first process. Its files and ports are free once its last thread ends.
   */
  static boolean isRunning(ProcessHandle process) {
    String status = statusOf(process);
    boolean zombie = status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    return !zombie && process.isAlive();
  }

  static boolean worksIn(ProcessHandle process, Path folder) {
    try {
      return Files.isSameFile(Path.of("/proc/" + process.pid() + "/cwd"), folder);
    } catch (IOException gone) {
      return false;
    }
  }

  static boolean isPaused(ProcessHandle process) {
    return statusOf(process).contains("\nState:\tT");
  }

  static void signal(ProcessHandle process, String name) throws IOException, InterruptedException {
    if (process.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -s " + name + " " + process.pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  /** Empty where there is no /proc, or no such process. */
  private static String statusOf(ProcessHandle process) {
    try {
      return Files.readString(
          Path.of("/proc/" + process.pid() + "/status"), StandardCharsets.ISO_8859_1);
    } catch (IOException absent) {
      return "";
    }
  }
}
