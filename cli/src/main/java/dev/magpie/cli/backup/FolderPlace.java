package dev.magpie.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.security.PrivateFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** A backup's folder. A lock admits one writer, so a file that is not listed may be replaced. */
final class FolderPlace implements Place {
  private static final int TRIES = 3;

  private final Path folder;
  private boolean mayMend;

  FolderPlace(Path folder) {
    this.folder = folder;
  }

  @Override
  public Closeable openToWrite(boolean isPrivate) throws IOException {
    Files.createDirectories(folder);
    if (isPrivate) {
      PrivateFolders.closeToOthers(folder);
    }
    mayMend = true;
    return FolderLock.toWrite(folder);
  }

  @Override
  public Closeable openToRead() throws IOException {
    return FolderLock.toRead(folder);
  }

  @Override
  public Optional<byte[]> readManifest() throws IOException {
    try {
      return Optional.of(read(MANIFEST));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  @Override
  public void writeManifest(byte[] bytes) throws IOException {
    write(MANIFEST, bytes);
  }

  @Override
  public boolean hasFolder(String name) {
    return Files.exists(folder.resolve(name));
  }

  @Override
  public byte[] read(String name) throws IOException {
    return Files.readAllBytes(folder.resolve(name));
  }

  @Override
  public boolean create(String name, byte[] bytes) throws IOException {
    write(name, bytes);
    return true;
  }

  @Override
  public boolean rewrite(String name, byte[] bytes) throws IOException {
    return !Files.isDirectory(folder.resolve(name)) && create(name, bytes);
  }

  private void write(String name, byte[] bytes) throws IOException {
    Path file = folder.resolve(name);
    try {
      DurableFiles.replace(file, draft -> Files.write(draft, bytes));
    } catch (FileSystemException namesTheFile) {
      throw namesTheFile;
    } catch (IOException e) {
      throw new IOException("cannot write and sync " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    if (!Files.isDirectory(folder.resolve(name))) {
      Files.deleteIfExists(folder.resolve(name));
    }
  }

  /**
   * A backup fetches a file that it cannot read again, which does no harm. A restore would leave it
   * out for good, and so fails.
   */
  @Override
  public Optional<String> faultOf(String name, String sha256) throws IOException {
    Path file = folder.resolve(name);
    for (int tries = 1; ; tries++) {
      try {
        return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().equals(sha256)
            ? Optional.empty()
            : Optional.of(file + " is damaged");
      } catch (NoSuchFileException absent) {
        return Optional.of(file + " is missing");
      } catch (IOException e) {
        String fault = file + " cannot be read: " + e;
        if (mayMend || Files.isDirectory(file)) {
          return Optional.of(fault);
        } else if (tries == TRIES) {
          throw new IOException(
              fault + "\nIf it never can be, move it away, and give --skip-damaged.", e);
        }
      }
    }
  }

  @Override
  public String addressOf(String name) {
    return folder.resolve(name).toString();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
