package dev.magpie.server.storage;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * How logs are written.
 *
 * @param copies on how many machines: 3, or fewer for a cluster that has no more. An entry is
 *     acknowledged at two, so with 2 both must be up, and with 1 it is not durable on two machines.
 * @param segmentBytes a segment ends at about this size
 * @param segmentAge or at this age, by the log's name. Only whole segments are trimmed.
 * @param heir the node that would take a log over, by the log's name. It is given a copy if it is
 *     as fit as any, so that it can replay the log without the network.
 */
public record LogSettings(
    int copies,
    long segmentBytes,
    Function<String, Duration> segmentAge,
    Function<String, Optional<String>> heir) {
  public static final long SEGMENT_BYTES = 256 << 20;

  public LogSettings(int copies, long segmentBytes, Function<String, Duration> segmentAge) {
    this(copies, segmentBytes, segmentAge, log -> Optional.empty());
  }

  public LogSettings {
    if (copies < 1 || copies > 3) {
      throw new IllegalArgumentException("copies must be 1, 2 or 3: " + copies);
    }
  }
}
