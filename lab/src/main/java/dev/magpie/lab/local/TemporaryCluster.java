package dev.magpie.lab.local;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.server.config.VoterPlacement;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * A {@link LocalCluster} on free ports and in a folder of its own, of which nothing is left when it
 * is closed or this JVM ends, even by SIGKILL.
 *
 * <p>A small second process does the cleaning. It waits for the end of a pipe that only this JVM
 * holds, and the kernel closes that pipe however the JVM ends.
 */
public final class TemporaryCluster implements AutoCloseable {
  private static final int SPARE_NODES = 3;

  private final PortRange ports;
  private final Process cleaner;
  private final LocalCluster cluster;
  private final Thread atExit = new Thread(this::cleanUp, "remove-cluster");

  private TemporaryCluster(Path dir, int nodes, int voters, ClusterSettings settings)
      throws IOException {
    ports = PortRange.reserve((nodes + SPARE_NODES) * LocalCluster.PORTS_PER_NODE);
    List<String> arguments =
        List.of("-Xmx64m", "-XX:+UseSerialGC", Cleaner.class.getName(), dir.toString());
    cleaner = Processes.detachedJava(arguments).start();
    cluster = LocalCluster.create(dir, nodes, voters, ports.first(), settings);
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  /** Configures the nodes under the system's temporary folder, and starts none. */
  public static TemporaryCluster create(int nodes, ClusterSettings settings) throws IOException {
    return create(nodes, VoterPlacement.countFor(nodes), settings);
  }

  /** The same, with another number of voters than the default. */
  public static TemporaryCluster create(int nodes, int voters, ClusterSettings settings)
      throws IOException {
    return new TemporaryCluster(
        newFolderIn(Path.of(System.getProperty("java.io.tmpdir"))), nodes, voters, settings);
  }

  /** The same, in a new folder within {@code parent}. */
  public static TemporaryCluster create(Path parent, int nodes, ClusterSettings settings)
      throws IOException {
    return new TemporaryCluster(
        newFolderIn(parent), nodes, VoterPlacement.countFor(nodes), settings);
  }

  private static Path newFolderIn(Path parent) throws IOException {
    return Files.createDirectories(parent).toRealPath().resolve("magpie-" + UUID.randomUUID());
  }

  public LocalCluster cluster() {
    return cluster;
  }

  @Override
  public void close() {
    cleanUp();
    try {
      Runtime.getRuntime().removeShutdownHook(atExit);
    } catch (IllegalStateException exiting) {
      // The hook has begun, and cleaning twice does no harm.
    }
  }

  private synchronized void cleanUp() {
    // If anything here fails, closing the pipe leaves the rest to the cleaner.
    try (ports;
        OutputStream pipe = cleaner.getOutputStream()) {
      cluster.destroy();
      cleaner.destroyForcibly().waitFor();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The second process. */
  static final class Cleaner {
    private Cleaner() {}

    public static void main(String[] args) throws IOException, InterruptedException {
      System.in.transferTo(OutputStream.nullOutputStream());
      Path dir = Path.of(args[0]);
      if (LocalCluster.existsIn(dir)) {
        LocalCluster.open(dir).destroy();
      }
      Folders.delete(dir);
    }
  }
}
