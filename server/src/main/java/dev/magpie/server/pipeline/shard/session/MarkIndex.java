package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Use;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Says which entries of the log have the nesting marks that a batch seeks by id, for spans with a
 * source. No time is involved, so no step of a host's clock can hide one. It only saves reads:
 * {@link SpanIndex} has a search scan each recent entry that is left out here. So it can live in
 * whatever memory the group's other tables leave. See journal/bug-nested-spans-clock-step.md. Not
 * thread-safe.
 */
final class MarkIndex {
  /** Of the spare memory. The rest lets the other tables grow without pushing keys out. */
  private static final double SHARE = 0.95;

  /** A batch with no inner span gives way first, since its source seldom seeks anything. */
  private static final double SHARE_OF_ROOTS = 0.7;

  /** Beyond it, lasting marks are indexed only as long as brief ones. */
  private static final double SHARE_OF_LASTING = 0.25;

  private final EntryIndex outer;
  private final EntryIndex inner;
  private final EntryIndex lasting;

  MarkIndex(long windowMs) {
    outer = new EntryIndex(windowMs, SpanMemory.BRIEFLY_MS);
    inner = new EntryIndex(windowMs, SpanMemory.BRIEFLY_MS);
    lasting = new EntryIndex(windowMs, Fingerprints.REMEMBERED_MS);
  }

  /** False if there is no room for the marks that this entry has. */
  boolean tryAdd(SpanIds spans, long entry, long spareBytes) {
    if (bytes() >= (spans.hasInnerMarks() ? SHARE : SHARE_OF_ROOTS) * spareBytes) {
      return false;
    }
    EntryIndex ofLasting = lasting.bytes() < SHARE_OF_LASTING * spareBytes ? lasting : inner;
    boolean ignored = false;
    for (int record = 0; record < spans.records(); record++) {
      Use use = spans.useOf(record);
      if (use == null || (use == Use.KEEP && spans.timeOf(record) > 0)) {
        // Such a mark stands for an ignored span. Outer and inner ones seek what it passes on.
        ignored = use != null;
      } else if (use == Use.KEEP_BRIEFLY) {
        outer.add(spans.prefixOf(record), entry);
      } else if (use == Use.KEEP_INNER_BRIEFLY) {
        inner.add(spans.prefixOf(record), entry);
      } else if (use == Use.KEEP) {
        (ignored ? lasting : ofLasting).add(spans.prefixOf(record), entry);
      }
    }
    return true;
  }

  /** Those that may have a mark that these spans seek by id. They may be of other sources. */
  NavigableSet<Long> entriesFor(SpanIds spans, boolean sourceHasInner) {
    NavigableSet<Long> entries = new TreeSet<>();
    long[] ofOuter = prefixesOf(spans, Use.SEEK_OUTER);
    outer.find(ofOuter, entries::add);
    lasting.find(ofOuter, entries::add);
    if (sourceHasInner) {
      long[] ofInner = prefixesOf(spans, Use.SEEK_INNER);
      inner.find(ofInner, entries::add);
      lasting.find(ofInner, entries::add);
    }
    return entries;
  }

  private static long[] prefixesOf(SpanIds spans, Use use) {
    LongStream.Builder prefixes = LongStream.builder();
    for (int record = 0; record < spans.records(); record++) {
      if (spans.useOf(record) == use) {
        prefixes.add(spans.prefixOf(record));
      }
    }
    return prefixes.build().toArray();
  }

  /** It has all the marks that it took with this entry or a later one. */
  long completeFrom() {
    return Math.max(Math.max(outer.completeFrom(), inner.completeFrom()), lasting.completeFrom());
  }

  void shrinkTo(long spareBytes) {
    while (bytes() > Math.max(0, spareBytes)) {
      Collections.max(List.of(outer, inner, lasting), Comparator.comparingLong(EntryIndex::bytes))
          .forgetOldest();
    }
  }

  long bytes() {
    return outer.bytes() + inner.bytes() + lasting.bytes();
  }

  /** By their names in a checkpoint. */
  Map<Checkpoint.Item, EntryIndex> tables() {
    return Map.of(
        Checkpoint.Item.OUTER_MARKS, outer,
        Checkpoint.Item.INNER_MARKS, inner,
        Checkpoint.Item.LASTING_MARKS, lasting);
  }
}
