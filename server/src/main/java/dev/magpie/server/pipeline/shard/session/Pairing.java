package dev.magpie.server.pipeline.shard.session;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.magpie.protocol.SpanIds.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What is known of one batch's traces. It proves that two server spans tell of one request, and
 * says when a span that counts may yet repeat another. Whatever it lacks causes doubt, and never a
 * loss. See journal/decisions/spans/pairing-by-proof.md. Not thread-safe.
 */
final class Pairing {
  /** For each record that it was given. Only spans with equal ids need more. */
  private static final int STEPS_PER_RECORD = 16;

  private final ListMultimap<Long, Lineage> byMark = ArrayListMultimap.create();
  // Whoever seeks a key also seeks these. A link leads up to its parent, and down from there.
  private final ListMultimap<Long, Long> leads = ArrayListMultimap.create();
  // The traces with any server span, with a first one that is loose, and with the root of that.
  private final Set<Long> seen = new HashSet<>();
  private final Set<Long> firstIsLoose = new HashSet<>();
  private final Set<Long> firstHasRoot = new HashSet<>();
  private final ListMultimap<Long, Lineage> looseFirsts = ArrayListMultimap.create();
  private long steps;
  private long looseHiddenBelowMs;
  private long anyHiddenBelowMs;

  /** Lets later spans find it. */
  void addMarks(Lineage span) {
    steps += (long) STEPS_PER_RECORD * (span.to() - span.from());
    for (int at = span.from() + 2; span.is(Lineage.LINK) && at < span.to(); at += 2) {
      leads.put(~span.ids().longOf(at), ~span.ids().longOf(at + 1));
    }
    Use.KEPT.forEach(use -> span.forEachKey(use, key -> byMark.put(key, span)));
    if (span.is(Lineage.FIRST) && !span.is(Lineage.ROOT)) {
      looseFirsts.put(span.trace(), span);
    }
  }

  boolean hasMarksOf(Lineage span) {
    List<Long> keys = new ArrayList<>();
    span.forEachKey(Use.KEEP_OUTER, keys::add);
    return byMark.keySet().containsAll(keys);
  }

  /** Notes a server span of this trace. */
  void note(long trace, int traits) {
    seen.add(trace);
    if ((traits & Lineage.FIRST) != 0) {
      ((traits & Lineage.ROOT) != 0 ? firstHasRoot : firstIsLoose).add(trace);
    }
  }

  /** Notes that it has not been shown all spans that ended before this time. */
  void noteHidden(long belowMs, boolean someAreLoose) {
    anyHiddenBelowMs = Math.max(anyHiddenBelowMs, belowMs);
    looseHiddenBelowMs = Math.max(looseHiddenBelowMs, someAreLoose ? belowMs : 0);
  }

  /** The spans that ids join to this one, and that lie around it or within it. */
  List<Lineage> partnersOf(Lineage span) {
    List<Lineage> partners = new ArrayList<>();
    if (!byMark.isEmpty()) {
      follow(span, Use.SEEK_OUTER, span::liesWithin, partners);
      partners.addAll(partnersWithin(span));
    }
    return partners;
  }

  List<Lineage> partnersWithin(Lineage span) {
    List<Lineage> partners = new ArrayList<>();
    follow(span, Use.SEEK_INNER, inner -> inner.liesWithin(span), partners);
    return partners;
  }

  private void follow(Lineage span, Use seek, Predicate<Lineage> timesAgree, List<Lineage> found) {
    Deque<Long> keys = new ArrayDeque<>();
    Set<Long> followed = new HashSet<>();
    span.forEachKey(seek, keys::add);
    while (steps > 0 && !keys.isEmpty()) {
      Long key = keys.remove();
      if (followed.add(key)) {
        byMark.get(key).stream().filter(timesAgree).forEach(found::add);
        keys.addAll(leads.get(key));
        steps -= byMark.get(key).size() + leads.get(key).size();
      }
    }
  }

  /** For a root that may repeat only its trace's first request, the loose spans of that. */
  List<Lineage> onlyRivalsOf(Lineage span) {
    return span.is(Lineage.ROOT) && span.times().partnerFromMs() >= looseHiddenBelowMs
        ? looseFirsts.get(span.trace())
        : List.of();
  }

  /**
   * Takes a span without a partner. Two roots are two requests, but a loose span may be part of any
   * request of its trace: their outer span may be yet to come, or the clock may have been set.
   */
  boolean mayRepeatARequest(Lineage span) {
    boolean isRoot = span.is(Lineage.ROOT);
    if (span.times().partnerFromMs() < (isRoot ? looseHiddenBelowMs : anyHiddenBelowMs)) {
      return true;
    }
    if (span.trace() == 0) {
      return span.is(Lineage.LOCAL);
    }
    return isRoot
        ? firstIsLoose.contains(span.trace()) && !firstHasRoot.contains(span.trace())
        : seen.contains(span.trace());
  }
}
