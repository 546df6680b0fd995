package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads events from CSV as people and spreadsheets save it, and writes them by RFC 4180.
 * docs/reference/commands.md lists the forms.
 */
public final class EventCsv {
  public static final List<String> COLUMNS =
      List.of("time_ms", "source", "merchant", "region", "latency_us");

  /** A file may lack this column. */
  static final String FAILED = "failed";

  public static final List<String> COLUMNS_WITH_FAILED =
      Stream.concat(COLUMNS.stream(), Stream.of(FAILED)).toList();
  public static final List<String> REPLAY_COLUMNS =
      Stream.concat(COLUMNS.stream(), Stream.of("shard", "window", FAILED)).toList();

  /** A spreadsheet takes a cell that begins with this for text, whatever follows. */
  public static final String TEXT_MARK = "'";

  /** An event and the source that sent it. */
  public record Row(String source, Event event) {}

  /** Takes each row before it is overwritten by the next. */
  public interface RowSink {
    void accept(RowBytes row) throws IOException;
  }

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
  public static void read(Path file, Consumer<Row> rows, Consumer<String> warnings)
      throws IOException {
    try (Reader reader = new Reader(open(file), warnings)) {
      reader.forEach(rows);
    }
  }

  /** Reads one row at a time. */
  public static final class Reader implements Closeable {
    private static final int HEAD_BYTES = 1 << 16;

    private final InputStream file;
    private final Cautions cautions;
    private final Dialect dialect;
    private final byte[] firstLine;
    // The general parser begins here, below so many lines, once it is needed.
    private InputStream rest;
    private long linesBefore;
    private @Nullable Iterator<CsvRecord> records;
    private FieldPositions columns = FieldPositions.WITHOUT_HEADER;
    private long lastLine;
    private boolean readsLabels = true;

    public Reader(InputStream in, Consumer<String> warnings) throws IOException {
      this.cautions = new Cautions(warnings);
      this.file = cautions.watch(in);
      byte[] head = file.readNBytes(HEAD_BYTES);
      CharBuffer chars = CharBuffer.allocate(head.length);
      newDecoder().decode(ByteBuffer.wrap(head), chars, head.length < HEAD_BYTES);
      String text = chars.flip().toString();
      String mark = text.startsWith("\uFEFF") ? "\uFEFF" : "";
      TableStart start = TableStart.in(text.substring(mark.length()));
      dialect = start.dialect();
      linesBefore = start.linesBefore();
      int at = mark.getBytes(UTF_8).length;
      for (int line = 0; line < linesBefore; line++) {
        at = endOfLine(head, at);
      }
      firstLine = Arrays.copyOfRange(head, at, endOfLine(head, at));
      rest = new SequenceInputStream(new ByteArrayInputStream(head, at, head.length - at), file);
    }

    private static CharsetDecoder newDecoder() {
      return UTF_8
          .newDecoder()
          .onMalformedInput(CodingErrorAction.REPLACE)
          .replaceWith(FieldParsers.UNDECODED);
    }

    /** After its CR, LF or both. */
    private static int endOfLine(byte[] text, int from) {
      int at = from;
      while (at < text.length && text[at] != '\r' && text[at] != '\n') {
        at++;
      }
      at += at < text.length && text[at] == '\r' ? 1 : 0;
      return at < text.length && text[at] == '\n' ? at + 1 : at;
    }

    /**
     * Gives what {@link #next} would, without labels and amounts, and with no object for a plain
     * row. Call no other method first.
     */
    public void readAll(RowSink rows) throws IOException {
      RowBytes bytes = new RowBytes();
      readsLabels = false;
      skipPlainHeader();
      PlainRows plain = new PlainRows(rest, dialect, columns);
      while (plain.next(bytes)) {
        cautions.checkTime(bytes.timeMs, linesBefore + plain.lines());
        rows.accept(bytes);
      }
      rest = plain.rest();
      linesBefore += plain.lines();
      for (Row row = next(); row != null; row = next()) {
        rows.accept(bytes.set(row));
      }
    }

    private void skipPlainHeader() throws IOException {
      String line = newDecoder().decode(ByteBuffer.wrap(firstLine)).toString();
      List<String> fields = dialect.firstFieldsOf(line);
      if (line.endsWith("\n") && FieldPositions.lackingIn(fields).isEmpty()) {
        try {
          columns = FieldPositions.of(fields);
        } catch (IllegalArgumentException bad) {
          throw new IllegalArgumentException(at(1) + bad.getMessage(), bad);
        }
        rest.skipNBytes(firstLine.length);
        cautions.checkHeader(columns, ++linesBefore);
      }
    }

    /**
     * Returns the next row, or null at the end.
     *
     * @throws IllegalArgumentException with the line number and the reason, for a bad row
     */
    public @Nullable Row next() {
      for (CsvRecord record = nextRecord(); record != null; record = nextRecord()) {
        try {
          Row row = take(record);
          if (row != null) {
            return row;
          }
        } catch (Refusal | IllegalArgumentException bad) {
          throw new IllegalArgumentException(
              at(record.getStartingLineNumber()) + bad.getMessage(), bad);
        }
      }
      cautions.checkEnd(lastLine);
      return null;
    }

