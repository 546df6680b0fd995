package dev.magpie.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads the folders of nodes that may be running, so that a file can go at any moment. */
public final class LiveFolders {
  private LiveFolders() {}

  /** The folder and all within it, parents first. {@link Files#walk} throws if a file goes. */
  public static List<Path> walk(Path folder) {
    return within(folder.toFile()).map(File::toPath).sorted().toList();
  }

  public static void copy(Path from, Path to) throws IOException {
    Files.copy(from, to);
    for (Path path : walk(from)) {
      try {
        if (!path.equals(from)) {
          Files.copy(path, to.resolve(from.relativize(path)));
        }
      } catch (NoSuchFileException goneSince) {
        // A copy that was begun a moment later would lack it too.
      }
    }
  }

  private static Stream<File> within(File file) {
    File[] children = file.listFiles();
    return children == null
        ? Stream.of(file)
        : Stream.concat(Stream.of(file), Stream.of(children).flatMap(LiveFolders::within));
  }
}
