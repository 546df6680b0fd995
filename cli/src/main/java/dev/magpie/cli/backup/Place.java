package dev.magpie.cli.backup;

import dev.magpie.archive.store.MutableStore;
import dev.magpie.cli.options.StoreOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Where a backup's files lie. They have the same names and bytes in a folder and in a bucket. */
interface Place {
  String MANIFEST = "backup.json";
  String LOCK = "backup.lock";

  static Place at(String address, StoreOption stores) throws IOException {
    Optional<MutableStore> bucket = stores.bucketAt(address);
    return bucket.isPresent() ? new BucketPlace(bucket.get()) : new FolderPlace(Path.of(address));
  }

  /**
   * For a backup. Until this is closed, no two backups can both change the manifest unnoticed.
   *
   * @param isPrivate whether a folder must be closed to other users
   */
  Closeable openToWrite(boolean isPrivate) throws IOException;

  /** For a restore. */
  Closeable openToRead() throws IOException;

  Optional<byte[]> readManifest() throws IOException;

  /** Replaces the one that was last read or written. */
  void writeManifest(byte[] bytes) throws IOException;

  boolean hasFolder(String name) throws IOException;

  byte[] read(String name) throws IOException;

  /** Writes a file that the manifest does not list. False if it needs another name. */
  boolean create(String name, byte[] bytes) throws IOException;

  /** Writes a listed file again. False if it needs another name. */
  boolean rewrite(String name, byte[] bytes) throws IOException;

  void delete(String name) throws IOException;

  /** A sentence, unless the file has this checksum. It throws if that cannot be told now. */
  Optional<String> faultOf(String name, String sha256) throws IOException;

  /** As a user would name this file. */
  String addressOf(String name);
}
