package dev.magpie.archive.store;

import java.io.IOException;
import java.util.Optional;

/** A store whose files may also be replaced and deleted, which only a backup needs. */
public interface MutableStore extends Store {
  /**
   * A file as it was read.
   *
   * @param tag changes whenever the bytes do
   */
  record Tagged(byte[] bytes, String tag) {}

  Optional<Tagged> getTagged(String name) throws IOException;

  /**
   * Writes the file only if it exists and has this tag.
   *
   * @return the new tag. Empty if it had another, perhaps after an earlier try of this very call
   */
  Optional<String> replace(String name, String tag, byte[] bytes) throws IOException;

  /** Writes the file, whatever has its name. */
  void put(String name, byte[] bytes) throws IOException;

  /** The file need not exist. */
  void delete(String name) throws IOException;

  /**
   * The SHA-256 that was noted beside the file when this store wrote it, without reading the file.
   * Empty if it is missing, or another tool wrote it.
   */
  Optional<String> notedSha256(String name) throws IOException;
}
