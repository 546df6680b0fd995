package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.bookie.LedgerFiles.DamagedException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the journals of earlier runs, and deletes each or sets it aside. */
final class OldJournals {
  /** A glob for a long in hexadecimal, such as the tag that names a journal's folder. */
  static final String NAME = "[0-9a-f]".repeat(16);

  private static final Logger LOG = LoggerFactory.getLogger(OldJournals.class);

  private OldJournals() {}

  /** Only while no store is open on the disk. */
  static void replayAll(Disk disk) throws IOException {
    Files.createDirectories(disk.ledgers());
    Files.createDirectories(SharedFiles.folderBeside(disk.ledgers()));
    Files.createDirectories(disk.journals());
    Path replayed = disk.store().resolve("replayed");
    Disk.delete(replayed);
    try (DirectoryStream<Path> journals = Files.newDirectoryStream(disk.journals(), NAME)) {
      for (Path old : journals) {
        String name = old.getFileName().toString();
        long itsTag = HexFormat.fromHexDigitsToLong(name);
        JournalReplay.Outcome outcome = replay(disk, old, itsTag);
        // It is moved first, since a journal that was half deleted would look damaged.
        if (outcome == JournalReplay.Outcome.WHOLE) {
          Files.move(old, replayed);
        } else {
          LOG.error(
              "The journal or an index is damaged; what is lost will be fetched from other nodes");
          Files.createDirectories(disk.setAside());
          disk.syncFolders();
          Disk.delete(disk.setAside().resolve(name));
          Files.move(old, disk.setAside().resolve(name));
        }
        disk.syncFolders();
        Disk.delete(replayed);
      }
    }
    disk.forgetFailedReads();
  }

  /** A read that fails may work at a later start. After several such starts, it is damage. */
  private static JournalReplay.Outcome replay(Disk disk, Path journal, long itsTag)
      throws IOException {
    try {
      JournalReplay.Outcome outcome = JournalReplay.replay(journal, itsTag, disk, false);
      if (outcome == JournalReplay.Outcome.UNREADABLE && !disk.keepsFailingReads()) {
        throw new IOException("its journal cannot be read");
      }
      return outcome;
    } catch (DamagedException e) {
      if (!disk.keepsFailingReads()) {
        throw e;
      }
      LOG.error("A ledger's file cannot be read; what is lost will be fetched from other nodes");
      return JournalReplay.replay(journal, itsTag, disk, true);
    }
  }
}
