package dev.magpie.server.group.owner;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.closing.Noted;
import java.util.List;

/** What other nodes ask of a group's owner, and its answers. */
public final class GroupRequests {
  private GroupRequests() {}

  /** Asks an owner how far its group is sealed. */
  @Peers.Named("shard.sealed-query")
  public record SealedQuery(int group) implements Peers.Request<Sealed> {}

  /** All events of the windows below {@code below} are durable at indexes below {@code end}. */
  public record Sealed(long below, long end) {}

  /**
   * Asks an owner whether its group has taken a batch, or else all of its spans. The field {@code
   * label} keeps the name under which nodes send it.
   */
  @SuppressWarnings("ArrayRecordComponent")
  @Peers.Named("shard.saved-query")
  public record SavedQuery(int group, BatchId id, RetryInfo label, byte[] spans)
      implements Peers.Request<Saved> {}

  public record Saved(boolean saved) {}

  /** Asks an owner how far a session has come in its group. Since format 10. */
  @Peers.Named("shard.sequence-query")
  public record SequenceQuery(int group, String source, String session)
      implements Peers.Request<NextSequence> {}

  public record NextSequence(long sequence) {}

  /** Asks an owner how much memory its group has for one batch. */
  @Peers.Named("shard.limit-query")
  public record LimitQuery(int group) implements Peers.Request<Limit> {}

  public record Limit(long batchBytes) {}

  /**
   * Asks an owner for the schedule of the spans' attributes in its log. Unless that goes beyond
   * {@code neededMs}, it is first extended to {@code endMs} with these keys.
   *
   * @param stored the schedule in the metadata, as far as the asker knows it
   */
  @Peers.Named("shard.extend-attributes")
  public record ExtendAttributes(
      int group, AttributeSchedule stored, long neededMs, long endMs, List<String> keys)
      implements Peers.Request<AttributeSchedule> {}

  /** Tells an owner that another node holds or has refused one of its group's batches. */
  @Peers.Named("shard.backpressure")
  public record Backpressure(int group, BatchId id) implements Peers.Request<Noted> {}
}
