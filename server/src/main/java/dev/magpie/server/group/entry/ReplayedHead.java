package dev.magpie.server.group.entry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.SpanIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * A logged batch that answers as the batch itself did for its owner. It reads its events' times
 * only when asked for them, and needs no list of names for that.
 */
public record ReplayedHead(BatchHead stored, Supplier<CodedEvents> events) implements BatchHead {
  /** An entry before format 11 gives its heads as they are. */
  public static List<? extends BatchHead> allOf(GroupEntry entry) {
    List<? extends BatchHead> heads = entry.heads();
    List<byte[]> columns = heads.isEmpty() ? List.of() : BatchItems.eventsIn(entry.items());
    if (columns.size() != 1) {
      return heads;
    }
    byte[] bodies = columns.get(0);
    ByteSource in = new ByteSource(bodies);
    List<BatchHead> replayed = new ArrayList<>(heads.size());
    for (BatchHead head : heads) {
      int length = head.size() == 0 ? 0 : in.count();
      int from = in.skip(length);
      replayed.add(new ReplayedHead(head, () -> CodedEvents.parse(bodies, from, from + length)));
    }
    return replayed;
  }

  @Override
  public int eventsBefore(long timeMs) {
    if (latestMs() < timeMs || earliestMs() >= timeMs) {
      return stored.eventsBefore(timeMs);
    }
    long[] timesMs = new DecodedEvents().load(events.get()).timesMs();
    return (int) Arrays.stream(timesMs, 0, size()).filter(each -> each < timeMs).count();
  }

  @Override
  public BatchId id() {
    return stored.id();
  }

  @Override
  public long settledBelow() {
    return stored.settledBelow();
  }

  @Override
  public RetryInfo retryInfo() {
    return stored.retryInfo();
  }

  @Override
  public SpanIds spans() {
    return stored.spans();
  }

  @Override
  public int size() {
    return stored.size();
  }

  @Override
  public long earliestMs() {
    return stored.earliestMs();
  }

  @Override
  public long latestMs() {
    return stored.latestMs();
  }
}
