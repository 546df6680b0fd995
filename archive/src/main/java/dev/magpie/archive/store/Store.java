package dev.magpie.archive.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Files that appear whole or not at all, and never change. Names have slashes. Thread-safe. */
public interface Store {
  /**
   * Writes the file unless one has that name. On return, the one that has the name is durable.
   * After an exception, the file may or may not appear, even later.
   *
   * @return false if the name was taken, perhaps by an earlier try of this very call
   */
  boolean putIfAbsent(String name, byte[] bytes) throws IOException;

  Optional<byte[]> get(String name) throws IOException;

  /** The last parts of the names of the files and folders right in this folder, sorted. */
  List<String> list(String folder) throws IOException;
}
