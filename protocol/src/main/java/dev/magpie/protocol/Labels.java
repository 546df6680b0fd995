package dev.magpie.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * All labels of an event: a tuple of keys and values, in the order of the keys. Immutable. It is
 * held as it is encoded, since its strings would take up to 26 times as much.
 *
 * <pre>
 * tuple = count (key value)*
 * </pre>
 */
public final class Labels implements Comparable<Labels> {
  public static final int MAX_COUNT = 8;
  public static final int MAX_KEY_BYTES = 32;
  private static final Hasher64 HASH = Hashing.komihash5_0();
  public static final Labels NONE = new Labels(new byte[1]);

  private static final Pattern FLOAT =
      Pattern.compile("-?\\d{1,20}(\\.\\d{1,20})?([eE][+-]?\\d{1,2})?");
  private static final String FIELD = "labels";
  static final String KEY_FORM = "[a-z][a-z0-9_]{0,31}";

  // Each length is in its shortest form, so equal tuples have equal bytes.
  private final byte[] bytes;
  private final int hash;

  private Labels(byte[] bytes) {
    this.bytes = bytes;
    this.hash = HASH.hashBytesToInt(bytes);
  }

  /** The first so many texts are keys and values in turn. */
  private static Labels of(String[] texts, int count) {
    if (count == 0) {
      return NONE;
    }
    ByteSink out = new ByteSink(16 * count + 16).unsigned(count / 2);
    for (int i = 0; i < count; i++) {
      out.text(texts[i]);
    }
    return new Labels(out.finish());
  }

  /** Keys and values in turn, in an array with room for all labels. */
  private static String[] textsIn(ByteSource in) {
    String[] texts = new String[2 * MAX_COUNT];
    for (int i = 0, count = 2 * (int) in.unsigned(); i < count; i++) {
      texts[i] = in.text();
    }
    return texts;
  }

  /** Throws a {@link Refusal} if a key or a value is bad, or if they are too many. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Labels of(Map<String, ?> labels) {
    return NONE.with(
        labels,
        fault -> {
          throw fault;
        });
  }

  /**
   * These labels and some others, which win where a key is the same. A number stands for its text.
   * A bad label is left out, and so are those beyond the eighth, in the order of their keys.
   *
   * @param ignored is told of each that is left out, with the field {@code labels.KEY}
   */
  public Labels with(Map<String, ?> others, Consumer<Refusal> ignored) {
    if (others.isEmpty()) {
      return this;
    }
    String[] joined = textsIn(new ByteSource(bytes));
    int end = 2 * size();
    List<Map.Entry<String, ?>> added = new ArrayList<>(others.entrySet());
    added.sort(
        (one, other) -> String.valueOf(one.getKey()).compareTo(String.valueOf(other.getKey())));
    int at = 0;
    for (Map.Entry<String, ?> label : added) {
      String key = label.getKey();
      Object value = label.getValue();
      String text =
          value instanceof Number
              ? textOfNumber(value.toString())
              : value instanceof CharSequence ? value.toString() : "";
      if (key == null || !isKey(key)) {
        ignored.accept(fault(key, "must have a key of the form " + KEY_FORM));
      } else if (!Names.isValid(text)) {
        ignored.accept(fault(key, Names.RULE + ", or a number"));
      } else {
        while (at < end && joined[at].compareTo(key) < 0) {
          at += 2;
        }
        if (at < end && joined[at].equals(key)) {
          joined[at + 1] = text;
        } else if (end == joined.length) {
          ignored.accept(tooMany(key));
        } else {
          System.arraycopy(joined, at, joined, at + 2, end - at);
          joined[at] = key;
          joined[at + 1] = text;
          end += 2;
        }
      }
    }
    return of(joined, end);
  }

  /**
   * A whole number is one value however it is written, as 402, 402.0 or 4.02E2. Many languages make
   * a float of it by themselves. Any other number keeps its text.
   */
  public static String textOfNumber(String written) {
    if (written.chars().allMatch(Character::isDigit) || !FLOAT.matcher(written).matches()) {
      return written;
    }
    BigDecimal number = new BigDecimal(written).stripTrailingZeros();
    return number.scale() <= 0 ? number.toPlainString() : written;
  }

  public static Refusal tooMany(String key) {
    return fault(key, "is one too many: labels must be at most " + MAX_COUNT);
  }

