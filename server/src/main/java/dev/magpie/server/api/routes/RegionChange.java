package dev.magpie.server.api.routes;

import dev.magpie.protocol.JsonFields;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code PUT /v1/regions}. What it leaves out stays as it is. */
record RegionChange(
    @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed) {
  private static final int MAX_BYTES = 1 << 20;

  static RegionChange parse(byte[] body) {
    if (body.length > MAX_BYTES) {
      throw new Refusal(Refusal.TOO_LARGE, null, "the list takes at most " + MAX_BYTES + " bytes");
    }
    JsonFields fields = JsonFields.read(body, "regions", "limit", "fixed");
    if (!fields.has("regions") && !fields.has("limit") && !fields.has("fixed")) {
      throw Refusal.invalid("regions", "must be an array");
    }
    List<String> regions = fields.texts("regions");
    for (int i = 0; i < regions.size(); i++) {
      Names.check("regions[" + i + "]", regions.get(i));
    }
    return new RegionChange(
        fields.has("regions") ? regions : null,
        fields.has("limit") ? limitOf(fields.wholeNumber("limit")) : null,
        fields.has("fixed") ? fields.flag("fixed") : null);
  }

  private static int limitOf(long limit) {
    if (limit < 1 || limit > Integer.MAX_VALUE) {
      throw Refusal.invalid("limit", "must be a whole number above zero");
    }
    return (int) limit;
  }
}
