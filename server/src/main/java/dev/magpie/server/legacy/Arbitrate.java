package dev.magpie.server.legacy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Asks a source's arbiter whether release 0.5 has picked other events for the spans of a batch. See
 * {@code Winners}.
 */
@SuppressWarnings("ArrayRecordComponent")
@Peers.Named("shard.arbitrate")
public record Arbitrate(int group, byte[] events, byte[] spans, RetryInfo label, TokenLimits limits)
    implements Peers.BulkyRequest<Arbitrate.Outcome> {
  /**
   * The spans to save.
   *
   * @param rejection always null. Only an arbiter in format 10 left spans out
   */
  public record Outcome(byte[] events, byte[] spans, @Nullable Refused rejection) {
    public Outcome(Batch toSave) {
      this(toSave.bytes(), toSave.spans().bytes(), null);
    }

    public Batch insteadOf(Batch asked) {
      return Batch.parsePiece(events, asked.retryInfo(), asked.limits())
          .withSpans(new SpanIds(spans));
    }
  }

  /** Spans without marks have no ids, and so cannot be nested. */
  public static boolean isNeededFor(Batch batch, Layout layout) {
    return batch.spans().records() > batch.spans().size()
        && layout.spansGroups(layout.rowStartOf(batch.id().source()));
  }

  /** The source's name also picks a column, so that all groups of a row share this work. */
  public static Arbitrate of(Batch batch, Layout layout) {
    int group = layout.groupOf(layout.shardOf(batch.id().source(), "of " + batch.id().source()));
    return new Arbitrate(
        group, batch.bytes(), batch.spans().bytes(), batch.retryInfo(), batch.limits());
  }

  public Batch batch() {
    return Batch.parsePiece(events, label, limits).withSpans(new SpanIds(spans));
  }
}
