package dev.magpie.summary.view;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Which events to take, and how to split them: what a view keeps, or what a breakdown asks. A key
 * is {@link #REGION}, {@link #MERCHANT}, {@link #SOURCE}, or else a label's. The constructor throws
 * {@link IllegalArgumentException} with a message for the user.
 *
 * @param by up to three keys
 * @param where an event must have one of the values of each key. A list of merchants is one of them
 */
public record Selection(List<String> by, Map<String, Set<String>> where) {
  public static final String REGION = "region";
  public static final String MERCHANT = "merchant";
  public static final String SOURCE = "source";
  public static final int MAX_KEYS = 3;
  public static final int MAX_CONDITIONS = 11;

  /** Of one condition. */
  public static final int MAX_VALUES = 10_000;

  private static final int MAX_VALUE_BYTES = 128;
  private static final Pattern KEY = Pattern.compile("[a-z][a-z0-9_]{0,31}");

  public Selection {
    by = List.copyOf(by);
    require(by.size() <= MAX_KEYS, "by takes at most " + MAX_KEYS + " keys");
    require(new HashSet<>(by).size() == by.size(), "by has a key twice");
    by.forEach(Selection::checkKey);
    require(where.size() <= MAX_CONDITIONS, "where takes at most " + MAX_CONDITIONS + " keys");
    SortedMap<String, Set<String>> sorted = new TreeMap<>();
    where.forEach((key, values) -> sorted.put(checkKey(key), checkValues(values)));
    where = Collections.unmodifiableSortedMap(sorted);
  }

  /** Of all events. */
  public static Selection of(String... by) {
    return new Selection(List.of(by), Map.of());
  }

  /** The same, with this condition in the place of any that the key had. */
  public Selection where(String key, Set<String> values) {
    Map<String, Set<String>> more = new HashMap<>(where);
    more.put(key, values);
    return new Selection(by, more);
  }

  static boolean isLabel(String key) {
    return !key.equals(REGION) && !key.equals(MERCHANT) && !key.equals(SOURCE);
  }

  /** The keys of both kinds. */
  public Set<String> keys() {
    Set<String> keys = new TreeSet<>(by);
    keys.addAll(where.keySet());
    return keys;
  }

  boolean admits(String key, String value) {
    Set<String> values = where.get(key);
    return values == null || values.contains(value);
  }

  /** Whether rows that were kept by this selection hold all that the question needs. */
  boolean covers(Selection question) {
    return by.containsAll(question.by)
        && question.where.keySet().stream().allMatch(k -> by.contains(k) || where.containsKey(k))
        && where.entrySet().stream()
            .allMatch(
                kept -> {
                  Set<String> asked = question.where.get(kept.getKey());
                  return asked != null
                      && kept.getValue().containsAll(asked)
                      && (by.contains(kept.getKey()) || asked.size() == kept.getValue().size());
                });
  }

  private static String checkKey(String key) {
    require(KEY.matcher(key).matches(), "a key must have the form " + KEY);
    return key;
  }

  private static Set<String> checkValues(Set<String> values) {
    require(
        !values.isEmpty() && values.size() <= MAX_VALUES,
        "a condition takes 1 to " + MAX_VALUES + " values");
    for (String value : values) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      require(
          bytes.length >= 1
              && bytes.length <= MAX_VALUE_BYTES
              && new String(bytes, StandardCharsets.UTF_8).equals(value),
          "a value must have 1 to " + MAX_VALUE_BYTES + " bytes of UTF-8");
    }
    return Collections.unmodifiableSet(new HashSet<>(values));
  }

  static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }

  void writeTo(WireWriter out) {
    write(by, out);
    write(List.copyOf(where.keySet()), out);
    where.values().forEach(values -> write(values.stream().sorted().toList(), out));
  }

  private static void write(List<String> texts, WireWriter out) {
    out.writeVarint(texts.size());
    texts.forEach(out::writeString);
  }

  static Selection readFrom(WireReader in) {
    List<String> by = read(in);
    Map<String, Set<String>> where = new HashMap<>();
    for (String key : readSorted(in)) {
      where.put(key, new HashSet<>(readSorted(in)));
    }
    return new Selection(by, where);
  }

  private static List<String> read(WireReader in) {
    List<String> texts = new ArrayList<>();
    for (int left = in.readCount("the number of names", 2); left > 0; left--) {
      texts.add(in.readString());
    }
    return texts;
  }

  private static List<String> readSorted(WireReader in) {
    List<String> texts = read(in);
    for (int i = 1; i < texts.size(); i++) {
      WireReader.check(texts.get(i - 1).compareTo(texts.get(i)) < 0, "names are out of order");
    }
    return texts;
  }
}