  /** A bad key may be long, so only its start is quoted. */
  public static Refusal fault(@Nullable String key, String fault) {
    String name = String.valueOf(key);
    return Refusal.invalid(
        FIELD + "." + name.substring(0, Math.min(name.length(), 2 * MAX_KEY_BYTES)), fault);
  }

  static Labels read(ByteSource in) {
    int from = in.position();
    check(in);
    return readChecked(new ByteSource(in.array(), from));
  }

  /** Passes over a tuple, or throws a {@link Refusal}. It takes no memory. */
  static void check(ByteSource in) {
    byte[] text = in.array();
    for (int left = in.atMost(MAX_COUNT), last = 0, lastEnd = 0; left > 0; left--) {
      int key = in.skipName(FIELD);
      int keyEnd = in.position();
      boolean valid = keyEnd - key <= MAX_KEY_BYTES;
      for (int at = key; at < keyEnd; at++) {
        valid &= isOfKey(text[at], at - key);
      }
      if (!valid) {
        throw Refusal.invalid(FIELD, "must have keys of the form " + KEY_FORM);
      }
      in.skipName(FIELD);
      if (Arrays.compare(text, last, lastEnd, text, key, keyEnd) >= 0) {
        throw Refusal.invalid(FIELD, "must be in the order of their keys, with each key once");
      }
      last = key;
      lastEnd = keyEnd;
    }
  }

  /** Passes over a tuple that was checked, and returns its length with the shortest numbers. */
  static int skip(ByteSource in) {
    int shortest = 1;
    for (long texts = 2 * in.unsigned(); texts > 0; texts--) {
      int length = in.count();
      in.skip(length);
      shortest += ByteSink.sizedLength(length);
    }
    return shortest;
  }

  static Labels readChecked(ByteSource in) {
    int from = in.position();
    if (skip(in) == in.position() - from) {
      return new Labels(Arrays.copyOfRange(in.array(), from, in.position()));
    }
    int count = (int) new ByteSource(in.array(), from).unsigned();
    return of(textsIn(new ByteSource(in.array(), from)), 2 * count);
  }

  void writeTo(ByteSink out) {
    out.raw(bytes, 0, bytes.length);
  }

  public static boolean isKey(String key) {
    boolean valid = !key.isEmpty() && key.length() <= MAX_KEY_BYTES;
    for (int i = 0; valid && i < key.length(); i++) {
      valid = isOfKey(key.charAt(i), i);
    }
    return valid;
  }

  private static boolean isOfKey(int next, int place) {
    return (next >= 'a' && next <= 'z')
        || (place > 0 && ((next >= '0' && next <= '9') || next == '_'));
  }

  public int size() {
    return bytes[0];
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public String key(int index) {
    return textAt(2 * index);
  }

  public String value(int index) {
    return textAt(2 * index + 1);
  }

  private String textAt(int place) {
    ByteSource in = new ByteSource(bytes, 1);
    for (int left = Objects.checkIndex(place, 2 * size()); left > 0; left--) {
      in.skip(in.count());
    }
    return in.text();
  }

  /** Null if it has no such key. */
  public @Nullable String get(String key) {
    for (ByteSource in = new ByteSource(bytes, 1); in.hasMore(); in.skip(in.count())) {
      int length = in.count();
      int at = in.skip(length);
      boolean same = length == key.length();
      for (int i = 0; same && i < length; i++) {
        same = bytes[at + i] == key.charAt(i);
      }
      if (same) {
        return in.text();
      }
    }
    return null;
  }

  /** The tuple as it is spelt out. */
  public byte[] toBytes() {
    return bytes.clone();
  }

  /** What the tuple takes where it is spelt out. */
  public int encodedBytes() {
    return bytes.length;
  }

  @JsonValue
  public SortedMap<String, String> asMap() {
    SortedMap<String, String> map = new TreeMap<>();
    for (ByteSource in = new ByteSource(bytes, 1); in.hasMore(); ) {
      map.put(in.text(), in.text());
    }
    return Collections.unmodifiableSortedMap(map);
  }

  /** An upper bound. */
  public int heapBytes() {
    return 56 + bytes.length;
  }

  /** With an order, a hash table stays quick even if a sender makes the hashes equal. */
  @Override
  public int compareTo(Labels other) {
    return Arrays.compare(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels labels
        && hash == labels.hash
        && Arrays.equals(bytes, labels.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return asMap().toString();
  }
}
