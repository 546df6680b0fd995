package dev.magpie.server.engine.storage.bookie;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The files that one reader has open, so that a row of entries opens each only once. A deleted
 * file's space comes back when this is closed. Not thread-safe.
 */
final class OpenFiles implements Closeable {
  private static final int MAX_FILES = 8;

  private final Map<Path, FileChannel> open = new HashMap<>();

  /** The channel may be used until the next call. */
  FileChannel get(Path path) throws IOException {
    FileChannel channel = open.get(path);
    if (channel == null) {
      if (open.size() == MAX_FILES) {
        close();
      }
      channel = FileChannel.open(path);
      open.put(path, channel);
    }
    return channel;
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : open.values()) {
      channel.close();
    }
    open.clear();
  }
}
