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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A TOML table, under the variables that overrule its keys. Complaints name the one at fault. */
public final class TomlTable {
  private final String prefix;
  private final JsonNode values;
  private final Environment environment;

  private TomlTable(String prefix, JsonNode values, Environment environment) {
    this.environment = environment;
    this.prefix = prefix;
    this.values = values;
  }

  public static TomlTable parse(String toml) {
    return parse(toml, new Environment(Map.of()));
  }

  static TomlTable parse(String toml, Environment environment) {
    return new TomlTable("", Toml.parse(toml), environment);
  }

  /** Refuses any key but these, which are separated by spaces. */
  public TomlTable only(String keys) {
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
  public TomlTable select(String keys, Map<String, ?> more) {
    ObjectNode copy = values.<ObjectNode>deepCopy().retain(keys.split(" "));
    more.forEach((key, value) -> copy.set(key, Json.MAPPER.valueToTree(value)));
    return new TomlTable(prefix, copy, environment);
  }

  /** A copy with these values in one of its tables. */
  public TomlTable with(String table, Map<String, Integer> more) {
    ObjectNode copy = values.deepCopy();
    more.forEach(copy.withObjectProperty(table)::put);
    return new TomlTable(prefix, copy, environment);
  }

  public boolean has(String key) {
    return variable(key) != null || values.has(key);
  }

  boolean hasAny(String keys) {
    return Stream.of(keys.split(" ")).anyMatch(this::has);
  }

  public String text(String key) {
    NodeConfig.require(has(key), prefix + key + " is missing");
    String variable = variable(key);
    return variable != null ? variable : value(key, JsonNode::isTextual, "text in quotes").asText();
  }

  public String text(String key, String fallback) {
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

  public int number(String key, int fallback) {
    return value(key, JsonNode::isInt, "a whole number").asInt(fallback);
  }

  /** Whether the value is this very text. */
  boolean is(String key, String text) {
    return text.equals(variable(key) != null ? variable(key) : values.path(key).textValue());
  }

  public boolean flag(String key) {
    return value(key, JsonNode::isBoolean, "true or false").asBoolean();
  }

  public <T> List<T> list(String key, Function<String, T> parser) {
    List<T> items = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list")) {
      items.add(convert(key, item.asText(), parser));
    }
    return items;
  }

  public TomlTable table(String key) {
    // MAGPIE_CLUSTER is a likely name for the cluster's id, so no variable stands for a section.
    JsonNode table =
        prefix.isEmpty()
            ? inFile(key, JsonNode::isObject, "a table")
            : value(key, JsonNode::isObject, "a table");
    return new TomlTable(prefix + key + ".", table, environment);
  }

  public List<TomlTable> tables(String key) {
    List<TomlTable> tables = new ArrayList<>();
    for (JsonNode item : value(key, JsonNode::isArray, "a list of tables")) {
      NodeConfig.require(item.isObject(), nameOf(key) + " must be a list of tables");
      tables.add(new TomlTable(prefix + key + "[" + tables.size() + "].", item, environment));
    }
    return tables;
  }

  private @Nullable String variable(String key) {
    return environment.valueOf(prefix + key);
  }

  private String nameOf(String key) {
    return variable(key) == null ? prefix + key : Environment.nameOf(prefix + key);
  }

  private JsonNode value(String key, Predicate<JsonNode> fits, String kind) {
    String variable = variable(key);
    if (variable == null) {
      return inFile(key, fits, kind);
    }
    String complaint = nameOf(key) + " must be " + kind + ", written as in TOML, not " + variable;
    JsonNode value;
    try {
      value = Toml.parse("value = " + variable).path("value");
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(complaint, bad);
    }
    NodeConfig.require(fits.test(value), complaint);
    return value;
  }

  private JsonNode inFile(String key, Predicate<JsonNode> fits, String kind) {
    JsonNode value = values.path(key);
    NodeConfig.require(
        !values.has(key) || fits.test(value), prefix + key + " must be " + kind + ", not " + value);
    return value;
  }

  private <T> T convert(String key, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(nameOf(key) + ": " + bad.getMessage(), bad);
    }
  }
}
