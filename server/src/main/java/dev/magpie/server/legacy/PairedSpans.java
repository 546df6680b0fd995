package dev.magpie.server.legacy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one batch against what release 0.5 has logged. That release saved nested server spans as
 * one event, with marks for the spans within it. Three rules keep such a request from counting
 * again:
 *
 * <ul>
 *   <li>A span that those marks name, below the event or as its local parent, has counted.
 *   <li>A span is doubtful if 0.5 has counted, without doubt, another span of its trace within it.
 *   <li>It is also doubtful if those marks are incomplete, or lie in too many entries to read.
 * </ul>
 *
 * <p>With {@link HeldSpans} and {@code Winners}, it goes when folders of format 10 no longer open.
 * See journal/decisions/spans/each-span-alone.md. Not thread-safe.
 */
public final class PairedSpans {
  /** Of the fingerprints, without their last byte, which is a tag. */
  public static final Comparator<byte[]> KEY_ORDER =
      (one, other) ->
          Arrays.compare(one, 0, Fingerprint.BYTES - 1, other, 0, Fingerprint.BYTES - 1);

  // A span's traits. They are stored, so these bits must not change.
  /** No server span of its process can be above it. */
  public static final int ROOT = 2;

  /** Its SDK states that its parent is of the same process. */
  public static final int LOCAL = 4;

  /** It has marks for spans below it. */
  private static final int SURROUNDS = 8;

  /** It is no root, and its request has counted without doubt. */
  private static final int FIRST = 16;

  public static final int OWN_MERCHANT = 1 << 16;
  public static final int OWN_REGION = 1 << 17;

  /** Its event's own flags lie from this bit on. */
  public static final int FLAGS_SHIFT = 18;

  /** How far an inner span may reach beyond its outer one. */
  public static final long SLACK_US = 100_000;

  /** That release marked no more of the spans below one. */
  private static final int MOST_MARKED_BELOW = 1024;

  /** The traits from bit 16 on lie above the end's microseconds. */
  private static final int MICROS_BITS = 10;

  /** The records {@code [from, to)} of a batch: one that names a span, and then its marks. */
  private record Marked(
      SpanIds ids, int from, int to, long trace, int traits, long startUs, long endUs) {
    boolean is(int trait) {
      return (traits & trait) != 0;
    }

    boolean liesWithin(Marked outer) {
      return startUs >= outer.startUs - SLACK_US && endUs <= outer.endUs + SLACK_US;
    }

    /** An inner span ends after this one's start, and an outer one after its end. */
    long partnersEndFromMs(boolean mayBeInner) {
      return mayBeInner || !is(ROOT)
          ? ((mayBeInner ? startUs : endUs) - SLACK_US) / 1000
          : Long.MAX_VALUE;
    }

    /** The first stands for its own id, and the others for those below it. */
    IntStream idMarks() {
      return IntStream.range(from, to).filter(at -> ids.useOf(at) == Use.KEEP_OUTER);
    }

    boolean isStatedParentOf(Marked child) {
      return keysOf(Use.SEEK_INNER)
          .anyMatch(own -> child.keysOf(Use.KEEP).anyMatch(parent -> parent == own));
    }

    private LongStream keysOf(Use use) {
      return IntStream.range(from + 1, to)
          .filter(at -> ids.useOf(at) == use)
          .mapToLong(ids::longOf);
    }

    boolean names(Marked other) {
      return other
          .idMarks()
          .limit(1)
          .anyMatch(own -> idMarks().anyMatch(at -> ids.longOf(at) == other.ids.longOf(own)));
    }
  }

  private final SpanIds spans;
  private final ListMultimap<Long, Marked> byTrace = ArrayListMultimap.create();
  // These go by the batch's records.
  private final BitSet counted = new BitSet();
  private final BitSet doubtful = new BitSet();
  private final Map<Integer, byte[]> arbitratedAs = new HashMap<>();

  public PairedSpans(SpanIds spans) {
    this.spans = spans;
    for (Marked span : markedIn(spans)) {
      byTrace.put(span.trace, span);
    }
  }

