package dev.magpie.peer.flink;

import dev.magpie.peer.wire.Wire;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Summarises one subtask's events, chained to its source. Like the local aggregation of Flink SQL,
 * it has no state: it sends on what it holds when a window ends, and before each checkpoint. Events
 * that are late here go on too, and count if another subtask still holds their window open.
 */
final class LocalSummaries extends AbstractStreamOperator<byte[]>
    implements OneInputStreamOperator<byte[], byte[]> {
  private final Method method;
  // By the window's last millisecond.
  private final NavigableMap<Long, Part> parts = new TreeMap<>();
  // Most events fall in the same window as the one before.
  private transient @Nullable Part recent;
  private long recentLastMs;

  LocalSummaries(Method method) {
    this.method = method;
  }

  @Override
  public void processElement(StreamRecord<byte[]> record) {
    method.read(record.getValue(), record.getTimestamp(), this::partAt);
  }

  @Override
  public void processWatermark(Watermark watermark) throws Exception {
    sendUpTo(watermark.getTimestamp());
    super.processWatermark(watermark);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpoint) {
    sendUpTo(Long.MAX_VALUE);
  }

  private Part partAt(long timeMs) {
    if (recent == null || timeMs > recentLastMs || timeMs <= recentLastMs - Wire.WINDOW_MS) {
      recentLastMs = (timeMs / Wire.WINDOW_MS + 1) * Wire.WINDOW_MS - 1;
      recent = parts.computeIfAbsent(recentLastMs, unused -> method.part());
    }
    return recent;
  }

  private void sendUpTo(long timeMs) {
    NavigableMap<Long, Part> due = parts.headMap(timeMs, true);
    due.forEach((lastMs, part) -> output.collect(new StreamRecord<>(part.toBytes(), lastMs)));
    due.clear();
    recent = null;
  }
}
