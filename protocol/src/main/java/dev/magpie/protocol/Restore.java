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
 * @param plan absent if no restore has begun, and in the answer to a piece until all is done
 * @param stored how many of the plan's entries are durable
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

  /**
   * So many pieces, end to end, of which each covers so many windows.
   *
   * @param slices unless it is 0, each piece is sent in its stored form, cut into so many entries
   */
  public record Run(
      Kind kind,
      long from,
      int windows,
      int pieces,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int slices) {
    private static final int MAX_SLICES = 1024;

    public Run {
      if (kind == null || from < 0 || from > 1L << 53 || windows < 1 || pieces < 1) {
        throw Refusal.invalid("runs", "must each have a kind, a start, windows and pieces");
      }
      if (slices < 0 || slices > MAX_SLICES) {
        throw Refusal.invalid("slices", "must be 0 to " + MAX_SLICES);
      }
    }

    public Run(Kind kind, long from, int windows, int pieces) {
      this(kind, from, windows, pieces, 0);
    }

    public Run inSlices(int count) {
      return new Run(kind, from, windows, pieces, count);
    }

    public int entriesPerPiece() {
      return Math.max(1, slices);
    }

    /** How many requests it takes, and so how many entries of the cluster's log. */
    public long entries() {
      return (long) pieces * entriesPerPiece();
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
   * @param cutShort windows that lack events which only the old cluster counted. In order
   * @param lostFrom the windows from this one up to the first result were there, but are lost
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Plan(
      String backup,
      long windowMs,
      StoredSummary.@Nullable Shape shape,
      List<Run> runs,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Rollup.Windows> cutShort,
      @Nullable Long lostFrom) {
    /** A plan lies in one document of the metadata. */
    public static final int MAX_RUNS = 100_000;

    public static final int MAX_CUT_SHORT = 1000;

    // Not compact, since NullAway would not see that the shape may be null.
    public Plan(
        String backup,
        long windowMs,
        StoredSummary.@Nullable Shape shape,
        List<Run> runs,
        @Nullable List<Rollup.Windows> cutShort,
        @Nullable Long lostFrom) {
      if (backup == null || runs == null || runs.isEmpty() || runs.size() > MAX_RUNS) {
        throw Refusal.invalid("runs", "must list 1 to " + MAX_RUNS + " runs of a named backup");
      }
      this.backup = Names.check("backup", backup);
      this.windowMs = windowMs;
      this.shape = shape;
      this.runs = List.copyOf(runs);
      if (cutShort != null
          && (cutShort.size() > MAX_CUT_SHORT
              || cutShort.stream()
                  .anyMatch(
                      run ->
                          run == null
                              || run.from() < 0
                              || run.to() < run.from()
                              || run.to() > 1L << 53))) {
        throw Refusal.invalid(
            "cut_short", "must list at most " + MAX_CUT_SHORT + " runs of windows");
      }
      this.cutShort = cutShort == null ? List.of() : List.copyOf(cutShort);
      if (lostFrom != null && lostFrom < 0) {
        throw Refusal.invalid("lost_from", "must not be negative");
      }
      this.lostFrom = lostFrom;
    }

    public Plan(String backup, long windowMs, StoredSummary.@Nullable Shape shape, List<Run> runs) {
      this(backup, windowMs, shape, runs, null, null);
    }

    public long entries() {
      return runs.stream().mapToLong(Run::entries).sum();
    }

    public long from() {
      long first = runs.stream().mapToLong(Run::from).min().orElseThrow();
      return lostFrom == null ? first : Math.min(first, lostFrom);
    }

    public Entry entryAt(long index) {
      long rest = index;
      for (Run run : runs) {
        if (rest >= 0 && rest < run.entries()) {
          int each = run.entriesPerPiece();
          return new Entry(run.pieceAt(rest / each), (int) (rest % each), run.slices());
        }
        rest -= run.entries();
      }
      throw Refusal.invalid("index", "must be that of one of the plan's " + entries() + " pieces");
    }
  }

  /** What one request brings: a piece, as a run of one, or with {@code slices} one slice of it. */
  public record Entry(Run piece, int slice, int slices) {}

  /**
   * It has the exact text of each window's result, or one summary of all its windows, or a slice.
   */
  public record Piece(
      String backup,
      long index,
      @Nullable List<String> results,
      byte @Nullable [] summary,
      byte @Nullable [] slice) {}
}