    public void forEach(Consumer<Row> rows) {
      for (Row row = next(); row != null; row = next()) {
        rows.accept(row);
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }

    private @Nullable CsvRecord nextRecord() {
      try {
        if (records == null) {
          records = dialect.parse(new InputStreamReader(rest, newDecoder())).iterator();
        }
        return records.hasNext() ? records.next() : null;
      } catch (CsvParseException bad) {
        // The parser tells the line only in its message, in words for the first.
        String digits = String.valueOf(bad.getMessage()).replaceAll("\\D", "");
        String reason =
            String.valueOf((bad.getCause() == null ? bad : bad.getCause()).getMessage());
        throw new IllegalArgumentException(
            at(digits.isEmpty() ? 1 : Long.parseLong(digits)) + inPlainWords(reason), bad);
      }
    }

    private static String inPlainWords(String reason) {
      if (reason.contains("closing quote")) {
        return "text follows a closing quote. Close each quoted field. "
            + FieldPositions.DOUBLE_QUOTES;
      }
      return reason.contains("quot") ? "a quote is not closed" : reason;
    }

    /** Null for an empty row, and for a header, of which joined files have several. */
    private @Nullable Row take(CsvRecord record) {
      List<String> fields = record.getFields();
      lastLine = linesBefore + record.getStartingLineNumber();
      if (FieldPositions.filledWidth(fields) == 0) {
        return null;
      }
      Row row;
      try {
        row = columns.read(fields);
      } catch (Refusal | IllegalArgumentException notAnEvent) {
        if (!FieldPositions.lackingIn(fields).isEmpty()) {
          throw notAnEvent;
        }
        columns = FieldPositions.of(fields);
        cautions.checkHeader(columns, lastLine);
        return null;
      }
      if (StrayQuotes.swallowRows(fields, columns, dialect)) {
        throw new IllegalArgumentException(
            "a quote is not closed until a later line, so this field would swallow events");
      }
      cautions.checkTime(row.event().timeMs(), lastLine);
      if (!readsLabels) {
        return row;
      }
      Event described =
          columns.labels.describe(
              row.event(), fields, fault -> cautions.noteIgnored(fault, lastLine));
      cautions.checkLabels(described, lastLine);
      return new Row(row.source(), described);
    }

    private String at(long lineOfTable) {
      return "line " + (linesBefore + lineOfTable) + ": ";
    }
  }

  /** Writes a header, then rows. A failed write throws {@link UncheckedIOException}. */
  public static final class Writer implements Closeable, Flushable {
    private static final QuoteStrategy QUOTE_PADDED =
        new QuoteStrategy() {
          @Override
          public boolean quoteValue(int line, int index, String value) {
            return Names.isPadded(value);
          }
        };

    private final CsvWriter csv;
    private final boolean hasFailed;
    private final @Nullable LabelColumns labelColumns;
    private final UnaryOperator<String> names;

    /**
     * The columns are {@link #COLUMNS}, {@link #COLUMNS_WITH_FAILED} or {@link #REPLAY_COLUMNS}, to
     * suit the rows.
     */
    public Writer(OutputStream out, List<String> columns) {
      this(out, columns, UnaryOperator.identity());
    }

    /** {@code names} gives what is written for each name, and for the heading of its column. */
    public Writer(OutputStream out, List<String> columns, UnaryOperator<String> names) {
      this(out, columns, null, names);
    }

    /** Likewise, with further columns. A label's value and a unit count as names. */
    public Writer(
        OutputStream out,
        List<String> columns,
        @Nullable LabelColumns labelColumns,
        UnaryOperator<String> names) {
      this.labelColumns = labelColumns;
      this.names = names;
      hasFailed = columns.contains(FAILED);
      csv =
          CsvWriter.builder()
              .lineDelimiter(LineDelimiter.LF)
              .quoteStrategy(QUOTE_PADDED)
              .build(out, UTF_8);
      List<String> header = new ArrayList<>(columns);
      header.subList(1, 4).replaceAll(names);
      for (String name : labelColumns == null ? List.<String>of() : labelColumns.names()) {
        header.add(name.equals(LabelColumns.AMOUNT) ? name : names.apply(name));
      }
      csv.writeRecord(header);
    }

    /**
     * Marks each name as text, or {@code =1+2} would be run and {@code 007} become 7. A spreadsheet
     * needs the byte order mark to read UTF-8.
     */
    public static Writer forSpreadsheet(
        OutputStream out,
        List<String> columns,
        @Nullable LabelColumns labelColumns,
        UnaryOperator<String> names)
        throws IOException {
      out.write("\uFEFF".getBytes(UTF_8));
      return new Writer(out, columns, labelColumns, name -> TEXT_MARK + names.apply(name));
    }

    public void write(String source, Event event) {
      end(start(source, event), event);
    }

    public void write(String source, Event event, int shard, long window) {
      end(
          start(source, event)
              .writeField(Integer.toString(shard))
              .writeField(Long.toString(window)),
          event);
    }

    private void end(CsvWriter.CsvWriterRecord row, Event event) {
      if (hasFailed) {
        row.writeField(Boolean.toString(event.failed()));
      }
      if (labelColumns != null) {
        labelColumns.valuesIn(event.labels()).forEach(value -> row.writeField(nameOrEmpty(value)));
        row.writeField(Objects.toString(event.amount(), "")).writeField(nameOrEmpty(event.unit()));
      }
      row.endRecord();
    }

    private String nameOrEmpty(String text) {
      return text.isEmpty() ? text : names.apply(text);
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
          .writeField(names.apply(source))
          .writeField(names.apply(event.merchant()))
          .writeField(names.apply(event.region()))
          .writeField(Long.toString(event.latencyUs()));
    }
  }
}
