package dev.magpie.summary.view;

import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.wire.Envelope;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A range's summary as a backup holds it. Without views its bytes are those of the summary alone.
 *
 * @param views null if the range ends before its cluster's first label or view
 */
public record SummaryWithViews(RangeSummary summary, @Nullable ViewSummaries views) {
  private static final Envelope ENVELOPE = new Envelope('A', 1);

  public SummaryWithViews {
    Selection.require(
        views == null || views.liesWithin(summary.from(), summary.to()),
        "the views have windows outside the range");
  }

  /** {@code folded} is the fold of the parts' summaries. The parts may share missing windows. */
  public static SummaryWithViews of(RangeSummary folded, List<SummaryWithViews> parts) {
    return new SummaryWithViews(
        folded,
        parts.stream().allMatch(part -> part.views == null)
            ? null
            : ViewSummaries.interleave(parts.stream().map(SummaryWithViews::allViews).toList()));
  }

  /** Adds the views of the windows {@code from} to {@code to} to the bytes of their summary. */
  public static byte[] join(byte[] summary, ViewSummaries views, long from, long to) {
    return Arrays.equals(views.toBytes(), ViewSummaries.unlabelled(from, to).toBytes())
        ? summary
        : new SummaryWithViews(RangeSummary.fromBytes(summary), views).toBytes();
  }

  /** Before the first label, the built-in view lacks nothing. */
  public ViewSummaries allViews() {
    return Objects.requireNonNullElseGet(
        views, () -> ViewSummaries.unlabelled(summary.from(), summary.to()));
  }

  /** See {@link RangeSummary#withoutIdleWindowsFrom}. */
  public SummaryWithViews withoutIdleWindowsFrom(long end) {
    return new SummaryWithViews(
        summary.withoutIdleWindowsFrom(end),
        views == null ? null : views.withoutIdleWindowsFrom(end));
  }

  public byte[] toBytes() {
    if (views == null) {
      return summary.toBytes();
    }
    List<byte[]> halves = List.of(summary.toBytes(), views.toBytes());
    return ENVELOPE.wrapMeasured(
        out -> {
          for (byte[] half : halves) {
            out.writeVarint(half.length);
            out.writeBytes(half, 0, half.length);
          }
        });
  }

  /**
   * Reads what {@link #toBytes} wrote.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static SummaryWithViews fromBytes(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != ENVELOPE.kind()) {
      return new SummaryWithViews(RangeSummary.fromBytes(bytes), null);
    }
    return ENVELOPE.unwrap(
        bytes,
        in ->
            new SummaryWithViews(
                RangeSummary.fromBytes(in.readBytes(in.readCount("the summary's length", 1))),
                ViewSummaries.fromBytes(in.readBytes(in.readCount("the views' length", 1)))));
  }
}
