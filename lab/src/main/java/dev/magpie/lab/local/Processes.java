package dev.magpie.lab.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a local cluster needs of the operating system. */
final class Processes {
  private static final long MIN_HEAP_MB = 512;
  // The collector takes what it is allowed. Under a fault, the limit is what keeps memory flat.
  private static final long USUAL_HEAP_MB = 1024;
  private static final long CLUSTER_HEAP_MB = 4096;

  private Processes() {}

  /**
   * A JVM with this one's class path. It runs in a session of its own, where signals to this
   * terminal or process group do not reach it, and holds none of this process's streams.
   */
  static ProcessBuilder detachedJava(List<String> arguments) {
    List<String> command = new ArrayList<>();
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(file -> Files.isExecutable(Path.of(file)))
        .limit(1)
        .forEach(command::add);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // These counters live in a file under /tmp, which a killed JVM leaves behind.
    command.add("-XX:-UsePerfData");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-Dsun.misc.unsafe.memory.access=allow");
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder
        .environment()
        .put(
            "CLASSPATH",
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> new File(entry).getAbsolutePath())
                .collect(Collectors.joining(File.pathSeparator)));
    return builder.redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
  }

  /** Gives each of this many nodes a share of the machine. MAGPIE_NODE_JAVA_OPTS overrules it. */
  static List<String> nodeOptions(int nodes) {
    long memoryMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    // A node needs about as much again outside its heap, and the load needs room too.
    long wantedMb = Math.max(USUAL_HEAP_MB, CLUSTER_HEAP_MB / nodes);
    long heapMb = Math.max(MIN_HEAP_MB, Math.min(wantedMb, memoryMb / 3 / nodes));
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / nodes);
    List<String> options = new ArrayList<>();
    options.add("-Xms" + MIN_HEAP_MB / 2 + "m");
    options.add("-Xmx" + heapMb + "m");
    options.add("-XX:ActiveProcessorCount=" + cores);
    // A pause of some hundred milliseconds looks like a failure and costs a takeover.
    options.add("-XX:+UseG1GC");
    options.add("-XX:MaxGCPauseMillis=50");
    if (hasHugePages()) {
      // The summaries are touched at random, and on a virtual machine a miss in the TLB is dear.
      options.add("-XX:+UseTransparentHugePages");
    }
    options.add("-XX:+ExitOnOutOfMemoryError");
    Arrays.stream(System.getenv().getOrDefault("MAGPIE_NODE_JAVA_OPTS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }

  private static boolean hasHugePages() {
    try {
      return !Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[never]");
    } catch (IOException notLinux) {
      return false;
    }
  }

  /** The running process that has exactly this argument. A zombie has no arguments. */
  static Optional<ProcessHandle> withArgument(String argument) {
    return ProcessHandle.allProcesses()
        .filter(
            process -> {
              ProcessHandle.Info info = process.info();
              return info.command().orElse("").matches(".*/(java|setsid)( \\(deleted\\))?")
                  && Arrays.asList(info.arguments().orElse(new String[0])).contains(argument);
            })
        .findFirst();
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
