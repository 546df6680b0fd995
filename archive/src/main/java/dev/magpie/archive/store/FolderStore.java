package dev.magpie.archive.store;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A folder on a file system with hard links, since a link, unlike a rename, never replaces. */
public final class FolderStore implements Store {
  private static final String DRAFTS = ".drafts";
  private static final long ABANDONED_MS = TimeUnit.HOURS.toMillis(1);

  private final Path root;

  public FolderStore(Path root) {
    this.root = root.toAbsolutePath();
  }

  public Path root() {
    return root;
  }

  @Override
  public boolean putIfAbsent(String name, ByteSource bytes) throws IOException {
    Path file = root.resolve(name);
    Path draft = Files.createDirectories(root.resolve(DRAFTS)).resolve(UUID.randomUUID() + ".tmp");
    removeAbandonedDrafts();
    boolean isNew = true;
    try {
      write(draft, bytes);
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      try {
        Files.createLink(file, draft);
      } catch (FileAlreadyExistsException taken) {
        isNew = false;
      }
    } finally {
      Files.deleteIfExists(draft);
    }
    // Also for another writer's file, since that writer may have been killed before this step.
    for (Path at = file.getParent(); at != null && at.startsWith(root); at = at.getParent()) {
      try (FileChannel folder = FileChannel.open(at, READ)) {
        folder.force(true);
      }
    }
    return isNew;
  }

  private static void write(Path draft, ByteSource bytes) throws IOException {
    try (FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
      bytes.copyTo(Channels.newOutputStream(out));
      out.force(true);
    }
  }

  /** A writer that was only paused finds its draft gone, and fails. */
  private void removeAbandonedDrafts() throws IOException {
    for (String name : list(DRAFTS)) {
      Path draft = root.resolve(DRAFTS).resolve(name);
      if (draft.toFile().lastModified() < System.currentTimeMillis() - ABANDONED_MS) {
        Files.deleteIfExists(draft);
      }
    }
  }

  @Override
  public <T> Optional<T> read(String name, Reader<T> reader) throws IOException {
    try (InputStream in = Files.newInputStream(root.resolve(name))) {
      return Optional.of(reader.from(in));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> entries = Files.list(root.resolve(folder))) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException absent) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
