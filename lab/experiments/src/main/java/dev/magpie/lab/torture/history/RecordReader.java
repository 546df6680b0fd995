package dev.magpie.lab.torture.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import dev.magpie.protocol.Json;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Reads the records of several machines side by side. */
public final class RecordReader {
  private record Head(int record, Fact fact) {}

  private RecordReader() {}

  /** These files, and the records anywhere within these folders. */
  public static List<Path> find(List<Path> places) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path place : places) {
      if (!Files.exists(place)) {
        throw new IllegalArgumentException("there is no " + place);
      }
      try (Stream<Path> all = Files.walk(place.toRealPath())) {
        all.filter(file -> file.toString().endsWith(RecordWriter.SUFFIX)).forEach(files::add);
      }
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException("there is no record in " + places);
    }
    return List.copyOf(files);
  }

  /**
   * Gives each fact with the index of its file: each file's in its own order, and all roughly in
   * order of time. A file that was cut off simply ends early.
   */
  public static void read(List<Path> files, ObjIntConsumer<Fact> sink) throws IOException {
    List<BufferedReader> readers = new ArrayList<>();
    PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(head -> head.fact.atMs()));
    try {
      for (Path file : files) {
        readers.add(new BufferedReader(new InputStreamReader(unzip(file), UTF_8)));
        next(readers, readers.size() - 1).ifPresent(heads::add);
      }
      for (Head head; (head = heads.poll()) != null; ) {
        sink.accept(head.fact, head.record);
        next(readers, head.record).ifPresent(heads::add);
      }
    } finally {
      for (BufferedReader reader : readers) {
        reader.close();
      }
    }
  }

  private static InputStream unzip(Path file) throws IOException {
    return new GZIPInputStream(Files.newInputStream(file), 1 << 16) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        try {
          return super.read(into, offset, length);
        } catch (EOFException cutOff) {
          return -1;
        }
      }
    };
  }

  private static Optional<Head> next(List<BufferedReader> readers, int record) throws IOException {
    try {
      String line = readers.get(record).readLine();
      return line == null
          ? Optional.empty()
          : Optional.of(new Head(record, Json.MAPPER.readValue(line, Fact.class)));
    } catch (JacksonException cutOff) {
      return Optional.empty();
    }
  }
}
