package dev.magpie.server.group.window;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.group.entry.Shortfall;
import dev.magpie.summary.Blame;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.Failures;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The exact counts that travel with a part's summaries.
 *
 * @param redated the events that belong to another window by their time
 * @param sampled the spans that state a sampling probability below 1
 * @param reporting the sources that have events in the window
 * @param behind what was still awaited at the seal. Only the first group of a source's row counts
 *     it
 */
public record WindowCounts(
    long redated,
    long sampled,
    Failures failures,
    Doubts doubts,
    Sources reporting,
    Shortfall behind) {
  public static final WindowCounts NONE =
      new WindowCounts(0, 0, Failures.NONE, Doubts.NONE, Sources.NONE, Shortfall.NONE);

  /**
   * A set of sources. Those that only one group can know are just counted, which in the default
   * layout is all of them. The others are listed by their hashes, so that each counts once.
   */
  record Sources(long counted, List<SourceId> listed) {
    static final Sources NONE = new Sources(0, List.of());

    long size() {
      return counted + listed.size();
    }

    private static Sources union(List<Sources> sets) {
      return new Sources(
          sets.stream().mapToLong(Sources::counted).sum(),
          sets.stream().flatMap(set -> set.listed.stream()).sorted().distinct().toList());
    }

    private void writeTo(ByteSink out) {
      out.unsigned(counted).unsigned(listed.size());
      listed.forEach(source -> out.signed(source.high()).signed(source.low()));
    }

    private static Sources readFrom(ByteSource in) {
      long counted = in.unsigned();
      SourceId[] listed = new SourceId[in.count()];
      Arrays.setAll(listed, i -> new SourceId(in.signed(), in.signed()));
      return new Sources(counted, List.of(listed));
    }
  }

  public static WindowCounts of(long reporting, Failures failures) {
    return new WindowCounts(
        0, 0, failures, Doubts.NONE, new Sources(reporting, List.of()), Shortfall.NONE);
  }

  /** The same, for a window that may lack any number of events. */
  public WindowCounts asCutShort() {
    Shortfall any = new Shortfall(behind.totals(), behind.largest(), true);
    return new WindowCounts(redated, sampled, failures, doubts, reporting, any);
  }

  /** The sources that owe events, if nobody else can. */
  public Blame blameForShortfall() {
    boolean isWhole =
        !behind.interrupted() && doubts.behind().count() == behind.totals().owedEvents();
    return isWhole ? doubts.behind() : Blame.NONE;
  }

  /** The parts must have no shard in common. */
  static WindowCounts sum(List<WindowCounts> parts) {
    return new WindowCounts(
        parts.stream().mapToLong(WindowCounts::redated).sum(),
        parts.stream().mapToLong(WindowCounts::sampled).sum(),
        Failures.sum(parts.stream().map(WindowCounts::failures).toList()),
        Doubts.sum(parts.stream().map(WindowCounts::doubts).toList()),
        Sources.union(parts.stream().map(WindowCounts::reporting).toList()),
        parts.stream().map(WindowCounts::behind).reduce(Shortfall.NONE, Shortfall::plus));
  }

  public WindowResult.Sources sources() {
    return new WindowResult.Sources(
        reporting.size(),
        behind.totals().sources(),
        behind.largest().stream().map(Shortfall.Source::name).toList());
  }

  long heapBytes() {
    return (long) SourceId.HEAP_BYTES * reporting.listed.size()
        + failures.heapBytes()
        + doubts.heapBytes();
  }

  void writeTo(ByteSink out) {
    WireWriter failed = new WireWriter();
    failures.writeTo(failed);
    doubts.writeTo(failed);
    out.unsigned(redated).unsigned(sampled).sized(failed.toByteArray());
    reporting.writeTo(out);
    behind.writeTo(out);
  }

  static WindowCounts readFrom(ByteSource in) {
    long redated = in.unsigned();
    long sampled = in.unsigned();
    WireReader flagged = new WireReader(in.sized());
    return new WindowCounts(
        redated,
        sampled,
        Failures.readFrom(flagged),
        Doubts.readFrom(flagged),
        Sources.readFrom(in),
        Shortfall.readFrom(in));
  }
}
