package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A range's summary in the form in which it can be restored, as {@code /v1/summary} gives it.
 *
 * @param from with {@code to}, the part of the range that is kept
 * @param missing as in a rollup of the whole range
 * @param summary absent if none of the range is kept
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record StoredSummary(
    long from, long to, List<Rollup.Missing> missing, byte @Nullable [] summary) {
  /** The settings in which summaries must agree if they are to be merged. */
  public record Shape(int shards, int spread, boolean histogramOnly) {
    public static Shape of(ClusterSettings settings) {
      Layout layout = settings.layout();
      return new Shape(layout.shards(), layout.spread(), settings.histogramOnly());
    }

    @Override
    public String toString() {
      return "shards = %d, spread = %d, histogram_only = %b"
          .formatted(shards, spread, histogramOnly);
    }
  }
}
