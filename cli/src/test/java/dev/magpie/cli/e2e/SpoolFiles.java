package dev.magpie.cli.e2e;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Looks into a spool that clients are using. */
final class SpoolFiles {
  private SpoolFiles() {}

  /** Without drafts. */
  static List<Path> withEventsIn(Path spool) {
    return in(spool).stream()
        .filter(path -> path.toString().matches(".*\\.(new|sent|split)"))
        .toList();
  }

  /** For one that is not in use. */
  static void copy(Path spool, Path to) throws IOException {
    for (Path file : in(spool)) {
      Path copy = to.resolve(spool.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  /** All but the locks. */
  static List<Path> in(Path spool) {
    while (true) {
      try (Stream<Path> all = Files.walk(spool)) {
        return all.filter(path -> Files.isRegularFile(path) && !path.toString().endsWith(".lock"))
            .toList();
      } catch (NoSuchFileException notMade) {
        return List.of();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      } catch (UncheckedIOException failure) {
        if (!(failure.getCause() instanceof NoSuchFileException)) {
          throw failure;
        }
      }
    }
  }
}
