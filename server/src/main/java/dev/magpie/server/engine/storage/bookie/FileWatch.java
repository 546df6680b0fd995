package dev.magpie.server.engine.storage.bookie;

import com.google.common.collect.Sets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices that one of a store's files was deleted by somebody else. Writes to such a file succeed,
 * and most files are seldom read, so only looking shows it. Thread-safe.
 */
final class FileWatch {
  private final Path ledgers;
  private final Set<Path> seen = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Path gone;

  FileWatch(Path ledgers) {
    this.ledgers = ledgers;
  }

  /** A file that was found to be missing, even if it has been made anew since. */
  @Nullable Path gone() {
    return gone;
  }

  /** Call it before and after anything that may create a ledger's files. */
  void lookAt(LedgerFiles files) {
    for (Path file : files.paths()) {
      if (seen.contains(file)) {
        expect(file);
      } else if (Files.exists(file)) {
        seen.add(file);
      }
    }
  }

  /** Call it after a commit. That makes both files, and one may be gone before it was seen. */
  void expectBoth(LedgerFiles files) {
    seen.addAll(files.paths());
    lookAt(files);
  }

  /** Takes one listing of the ledgers' folder. Must not run beside the store's own deletions. */
  void lookAtAll() {
    String[] listing = ledgers.toFile().list();
    Set<String> names = listing == null ? Set.of() : Sets.newHashSet(listing);
    seen.stream()
        .filter(file -> !names.contains(file.getFileName().toString()))
        .forEach(this::expect);
  }

  /** A failure to look proves nothing. */
  void expect(Path file) {
    if (Files.notExists(file)) {
      gone = file;
    }
  }

  /** The store itself has deleted these. */
  void forget(LedgerFiles files) {
    files.paths().forEach(seen::remove);
  }
}
