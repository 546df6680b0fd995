package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The snapshots and logs that a voter has written. ZooKeeper loads whatever lies in its folder, and
 * believes the position in a file's name. But a copy of the folder brings its inventory along, so
 * what lay there before is not listed, and nor is a file under another's name.
 *
 * <p>A file is listed on disk before it gets its name, so no crash leaves one that is not. Whether
 * files are missing is not judged here.
 */
final class Inventory {
  private static final String LOG = "log.";
  private static final String SNAPSHOT = "snapshot.";

  /** {@code mark}: the checksum of a snapshot, or the time of a log's first write. */
  record Item(String name, long mark) {}

  private final Path file;
  private final Set<Item> items;

  /** If the list is lost, all files that are there count as listed. */
  Inventory(Path folder) throws IOException {
    file = folder.resolve("inventory");
    items = new LinkedHashSet<>(ListFile.read(file, Item[].class));
    if (items.isEmpty()) {
      try (Stream<Path> present = Files.list(folder)) {
        for (Path found : present.toList()) {
          itemOf(found).ifPresent(items::add);
        }
      }
    }
  }

  /** Call before the log is made, and for one log at a time. */
  void addLog(String name, long timeOfFirstWriteMs) throws IOException {
    add(LOG, new Item(name, timeOfFirstWriteMs));
  }

  /** Call before the draft gets that name, and for one snapshot at a time. */
  void addSnapshot(String name, Path draft) throws IOException {
    add(SNAPSHOT, new Item(name, checksumOf(draft)));
  }

  private synchronized void add(String kind, Item item) throws IOException {
    // A file of the other kind may be listed, and about to be made.
    items.removeIf(
        old -> old.name().startsWith(kind) && Files.notExists(file.resolveSibling(old.name())));
    items.add(item);
    ListFile.write(file, List.copyOf(items));
  }

  /** Whether this file has data that the voter did not write under that name. */
  synchronized boolean lacks(Path found) throws IOException {
    return itemOf(found).filter(item -> !items.contains(item)).isPresent();
  }

  /** Empty if there is nothing to load from it. */
  private static Optional<Item> itemOf(Path found) throws IOException {
    String name = String.valueOf(found.getFileName());
    List<Long> marks = new ArrayList<>();
    try {
      if (name.startsWith(SNAPSHOT)) {
        marks.add(checksumOf(found));
      } else if (name.startsWith(LOG)) {
        LogFile.visitWrites(
            found,
            first -> {
              marks.add(first.timeMs());
              return false;
            });
      }
    } catch (IOException e) {
      DurableFiles.throwUnlessBadBlock(found, e);
    }
    return marks.stream().findFirst().map(mark -> new Item(name, mark));
  }

  private static long checksumOf(Path snapshot) throws IOException {
    try (FileChannel channel = FileChannel.open(snapshot)) {
      ByteBuffer checksum = ByteBuffer.allocate(Long.BYTES);
      channel.read(checksum, Math.max(0, channel.size() - DatabaseFolder.SEAL_BYTES));
      return checksum.getLong(0);
    }
  }
}
