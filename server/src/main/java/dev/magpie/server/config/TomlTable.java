package dev.magpie.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.magpie.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A TOML table whose complaints name the key at fault. */
final class TomlTable {
  private final String prefix;
  private final JsonNode values;

  private TomlTable(String prefix, JsonNode values) {
    this.prefix = prefix;
    this.values = values;
  }

  static TomlTable parse(String toml) {
    return new TomlTable("", Toml.parse(toml));
  }

  /** Refuses any key but these, which are separated by spaces. */
  TomlTable only(String keys) {
    List<String> known = List.of(keys.split(" "));
    for (var property : values.properties()) {
      NodeConfig.require(
          known.contains(property.getKey()),
          "unknown key "
              + prefix
              + property.getKey()
              + "; known here: "
              + String.join(", ", known));
    }
    return this;
  }

  /** A copy with only those of these keys that it has, and then with these values. */
  TomlTable select(String keys, Map<String, ?> more) {
    ObjectNode copy = values.<ObjectNode>deepCopy().retain(keys.split(" "));
    more.forEach((key, value) -> copy.set(key, Json.MAPPER.valueToTree(value)));
    return new TomlTable(prefix, copy);
  }

  /** A copy with these values in one of its tables. */
  TomlTable with(String table, Map<String, Integer> more) {
    ObjectNode copy = values.deepCopy();
    more.forEach(copy.withObjectProperty(table)::put);
    return new TomlTable(prefix, copy);
  }

  boolean has(String key) {
    return values.has(key);
  }

  String text(String key) {
    NodeConfig.require(has(key), prefix + key + " is missing");
    return value(key, JsonNode::isTextual, "text in quotes").asText();
  }

  String text(String key, String fallback) {
    return has(key) ? text(key) : fallback;
  }

  @Nullable String textOrNull(String key) {
    return has(key) ? text(key) : null;
  }

  <T> T parsed(String key, Function<String, T> parser, T fallback) {
    return has(key) ? convert(key, text(key), parser) : fallback;
  }

  /** Every key, with its value. */
  <T> Map<String, T> parsedByKey(Function<String, T> parser) {
    Map<String, T> all = new TreeMap<>();
    values.fieldNames().forEachRemaining(key -> all.put(key, convert(key, text(key), parser)));
    return all;
  }

  int number(String key, int fallback) {
    return value(key, JsonNode::isInt, "a whole number").asInt(fallback);
  }

  /** Whether the value is this very text. */
  boolean is(String key, String text) {
    return text.equals(values.path(key).textValue());
  }

  boolean flag(String key) {
    return value(key, JsonNode::isBoolean, "true or false").asBoolean();
  }

  <T> List<T> list(String key, Function<String, T> parser) {
    List<T> items = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list")) {
      items.add(convert(key, item.asText(), parser));
    }
    return items;
  }

  TomlTable table(String key) {
    return new TomlTable(prefix + key + ".", value(key, JsonNode::isObject, "a table"));
  }

  List<TomlTable> tables(String key) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list of tables")) {
      NodeConfig.require(item.isObject(), prefix + key + " must be a list of tables");
      tables.add(new TomlTable(prefix + key + "[" + tables.size() + "].", item));
    }
    return tables;
  }

  private JsonNode value(String key, Predicate<JsonNode> fits, String kind) {
    JsonNode value = values.path(key);
    NodeConfig.require(
        !has(key) || fits.test(value), prefix + key + " must be " + kind + ", not " + value);
    return value;
  }

  private <T> T convert(String key, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(prefix + key + ": " + bad.getMessage(), bad);
    }
  }
}
