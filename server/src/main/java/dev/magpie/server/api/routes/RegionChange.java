package dev.magpie.server.api.routes;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /v1/regions}. What it leaves out stays as it is. */
record RegionChange(
    @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed) {
  /** The body becomes a tree, which takes many times its size. */
  private static final int MAX_BYTES = 1 << 20;

  static RegionChange parse(byte[] body) {
    JsonNode root = read(body);
    JsonNode names = root.path("regions");
    JsonNode limit = root.path("limit");
    JsonNode fixed = root.path("fixed");
    boolean keepsNames = names.isMissingNode() && (root.has("limit") || root.has("fixed"));
    require(names.isArray() || keepsNames, "regions", "must be an array");
    require(
        limit.isMissingNode() || (limit.isInt() && limit.intValue() > 0),
        "limit",
        "must be a whole number above zero");
    require(fixed.isMissingNode() || fixed.isBoolean(), "fixed", "must be true or false");
    List<String> regions = new ArrayList<>();
    for (JsonNode name : names) {
      String field = "regions[" + regions.size() + "]";
      require(name.isTextual(), field, "must be a string");
      regions.add(Names.check(field, name.textValue()));
    }
    return new RegionChange(
        keepsNames ? null : regions,
        limit.isInt() ? limit.intValue() : null,
        fixed.isBoolean() ? fixed.booleanValue() : null);
  }

  private static JsonNode read(byte[] body) {
    if (body.length > MAX_BYTES) {
      throw new Refusal(Refusal.TOO_LARGE, null, "the list takes at most " + MAX_BYTES + " bytes");
    }
    try {
      return Json.MAPPER
          .reader()
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .readTree(body);
    } catch (IOException e) {
      throw new Refusal(Refusal.INVALID, null, "the body is not valid JSON");
    }
  }

  private static void require(boolean condition, String field, String fault) {
    if (!condition) {
      throw Refusal.invalid(field, fault);
    }
  }
}
