package dev.magpie.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.security.PrivateFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A backup's folder. A lock admits one writer, so a file that is not listed may be replaced. */
final class FolderPlace implements Place {
  private final Path folder;

  FolderPlace(Path folder) {
    this.folder = folder;
  }

  @Override
  public Closeable openToWrite(boolean isPrivate) throws IOException {
    Files.createDirectories(folder);
    if (isPrivate) {
      PrivateFolders.closeToOthers(folder);
    }
    return FolderLock.toWrite(folder);
  }

  @Override
  public Closeable openToRead() throws IOException {
    return FolderLock.toRead(folder);
  }

  @Override
  public Optional<byte[]> readManifest() throws IOException {
    return Files.exists(folder.resolve(MANIFEST)) ? Optional.of(read(MANIFEST)) : Optional.empty();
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

  @Override
  public Optional<String> faultOf(String name, String sha256) {
    Path file = folder.resolve(name);
    try {
      if (!Files.exists(file)) {
        return Optional.of(file + " is missing");
      }
      return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().equals(sha256)
          ? Optional.empty()
          : Optional.of(file + " is damaged");
    } catch (IOException e) {
      return Optional.of(file + " cannot be read: " + e.getMessage());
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
