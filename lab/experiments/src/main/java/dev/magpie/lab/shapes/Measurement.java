package dev.magpie.lab.shapes;

/**
 * One summary type, folded through one tree at one spread.
 *
 * @param shardBytes the most that one shard ships
 * @param peakBytes the most heap held at once by a merge's inputs, its result and the inner nodes
 *     that wait for a later merge
 * @param foldMs the CPU time of the folding thread, which leaves out garbage collection
 */
public record Measurement(
    Family family,
    int spread,
    String summary,
    String tree,
    int depth,
    Accuracy accuracy,
    long rootItems,
    long rootBytes,
    long shardBytes,
    long peakBytes,
    double foldMs) {

  /** What is summarised, and the unit of its errors. */
  public enum Family {
    COUNTS("counts", "events"),
    LATENCY("latency", "% of value");

    private final String title;
    private final String errorUnit;

    Family(String title, String errorUnit) {
      this.title = title;
      this.errorUnit = errorUnit;
    }

    public String title() {
      return title;
    }

    String errorUnit() {
      return errorUnit;
    }
  }

  /**
   * The worst case over the true top 100, or over every region's p50, p99 and p99.9.
   *
   * @param stated the width of the interval
   * @param actual the distance from the estimate to the truth
   * @param certain how many merchants are proved to be in the top 100
   * @param holds whether every claim was true
   */
  public record Accuracy(double stated, double actual, int certain, boolean holds) {}
}
