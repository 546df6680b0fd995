package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.engine.metadata.JoinRefused;
import dev.magpie.server.engine.metadata.Metadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the cluster's definition from the files of a voter that does not run. */
public final class StoppedVoter {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedVoter.class);

  private StoppedVoter() {}

  /** Throws if this node's own database shows that its cluster would refuse it. */
  public static void checkSettings(NodeConfig config, Seating seating) throws JoinRefused {
    Seating.Place place = seating.place();
    Path dir = place == null ? null : Voter.folderOf(config, place.handover());
    if (dir == null || Files.notExists(Database.historyFileIn(dir))) {
      return;
    }
    try {
      // ZooKeeper's own class, since ours rewrites the log.
      byte[] definition =
          definitionIn(new ZKDatabase(new FileTxnSnapLog(dir.toFile(), dir.toFile())));
      if (definition != null) {
        Metadata.checkSettings(config, definition);
      }
    } catch (IOException | RuntimeException damaged) {
      LOG.debug("The settings are compared when the node joins", damaged);
    }
  }

  /** Closes the database. */
  static byte @Nullable [] definitionIn(ZKDatabase database) throws IOException {
    try {
      database.loadDataBase();
      DataNode definition = database.getNode(Metadata.DEFINITION_PATH);
      return definition == null ? null : definition.getData();
    } finally {
      database.close();
    }
  }
}
