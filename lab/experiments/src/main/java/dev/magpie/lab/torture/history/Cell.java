package dev.magpie.lab.torture.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.OpenWindows;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One session's events in one group and window. The fingerprint is the sum of the events' hashes,
 * so neither their order nor the way in which they were split matters.
 *
 * @param session the source's name, a slash and the session's
 * @param redatedBy in a replay, the windows that were open, if they moved any of these batches
 * @param runs the batches' sequences, as pairs of the first and how many follow on from it. A batch
 *     that is there twice is listed twice.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Cell(
    String session,
    int group,
    @Nullable OpenWindows redatedBy,
    List<Long> runs,
    long events,
    long fingerprint) {

  /**
   * Sources whose names begin like this have a session for each batch, and no two batches with the
   * same sequence. They count as one session, or a flood of them would swamp the record too.
   */
  public static final String CROWD = "odd-crowd-";

  public static String sessionOf(BatchId id) {
    return id.source().startsWith(CROWD) ? CROWD : id.source() + "/" + id.session();
  }

  public LongStream sequences() {
    return IntStream.range(0, runs.size() / 2)
        .boxed()
        .flatMapToLong(
            i -> LongStream.range(runs.get(2 * i), runs.get(2 * i) + runs.get(2 * i + 1)));
  }
}
