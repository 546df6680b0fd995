package dev.magpie.server.contracts.runtime;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process if the hypervisor says that its machine was resumed from a snapshot. Such a
 * process has forgotten what it promised since, and still trusts its memory. Its next start trusts
 * nothing, like any start with an old disk.
 *
 * <p>Whatever tells another node about this one's state calls {@link #haltIfResumed} between
 * deciding what to say and sending it. A snapshot that is taken after that call holds a message
 * that was true when it was made, which is no worse than one that the network has delayed.
 */
public final class ResumeGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ResumeGuard.class);

  /** For a container that has the device under another path. */
  private static final String DEVICE_PROPERTY = "magpie.vmclock";

  private static volatile @Nullable VmGeneration generation;

  private ResumeGuard() {}

  /** Call before the node reads its disk. Most machines have no such device. */
  public static void begin() {
    Path device = Path.of(System.getProperty(DEVICE_PROPERTY, "/dev/vmclock0"));
    try {
      generation = new VmGeneration(device);
      LOG.info("This node halts if {} says that its machine was resumed from a snapshot", device);
    } catch (NoSuchFileException absent) {
      LOG.info("There is no {}, so a resume from a snapshot would go unnoticed here", device);
    } catch (IOException e) {
      LOG.warn(
          "A resume from a snapshot would go unnoticed, for {} fails: {}", device, e.toString());
    }
  }

  /** Thread-safe. It also halts if the device can no longer be read. */
  public static void haltIfResumed() {
    VmGeneration watched = generation;
    try {
      if (watched != null && watched.hasChanged()) {
        throw new IOException("this machine was resumed from a snapshot");
      }
    } catch (IOException e) {
      try {
        LOG.error("This node stops, and must be started again: {}", e.getMessage());
      } finally {
        ThreadLoop.HALT.accept(e);
      }
    }
  }
}
