package dev.magpie.server.api.routes;

import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.EventFilter;
import dev.magpie.server.api.http.Request;
import java.util.List;

/** Reads the filters of a query, a breakdown, a series or a replay. */
final class FilterParameters {
  private FilterParameters() {}

  static EventFilter of(Request request) {
    String least = request.parameter("min_latency_us");
    return new EventFilter(
        request.parameter("region"),
        request.parameter("merchant"),
        request.parameter("source"),
        request.parameter("failed") == null ? null : request.flag("failed"),
        least == null ? null : Request.number("min_latency_us", least),
        EventFilter.isDatedByEvent(request.parameter("dated")),
        Conditions.parse(request.query().getOrDefault("where", List.of())));
  }
}
