package dev.magpie.summary.view;

import static java.util.stream.Collectors.groupingBy;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The views of a group's part, a window, or a range of any length. Each view knows which shards of
 * which windows it holds, so views may come and go, and groups need not agree on them. Immutable.
 */
public final class ViewSummaries {
  /** It lacks everything. */
  public static final ViewSummaries NONE = new ViewSummaries(List.of());

  private static final Envelope ENVELOPE = new Envelope('B', 1);

  /** A view of this size keeps its rows, whatever the others take. */
  private static final int SMALL_BYTES = 16 << 10;

  private final List<ViewSummary> views;
  private final Map<View, Long> unfoldedFrom;
  private final List<Gap> owed;

  ViewSummaries(List<ViewSummary> views) {
    this(views, Map.of(), List.of());
  }

  private ViewSummaries(List<ViewSummary> views, Map<View, Long> unfoldedFrom, List<Gap> owed) {
    this.owed = List.copyOf(owed);
    this.unfoldedFrom = Map.copyOf(unfoldedFrom);
    this.views = views.stream().sorted(Comparator.comparingLong(ViewSummary::id)).toList();
  }

  /** Of windows {@code from} to {@code to} in which these shards had no event for the views. */
  public static ViewSummaries empty(
      List<View> views, long from, long to, ShardSet shards, int allShards) {
    Coverage coverage = new Coverage(List.of(new Coverage.Run(from, to, shards, allShards)));
    return new ViewSummaries(
        views.stream()
            .distinct()
            .map(view -> ViewSummary.of(view, coverage, new Tally()))
            .toList());
  }

  /** Of windows without a labelled event, in any layout. */
  public static ViewSummaries unlabelled(long from, long to) {
    return empty(List.of(View.LABELS), from, to, ShardSet.of(0), 1);
  }

  /**
   * Like {@link #merge}, but a part's view is left out if an earlier one has any of its windows.
   */
  static ViewSummaries interleave(List<ViewSummaries> parts) {
    List<ViewSummary> apart = new ArrayList<>();
    for (ViewSummaries part : parts) {
      for (ViewSummary view : part.views) {
        if (apart.stream()
            .noneMatch(kept -> kept.id() == view.id() && kept.coverage().meets(view.coverage()))) {
          apart.add(view);
        }
      }
    }
    return merge(List.of(new ViewSummaries(apart)));
  }

  /** The caller knows that those windows have no events. */
  ViewSummaries withoutIdleWindowsFrom(long end) {
    return new ViewSummaries(
        views.stream()
            .map(
                view ->
                    new ViewSummary(
                        view.id(),
                        view.rows(),
                        view.width(),
                        view.coverage().below(end),
                        view.tallies()))
            .filter(view -> !view.coverage().runs().isEmpty())
            .toList());
  }

  /** Whether it has no window outside of these. */
  public boolean liesWithin(long from, long to) {
    return views.stream()
        .flatMap(view -> view.coverage().runs().stream())
        .allMatch(run -> from <= run.from() && run.to() <= to);
  }

  /**
   * Joins any shards of any windows. The order of the parts does not matter.
   *
   * @throws IllegalArgumentException if two of them hold the same shard of a window, in one view
   */
  public static ViewSummaries merge(List<ViewSummaries> parts) {
    return merge(parts, ViewRecorder.AMPLE_BYTES);
  }

  /** The same, in this room beside one decoded part. A view that needs more gets wider bounds. */
  public static ViewSummaries merge(List<ViewSummaries> parts, long roomBytes) {
    return new ViewSummaries(
        parts.stream()
            .flatMap(part -> part.views.stream())
            .collect(groupingBy(ViewSummary::id))
            .values()
            .stream()
            .map(ofOneView -> ViewSummary.merge(ofOneView, roomBytes))
            .toList());
  }

  /**
   * For a reader: the same, with each of these views' first window that is not folded yet, and the
   * earlier gaps that are still to be filled. That is no part of the bytes, or of anything that is
   * made from this.
   */
  public ViewSummaries awaiting(Map<View, Long> firstUnfolded, List<Gap> earlier) {
    return new ViewSummaries(views, firstUnfolded, earlier);
  }

  /** Gaps of groups that were away, which are not lasting. They are in no order. */
  public List<Gap> owed() {
    return owed;
  }

  /** The view's gaps from this window on are not lasting. {@link Long#MAX_VALUE} if none is. */
  public long unfoldedFrom(View view) {
    return unfoldedFrom.getOrDefault(view, Long.MAX_VALUE);
  }

  /** Without the other views, which spares a reader their merging. */
  public ViewSummaries only(Collection<View> wanted) {
    return new ViewSummaries(
        wanted.stream().distinct().flatMap(view -> find(view).stream()).toList());
  }

  /**
   * The built-in view then answers only about this label, and its merges need no room for others.
   */
  public ViewSummaries onlyLabel(String key) {
    return new ViewSummaries(
        views.stream()
            .map(view -> view.id() == View.LABELS.id() ? view.onlyTable(new Key(key)) : view)
            .toList());
  }

