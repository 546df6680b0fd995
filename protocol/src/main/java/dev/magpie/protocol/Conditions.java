package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The conditions of {@code where}: for each key, the values of which an event must have one. A key
 * is {@code region}, {@code merchant}, {@code source}, or else a label's.
 */
public final class Conditions {
  public static final String REGION = "region";
  public static final String MERCHANT = "merchant";
  public static final String SOURCE = "source";
  public static final List<String> FIELDS = List.of(REGION, MERCHANT, SOURCE);

  /** Of all keys together, in what a user gives. */
  public static final int MAX_VALUES = 100;

  private static final int MAX_KEYS = Labels.MAX_COUNT + 3;
  private static final String WHERE = "where";

  private Conditions() {}

  /** Each text is {@code KEY:VALUE} or {@code KEY=VALUE}, and a key may come several times. */
  public static Map<String, Set<String>> parse(List<String> texts) {
    Map<String, Set<String>> where = new TreeMap<>();
    for (String text : texts) {
      String[] parts = text.split("[:=]", 2);
      if (parts.length < 2) {
        throw Refusal.invalid(WHERE, "must have a key and a value, as in status:402 or status=402");
      }
      where.computeIfAbsent(parts[0], key -> new TreeSet<>()).add(parts[1]);
    }
    return limited(where);
  }

  /** An immutable copy in order. Throws a {@link Refusal} if a key or a value is bad. */
  static Map<String, Set<String>> checked(Map<String, Set<String>> where) {
    SortedMap<String, Set<String>> sorted = new TreeMap<>();
    where.forEach(
        (key, values) -> {
          checkKey(WHERE, key);
          if (values == null || values.isEmpty() || values.stream().anyMatch(v -> v == null)) {
            throw Refusal.invalid(WHERE, "must have a value for " + key);
          }
          values.forEach(value -> Names.check(WHERE, value));
          sorted.put(key, Collections.unmodifiableSet(new TreeSet<>(values)));
        });
    return Collections.unmodifiableSortedMap(sorted);
  }

  /** The same for a user's, whose number is limited. */
  static Map<String, Set<String>> limited(Map<String, Set<String>> where) {
    Map<String, Set<String>> sorted = checked(where);
    if (sorted.size() > MAX_KEYS
        || sorted.values().stream().mapToInt(Set::size).sum() > MAX_VALUES) {
      throw Refusal.invalid(
          WHERE, "takes at most %d keys and %d values".formatted(MAX_KEYS, MAX_VALUES));
    }
    return sorted;
  }

  static void checkKey(String field, String key) {
    if (!Labels.isKey(key)) {
      throw Refusal.invalid(field, "must have keys of the form [a-z][a-z0-9_]{0,31}");
    }
  }

  /** Whether the labels meet conditions that are all about labels. */
  public static boolean admit(Map<String, Set<String>> where, Labels labels) {
    for (Map.Entry<String, Set<String>> condition : where.entrySet()) {
      String value = labels.get(condition.getKey());
      if (value == null || !condition.getValue().contains(value)) {
        return false;
      }
    }
    return true;
  }

  /** Each as {@code KEY=VALUE}. */
  public static List<String> texts(Map<String, Set<String>> where) {
    return where.entrySet().stream()
        .flatMap(one -> one.getValue().stream().map(value -> one.getKey() + "=" + value))
        .toList();
  }

  /** For a URL's query, each with its ampersand before it. */
  static String toParameters(Map<String, Set<String>> where) {
    StringBuilder query = new StringBuilder();
    texts(where).forEach(text -> query.append("&where=").append(URLEncoder.encode(text, UTF_8)));
    return query.toString();
  }
}
