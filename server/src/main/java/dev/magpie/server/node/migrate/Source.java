package dev.magpie.server.node.migrate;

import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.io.IOException;
import java.util.List;

/** Where the logs lie that are to be moved. Thread-safe, and its calls block. */
public interface Source {
  /** A segment, and the index at which it ends. */
  record Stretch(Segment segment, long end) {
    long first() {
      return segment.first();
    }
  }

  /** Stops the log's writer, and gives its segments. No entry that was acknowledged lies beyond. */
  List<Stretch> recover(String log, Manifest manifest) throws IOException;

  /** One or more of the stretch's entries, from this index on. */
  List<byte[]> read(String log, Stretch stretch, long from) throws IOException;
}
