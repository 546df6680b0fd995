package dev.magpie.archive.store;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** Files that appear whole or not at all, and never change. Names have slashes. Thread-safe. */
public interface Store {
  /** Reads a file to its end. It may be called more than once, so it must start afresh. */
  interface Reader<T> {
    T from(InputStream file) throws IOException;
  }

  /**
   * Writes the file unless one has that name. On return, the one that has the name is durable.
   * After an exception, the file may or may not appear, even later.
   *
   * @return false if the name was taken, perhaps by an earlier try of this very call
   */
  boolean putIfAbsent(String name, ByteSource bytes) throws IOException;

  default boolean putIfAbsent(String name, byte[] bytes) throws IOException {
    return putIfAbsent(name, ByteSource.wrap(bytes));
  }

  /** Empty if no file has that name. It returns only what the reader made of the whole file. */
  <T> Optional<T> read(String name, Reader<T> reader) throws IOException;

  default Optional<byte[]> get(String name) throws IOException {
    return read(name, InputStream::readAllBytes);
  }

  /** The last parts of the names of the files and folders right in this folder, sorted. */
  List<String> list(String folder) throws IOException;
}
