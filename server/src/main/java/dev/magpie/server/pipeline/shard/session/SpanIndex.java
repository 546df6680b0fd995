package dev.magpie.server.pipeline.shard.session;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Shorts;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.pipeline.shard.session.Account.Exporter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * Says in which entries of the log a source's spans of some time lie. The log has their
 * fingerprints and marks, so the heap needs nothing for each span. A source's next spans are nearly
 * always later than those before, whatever its clock says, and then no entry is read at all. The
 * other spans of a trace are found by its hash, so that no clock can hide them. See
 * journal/decisions/spans/span-index.md and journal/decisions/spans/pairing-by-proof.md. Not
 * thread-safe.
 */
final class SpanIndex {
  /** A run, its place in a list, and its numbers in a checkpoint. */
  static final int RUN_BYTES = 56 + 6 + 25;

  /** The map's entry and key, and a list with its array. Its first run's exporter pays. */
  private static final int SOURCE_BYTES = 40 + 24 + 24 + 24;

  private static final int RUNS_PER_ITEM = 1024;

  /** The most entries that are read for one trace, of its server spans and of its links. */
  private static final int MAX_ENTRIES = 256;

  /** The same where every export might need as many: for a long trace, or without the index. */
  private static final int FEW_ENTRIES = 16;

  private static final long NEAR_MS = 5000;

  /** A trace is long if its server spans lie in more entries. */
  private static final int LONG_TRACE = 32;

  /** What one exporter has in up to 64 neighbouring entries, between two seals. */
  private static final class Run {
    final Exporter exporter;
    final long firstEntry;
    // Bit i stands for the entry i places after the first.
    long entries;
    long fromMs = Long.MAX_VALUE;
    long toMs;
    short seals;
    boolean sealed = true;
    boolean tracesIndexed = true;
    boolean hasInner;
    // It then begins to age only when its time has come, as in Fingerprints.
    boolean early;

    Run(Exporter exporter, long firstEntry) {
      this.exporter = exporter;
      this.firstEntry = firstEntry;
    }

    boolean has(long entry) {
      return ((entries >>> (entry - firstEntry)) & 1) != 0;
    }

    /** Whether a span of it may end at this time or later. Distant spans leave it no time. */
    boolean mayReach(long timeMs) {
      return toMs >= timeMs || fromMs == 0;
    }

    /** Most outer spans of these lie in such a run. */
    boolean isJustAfter(SpanIds spans) {
      return toMs >= spans.earliestMs() && fromMs <= spans.latestMs() + NEAR_MS;
    }

    void requireIn(SpanSearch search, long retriesToMs) {
      for (long left = entries; left != 0; left &= left - 1) {
        search.require(firstEntry + Long.numberOfTrailingZeros(left), retriesToMs);
      }
    }

    void writeTo(ByteSink out) {
      out.unsigned(firstEntry).unsigned(entries);
      out.unsigned(fromMs).unsigned(toMs - fromMs);
      out.unsigned(2L * seals + (early ? 1 : 0));
      out.unsigned((sealed ? 0L : 4L) + (hasInner ? 2 : 0) + (tracesIndexed ? 1 : 0));
    }

    static Run readFrom(ByteSource in, Exporter exporter) {
      Run run = new Run(exporter, in.unsigned());
      run.entries = in.unsigned();
      run.fromMs = in.unsigned();
      run.toMs = run.fromMs + in.unsigned();
      long age = in.unsigned();
      run.seals = (short) (age / 2);
      run.early = (age & 1) != 0;
      long marks = in.unsigned();
      run.sealed = marks / 4 != 1;
      run.hasInner = (marks & 2) != 0;
      run.tracesIndexed = (marks & 1) != 0;
      return run;
    }
  }

  // By the hash of a source, in the order of the log. Invariant: no list is empty.
  private final Map<Long, ArrayList<Run>> bySource = new TreeMap<>();
  private final ExporterCharges charges = new ExporterCharges();
  private final EntryIndex traces;
  private final short forgetAfterSeals;

  SpanIndex(long windowMs) {
    traces = new EntryIndex(windowMs, Fingerprints.REMEMBERED_MS);
    forgetAfterSeals =
        Shorts.checkedCast(Fingerprints.sealsIn(Fingerprints.REMEMBERED_MS, windowMs));
  }

  /** Notes that the entry has these spans and marks. */
  void add(long source, Account account, SpanIds spans, long entry, long presentMs) {
    Run run = runFor(charges.exporterOf(account, source), entry);
    Lineage.forEachIn(
        spans,
        span -> {
          run.tracesIndexed &= span.trace() != 0;
          traces.add(keyOf(span.trace(), span.traits() & (Lineage.LINK | Lineage.FIRST)), entry);
        });
    run.sealed = false;
    run.entries |= 1L << (entry - run.firstEntry);
    run.hasInner |= spans.hasInnerMarks();
    // A run that waited for a distant time would keep the log for as long.
    long latestMs = spans.latestMs() > presentMs + Fingerprints.DISTANT_MS ? 0 : spans.latestMs();
    run.fromMs = Math.min(run.fromMs, Math.min(spans.earliestMs(), latestMs));
    run.toMs = Math.max(run.toMs, latestMs);
    run.early |= latestMs > presentMs + Fingerprints.EARLY_MS;
  }

