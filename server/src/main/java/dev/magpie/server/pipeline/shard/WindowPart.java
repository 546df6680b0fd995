package dev.magpie.server.pipeline.shard;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.Stage;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What some shards add to a window: their summaries, and some exact counts.
 *
 * @param sentBytes the size of the parts that this node was sent for it
 */
public record WindowPart(
    Contribution summaries, WindowCounts counts, SuspectSummary suspects, long sentBytes) {
  public WindowPart(Contribution summaries, WindowCounts counts, SuspectSummary suspects) {
    this(summaries, counts, suspects, 0);
  }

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
    return new WindowPart(summaries.shrunkTo(bytes), counts, suspects, sentBytes);
  }

  public long heapBytes() {
    return summaries.heapBytes() + counts.heapBytes() + suspects.heapBytes();
  }

  /** The counts, the suspects, and then the summaries. */
  public byte[] toBytes() {
    ByteSink head = new ByteSink(32);
    counts.writeTo(head);
    head.sized(suspects.toBytes());
    byte[] body = summaries.toBytes();
    byte[] bytes = Arrays.copyOf(head.toBytes(), head.size() + body.length);
    System.arraycopy(body, 0, bytes, head.size(), body.length);
    return bytes;
  }

  public static WindowPart fromBytes(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    WindowCounts counts = WindowCounts.readFrom(in);
    SuspectSummary suspects = SuspectSummary.fromBytes(in.sized());
    byte[] body = Arrays.copyOfRange(bytes, in.skip(0), bytes.length);
    return new WindowPart(Contribution.fromBytes(body), counts, suspects, bytes.length);
  }
}
