package dev.magpie.archive;

import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** Writes events into the columns of one row group. */
final class EventColumns {
  /** Each column holds one page's values, and all pages end together. */
  static final int PAGE_ROWS = 1 << 15;

  private static final int ENOUGH_ROWS = 1 << 20;
  private static final int ENOUGH_HEAP_BYTES = 32 << 20;

  /** For the tuples whose numbers are remembered. A label may be new for each event. */
  private static final int MAX_TUPLE_BYTES = 8 << 20;

  private final Layout layout;
  private final List<String> keys;
  private final DecodedEvents decoded = new DecodedEvents();
  private final LongColumn time;
  private final LongColumn latency;
  private final LongColumn counted;
  private final LongColumn amount;
  private final FlagColumn failed;
  private final FlagColumn sampled;
  private final List<TextColumn> texts;
  private final TextColumn source;
  private final TextColumn merchant;
  private final TextColumn region;
  private final TextColumn unit;
  // One for each key, and then that of the other labels.
  private final TextColumn[] labels;
  private final Map<Labels, int[]> labelNumbers = new HashMap<>();
  private final int[] noLabels;
  private long tupleBytes;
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
    List<LongColumn> numbers = columnsOf(schema, INT64, pages, LongColumn::new);
    time = numbers.get(0);
    latency = numbers.get(1);
    counted = numbers.get(2);
    amount = numbers.get(3);
    List<FlagColumn> flags = columnsOf(schema, BOOLEAN, pages, FlagColumn::new);
    failed = flags.get(0);
    sampled = flags.get(1);
    texts = columnsOf(schema, BINARY, pages, TextColumn::new);
    source = texts.get(0);
    merchant = texts.get(1);
    region = texts.get(2);
    unit = texts.get(3);
    labels = texts.subList(4, texts.size()).toArray(TextColumn[]::new);
    noLabels = numbersOf(Labels.NONE);
  }

  private static <T> List<T> columnsOf(
      MessageType schema,
      PrimitiveTypeName type,
      PageWriteStore pages,
      BiFunction<ColumnDescriptor, PageWriter, T> make) {
    return schema.getColumns().stream()
        .filter(column -> column.getPrimitiveType().getPrimitiveTypeName() == type)
        .map(column -> make.apply(column, pages.getPageWriter(column)))
        .toList();
  }

  int rows() {
    return rows;
  }

  boolean isFull() {
    long heapBytes = 0;
    for (TextColumn column : texts) {
      heapBytes += column.heapBytes();
    }
    return rows >= ENOUGH_ROWS || heapBytes >= ENOUGH_HEAP_BYTES;
  }

  /**
   * Writes the batch's events that count in this window, and returns their number. The batch must
   * spell its names out, as those of a replay do. Each is looked up once.
   */
  int write(SavedBatch saved, long window) throws IOException {
    Batch batch = saved.batch();
    decoded.load(batch);
    int sender = source.numberOf(batch.id().source());
    int[] regionNumbers = numbersOf(batch.regions(), region);
    int[] unitNumbers = numbersOf(decoded.unitNames(), unit);
    int[] merchantNumbers = merchantNumbers();
    int[][] tupleNumbers = tupleNumbers();
    long[] timesMs = decoded.timesMs();
    long[] latenciesUs = decoded.latenciesUs();
    long[] amounts = decoded.amounts();
    int[] merchants = decoded.merchants();
    int[] regions = decoded.regions();
    int[] tuples = batch.hasLabels() ? decoded.tuples() : null;
    int[] units = decoded.coded().hasAmounts() ? decoded.units() : null;
    int[] flags = flagsByEvent();
    boolean isOnTime =
        saved.open().contains(window)
            && layout.windowOf(batch.earliestMs()) == window
            && layout.windowOf(batch.latestMs()) == window;
    int before = rows;
    for (int i = 0; i < batch.size(); i++) {
      if (!isOnTime && saved.open().place(layout.windowOf(timesMs[i])) != window) {
        continue;
      }
      time.write(timesMs[i]);
      source.write(sender);
      merchant.write(merchantNumbers[merchants[i] - DecodedEvents.OWN]);
      region.write(regionNumbers[regions[i]]);
      latency.write(latenciesUs[i]);
      counted.write(window);
      failed.write((flags[i] & EventFlags.FAILED) != 0);
      sampled.write((flags[i] & EventFlags.SAMPLED) != 0);
      int itsUnit = units == null ? -1 : units[i];
      amount.write(itsUnit < 0 ? LongColumn.NONE : amounts[i]);
      unit.write(itsUnit < 0 ? TextColumn.NONE : unitNumbers[itsUnit]);
      int[] values = tuples == null ? noLabels : tupleNumbers[tuples[i] - DecodedEvents.OWN];
      for (int key = 0; key < labels.length; key++) {
        labels[key].write(values[key]);
      }
      if (++rows % PAGE_ROWS == 0) {
        endPages();
      }
    }
    return rows - before;
  }

  /** An amount without a unit has the empty one. */
  private static int[] numbersOf(List<String> names, TextColumn column) {
    int[] numbers = new int[names.size()];
    Arrays.setAll(
        numbers, i -> names.get(i).isEmpty() ? TextColumn.NONE : column.numberOf(names.get(i)));
    return numbers;
  }

  private int[] merchantNumbers() {
    byte[] text = decoded.ownBytes();
    int[] names = decoded.ownNames();
    int[] numbers = new int[decoded.ownCount()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = merchant.numberOf(text, Slice.offset(names[i]), Slice.length(names[i]));
    }
    return numbers;
  }

  private int[][] tupleNumbers() {
    List<Labels> tuples = decoded.ownTuples();
    int[][] numbers = new int[tuples.size()][];
    for (int i = 0; i < numbers.length; i++) {
      int[] known = labelNumbers.get(tuples.get(i));
      numbers[i] = known != null ? known : remember(tuples.get(i));
    }
    return numbers;
  }

  private int[] remember(Labels tuple) {
    if (tupleBytes > MAX_TUPLE_BYTES) {
      labelNumbers.clear();
      tupleBytes = 0;
    }
    int[] numbers = numbersOf(tuple);
    labelNumbers.put(tuple, numbers);
    tupleBytes += tuple.heapBytes() + (long) Integer.BYTES * numbers.length;
    return numbers;
  }

  private int[] flagsByEvent() {
    int[] flags = new int[decoded.size()];
    for (int i = 0; i < decoded.flaggedCount(); i++) {
      flags[decoded.flaggedEvents()[i]] = decoded.flags()[i];
    }
    return flags;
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

  private void endPages() throws IOException {
    for (LongColumn column : List.of(time, latency, counted, amount)) {
      column.endPage();
    }
    failed.endPage();
    sampled.endPage();
    for (TextColumn column : texts) {
      column.endPage();
    }
  }

  void finish() throws IOException {
    if (rows % PAGE_ROWS > 0) {
      endPages();
    }
    for (TextColumn column : texts) {
      column.writeDictionary();
    }
  }
}
