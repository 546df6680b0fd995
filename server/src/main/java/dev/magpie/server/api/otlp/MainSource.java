package dev.magpie.server.api.otlp;

import dev.magpie.protocol.LabelAttributes;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source that has most of an export's spans, without reading those. It is a majority vote
 * (Boyer and Moore, 1991), so where no source has most, it gives any of them. Resources without a
 * source are told apart by their other attributes.
 */
public final class MainSource {
  private @Nullable String leader;
  private long lead;

  private MainSource() {}

  /** Null if there is none, or the body cannot be read. */
  public static @Nullable String of(Encoding encoding, byte[] body, AttributeSchedule attributes) {
    List<AttributeSchedule.Period> periods = attributes.periods();
    if (periods.isEmpty()) {
      return null;
    }
    String key = SpanAttributes.of(periods.get(periods.size() - 1).keys()).source();
    MainSource vote = new MainSource();
    try {
      new SpanReader(
              encoding.decoderOf(body),
              attributes,
              new SpanLabels(LabelAttributes.NONE, new ExportReport()))
          .count(key, vote::add);
    } catch (IOException malformed) {
      return null;
    }
    return vote.leader;
  }

  private void add(String source, int spans) {
    lead += source.equals(leader) ? spans : -spans;
    if (lead < 0) {
      leader = source;
      lead = -lead;
    }
  }
}