  /**
   * Its largest views drop their lightest rows, as far as that is needed to stay within so many
   * bytes. No view loses a window, and no objective a row, so it may still be larger.
   */
  public ViewSummaries within(long maxBytes) {
    List<ViewSummary> done = new ArrayList<>();
    Queue<ViewSummary> largestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong((ViewSummary view) -> -view.tallies().length)
                .thenComparingLong(ViewSummary::id));
    largestFirst.addAll(views);
    long excess = heapBytes() - maxBytes;
    while (excess > 0 && !largestFirst.isEmpty()) {
      ViewSummary largest = largestFirst.remove();
      Optional<ViewSummary> smaller =
          largest.tallies().length < SMALL_BYTES ? Optional.empty() : largest.shrunk();
      excess -= largest.heapBytes() - smaller.orElse(largest).heapBytes();
      smaller.ifPresentOrElse(largestFirst::add, () -> done.add(largest));
    }
    done.addAll(largestFirst);
    return new ViewSummaries(done);
  }

  /** How many of these windows it has of the view, where one that lacks shards counts in part. */
  public double windowsOf(View view, long from, long to) {
    return find(view).map(summary -> summary.coverage().windowsIn(from, to)).orElse(0.0);
  }

  /**
   * Answers for the windows {@code from} to {@code to}, both included.
   *
   * @throws IllegalArgumentException unless the view {@linkplain View#fits fits}, and the range has
   *     all the windows that were merged
   */
  public Breakdown breakdown(View view, Selection question, long from, long to, double... qs) {
    return new Asked(this, view, question)
        .grouped()
        .answer(question.by(), view.isObjective(), gapsOf(view, from, to), 0, qs);
  }

  /** What a view lacks of these windows, which must include all that were merged. */
  public List<Gap> gapsOf(View view, long from, long to) {
    Selection.require(from <= to, "the range ends before it begins");
    return find(view)
        .map(summary -> summary.coverage().gapsIn(from, to))
        .orElse(List.of(new Gap(from, to, ShardSet.of())));
  }

  /** A question to one view, which must {@linkplain View#fits fit} it. */
  public record Asked(ViewSummaries summaries, View view, Selection question) {
    private Grouped grouped() {
      Selection.require(view.fits(question), "the view does not fit the question");
      Tally root =
          summaries.find(view).map(one -> one.root(view.rows(), view.width())).orElse(new Tally());
      return new RowGrouping(view, question, root).group();
    }
  }

  /**
   * One answer from views that have no event in common, and are asked for the same keys. It lists
   * no gaps. Its percentiles hold even if any {@code doubtful} events are taken out.
   */
  public static Breakdown breakdownOf(List<Asked> parts, long doubtful, double... qs) {
    Asked first = parts.get(0);
    return parts.stream()
        .map(Asked::grouped)
        .reduce(Grouped::join)
        .orElseThrow()
        .answer(first.question.by(), first.view.isObjective(), List.of(), doubtful, qs);
  }

  /** The keys that the built-in view has a table for, in alphabetical order. */
  public List<String> labelKeys() {
    return find(View.LABELS).stream()
        .flatMap(view -> view.root(View.LABELS.rows(), 1).children().keySet().stream())
        .map(key -> key.get(0))
        .sorted()
        .toList();
  }

  /** Without each view that has a shard of a window in common with one of these. */
  public ViewSummaries apartFrom(List<ViewSummaries> others) {
    return new ViewSummaries(
        views.stream()
            .filter(
                view ->
                    others.stream()
                        .flatMap(other -> other.views.stream())
                        .noneMatch(
                            it -> it.id() == view.id() && it.coverage().overlaps(view.coverage())))
            .toList());
  }

  /** Whether it has no view at all. */
  public boolean isEmpty() {
    return views.isEmpty();
  }

  /** In any view and window. */
  public boolean hasShard(int shard) {
    return views.stream()
        .flatMap(view -> view.coverage().runs().stream())
        .anyMatch(run -> run.shards().contains(shard));
  }

  /** Whether it has no shard of any window for this view. */
  public boolean lacksWholly(View view) {
    return find(view).isEmpty();
  }

  /** What it takes to answer from this view, with so many quantiles in each row. */
  public DecodedSize decodedSize(View view, int quantiles) {
    return find(view).map(summary -> summary.decodedSize(quantiles)).orElse(new DecodedSize(0));
  }

  /** The most that {@link #merge(List)} decodes at once, for parts that have one view. */
  public static long bytesToMerge(List<ViewSummaries> parts) {
    LongSummaryStatistics bytes =
        parts.stream()
            .flatMap(part -> part.views.stream())
            .mapToLong(view -> view.decodedSize(0).ofTallies())
            .summaryStatistics();
    // A part is copied into the sum, which is cut only afterwards.
    return bytes.getCount() < 2
        ? 0
        : Math.min(bytes.getSum(), ViewRecorder.AMPLE_BYTES + bytes.getMax()) + bytes.getMax();
  }

  /** The part of its bytes that a merge decodes. */
  public long encodedRowBytes() {
    return views.stream().mapToLong(view -> view.tallies().length).sum();
  }

  Optional<ViewSummary> find(View view) {
    return views.stream().filter(summary -> summary.id() == view.id()).findFirst();
  }

  /** About what this holds on the heap. */
  public long heapBytes() {
    return 48 + views.stream().mapToLong(ViewSummary::heapBytes).sum();
  }

  public byte[] toBytes() {
    return ENVELOPE.wrapMeasured(this::writeTo);
  }

  private void writeTo(WireWriter out) {
    out.writeVarint(views.size());
    views.forEach(view -> view.writeTo(out));
  }

  /**
   * Reads what {@link #toBytes} wrote. Each view's own invariants are checked when it is used.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static ViewSummaries fromBytes(byte[] bytes) {
    return ENVELOPE.unwrap(bytes, ViewSummaries::readFrom);
  }

  private static ViewSummaries readFrom(WireReader in) {
    List<ViewSummary> views = new ArrayList<>();
    for (int left = in.readCount("the number of views", 10); left > 0; left--) {
      ViewSummary view = ViewSummary.readFrom(in);
      WireReader.check(
          views.isEmpty() || views.get(views.size() - 1).id() < view.id(),
          "views are out of order");
      views.add(view);
    }
    return new ViewSummaries(views);
  }
}
