package dev.magpie.server.api.routes;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.history.rollup.LatencyQuestion;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads {@code q} and {@code under_us}. */
final class LatencyParameters {
  /** Each makes an answer with many regions about a quarter larger. */
  private static final int MAX_QUANTILES = 8;

  /** A double keeps twelve decimals, so the rank is that of the very number that was asked. */
  private static final Pattern QUANTILE = Pattern.compile("0?\\.(?!0+$)\\d{1,12}|1(\\.0+)?");

  private LatencyParameters() {}

  static LatencyQuestion of(Request request) {
    List<Double> quantiles = listOf(request, "q").map(LatencyParameters::quantile).toList();
    if (quantiles.size() > MAX_QUANTILES) {
      throw Refusal.invalid("q", "may name at most " + MAX_QUANTILES + " quantiles");
    }
    String under = request.parameter("under_us");
    Long underUs = under == null ? null : Request.number("under_us", under);
    if (underUs != null && underUs < 0) {
      throw Refusal.invalid("under_us", "must not be negative");
    }
    return new LatencyQuestion(quantiles, underUs);
  }

  /** A parameter that may be repeated, and may have commas. */
  static Stream<String> listOf(Request request, String name) {
    return request.query().getOrDefault(name, List.of()).stream()
        .flatMap(list -> Stream.of(list.split(",", -1)));
  }

  private static double quantile(String text) {
    if (!QUANTILE.matcher(text).matches()) {
      throw Refusal.invalid(
          "q", "must be above 0 and at most 1, with up to 12 decimals: p95 is 0.95");
    }
    return Double.parseDouble(text);
  }
}