  private static long keyOf(long trace, int trait) {
    return (trace ^ ((long) trait << 56)) >>> Short.SIZE;
  }

  private Run runFor(Exporter exporter, long entry) {
    List<Run> runs = bySource.get(exporter.source);
    for (int back = 1; runs != null && back <= runs.size(); back++) {
      Run run = runs.get(runs.size() - back);
      if (entry < run.firstEntry) {
        throw new IllegalArgumentException("entry " + entry + " follows " + run.firstEntry);
      }
      if (run.sealed || entry >= run.firstEntry + Long.SIZE) {
        break;
      }
      if (run.exporter.equals(exporter)) {
        return run;
      }
    }
    Run run = new Run(exporter, entry);
    append(run);
    return run;
  }

  private void append(Run run) {
    List<Run> runs = bySource.computeIfAbsent(run.exporter.source, first -> new ArrayList<>(2));
    charges.charge(run.exporter, RUN_BYTES + (runs.isEmpty() ? SOURCE_BYTES : 0));
    runs.add(run);
  }

  /** Tells the search each entry that may hold something that it seeks. */
  void direct(SpanSearch search) {
    List<Run> runs = bySource.get(search.source());
    if (runs == null) {
      return;
    }
    boolean byTime = !Fingerprint.isSharedSource(search.sourceName());
    boolean mayHavePartners = false;
    List<Run> unindexed = new ArrayList<>();
    for (Run run : runs) {
      boolean concerns = !search.requests().isEmpty() && (run.hasInner || search.seeksOuter());
      mayHavePartners |= concerns;
      // If 0.4 has handled either of two partners, only their times lead from one to the other.
      long nearMs = concerns && (!run.tracesIndexed || search.lacksTraces()) ? NEAR_MS : 0;
      if (byTime
          && run.fromMs <= search.spans().latestMs() + nearMs
          && run.toMs >= search.spans().earliestMs() - nearMs) {
        run.requireIn(search, run.toMs);
      } else if (concerns
          && (search.lacksTraces()
              || !run.tracesIndexed
              || run.firstEntry < traces.completeFrom())) {
        unindexed.add(run);
      }
    }
    if (mayHavePartners) {
      directWithoutIndex(search, unindexed);
      directByTraces(search, runs);
    }
  }

  /** Reads them if they are few. Otherwise the spans that began before their end are in doubt. */
  private static void directWithoutIndex(SpanSearch search, List<Run> runs) {
    if (entriesIn(runs) > FEW_ENTRIES) {
      long fromMs =
          search.requests().stream().mapToLong(s -> s.times().partnerFromMs()).min().orElseThrow();
      runs.removeIf(run -> !run.mayReach(fromMs));
    }
    if (entriesIn(runs) > FEW_ENTRIES) {
      runs.forEach(run -> search.pairing().noteHidden(run.toMs + 1, run.hasInner));
    } else {
      runs.forEach(run -> run.requireIn(search, 0));
    }
  }

  private static int entriesIn(List<Run> runs) {
    return runs.stream().mapToInt(run -> Long.bitCount(run.entries)).sum();
  }

  /** Most traces are new, and the index rules many out at once faster than one by one. */
  private void directByTraces(SpanSearch search, List<Run> runs) {
    Map<Long, Lineage> earliest = new HashMap<>();
    BinaryOperator<Lineage> earlier =
        BinaryOperator.minBy(Comparator.comparingLong(span -> span.times().startUs()));
    // Links in the log may join two spans of the batch.
    Set<Long> repeated = new HashSet<>();
    for (Lineage span : search.requests()) {
      if (earliest.containsKey(span.trace()) && search.seeksOuter()) {
        repeated.add(span.trace());
      }
      earliest.merge(span.trace(), span, earlier);
    }
    boolean many =
        earliest.values().stream().filter(span -> span.is(Lineage.LOCAL)).count() > FEW_ENTRIES;
    for (List<Lineage> some : Iterables.partition(earliest.values(), 32)) {
      long[] keys = new long[2 * some.size()];
      Arrays.setAll(keys, i -> keyOf(some.get(i / 2).trace(), i % 2 * Lineage.FIRST));
      List<Long> hits = new ArrayList<>();
      traces.find(keys, hits::add);
      for (Lineage span : some) {
        if (!hits.isEmpty() || repeated.contains(span.trace())) {
          directByTrace(
              search, runs, span, repeated.contains(span.trace()), many && span.is(Lineage.LOCAL));
        }
      }
    }
  }

