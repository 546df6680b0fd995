package dev.magpie.server.security;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the machine's other users from reading on disk what they would need a token for. */
public final class PrivateFolders {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateFolders.class);
  private static final String MODE = "unix:mode";
  private static final int GROUP_AND_OTHERS = 0b000_111_111;
  private static final int STICKY = 1 << 9;

  private PrivateFolders() {}

  /** It warns of a folder that is not this user's to change, or that all share, such as /tmp. */
  public static void closeToOthers(Path folder) throws IOException {
    int mode = (int) Files.getAttribute(folder, MODE);
    if ((mode & GROUP_AND_OTHERS) == 0) {
      return;
    }
    try {
      if ((mode & STICKY) == 0) {
        Files.setAttribute(folder, MODE, mode & ~GROUP_AND_OTHERS);
        return;
      }
    } catch (FileSystemException notOurs) {
      LOG.debug("The mode of {} cannot be changed", folder, notOurs);
    }
    LOG.warn("Other users can look into {}. Give Magpie a folder of its own.", folder);
  }
}
