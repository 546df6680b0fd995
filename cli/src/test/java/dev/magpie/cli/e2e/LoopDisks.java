package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each node of a cluster a real ext4 disk of its own, which can fill up and lose power. It
 * needs root, mkfs.ext4 and perl; a test that may not mount is skipped. The nodes' logs stay on the
 * machine's own disk. Close this before the cluster.
 */
final class LoopDisks implements AutoCloseable {
  // On a folder that is no mount, it would freeze the machine's own disk.
  private static final String FREEZE = "mountpoint -q \"$2\" && fsfreeze \"$1\" \"$2\"";
  // EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: nothing more reaches the device.
  private static final String SHUT_DOWN =
      "open(my $dir, '<', $ARGV[0]) or die $!; my $how = pack('I', 2);"
          + " ioctl($dir, 0x8004587D, $how) or die $!";

  private final LocalCluster cluster;
  private final String part;
  private final List<Process> unmounters = new ArrayList<>();

  /** Call before the nodes' first start. */
  LoopDisks(LocalCluster cluster, int megabytes) throws IOException, InterruptedException {
    this(cluster, megabytes, "");
  }

  /** The disks hold only this part of each node's data. */
  LoopDisks(LocalCluster cluster, int megabytes, String part)
      throws IOException, InterruptedException {
    this.part = part;
    this.cluster = cluster;
    for (LocalNode node : cluster.nodes()) {
      Files.createDirectories(folderOf(node));
      // It waits for the end of a pipe, which the kernel closes however this JVM ends.
      unmounters.add(
          new ProcessBuilder(
                  "setsid", "sh", "-c", "cat; umount -l \"$0\"", folderOf(node).toString())
              .start());
      try {
        // No blocks are kept back for root, so that full means full for every user.
        run("truncate -s $2M \"$1\"; mkfs.ext4 -q -m 0 -b 4096 \"$1\"", imageOf(node), megabytes);
        mount(node);
      } catch (IOException refused) {
        close();
        assumeTrue(
            "true".equals(System.getenv("CI")),
            "cannot mount a loop device: " + refused.getMessage());
        throw refused;
      }
    }
  }

  /** Takes all the room that is left. Call it again to take what the node has freed since. */
  void fill(LocalNode node) throws IOException, InterruptedException {
    // Reserving is instant, and fails only after it has taken what it could.
    run("fallocate -l $(stat -c %s \"$1\") \"$2\" || true", imageOf(node), fillerOf(node));
    try {
      while (true) {
        Files.write(fillerOf(node), new byte[4096], StandardOpenOption.APPEND);
      }
    } catch (IOException full) {
      // That was the aim.
    }
  }

  void free(LocalNode node) throws IOException {
    Files.deleteIfExists(fillerOf(node));
  }

  /** Every write blocks until {@link #thaw}, and so does the end of the process that made it. */
  void freeze(LocalNode node) throws IOException, InterruptedException {
    run(FREEZE, "--freeze", folderOf(node));
  }

  void thaw(LocalNode node) throws IOException, InterruptedException {
    run(FREEZE, "--unfreeze", folderOf(node));
  }

  void fillAll() throws IOException, InterruptedException {
    for (LocalNode node : cluster.nodes()) {
      fill(node);
    }
  }

  void freeAll() throws IOException {
    for (LocalNode node : cluster.nodes()) {
      free(node);
    }
  }

  /** The nodes die at one moment, and their disks forget whatever was not synced. */
  void cutPower(List<LocalNode> nodes) throws IOException, InterruptedException {
    // They are frozen first, so that none lives to see its disk fail.
    Stream<Long> pids = nodes.stream().flatMap(n -> n.process().stream()).map(ProcessHandle::pid);
    run("[ $# = 0 ] || kill -STOP \"$@\"", pids.toArray());
    for (LocalNode node : nodes) {
      run("perl -e \"$1\" \"$2\"", SHUT_DOWN, folderOf(node));
    }
    for (LocalNode node : nodes) {
      node.kill();
      // The threads of a killed process close its files a moment after it has gone.
      run("for i in $(seq 100); do umount \"$1\" && exit; sleep 0.1; done; false", folderOf(node));
      // A mount namespace that was made meanwhile keeps the dead file system alive, and mounting
      // the same file again would join it.
      run("cp --sparse=always \"$1\" \"$1.new\"; mv \"$1.new\" \"$1\"", imageOf(node));
      mount(node);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      cluster.kill();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      for (Process unmounter : unmounters) {
        unmounter.getOutputStream().close();
        unmounter.onExit().join();
      }
    }
  }

  private void mount(LocalNode node) throws IOException, InterruptedException {
    run("mount -o loop \"$1\" \"$2\"", imageOf(node), folderOf(node));
  }

  private Path folderOf(LocalNode node) {
    return node.dataDir().resolve(part);
  }

  private static Path imageOf(LocalNode node) {
    return node.configFile().resolveSibling("disk.img");
  }

  private Path fillerOf(LocalNode node) {
    return folderOf(node).resolve("filler");
  }

  static void run(String script, Object... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-ec", "PATH=$PATH:/usr/sbin:/sbin\n" + script, "sh"));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(script + ": " + output.strip());
    }
  }
}
