package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.voter.LogFile.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.zookeeper.Quotas;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files of two histories in one folder, as when a backup is copied over what another
 * cluster or a restore drill has left there. Their positions fit together, since all histories
 * count alike.
 *
 * <p>But a leader gives each write a time, which is in the log and in the entries that the write
 * has made or changed. In one history a position is used once, so it has one time everywhere. No
 * clock needs to be right for that.
 */
final class MixedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(MixedFiles.class);

  private final Map<Long, Long> timesByZxid = new HashMap<>();
  private boolean mixed;

  private MixedFiles() {}

  /** Whether these logs contradict each other, or the tree that was loaded. */
  static boolean areAmong(DataTree tree, List<Path> logs) {
    MixedFiles files = new MixedFiles();
    files.noteChildren(tree, "");
    // Two logs that overlap both have the first write of the later one.
    visit(
        logs,
        first -> {
          files.note(first);
          return false;
        });
    visit(logs, files::compare);
    return files.mixed;
  }

  private void noteChildren(DataTree tree, String parent) {
    for (String child : tree.getNode(parent).getChildren()) {
      String path = parent + "/" + child;
      DataNode entry = tree.getNode(path);
      // ZooKeeper changes its own entries without a write.
      if (entry != null && !path.equals(Quotas.procZookeeper)) {
        note(new Stamp(entry.stat.getCzxid(), entry.stat.getCtime()));
        note(new Stamp(entry.stat.getMzxid(), entry.stat.getMtime()));
        noteChildren(tree, path);
      }
    }
  }

  private void note(Stamp write) {
    timesByZxid.putIfAbsent(write.zxid(), write.timeMs());
    compare(write);
  }

  /** Says whether all has agreed so far. */
  private boolean compare(Stamp write) {
    mixed |= timesByZxid.getOrDefault(write.zxid(), write.timeMs()) != write.timeMs();
    return !mixed;
  }

  private static void visit(List<Path> logs, Predicate<Stamp> more) {
    for (Path log : logs) {
      try {
        LogFile.visitWrites(log, more);
      } catch (IOException e) {
        // The logs that the database needs have been read already.
        LOG.debug("Cannot compare {} with the other files", log, e);
      }
    }
  }
}
