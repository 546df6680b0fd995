package dev.magpie.server.group.entry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.SpanIds;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores what an entry says of each of its batches, apart from their events. Text and numbers pack
 * better apart, so there are two columns:
 *
 * <pre>
 * senders = (source session)*
 * numbers = (sequence sequence-settledBelow size [span] retryInfo [spanIds])*
 * span    = latestStep latest-earliest   unless the batch has no events
 * spanIds = length byte*                 only for a batch of an OpenTelemetry export
 * </pre>
 */
public final class Heads {
  private Heads() {}

  /** Adds the packed columns to the list. */
  static void pack(List<Batch> heads, List<byte[]> columns) {
    ByteSink senders = new ByteSink(40 * heads.size());
    ByteSink numbers = new ByteSink(32 * heads.size());
    long latestMs = 0;
    int events = 0;
    for (Batch head : heads) {
      events += head.size();
      BatchId id = head.id();
      head.writeSenderTo(senders);
      numbers.unsigned(id.sequence()).unsigned(id.sequence() - head.settledBelow());
      numbers.unsigned(head.size());
      if (head.size() > 0) {
        numbers.signed(head.latestMs() - latestMs).unsigned(head.latestMs() - head.earliestMs());
        latestMs = head.latestMs();
      }
      head.retryInfo().writeTo(numbers, latestMs);
      if (Fingerprint.namesSpans(id)) {
        numbers.sized(head.spans().bytes());
      }
    }
    columns.add(Packing.packUnlessSmall(senders.array(), senders.size(), events));
    columns.add(Packing.packUnlessSmall(numbers.array(), numbers.size(), events));
  }

  static List<BatchHead.Stored> unpack(byte[] senderColumn, byte[] numberColumn) {
    ByteSource senders = new ByteSource(Packing.unpack(senderColumn));
    ByteSource numbers = new ByteSource(Packing.unpack(numberColumn));
    List<BatchHead.Stored> heads = new ArrayList<>();
    long latestMs = 0;
    while (senders.hasMore()) {
      BatchId id = new BatchId(senders.text(), senders.text(), numbers.unsigned());
      long settledBelow = id.sequence() - numbers.unsigned();
      int size = (int) numbers.unsigned();
      long fromMs = Long.MAX_VALUE;
      long toMs = Long.MIN_VALUE;
      if (size > 0) {
        latestMs += numbers.signed();
        fromMs = latestMs - numbers.unsigned();
        toMs = latestMs;
      }
      RetryInfo retryInfo = RetryInfo.readFrom(numbers, latestMs);
      SpanIds spans = Fingerprint.namesSpans(id) ? new SpanIds(numbers.sized()) : SpanIds.NONE;
      heads.add(new BatchHead.Stored(id, settledBelow, retryInfo, spans, size, fromMs, toMs));
    }
    return heads;
  }
}
