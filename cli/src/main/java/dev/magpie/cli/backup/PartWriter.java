package dev.magpie.cli.backup;

import com.google.common.collect.Range;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Gathers lines of one kind into files. A file ends at a gap, or when it is large enough. */
final class PartWriter implements AutoCloseable {
  private static final long FILE_CHARACTERS = 16 << 20;

  private final BackupFolder backup;
  private final Kind kind;
  private final List<String> lines = new ArrayList<>();
  private long from;
  private int windows;
  private long characters;

  PartWriter(BackupFolder backup, Kind kind) {
    this.backup = backup;
    this.kind = kind;
  }

  void add(Range<Long> span, byte[] summary) throws IOException {
    int length = Math.toIntExact(span.upperEndpoint() - span.lowerEndpoint());
    add(span.lowerEndpoint(), length, Base64.getEncoder().encodeToString(summary));
  }

  void add(long window, int length, String line) throws IOException {
    boolean continues = length == windows && window == from + (long) lines.size() * windows;
    if (!continues || characters >= FILE_CHARACTERS) {
      close();
      from = window;
      windows = length;
    }
    lines.add(line);
    characters += line.length();
  }

  @Override
  public void close() throws IOException {
    if (!lines.isEmpty()) {
      backup.add(new Run(kind, from, windows, lines.size()), lines);
      lines.clear();
      characters = 0;
    }
  }
}
