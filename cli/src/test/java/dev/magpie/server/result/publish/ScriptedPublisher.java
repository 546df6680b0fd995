package dev.magpie.server.result.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.RangeSummary;
import java.util.Map;

/** Makes the results log's entries for a test, and expires them by their windows' times. */
public final class ScriptedPublisher {
  private final long windowMs;
  private final long retentionMs;
  private Expired expired;
  private long latest;
  private boolean keepsWhileIdle;
  private long viewsFrom = ResultFeed.NO_VIEWS;

  public ScriptedPublisher(long windowMs, long firstWindow, long retentionMs) {
    this.windowMs = windowMs;
    this.retentionMs = retentionMs;
    this.expired = new Expired(firstWindow, firstWindow);
    this.latest = firstWindow - 1;
  }

  /** As {@link ResultExpiry} does. Otherwise summaries expire by time alone, as in 0.4. */
  public void keepSummariesWhileIdle() {
    keepsWhileIdle = true;
  }

  /** From the next window on. */
  public void beginViews() {
    viewsFrom = next();
  }

  public long next() {
    return latest + 1;
  }

  public byte[] nextEntry(String result, RangeSummary summary) {
    latest++;
    long summariesMs =
        keepsWhileIdle && summary.events() == 0 ? retentionMs : SummaryWriter.RETENTION_MS;
    expired =
        expired.max(
            new Expired(
                latest - retentionMs / windowMs,
                latest - Math.min(retentionMs, summariesMs) / windowMs));
    return ResultEntry.of(
        latest,
        new ResultEntry.Head(Stamp.NONE, expired),
        result.getBytes(UTF_8),
        new SummaryRef(SummaryRef.Place.HERE, 0, summary.toBytes()),
        new Overflow.Ref(0, 0),
        LoggedBaseline.Ref.NONE);
  }

  /** Takes the place of the feed's own answer, which would need a real publisher. */
  public void confirmThrough(Peers peers) {
    peers.serve(
        ResultFeed.Confirm.class,
        confirm -> completedFuture(new ResultFeed.Latest(latest, null, expired, Map.of(), null)));
  }

  /** Says that the summaries below this window are due to expire. */
  public void announceExpiry(ResultFeed feed, long window) {
    feed.summaryHold().limit(new Expired(expired.resultsBelow(), window));
  }

  /** Call it once the entries are in the log. */
  public void tell(ResultFeed feed) {
    feed.learnViewsFrom(viewsFrom);
    feed.learnFromLog(latest, null, expired);
  }
}
