package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Json;
import dev.magpie.server.engine.metadata.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** A short list on disk, replaced in one step. A damaged file counts as an empty list. */
final class ListFile {
  private ListFile() {}

  static void write(Path file, List<?> items) throws IOException {
    DurableFiles.replace(file, contentOf(items));
  }

  /** For where the node may have leave to write the file but not its folder. Not one step. */
  static void writeInPlace(Path file, List<?> items) throws IOException {
    contentOf(items).writeTo(file);
    DurableFiles.sync(file);
    DurableFiles.sync(file.resolveSibling(""));
  }

  static DurableFiles.Content contentOf(List<?> items) {
    byte[] bytes = bytesOf(items);
    return draft -> Files.write(draft, bytes);
  }

  static byte[] bytesOf(List<?> items) {
    byte[] json = Json.toBytes(items);
    return ByteBuffer.allocate(4 + json.length).putInt(checksum(json)).put(json).array();
  }

  static <T> List<T> read(Path file, Class<T[]> type) throws IOException {
    byte[] bytes = DurableFiles.readUnlessLost(file);
    if (bytes.length <= 4) {
      return List.of();
    }
    byte[] json = Arrays.copyOfRange(bytes, 4, bytes.length);
    return ByteBuffer.wrap(bytes).getInt() == checksum(json)
        ? List.of(Json.read(json, type))
        : List.of();
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
