package dev.magpie.server.engine.storage;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/**
 * How logs are written.
 *
 * @param copiesNow on how many machines a new segment lies. Each has its own quorum: three of 4,
 *     and two of 3 or 2. With 1, nothing is durable on two machines.
 * @param allThreeNow whether a new segment with three members needs all of them for a receipt
 * @param segmentBytes a segment ends at about this size
 * @param segmentAge or at this age, by the log's name. Only whole segments are trimmed.
 * @param heir the node that would take a log over, by the log's name. It is given a copy if it is
 *     as fit as any, so that it can replay the log without the network.
 */
public record LogSettings(
    IntSupplier copiesNow,
    BooleanSupplier allThreeNow,
    long segmentBytes,
    Function<String, Duration> segmentAge,
    Function<String, Optional<String>> heir) {
  public static final long SEGMENT_BYTES = 256 << 20;

  public LogSettings(int copies, long segmentBytes, Function<String, Duration> segmentAge) {
    this(() -> copies, () -> false, segmentBytes, segmentAge, log -> Optional.empty());
  }

  public int copies() {
    return copiesNow.getAsInt();
  }
}
