package dev.magpie.server.group.window;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.Stage;
import dev.magpie.summary.suspect.SuspectSummary;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What some shards add to a window: their summaries, and some exact counts.
 *
 * @param late the redated events, from format 11 on
 * @param labelled whether any event may have a label
 * @param sentBytes the size of the parts that this node was sent for it
 */
public record WindowPart(
    Contribution summaries,
    WindowCounts counts,
    SuspectSummary suspects,
    LateEvents late,
    boolean labelled,
    long sentBytes) {
  /** Precedes the late events. The summaries begin with another letter. */
  private static final byte LATE = 'L';

  private static final byte LABELLED = 'l';

  /** Refuses parts that share a shard. */
  public static WindowPart fold(
      List<WindowPart> parts, FoldSettings settings, Stage stage, Executor helpers) {
    return of(
        Contribution.fold(
            summariesOf(parts), settings, stage, Contribution.MAX_UNPACKED_BYTES, helpers),
        parts);
  }

  /** The last fold, which may take so many bytes to spare its readers the unpacking. */
  public static WindowPart root(
      List<WindowPart> parts, FoldSettings settings, long bytes, Executor helpers) {
    return of(Contribution.fold(summariesOf(parts), settings, Stage.ROOT, bytes, helpers), parts);
  }

  private static List<Contribution> summariesOf(List<WindowPart> parts) {
    return parts.stream().map(WindowPart::summaries).toList();
  }

  private static WindowPart of(Contribution folded, List<WindowPart> parts) {
    return new WindowPart(
        folded,
        WindowCounts.sum(parts.stream().map(WindowPart::counts).toList()),
        foldSuspects(parts, folded.settings()),
        LateEvents.sum(parts.stream().map(WindowPart::late).toList()),
        parts.stream().anyMatch(WindowPart::labelled),
        parts.stream().mapToLong(WindowPart::sentBytes).sum());
  }

  /** They are counter tables, and so take the counters' tree. */
  private static SuspectSummary foldSuspects(List<WindowPart> parts, FoldSettings settings) {
    return SuspectSummary.fold(
        parts.stream()
            .sorted(Comparator.comparingInt(part -> part.summaries.shards().first()))
            .map(WindowPart::suspects)
            .toList(),
        settings.counterShape());
  }

  /** See {@link Contribution#shrunkTo}. */
  public WindowPart shrunkTo(long bytes) {
    return new WindowPart(summaries.shrunkTo(bytes), counts, suspects, late, labelled, sentBytes);
  }

  public long heapBytes() {
    return summaries.heapBytes() + counts.heapBytes() + suspects.heapBytes() + late.heapBytes();
  }

  /** The counts, the suspects, the late events if there are any, and then the summaries. */
  public byte[] toBytes() {
    ByteSink head = new ByteSink(32);
    counts.writeTo(head);
    head.sized(suspects.toBytes());
    if (late.events() > 0) {
      WireWriter recorded = new WireWriter();
      late.writeTo(recorded);
      head.unsigned(LATE).sized(recorded.toByteArray());
    }
    if (labelled) {
      head.unsigned(LABELLED);
    }
    byte[] body = summaries.toBytes();
    byte[] bytes = Arrays.copyOf(head.toBytes(), head.size() + body.length);
    System.arraycopy(body, 0, bytes, head.size(), body.length);
    return bytes;
  }

  public static WindowPart fromBytes(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    WindowCounts counts = WindowCounts.readFrom(in);
    SuspectSummary suspects = SuspectSummary.fromBytes(in.sized());
    LateEvents late = LateEvents.NONE;
    if (bytes[in.skip(0)] == LATE) {
      in.skip(1);
      late = LateEvents.readFrom(new WireReader(in.sized()));
    }
    boolean labelled = bytes[in.skip(0)] == LABELLED;
    byte[] body = Arrays.copyOfRange(bytes, in.skip(0) + (labelled ? 1 : 0), bytes.length);
    return new WindowPart(
        Contribution.fromBytes(body), counts, suspects, late, labelled, bytes.length);
  }
}
