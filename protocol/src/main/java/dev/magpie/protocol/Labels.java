package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All labels of an event: a tuple of keys and values, in the order of the keys. Immutable.
 *
 * <pre>
 * tuple = count (key value)*
 * </pre>
 */
public final class Labels implements Comparable<Labels> {
  public static final int MAX_COUNT = 8;
  public static final int MAX_KEY_BYTES = 32;
  public static final Labels NONE = new Labels(new String[0]);

  private static final String FIELD = "labels";
  static final String KEY_FORM = "[a-z][a-z0-9_]{0,31}";

  // Keys and values in turn.
  private final String[] texts;
  private final int hash;
  private final int encodedBytes;

  private Labels(String[] texts) {
    this.texts = texts;
    this.hash = Arrays.hashCode(texts);
    int bytes = 1;
    for (String text : texts) {
      int length = Names.bytesOf(text);
      bytes += length + (length < 128 ? 1 : 2);
    }
    this.encodedBytes = bytes;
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
    String[] joined = Arrays.copyOf(texts, 2 * MAX_COUNT);
    int end = texts.length;
    List<Map.Entry<String, ?>> added = new ArrayList<>(others.entrySet());
    added.sort(
        (one, other) -> String.valueOf(one.getKey()).compareTo(String.valueOf(other.getKey())));
    int at = 0;
    for (Map.Entry<String, ?> label : added) {
      String key = label.getKey();
      Object value = label.getValue();
      String text =
          value instanceof CharSequence || value instanceof Number ? value.toString() : "";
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
    return end == 0 ? NONE : new Labels(Arrays.copyOf(joined, end));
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
    String[] texts = new String[2 * in.atMost(MAX_COUNT)];
    for (int at = 0; at < texts.length; at += 2) {
      texts[at] = checkKey(in.name(FIELD));
      texts[at + 1] = in.name(FIELD);
      if (at > 0 && texts[at - 2].compareTo(texts[at]) >= 0) {
        throw Refusal.invalid(FIELD, "must be in the order of their keys, with each key once");
      }
    }
    return texts.length == 0 ? NONE : new Labels(texts);
  }

  void writeTo(ByteSink out) {
    out.unsigned(size());
    for (String text : texts) {
      out.text(text);
    }
  }

  public static boolean isKey(String key) {
    boolean valid = !key.isEmpty() && key.length() <= MAX_KEY_BYTES;
    for (int i = 0; valid && i < key.length(); i++) {
      char next = key.charAt(i);
      valid =
          (next >= 'a' && next <= 'z') || (i > 0 && ((next >= '0' && next <= '9') || next == '_'));
    }
    return valid;
  }

  private static String checkKey(String key) {
    if (!isKey(key)) {
      throw Refusal.invalid(FIELD, "must have keys of the form " + KEY_FORM);
    }
    return key;
  }

  public int size() {
    return texts.length / 2;
  }

  public boolean isEmpty() {
    return texts.length == 0;
  }

  public String key(int index) {
    return texts[2 * index];
  }

  public String value(int index) {
    return texts[2 * index + 1];
  }

  /** Null if it has no such key. */
  public @Nullable String get(String key) {
    for (int at = 0; at < texts.length; at += 2) {
      if (texts[at].equals(key)) {
        return texts[at + 1];
      }
    }
    return null;
  }

  /** What the tuple takes where it is spelt out. */
  public int encodedBytes() {
    return encodedBytes;
  }

  @JsonValue
  public SortedMap<String, String> asMap() {
    SortedMap<String, String> map = new TreeMap<>();
    for (int i = 0; i < size(); i++) {
      map.put(key(i), value(i));
    }
    return Collections.unmodifiableSortedMap(map);
  }

  /** An upper bound. */
  public int heapBytes() {
    int bytes = 48;
    for (String text : texts) {
      bytes += 52 + 2 * text.length();
    }
    return bytes;
  }

  /** With an order, a hash table stays quick even if a sender makes the hashes equal. */
  @Override
  public int compareTo(Labels other) {
    return Arrays.compare(texts, other.texts);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels labels
        && hash == labels.hash
        && Arrays.equals(texts, labels.texts);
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
