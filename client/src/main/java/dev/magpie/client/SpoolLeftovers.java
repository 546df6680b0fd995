package dev.magpie.client;

import static dev.magpie.client.SpoolFolder.list;
import static dev.magpie.client.SpoolFolder.nameOf;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.UserPrincipal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the files that the source's ended clients have left, and moves them into this one's {@link
 * SpoolFolder}. Belongs to the spool's thread.
 */
final class SpoolLeftovers {
  private static final Pattern DRAFT = Pattern.compile("(.+)\\.([0-9a-f]+)\\.tmp");

  // A client of 0.6.0 has no lock. It touches its folder each second, and gives it this time when
  // it closes.
  private static final FileTime CLOSED = FileTime.fromMillis(0);
  private static final long UNTOUCHED_MS = 5_000;
  private static final long DRAFT_KEPT_MS = TimeUnit.DAYS.toMillis(1);

  private record Seen(FileTime touched, long sinceMs) {}

  private interface Visit {
    void to(Path path) throws IOException;
  }

  private final String source;
  private final SpoolFolder folder;
  private final Consumer<SpoolName> adopted;
  private final Pattern names;
  private final Set<Path> reported = new HashSet<>();
  // By folder, the names of the files that the backlog has, and that are still there.
  private final Map<Path, Set<String>> offered = new HashMap<>();
  private final Map<Path, Seen> withoutLocks = new HashMap<>();
  private boolean needCluster;

  SpoolLeftovers(String source, SpoolFolder folder, Consumer<SpoolName> adopted) {
    this.source = source;
    this.folder = folder;
    this.adopted = adopted;
    names = Pattern.compile("(" + nameOf(folder.stem) + "\\.[0-9a-f]{32})(?:(\\.lock)|@(.+))?");
  }

  /** Whether some may be for this client's cluster, which no node has named yet. */
  boolean needCluster() {
    return needCluster;
  }

  /** Looks once at each of the source's folders. */
  void adopt() throws IOException {
    needCluster = false;
    visit(list(folder.spool), this::adoptUnlessLocked);
    try {
      List<Path> paths = list(folder.stem);
      withoutLocks.keySet().retainAll(Set.copyOf(paths));
      visit(paths, this::adoptIfUntouched);
    } catch (AccessDeniedException anotherUsers) {
      report(folder.stem, "it may not read them");
    }
  }

  /** One folder that fails does not hide the others. */
  private void visit(List<Path> paths, Visit visit) {
    for (Path path : paths) {
      try {
        visit.to(path);
      } catch (NoSuchFileException anotherWasQuicker) {
        // It will send the files.
      } catch (IOException failure) {
        Warnings.SPOOL.warn(
            "{} cannot take over what another has spooled: {}", source, failure.toString());
      }
    }
  }

  private void adoptUnlessLocked(Path path) throws IOException {
    Matcher name = names.matcher(nameOf(path));
    if (!name.matches()
        || !isThisUsers(path)
        || SpoolLock.isHeld(path.resolveSibling(name.group(1) + SpoolLock.SUFFIX))
        || name.group(2) != null) {
      return;
    }
    String cluster = name.group(3);
    String ours = folder.cluster();
    if (cluster == null || cluster.equals(ours) || list(path).isEmpty()) {
      takeAll(path);
    } else if (ours != null) {
      report(path, "they are for another cluster than " + ours);
    } else {
      needCluster = true;
    }
  }

  /** Of two clients that move a file, one succeeds. */
  private void takeAll(Path orphan) throws IOException {
    finishSplits(orphan, Long.MAX_VALUE);
    List<SpoolName> files = SpoolFolder.filesIn(orphan);
    if (!files.isEmpty()
        && !folder.exists()
        && !offered.containsKey(orphan)
        && folder.tryToMake(orphan)) {
      try {
        // Another client may have moved some meanwhile.
        files = folder.files();
      } finally {
        files.forEach(adopted);
      }
    } else {
      takeEach(orphan, files, false);
    }
  }

  /**
   * Those that stay where they are, as all do on a full disk, are offered once. The backlog takes
   * each when it can send it.
   */
  private void takeEach(Path from, List<SpoolName> files, boolean leavesSent) throws IOException {
    Set<String> known = offered.getOrDefault(from, Set.of());
    List<SpoolName> others = files.stream().filter(file -> !known.contains(file.text())).toList();
    boolean hasRoom = !others.isEmpty() && folder.tryToMake(null);
    for (SpoolName file : others) {
      if (hasRoom && !(leavesSent && file.sent() != null)) {
        take(file.in(from));
      } else {
        offered.computeIfAbsent(from, first -> new HashSet<>()).add(file.text());
        adopted.accept(file.in(from));
      }
    }
    if (SpoolFolder.deleteIfEmpty(from)) {
      offered.remove(from);
    }
  }

  private void take(SpoolName file) throws IOException {
    try {
      adopted.accept(folder.take(file));
    } catch (NoSuchFileException anotherWasQuicker) {
      // It will send the file.
    }
  }

  private void adoptIfUntouched(Path path) throws IOException {
    if (!Files.isDirectory(path) || !isThisUsers(path)) {
      return;
    }
    Seen now = new Seen(Files.getLastModifiedTime(path), EventLoop.nowMs());
    Seen seen =
        withoutLocks.merge(
            path, now, (last, next) -> last.touched.equals(next.touched) ? last : next);
    if (now.touched.equals(CLOSED)) {
      takeAll(path);
    } else if (now.sinceMs - seen.sinceMs >= UNTOUCHED_MS) {
      takeFromSilent(path);
    }
  }

  /**
   * Its client may only be stalled, and would then call the number of a file that it has lost
   * settled. So such a file stays until it can be sent.
   */
  private void takeFromSilent(Path silent) throws IOException {
    finishSplits(silent, System.currentTimeMillis() - DRAFT_KEPT_MS);
    takeEach(silent, SpoolFolder.filesIn(silent), true);
  }

  /** Finishes each split that was decided, and removes the other drafts from before that time. */
  private void finishSplits(Path orphan, long draftsBeforeMs) throws IOException {
    Set<Path> files = Set.copyOf(list(orphan));
    for (Path file : files) {
      Matcher draft = DRAFT.matcher(nameOf(file));
      try {
        if (!draft.matches()) {
          continue;
        }
        if (files.contains(orphan.resolve(draft.group(2) + SpoolFolder.SPLIT))) {
          folder.sync(orphan);
          Files.move(file, orphan.resolve(draft.group(1)), ATOMIC_MOVE);
        } else if (Files.getLastModifiedTime(file).toMillis() < draftsBeforeMs) {
          Files.delete(file);
        }
      } catch (NoSuchFileException anotherWasQuicker) {
        // It has done the same.
      }
    }
    for (Path file : files) {
      if (nameOf(file).endsWith(SpoolFolder.SPLIT)) {
        folder.sync(orphan);
        Files.deleteIfExists(file);
      }
    }
  }

  private boolean isThisUsers(Path path) throws IOException {
    UserPrincipal user = Files.getOwner(path, NOFOLLOW_LINKS);
    boolean isOurs = folder.isThisUser(user);
    if (!isOurs && !nameOf(path).endsWith(SpoolLock.SUFFIX)) {
      report(path, "they belong to the user " + user.getName());
    }
    return isOurs;
  }

  private void report(Path path, String reason) {
    if (!reported.contains(path)
        && Warnings.LEFTOVERS.warn(
            "{} does not send the spooled events in {}", source, path + ", since " + reason)) {
      reported.add(path);
    }
  }
}
