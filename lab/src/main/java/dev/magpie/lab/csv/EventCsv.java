package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PushbackReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes events as CSV (RFC 4180, UTF-8). The header is optional; where there is one, it
 * decides the order of the columns, and others than the five are ignored. Without one, a row may
 * end in the two columns that a replay adds.
 */
public final class EventCsv {
  public static final List<String> COLUMNS =
      List.of("time_ms", "source", "merchant", "region", "latency_us");
  public static final List<String> REPLAY_COLUMNS =
      Stream.concat(COLUMNS.stream(), Stream.of("shard", "window")).toList();

  /** An event and the source that sent it. */
  public record Row(String source, Event event) {}

  private EventCsv() {}

  /** Opens a file, or standard input for {@code -}. A file that cannot be read is bad input. */
  public static InputStream open(Path file) throws IOException {
    if (file.toString().equals("-")) {
      return System.in;
    }
    if (Files.isDirectory(file) || !Files.isReadable(file)) {
      throw new IllegalArgumentException(file + " is not a file that can be read");
    }
    return Files.newInputStream(file);
  }

  /** Passes on every row of the file, as {@link Reader#next} reads them. */
  public static void read(Path file, Consumer<Row> rows) throws IOException {
    try (Reader reader = new Reader(open(file))) {
      reader.forEach(rows);
    }
  }

  /** Reads one row at a time. */
  public static final class Reader implements Closeable {
    private final CsvReader<CsvRecord> csv;
    private final Iterator<CsvRecord> records;
    private int[] positions = {0, 1, 2, 3, 4};
    private int headerWidth;
    private long line;

    public Reader(InputStream in) throws IOException {
      // The decoder runs ahead of the parser, so an error of its own would blame the wrong line.
      // It leaves a lone surrogate instead, which no field accepts.
      CharsetDecoder decoder =
          UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\uDC00");
      PushbackReader text = new PushbackReader(new InputStreamReader(in, decoder));
      int first = text.read();
      if (first >= 0 && first != '\uFEFF') {
        text.unread(first);
      }
      csv = CsvReader.builder().allowExtraFields(true).allowMissingFields(true).ofCsvRecord(text);
      records = csv.iterator();
    }

    /**
     * Returns the next row, or null at the end.
     *
     * @throws IllegalArgumentException with the line number and the reason, for a bad row
     */
    public @Nullable Row next() {
      CsvRecord record = nextRecord();
      if (record == null) {
        return null;
      }
      boolean first = line == 0;
      line = record.getStartingLineNumber();
      if (first && record.getFields().containsAll(COLUMNS)) {
        positions = COLUMNS.stream().mapToInt(record.getFields()::indexOf).toArray();
        headerWidth = record.getFieldCount();
        return next();
      }
      try {
        return parse(record);
      } catch (Refusal | IllegalArgumentException bad) {
        throw new IllegalArgumentException("line " + line + ": " + bad.getMessage(), bad);
      }
    }

    public void forEach(Consumer<Row> rows) {
      for (Row row = next(); row != null; row = next()) {
        rows.accept(row);
      }
    }

    @Override
    public void close() throws IOException {
      csv.close();
    }

    private @Nullable CsvRecord nextRecord() {
      try {
        return records.hasNext() ? records.next() : null;
      } catch (CsvParseException bad) {
        Throwable reason = bad.getCause() == null ? bad : bad.getCause();
        throw new IllegalArgumentException(where(bad) + ": " + reason.getMessage(), bad);
      }
    }

    /** The parser tells the line only in its message, in words for the first. */
    private static String where(CsvParseException bad) {
      String digits = String.valueOf(bad.getMessage()).replaceAll("\\D", "");
      return "line " + (digits.isEmpty() ? "1" : digits);
    }

    private Row parse(CsvRecord record) {
      int width = record.getFieldCount();
      int expected = headerWidth > 0 ? headerWidth : COLUMNS.size();
      if (width != expected && !(headerWidth == 0 && width == REPLAY_COLUMNS.size())) {
        throw new IllegalArgumentException("expected " + expected + " fields, found " + width);
      }
      long timeMs = number(record, 0);
      String source = Names.check("source", field(record, 1));
      return new Row(
          source, new Event(timeMs, field(record, 2), field(record, 3), number(record, 4)));
    }

    private String field(CsvRecord record, int column) {
      return record.getField(positions[column]);
    }

    private long number(CsvRecord record, int column) {
      String text = field(record, column);
      try {
        return Long.parseLong(text);
      } catch (NumberFormatException bad) {
        String shown = text.length() > 40 ? text.substring(0, 40) + "..." : text;
        throw new IllegalArgumentException(
            COLUMNS.get(column) + " must be a whole number within range, not '" + shown + "'", bad);
      }
    }
  }

  /** Writes a header, then rows. A failed write throws {@link UncheckedIOException}. */
  public static final class Writer implements Closeable, Flushable {
    private final CsvWriter csv;

    /** The columns are {@link #COLUMNS} or {@link #REPLAY_COLUMNS}, to suit the rows. */
    public Writer(OutputStream out, List<String> columns) {
      csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out, UTF_8);
      csv.writeRecord(columns);
    }

    public void write(String source, Event event) {
      start(source, event).endRecord();
    }

    public void write(String source, Event event, int shard, long window) {
      start(source, event)
          .writeField(Integer.toString(shard))
          .writeField(Long.toString(window))
          .endRecord();
    }

    @Override
    public void flush() throws IOException {
      csv.flush();
    }

    @Override
    public void close() throws IOException {
      csv.close();
    }

    private CsvWriter.CsvWriterRecord start(String source, Event event) {
      return csv.writeRecord()
          .writeField(Long.toString(event.timeMs()))
          .writeField(source)
          .writeField(event.merchant())
          .writeField(event.region())
          .writeField(Long.toString(event.latencyUs()));
    }
  }
}
