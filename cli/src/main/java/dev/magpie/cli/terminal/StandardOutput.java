package dev.magpie.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** Keeps the reason why a write failed, which tells a full disk from a reader that has left. */
public final class StandardOutput extends PrintWriter {
  private final Sink sink;

  public StandardOutput() {
    this(new Sink());
  }

  private StandardOutput(Sink sink) {
    super(sink, true, UTF_8);
    this.sink = sink;
  }

  /** For a command that would otherwise go on for ever, with nobody to hear it. */
  public static void requireWritten(PrintWriter writer) throws IOException {
    if (writer.checkError()) {
      throw failureOf(writer);
    }
  }

  /** For a writer that has reported an error. */
  public static IOException failureOf(PrintWriter writer) {
    IOException failure = writer instanceof StandardOutput standard ? standard.sink.failure : null;
    return failure != null ? failure : new IOException("the output could not be written");
  }

  private static final class Sink extends FileOutputStream {
    private volatile @Nullable IOException failure;

    Sink() {
      super(FileDescriptor.out);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        super.write(bytes, offset, length);
      } catch (IOException e) {
        failure = e;
        throw e;
      }
    }
  }
}
