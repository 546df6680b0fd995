package dev.magpie.lab.torture.history;

import dev.magpie.protocol.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes facts as gzipped lines of JSON. Thread-safe; what comes after the end is dropped. */
public final class RecordWriter implements Consumer<Fact>, Closeable {
  public static final String SUFFIX = ".jsonl.gz";

  private final OutputStream out;
  private boolean closed;
  private @Nullable IOException failure;

  public RecordWriter(Path file) throws IOException {
    out = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16, true);
  }

  /** After a failure nothing more is written, so the record lacks its end and cannot pass. */
  @Override
  public void accept(Fact fact) {
    byte[] line = Json.toBytes(fact);
    synchronized (this) {
      if (closed || failure != null) {
        return;
      }
      try {
        out.write(line);
        out.write('\n');
        if (fact instanceof Fact.Second) {
          out.flush();
        }
      } catch (IOException e) {
        failure = e;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
    if (failure != null) {
      throw failure;
    }
  }
}
