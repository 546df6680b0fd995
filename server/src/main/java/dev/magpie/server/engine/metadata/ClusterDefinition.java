package dev.magpie.server.engine.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.FixedSettings;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** What the first node writes down. Only an upgrade changes its format. */
record ClusterDefinition(
    int format,
    String clusterId,
    long firstWindow,
    Layout layout,
    String counterShape,
    String latencyTree,
    boolean histogramOnly,
    StorageKind storage,
    long regionHashKey) {

  /** All that the definitions of every format have in common. */
  record Head(int format) {}

  static ClusterDefinition read(byte[] json) throws JoinRefused {
    JoinRefused.unlessKnownFormat("the cluster", formatOf(json));
    return Json.read(json, ClusterDefinition.class);
  }

  static int formatOf(byte[] json) {
    return Json.read(json, Head.class).format();
  }

  /** The same definition in another format. */
  static byte[] inFormat(int format, Document stored) {
    return Json.toBytes(Json.read(stored.bytes(), ObjectNode.class).put("format", format));
  }

  static ClusterDefinition found(ClusterSettings settings, StorageKind storage, long firstWindow) {
    return new ClusterDefinition(
        Version.RELEASE.newestFormat(),
        UUID.randomUUID().toString(),
        firstWindow,
        settings.layout(),
        settings.counterTree(),
        settings.latencyTree(),
        settings.histogramOnly(),
        storage,
        new SecureRandom().nextLong());
  }

  void admit(ClusterSettings node, StorageKind itsStorage) throws JoinRefused {
    storage.requireEmbedded();
    FixedSettings own = new FixedSettings(layout, counterShape, latencyTree, histogramOnly);
    List<String> faults = new ArrayList<>(FixedSettings.of(node).differencesFrom(own));
    faults.addAll(itsStorage.differencesFrom(storage));
    if (!faults.isEmpty()) {
      throw new JoinRefused(String.join("; ", faults));
    }
  }
}