  /** Takes a batch of the same source from the log. */
  public void scan(SpanIds logged) {
    for (Marked old : markedIn(logged)) {
      for (Marked span : old.is(SURROUNDS | FIRST) ? byTrace.get(old.trace) : List.<Marked>of()) {
        if ((old.is(SURROUNDS) && span.liesWithin(old) && old.names(span))
            || (old.is(FIRST) && old.liesWithin(span) && span.isStatedParentOf(old))) {
          if (logged.useOf(old.from) == Use.ARBITRATED) {
            arbitratedAs.put(span.from, disguised(logged.keyOf(old.from)));
          } else {
            counted.set(span.from);
          }
        } else if ((old.is(FIRST) && old.liesWithin(span))
            || (span.liesWithin(old) && old.idMarks().count() > MOST_MARKED_BELOW)) {
          doubtful.set(span.from);
        }
      }
    }
  }

  /** No logged span that ended before this time is of one request with a span of the batch. */
  public long partnersEndFromMs(boolean mayBeInner) {
    return byTrace.values().stream()
        .mapToLong(span -> span.partnersEndFromMs(mayBeInner))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** For logged spans that ended by this time, and will not be read. */
  public void doubtFor(long toMs, boolean mayBeInner) {
    for (Marked span : byTrace.values()) {
      if (span.partnersEndFromMs(mayBeInner) <= toMs) {
        doubtful.set(span.from);
      }
    }
  }

  /** Whether the span of this record is part of an event that is saved. */
  public boolean hasCounted(int record) {
    return counted.get(record);
  }

  public boolean isDoubtful(int record) {
    return doubtful.get(record);
  }

  /** The fingerprint under which an arbiter has judged the request of this record's span. */
  public byte[] arbitratedAs(int record) {
    return arbitratedAs.getOrDefault(record, spans.keyOf(record));
  }

  /** Whether a {@link #scan} of these could find anything. */
  public static boolean hasPairs(SpanIds logged) {
    return markedIn(logged).stream().anyMatch(span -> span.is(SURROUNDS | FIRST));
  }

  public static void writeDetails(ByteSink out, long trace, int traits, long startUs, long endUs) {
    ByteBuffer key = ByteBuffer.allocate(Fingerprint.BYTES);
    key.putLong(trace).putShort((short) traits);
    new Mark(Use.DETAIL, endUs / 1000, key.array()).writeTo(out);
    key.clear().putLong(endUs - startUs);
    key.putShort((short) (((long) (traits >>> Short.SIZE) << MICROS_BITS) | (endUs % 1000)));
    new Mark(Use.DETAIL, 0, key.array()).writeTo(out);
  }

  /** Those spans that have details. These follow the span's record, and its trace's if any. */
  private static List<Marked> markedIn(SpanIds ids) {
    List<Marked> marked = new ArrayList<>();
    for (int from = 0, to; from < ids.records(); from = to) {
      to = from + 1;
      while (to < ids.records() && !namesSpan(ids, to)) {
        to++;
      }
      Marked span = namesSpan(ids, from) ? read(ids, from, to) : null;
      if (span != null) {
        marked.add(span);
      }
    }
    return marked;
  }

  private static boolean namesSpan(SpanIds ids, int record) {
    Use use = ids.useOf(record);
    return use == null || use == (ids.timeOf(record) > 0 ? Use.KEEP : Use.ARBITRATED);
  }

  private static @Nullable Marked read(SpanIds ids, int from, int to) {
    int at = from + 1 < to && ids.useOf(from + 1) == Use.TRACE ? from + 2 : from + 1;
    if (at + 1 >= to || ids.useOf(at) != Use.DETAIL) {
      return null;
    }
    int tail = ids.tailOf(at + 1);
    long endUs = 1000 * ids.timeOf(at) + tail % (1 << MICROS_BITS);
    int traits = ((tail >>> MICROS_BITS) << Short.SIZE) | ids.tailOf(at);
    return new Marked(ids, from, to, ids.longOf(at), traits, endUs - ids.longOf(at + 1), endUs);
  }

  /** Its own inverse. An arbiter's note of a span must not pass for that span's save. */
  public static byte[] disguised(byte[] fingerprint) {
    byte[] key = fingerprint.clone();
    key[0] ^= 1;
    return key;
  }
}
