package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A span's place in its trace, as the records in {@code [from, to)} of a batch tell it. The first
 * names the span, two {@link Use#DETAIL}s have its trace and times, and the rest are its marks.
 *
 * @param trace a hash, or 0 if it has no details, since a node of 0.4 has handled it
 */
public record Lineage(SpanIds ids, int from, int to, long trace, int traits, SpanTimes times) {
  // Traits are stored, so these bits must not change.
  /** It is no request, but may join two server spans. Four keys follow; see {@link Pairing}. */
  public static final int LINK = 1;

  /** No server span of its process can be above it. Any other is called loose. */
  public static final int ROOT = 2;

  /** It is loose, and its SDK states that the missing ancestor is of the same process. */
  public static final int LOCAL = 4;

  /** It has marks for spans below it. */
  public static final int SURROUNDS = 8;

  /** Its request is that of a loose span which counted without doubt, as the first of its trace. */
  static final int FIRST = 16;

  /** It is loose, its SDK sets no flags, and its export suggests that an outer span may follow. */
  public static final int MAYBE_LOCAL = 32;

  /** It or a span within it names a merchant, which comes before that of any resource. */
  public static final int OWN_MERCHANT = 1 << 16;

  public static final int OWN_REGION = 1 << 17;

  /** Its event's own flags lie from this bit on. */
  public static final int FLAGS_SHIFT = 18;

  /** The traits from bit 16 on lie above the end's microseconds. */
  private static final int MICROS_BITS = 10;

  private static final int LINK_RECORDS = 6;

  public static void writeDetails(ByteSink out, long trace, int traits, SpanTimes times) {
    ByteBuffer key = ByteBuffer.allocate(Fingerprint.BYTES);
    key.putLong(trace).putShort((short) traits);
    new Mark(Use.DETAIL, times.endUs() / 1000, key.array()).writeTo(out);
    key.clear().putLong(times.endUs() - times.startUs());
    key.putShort(
        (short) (((long) (traits >>> Short.SIZE) << MICROS_BITS) | (times.endUs() % 1000)));
    new Mark(Use.DETAIL, 0, key.array()).writeTo(out);
  }

  /** Gives those of all links, and of all spans that have marks. */
  static void forEachIn(SpanIds ids, Consumer<Lineage> sink) {
    for (int from = 0, to; from < ids.records(); from = to) {
      boolean isLink = ids.useOf(from) == Use.DETAIL;
      to = from + (isLink ? LINK_RECORDS : 1);
      while (!isLink && to < ids.records() && !namesSpan(ids, to)) {
        to++;
      }
      if (to > from + 1 && ids.useOf(from + 1) != Use.ALIAS) {
        sink.accept(read(ids, from, to));
      }
    }
  }

  private static boolean namesSpan(SpanIds ids, int record) {
    Use use = ids.useOf(record);
    return use == null
        || use == Use.NAMELESS
        || use == (ids.timeOf(record) > 0 ? Use.KEEP : Use.ARBITRATED);
  }

  private static Lineage read(SpanIds ids, int from, int to) {
    // Without details, the log has only its end.
    long startUs = 0;
    int traits = ROOT;
    for (int at = from; at < to; at++) {
      Use use = ids.useOf(at);
      if (use == Use.DETAIL && (at == from || ids.useOf(at - 1) != Use.RETIRED)) {
        int tail = ids.tailOf(at + 1);
        long endUs = 1000 * ids.timeOf(at) + tail % (1 << MICROS_BITS);
        SpanTimes times = new SpanTimes(endUs - ids.longOf(at + 1), endUs);
        traits = ((tail >>> MICROS_BITS) << Short.SIZE) | ids.tailOf(at);
        return new Lineage(ids, from, to, ids.longOf(at), traits, times);
      }
      startUs = use == Use.SEEK_INNER ? 1000 * (ids.timeOf(at) + 100) : startUs;
      traits = use == Use.KEEP ? LOCAL : use == Use.KEEP_UNSTATED ? 0 : traits;
    }
    return new Lineage(
        ids, from, to, 0, traits, new SpanTimes(startUs, 1000 * ids.timeOf(from) + 999));
  }

  byte[] fingerprint() {
    return ids.keyOf(from);
  }

  boolean is(int trait) {
    return (traits & trait) != 0;
  }

  Lineage with(int trait) {
    return new Lineage(ids, from, to, trace, traits | trait, times);
  }

  boolean liesWithin(Lineage outer) {
    SpanTimes known =
        times.startUs() > 0 ? times : new SpanTimes(times.endUs() - 999, times.endUs());
    return known.liesWithin(outer.times);
  }

  void forEachKey(Use use, LongConsumer sink) {
    for (int at = from + 1; at < to; at++) {
      if (ids.useOf(at) == use) {
        sink.accept(ids.longOf(at));
      }
    }
  }

  Stream<byte[]> soughtKeys() {
    return IntStream.range(from + 1, to)
        .filter(at -> Objects.requireNonNull(ids.useOf(at)).seeks())
        .mapToObj(ids::keyOf);
  }

  /** All that the log needs after the record that names the span. */
  void writeTo(ByteSink out) {
    writeTo(out, Use.KEPT);
  }

  /** The same without the marks by which later spans would be left out as lying within it. */
  void writeAsInnerTo(ByteSink out) {
    writeTo(out, EnumSet.of(Use.KEEP, Use.KEEP_UNSTATED));
  }

  private void writeTo(ByteSink out, Set<Use> marks) {
    if (trace != 0) {
      writeDetails(out, trace, traits, times);
    }
    for (int at = from + 1; at < to; at++) {
      if (marks.contains(ids.useOf(at))) {
        out.raw(ids.bytes(), at * SpanIds.BYTES_EACH, SpanIds.BYTES_EACH);
      }
    }
  }
}
