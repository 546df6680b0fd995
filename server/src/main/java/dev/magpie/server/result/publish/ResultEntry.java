package dev.magpie.server.result.publish;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.retention.Stamp;

/**
 * The format of the results log: a version, the window, a {@link Head}, the result, where its
 * summary is, where the result is instead if it is too large (see {@link Overflow}), and the
 * baseline, which the entries of 0.3 lack.
 */
final class ResultEntry {
  /** What decides when earlier windows expire, and {@link ResultFeed#viewsFrom}. */
  record Head(Stamp stamp, Expired expired, long viewsFrom) {
    Head(Stamp stamp, Expired expired) {
      this(stamp, expired, ResultFeed.NO_VIEWS);
    }
  }

  private static final int VERSION = 2;

  /** Only format 11 has it. */
  private static final int VERSION_WITH_VIEWS = 3;

  private ResultEntry() {}

  static byte[] of(
      long window,
      Head head,
      byte[] result,
      SummaryRef summary,
      Overflow.Ref overflow,
      LoggedBaseline.Ref baseline) {
    byte[] json = overflow.bytes() == 0 ? result : new byte[0];
    int size = json.length + summary.inline().length + baseline.bytes().length + 180;
    boolean hasViews = head.viewsFrom() != ResultFeed.NO_VIEWS;
    ByteSink entry = new ByteSink(size).unsigned(hasViews ? VERSION_WITH_VIEWS : VERSION);
    entry.signed(window);
    if (hasViews) {
      entry.signed(head.viewsFrom());
    }
    head.stamp().writeTo(entry);
    entry.signed(head.expired().resultsBelow()).signed(head.expired().summariesBelow()).sized(json);
    summary.writeTo(entry);
    entry.unsigned(overflow.index()).unsigned(overflow.bytes());
    return entry.signed(baseline.window()).sized(baseline.bytes()).toBytes();
  }

  static Overflow.Ref overflowIn(byte[] entry, long window) {
    return readOverflow(new ByteSource(entry), window);
  }

  static LoggedBaseline.Ref baselineIn(byte[] entry, long window) {
    ByteSource in = new ByteSource(entry);
    readOverflow(in, window);
    return in.hasMore() ? new LoggedBaseline.Ref(in.signed(), in.sized()) : LoggedBaseline.Ref.NONE;
  }

  private static Overflow.Ref readOverflow(ByteSource in, long window) {
    readJson(in, window);
    SummaryRef.readFrom(in);
    return new Overflow.Ref(in.unsigned(), (int) in.unsigned());
  }

  /** Empty if the result is in the overflow log. */
  static byte[] jsonIn(byte[] entry, long window) {
    return readJson(new ByteSource(entry), window);
  }

  static SummaryRef summaryIn(byte[] entry, long window) {
    ByteSource in = new ByteSource(entry);
    readJson(in, window);
    return SummaryRef.readFrom(in);
  }

  static Head headIn(byte[] entry, long window) {
    return readHead(new ByteSource(entry), window);
  }

  private static byte[] readJson(ByteSource entry, long window) {
    readHead(entry, window);
    return entry.sized();
  }

  private static Head readHead(ByteSource entry, long window) {
    long version = entry.unsigned();
    if ((version != VERSION && version != VERSION_WITH_VIEWS) || entry.signed() != window) {
      throw new IllegalStateException(
          "the results log does not hold window " + window + " in its place");
    }
    long viewsFrom = version == VERSION ? ResultFeed.NO_VIEWS : entry.signed();
    return new Head(Stamp.readFrom(entry), new Expired(entry.signed(), entry.signed()), viewsFrom);
  }
}
