package dev.magpie.server.pipeline.shard.session;

/** When a span began and ended, by its host's clock. */
public record SpanTimes(long startUs, long endUs) {
  /** A framework may date its span back, or end it a little after the web server's. */
  private static final long SLACK_US = 100_000;

  /** Whether the times agree with this span lying within the other. They alone prove nothing. */
  public boolean liesWithin(SpanTimes outer) {
    // Some SDKs round a start down to the millisecond, and add the duration to that.
    boolean mayBeRounded =
        outer.startUs % 1000 == 0 && endUs - startUs <= outer.endUs - outer.startUs + 1000;
    return startUs < outer.endUs + (mayBeRounded ? 1000 : 0)
        && startUs >= outer.startUs - SLACK_US
        && endUs <= outer.endUs + SLACK_US;
  }

  /** No span within or around it ends sooner. */
  public long partnerFromMs() {
    return Math.max(0, startUs - SLACK_US) / 1000;
  }
}
