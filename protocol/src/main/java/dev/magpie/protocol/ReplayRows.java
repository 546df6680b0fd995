package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the CSV rows of one saved batch: one for each event that counts in the wanted windows. */
public final class ReplayRows implements ReplayText.Lines {
  public static final String HEADER =
      "time_ms,source,merchant,region,latency_us,shard,window,failed\n";

  private static final byte[] FAILED = "true".getBytes(UTF_8);
  private static final byte[] SUCCEEDED = "false".getBytes(UTF_8);

  private static final int MOST_KEPT_TUPLES = 256;

  private final SavedBatch saved;
  private final Layout layout;
  private final long firstWindow;
  private final long lastWindow;
  private final Batch.Cursor event;
  private final int rowStart;
  // Each of these fields ends with its comma.
  private final byte[] source;
  private final List<byte[]> regions;
  private final @Nullable LabelColumns columns;
  // Each of these begins with its comma.
  private final Map<Labels, byte[]> labelFields = new HashMap<>();
  private final Digits time = new Digits();
  private final Digits latency = new Digits();
  private final Digits shard = new Digits();
  private final Digits window = new Digits();

  /** A column of numbers. One that is repeated is not worked out again. */
  private static final class Digits {
    private final byte[] text = "-0000000000000000000,".getBytes(UTF_8);
    private int start = text.length - 2;
    private long value;

    void write(long next, ByteSink out) {
      if (next != value) {
        value = next;
        int at = text.length - 1;
        long rest = Math.abs(next);
        do {
          text[--at] = (byte) ('0' + rest % 10);
          rest /= 10;
        } while (rest > 0);
        if (next < 0) {
          text[--at] = '-';
        }
        start = at;
      }
      out.raw(text, start, text.length - start);
    }
  }

  public ReplayRows(SavedBatch saved, Layout layout, long firstWindow, long lastWindow) {
    this(saved, layout, firstWindow, lastWindow, null);
  }

  ReplayRows(
      SavedBatch saved,
      Layout layout,
      long firstWindow,
      long lastWindow,
      @Nullable LabelColumns columns) {
    this.columns = columns;
    this.saved = saved;
    this.layout = layout;
    this.firstWindow = firstWindow;
    this.lastWindow = lastWindow;
    event = saved.batch().cursor();
    rowStart = layout.rowStartOf(saved.batch().id().source());
    source = fieldOf(saved.batch().id().source());
    regions = saved.batch().regions().stream().map(ReplayRows::fieldOf).toList();
  }

  @Override
  public boolean writeTo(ByteSink out, int enoughBytes) {
    while (out.size() < enoughBytes) {
      if (!event.next()) {
        return true;
      }
      long counted = saved.open().place(layout.windowOf(event.timeMs()));
      if (counted >= firstWindow && counted <= lastWindow) {
        byte[] bytes = event.merchantBytes();
        int offset = event.merchantOffset();
        int length = event.merchantLength();
        time.write(event.timeMs(), out);
        write(source, out);
        if (isPlain(bytes, offset, length)) {
          out.raw(bytes, offset, length).unsigned(',');
        } else {
          write(fieldOf(event.merchant()), out);
        }
        write(regions.get(event.regionIndex()), out);
        latency.write(event.latencyUs(), out);
        shard.write(rowStart + layout.columnOf(bytes, offset, length), out);
        window.write(counted, out);
        write(event.failed() ? FAILED : SUCCEEDED, out);
        if (columns != null) {
          writeLabelsAndAmount(columns, out);
        }
        out.unsigned('\n');
      }
    }
    return false;
  }

  private void writeLabelsAndAmount(LabelColumns wanted, ByteSink out) {
    if (labelFields.size() == MOST_KEPT_TUPLES) {
      labelFields.clear();
    }
    write(
        labelFields.computeIfAbsent(event.labels(), labels -> fieldsOf(wanted.valuesIn(labels))),
        out);
    Amount amount = event.amount();
    write(
        (amount == null ? ",," : "," + amount.value() + "," + quoted(amount.unit()))
            .getBytes(UTF_8),
        out);
  }

  private static byte[] fieldsOf(List<String> values) {
    StringBuilder fields = new StringBuilder();
    values.forEach(value -> fields.append(',').append(quoted(value)));
    return fields.toString().getBytes(UTF_8);
  }

  private static void write(byte[] field, ByteSink out) {
    out.raw(field, 0, field.length);
  }

  /** All that can call for quotes comes before the hyphen in ASCII, or is not ASCII. */
  private static boolean isPlain(byte[] name, int offset, int length) {
    int signs = 0;
    for (int i = offset; i < offset + length; i++) {
      signs |= name[i] - '-';
    }
    return signs >= 0;
  }

  private static byte[] fieldOf(String name) {
    return (quoted(name) + ',').getBytes(UTF_8);
  }

  /** In quotes, if CSV needs them. */
  static String quoted(String name) {
    boolean quoted = Names.isPadded(name);
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      quoted |= next == ',' || next == '"' || next == '\n' || next == '\r';
    }
    return quoted ? '"' + name.replace("\"", "\"\"") + '"' : name;
  }
}