  /**
   * @param oneOfMany connections, each of which would need a read just to confirm its doubt
   */
  private void directByTrace(
      SpanSearch search, List<Run> runs, Lineage span, boolean repeated, boolean oneOfMany) {
    NavigableMap<Long, Run> servers = entriesOf(keyOf(span.trace(), Lineage.FIRST), runs);
    int traits = servers.isEmpty() ? 0 : Lineage.FIRST;
    servers.keySet().stream()
        .limit(oneOfMany ? 0 : FEW_ENTRIES)
        .forEach(entry -> search.require(entry, 0));
    servers.putAll(entriesOf(keyOf(span.trace(), 0), runs));
    servers.values().removeIf(run -> !run.hasInner && !search.seeksOuter());
    if (oneOfMany && !servers.isEmpty()) {
      search.pairing().note(span.trace(), traits);
    }
    int limit = servers.size() > LONG_TRACE ? FEW_ENTRIES : MAX_ENTRIES;
    // The index may name an entry in vain, so two are read to show that the trace is known.
    if (requireLatest(search, servers, oneOfMany ? 0 : 2, limit, span) || repeated) {
      NavigableMap<Long, Run> links = entriesOf(keyOf(span.trace(), Lineage.LINK), runs);
      requireLatest(search, links, limit / 4, limit, span);
    }
  }

  /**
   * Those near the batch's time, and the latest others. Beyond the least, these must reach the
   * span's time. True if any does.
   */
  private static boolean requireLatest(
      SpanSearch search, NavigableMap<Long, Run> entries, int least, int most, Lineage span) {
    int taken = 0;
    int near = 0;
    boolean any = false;
    for (Map.Entry<Long, Run> entry : entries.descendingMap().entrySet()) {
      boolean reaches = entry.getValue().mayReach(span.times().partnerFromMs());
      if (near < MAX_ENTRIES && entry.getValue().isJustAfter(search.spans())) {
        search.require(entry.getKey(), 0);
        near++;
        any = true;
      } else if (taken < (reaches ? most : least)) {
        search.require(entry.getKey(), 0);
        taken++;
        any |= reaches;
      }
    }
    return any;
  }

  /** The entries of these runs that may have the key. */
  private NavigableMap<Long, Run> entriesOf(long key, List<Run> runs) {
    NavigableMap<Long, Run> entries = new TreeMap<>();
    traces.find(
        new long[] {key},
        entry -> {
          List<Integer> sides = Lists.transform(runs, run -> run.firstEntry > entry ? 1 : -1);
          int at = -Collections.binarySearch(sides, 0) - 2;
          for (; at >= 0 && runs.get(at).firstEntry > entry - Long.SIZE; at--) {
            if (runs.get(at).has(entry)) {
              entries.put(entry, runs.get(at));
            }
          }
        });
    return entries;
  }

  /** To be called at each seal, with the time before which all windows are sealed. */
  void age(long sealedMs, ForgottenTimes forgotten, ForgottenTimes forgottenLoose) {
    for (ArrayList<Run> runs : bySource.values()) {
      charges.charge(runs.get(0).exporter, -SOURCE_BYTES);
      for (Run run : runs) {
        run.seals = (short) (run.early && run.toMs >= sealedMs ? 0 : run.seals + 1);
        run.sealed = true;
        if (run.seals >= forgetAfterSeals) {
          forgotten.add(run.exporter.source, run.toMs);
          if (run.hasInner) {
            forgottenLoose.add(run.exporter.source, run.toMs);
          }
          charges.charge(run.exporter, -RUN_BYTES);
        }
      }
      if (runs.removeIf(run -> run.seals >= forgetAfterSeals)) {
        runs.trimToSize();
      }
      if (!runs.isEmpty()) {
        charges.charge(runs.get(0).exporter, SOURCE_BYTES);
      }
    }
    bySource.values().removeIf(List::isEmpty);
    traces.age(firstEntry());
  }

  /** The greatest long if there is none. */
  long firstEntry() {
    return bySource.values().stream()
        .mapToLong(runs -> runs.get(0).firstEntry)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** It gives way to all else, and does not count among the {@link #bytes}. */
  EntryIndex traces() {
    return traces;
  }

  /** For runs that a node of 0.4 has noted. */
  void noteTracesUnknown() {
    bySource.values().forEach(runs -> runs.forEach(run -> run.tracesIndexed = false));
  }

  long bytes() {
    return charges.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    for (List<Run> runs : bySource.values()) {
      Multimaps.index(runs, run -> run.exporter)
          .asMap()
          .forEach((exporter, own) -> write(exporter, own, checkpoint));
    }
    traces.writeTo(checkpoint, Checkpoint.Item.TRACE_ENTRIES);
  }

  private static void write(Exporter exporter, Collection<Run> runs, Checkpoint checkpoint) {
    for (List<Run> some : Iterables.partition(runs, RUNS_PER_ITEM)) {
      ByteSink out = ExporterCharges.write(exporter, checkpoint.begin(Checkpoint.Item.SPAN_RUNS));
      out.unsigned(some.size());
      some.forEach(run -> run.writeTo(out));
    }
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    Exporter exporter = charges.read(in, accounts);
    for (int left = in.count(); left > 0; left--) {
      append(Run.readFrom(in, exporter));
    }
    // Another token may have runs of this source too.
    List<Run> runs = Objects.requireNonNull(bySource.get(exporter.source));
    charges.charge(runs.get(0).exporter, -SOURCE_BYTES);
    runs.sort(Comparator.comparingLong(run -> run.firstEntry));
    charges.charge(runs.get(0).exporter, SOURCE_BYTES);
  }
}
