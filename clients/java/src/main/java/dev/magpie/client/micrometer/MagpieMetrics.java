package dev.magpie.client.micrometer;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Publishes a client's {@link ClientStats} under {@code magpie.client}. Spring Boot's actuator
 * binds a bean of this type by itself.
 */
public final class MagpieMetrics implements MeterBinder {
  private static final Map<String, ToLongFunction<ClientStats>> OUTCOMES =
      Map.of(
          "saved", ClientStats::saved,
          "dropped", ClientStats::dropped,
          "invalid", ClientStats::invalid,
          "refused", ClientStats::refused,
          "unknown", ClientStats::unknown);

  private final MagpieClient client;
  private final Tags tags;

  /** The tags are keys and values in turn. Clients that share a registry need different ones. */
  public MagpieMetrics(MagpieClient client, String... tags) {
    this.client = client;
    this.tags = Tags.of(tags);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    OUTCOMES.forEach(
        (outcome, count) ->
            counter("events", "Events whose fate is settled", count)
                .tag("outcome", outcome)
                .register(registry));
    counter("redated", "Saved events that count in another window", ClientStats::redated)
        .register(registry);
    counter("ignored", "Labels and amounts that were left out", ClientStats::ignored)
        .register(registry);
    counter("retries", "Batches that were sent again", ClientStats::retries).register(registry);
    counter("moves", "Changes of the connection", ClientStats::moves).register(registry);
    gauge("pending", "Events that are buffered or await an answer", ClientStats::pending)
        .register(registry);
    gauge("spooled", "Events that wait on disk", ClientStats::spooled).register(registry);
    gauge("buffered", "The encoded size of the pending events", ClientStats::bufferedBytes)
        .baseUnit("bytes")
        .register(registry);
  }

  private FunctionCounter.Builder<MagpieClient> counter(
      String name, String description, ToLongFunction<ClientStats> count) {
    return FunctionCounter.builder(
            "magpie.client." + name, client, asked -> (double) count.applyAsLong(asked.stats()))
        .description(description)
        .tags(tags);
  }

  private Gauge.Builder<MagpieClient> gauge(
      String name, String description, ToLongFunction<ClientStats> level) {
    return Gauge.builder(
            "magpie.client." + name, client, asked -> (double) level.applyAsLong(asked.stats()))
        .description(description)
        .tags(tags);
  }
}
