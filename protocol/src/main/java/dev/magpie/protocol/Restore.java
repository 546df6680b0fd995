package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A restore of a backup, as {@code /v1/restore} gives it. The caller announces a plan, and then
 * sends its pieces in order. Readers see nothing of it until it is done.
 *
 * @param firstWindow the cluster's own first window. Only earlier ones can be restored.
 * @param plan absent if no restore has begun
 * @param stored how many of the plan's pieces are durable
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Restore(long firstWindow, @Nullable Plan plan, long stored, boolean done) {
  /** In the order in which they expire, which is also their order in a plan. */
  public enum Kind {
    @JsonProperty("summaries")
    SUMMARIES,
    @JsonProperty("results")
    RESULTS,
    @JsonProperty("history")
    HISTORY
  }

  /** So many pieces, end to end, of which each covers so many windows. */
  public record Run(Kind kind, long from, int windows, int pieces) {
    public Run {
      if (kind == null || from < 0 || from > 1L << 53 || windows < 1 || pieces < 1) {
        throw Refusal.invalid("runs", "must each have a kind, a start, windows and pieces");
      }
    }

    /** The first window after it. */
    public long end() {
      return from + (long) windows * pieces;
    }

    /** Each as a run of one. */
    public List<Run> eachPiece() {
      return LongStream.range(0, pieces).mapToObj(this::pieceAt).toList();
    }

    private Run pieceAt(long index) {
      return new Run(kind, from + index * windows, windows, 1);
    }
  }

  /**
   * All that will be restored.
   *
   * @param backup differs whenever the contents do, so that two backups cannot be mixed
   * @param shape absent if there are no summaries
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Plan(
      String backup, long windowMs, StoredSummary.@Nullable Shape shape, List<Run> runs) {
    /** A plan lies in one document of the metadata. */
    public static final int MAX_RUNS = 10_000;

    // Not compact, since NullAway would not see that the shape may be null.
    public Plan(String backup, long windowMs, StoredSummary.@Nullable Shape shape, List<Run> runs) {
      if (backup == null || runs == null || runs.isEmpty() || runs.size() > MAX_RUNS) {
        throw Refusal.invalid("runs", "must list 1 to " + MAX_RUNS + " runs of a named backup");
      }
      this.backup = Names.check("backup", backup);
      this.windowMs = windowMs;
      this.shape = shape;
      this.runs = List.copyOf(runs);
    }

    public long pieces() {
      return runs.stream().mapToLong(Run::pieces).sum();
    }

    public long from() {
      return runs.stream().mapToLong(Run::from).min().orElseThrow();
    }

    /** The piece at this place, as a run of one. */
    public Run pieceAt(long index) {
      long rest = index;
      for (Run run : runs) {
        if (rest >= 0 && rest < run.pieces()) {
          return run.pieceAt(rest);
        }
        rest -= run.pieces();
      }
      throw Refusal.invalid("index", "must be that of one of the plan's " + pieces() + " pieces");
    }
  }

  /** It has either the exact text of each window's result, or one summary of all its windows. */
  public record Piece(
      String backup, long index, @Nullable List<String> results, byte @Nullable [] summary) {}
}
