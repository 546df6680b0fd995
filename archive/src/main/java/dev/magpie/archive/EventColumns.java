package dev.magpie.archive;

import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Writes events into the columns of one row group. */
final class EventColumns {
  private static final int ENOUGH_ROWS = 1 << 20;
  private static final int ENOUGH_TEXT_BYTES = 16 << 20;

  /** Numbers are written as differences, and with each page's least and greatest. */
  private static final ParquetProperties NUMBERS =
      ParquetProperties.builder()
          .withWriterVersion(ParquetProperties.WriterVersion.PARQUET_2_0)
          .withDictionaryEncoding(false)
          .withSizeStatisticsEnabled(false)
          .build();

  private final Layout layout;
  private final List<String> keys;
  private final ColumnWriteStore numbers;
  private final ColumnWriter time;
  private final ColumnWriter latency;
  private final ColumnWriter counted;
  private final ColumnWriter failed;
  private final ColumnWriter sampled;
  private final ColumnWriter amount;
  private final List<TextColumn> texts;
  private final TextColumn source;
  private final TextColumn merchant;
  private final TextColumn region;
  private final TextColumn unit;
  // One for each key, and then that of the other labels.
  private final TextColumn[] labels;
  private final Map<Labels, int[]> labelNumbers = new HashMap<>();
  private int rows;

  /** With a column for each of these keys of labels. The others share one, as a JSON object. */
  static MessageType schemaOf(List<String> keys) {
    List<Type> fields = new ArrayList<>();
    fields.add(Types.required(INT64).named("time_ms"));
    fields.add(Types.required(BINARY).as(stringType()).named("source"));
    fields.add(Types.required(BINARY).as(stringType()).named("merchant"));
    fields.add(Types.required(BINARY).as(stringType()).named("region"));
    fields.add(Types.required(INT64).named("latency_us"));
    fields.add(Types.required(INT64).named("window"));
    fields.add(Types.required(BOOLEAN).named("failed"));
    fields.add(Types.required(BOOLEAN).named("sampled"));
    fields.add(Types.optional(INT64).named("amount"));
    fields.add(Types.optional(BINARY).as(stringType()).named("unit"));
    keys.forEach(key -> fields.add(Types.optional(BINARY).as(stringType()).named("label_" + key)));
    fields.add(Types.optional(BINARY).as(stringType()).named("other_labels"));
    return new MessageType("event", fields);
  }

  EventColumns(Layout layout, List<String> keys, PageWriteStore pages) {
    this.layout = layout;
    this.keys = keys;
    MessageType schema = schemaOf(keys);
    MessageType withoutTexts =
        new MessageType("event", schema.getFields().stream().filter(it -> !isText(it)).toList());
    numbers = NUMBERS.newColumnWriteStore(withoutTexts, pages);
    List<ColumnWriter> writers =
        withoutTexts.getColumns().stream().map(numbers::getColumnWriter).toList();
    time = writers.get(0);
    latency = writers.get(1);
    counted = writers.get(2);
    failed = writers.get(3);
    sampled = writers.get(4);
    amount = writers.get(5);
    texts =
        schema.getColumns().stream()
            .filter(column -> isText(column.getPrimitiveType()))
            .map(column -> new TextColumn(column, pages.getPageWriter(column)))
            .toList();
    source = texts.get(0);
    merchant = texts.get(1);
    region = texts.get(2);
    unit = texts.get(3);
    labels = texts.subList(4, texts.size()).toArray(TextColumn[]::new);
  }

  private static boolean isText(Type field) {
    return field.asPrimitiveType().getPrimitiveTypeName() == BINARY;
  }

  int rows() {
    return rows;
  }

  boolean isFull() {
    int textBytes = 0;
    for (TextColumn column : texts) {
      textBytes += column.dictionaryBytes();
    }
    return rows >= ENOUGH_ROWS || textBytes >= ENOUGH_TEXT_BYTES;
  }

  /** Writes the batch's events that count in this window, and returns their number. */
  int write(SavedBatch saved, long window) throws IOException {
    int sender = source.numberOf(saved.batch().id().source());
    int[] regions = saved.batch().regions().stream().mapToInt(region::numberOf).toArray();
    int before = rows;
    for (Batch.Cursor event = saved.batch().cursor(); event.next(); ) {
      if (saved.open().place(layout.windowOf(event.timeMs())) != window) {
        continue;
      }
      time.write(event.timeMs(), 0, 0);
      source.write(sender);
      merchant.write(
          merchant.numberOf(event.merchantBytes(), event.merchantOffset(), event.merchantLength()));
      region.write(regions[event.regionIndex()]);
      latency.write(event.latencyUs(), 0, 0);
      counted.write(window, 0, 0);
      failed.write(event.failed(), 0, 0);
      sampled.write((event.flags() & EventFlags.SAMPLED) != 0, 0, 0);
      write(event.amount());
      int[] values = labelNumbers.computeIfAbsent(event.labels(), this::numbersOf);
      for (int i = 0; i < labels.length; i++) {
        labels[i].write(values[i]);
      }
      numbers.endRecord();
      rows++;
    }
    return rows - before;
  }

  private void write(@Nullable Amount value) throws IOException {
    if (value == null) {
      amount.writeNull(0, 0);
    } else {
      amount.write(value.value(), 0, 1);
    }
    unit.write(
        value == null || value.unit().isEmpty() ? TextColumn.NONE : unit.numberOf(value.unit()));
  }

  private int[] numbersOf(Labels tuple) {
    Map<String, String> rest = new TreeMap<>(tuple.asMap());
    int[] values = new int[labels.length];
    for (int i = 0; i < keys.size(); i++) {
      String value = rest.remove(keys.get(i));
      values[i] = value == null ? TextColumn.NONE : labels[i].numberOf(value);
    }
    values[keys.size()] = TextColumn.NONE;
    if (!rest.isEmpty()) {
      byte[] json = Json.toBytes(rest);
      values[keys.size()] = labels[keys.size()].numberOf(json, 0, json.length);
    }
    return values;
  }

  void finish() throws IOException {
    numbers.flush();
    for (TextColumn column : texts) {
      column.finish();
    }
  }
}
