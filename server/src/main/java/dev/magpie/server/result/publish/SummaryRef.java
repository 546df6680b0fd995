package dev.magpie.server.result.publish;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;

/**
 * Where a result's summary is. It is part of the result's own entry, so the two are published in
 * one step and no summary of another attempt can be taken for it.
 *
 * @param index no summary of this or a later window lies below this entry of the summaries log
 * @param inline the summary itself, if its place is {@code HERE}
 */
public record SummaryRef(Place place, long index, byte[] inline) {
  public enum Place {
    /** In the summaries log at the index, where it was durable before the result was written. */
    LOG,
    HERE,
    NOWHERE
  }

  static SummaryRef inLog(long index) {
    return new SummaryRef(Place.LOG, index, new byte[0]);
  }

  static SummaryRef nowhere(long index) {
    return new SummaryRef(Place.NOWHERE, index, new byte[0]);
  }

  ByteSink writeTo(ByteSink out) {
    return out.text(place.name()).unsigned(index).sized(inline);
  }

  static SummaryRef readFrom(ByteSource in) {
    return new SummaryRef(Place.valueOf(in.text()), in.unsigned(), in.sized());
  }
}
