package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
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

  // Keys and values in turn.
  private final String[] texts;
  private final int hash;

  private Labels(String[] texts) {
    this.texts = texts;
    this.hash = Arrays.hashCode(texts);
  }

  /** Throws a {@link Refusal} if a key or a value is bad, or if they are too many. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Labels of(Map<String, String> labels) {
    if (labels.size() > MAX_COUNT) {
      throw Refusal.invalid(FIELD, "must be at most " + MAX_COUNT);
    }
    String[] texts = new String[2 * labels.size()];
    int at = 0;
    for (Map.Entry<String, String> label : new TreeMap<>(labels).entrySet()) {
      texts[at++] = checkKey(label.getKey());
      texts[at++] = Names.check(FIELD, label.getValue());
    }
    return at == 0 ? NONE : new Labels(texts);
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
      throw Refusal.invalid(FIELD, "must have keys of the form [a-z][a-z0-9_]{0,31}");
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
