package dev.magpie.server.pipeline.shard.session;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Shorts;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.pipeline.shard.session.Account.Exporter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Says in which entries of the log a source's spans of some time lie. The log has their
 * fingerprints and marks, so the heap needs nothing for each span. A source's next spans are nearly
 * always later than those before, whatever its clock says, and then no entry is read at all. Times
 * cannot find a nested span's partner if the clock was stepped between the two. So for a minute
 * each entry is searched that the {@link MarkIndex} does not rule out. See journal/span-index.md.
 * Not thread-safe.
 */
final class SpanIndex {
  /** A run, its place in a list, and its numbers in a checkpoint. */
  static final int RUN_BYTES = 56 + 6 + 25;

  /** The map's entry and key, and a list with its array. Its first run's exporter pays. */
  private static final int SOURCE_BYTES = 40 + 24 + 24 + 24;

  private static final int RUNS_PER_ITEM = 1024;

  /** A source's times go back by this much without any step of its clock. */
  private static final long DISORDER_MS = 100;

  /** A span that was under way this near to the last time before a step may have seen the step. */
  private static final long NEAR_MS = 2000;

  private static final long ANY_TIME = Long.MAX_VALUE - 1;

  /** What one exporter has in up to 64 neighbouring entries, between two seals. */
  private static final class Run {
    final Exporter exporter;
    final long firstEntry;
    // Bit i stands for the entry i places after the first.
    long entries;
    long fromMs = Long.MAX_VALUE;
    long toMs;
    short seals;
    // The seals until its spans came over a minute ago, whenever they are dated.
    short recentFor;
    boolean marksIndexed = true;
    boolean hasInner;
    // It then begins to age only when its time has come, as in Fingerprints.
    boolean early;

    Run(Exporter exporter, long firstEntry) {
      this.exporter = exporter;
      this.firstEntry = firstEntry;
    }

    void writeTo(ByteSink out) {
      out.unsigned(firstEntry).unsigned(entries);
      out.unsigned(fromMs).unsigned(toMs - fromMs);
      out.unsigned(2L * seals + (early ? 1 : 0));
      out.unsigned(4L * recentFor + (hasInner ? 2 : 0) + (marksIndexed ? 1 : 0));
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
      run.recentFor = (short) (marks / 4);
      run.hasInner = (marks & 2) != 0;
      run.marksIndexed = (marks & 1) != 0;
      return run;
    }
  }

  // By the hash of a source, in the order of the log. Invariant: no list is empty.
  private final Map<Long, ArrayList<Run>> bySource = new TreeMap<>();
  private final ExporterCharges charges = new ExporterCharges();
  private final MarkIndex marks;
  private final short forgetAfterSeals;
  private final short recentSeals;

  SpanIndex(long windowMs, MarkIndex marks) {
    this.marks = marks;
    forgetAfterSeals =
        Shorts.checkedCast(Fingerprints.sealsIn(Fingerprints.REMEMBERED_MS, windowMs));
    recentSeals = Shorts.checkedCast(Fingerprints.sealsIn(SpanMemory.BRIEFLY_MS, windowMs));
  }

  /** Notes that the entry has these spans and marks. The marks' index may take the spare bytes. */
  void add(
      long source, Account account, SpanIds spans, long entry, long presentMs, long spareBytes) {
    Run run = runFor(charges.exporterOf(account, source), entry);
    run.marksIndexed &= marks.tryAdd(spans, entry, spareBytes);
    run.recentFor = recentSeals;
    run.entries |= 1L << (entry - run.firstEntry);
    run.fromMs = Math.min(run.fromMs, spans.earliestMs());
    run.toMs = Math.max(run.toMs, spans.latestMs());
    run.hasInner |= spans.hasInnerMarks();
    run.early |= spans.latestMs() > presentMs + Fingerprints.EARLY_MS;
  }

  private Run runFor(Exporter exporter, long entry) {
    List<Run> runs = bySource.get(exporter.source);
    for (int back = 1; runs != null && back <= runs.size(); back++) {
      Run run = runs.get(runs.size() - back);
      if (entry < run.firstEntry) {
        throw new IllegalArgumentException("entry " + entry + " follows " + run.firstEntry);
      }
      if (run.recentFor < recentSeals || entry >= run.firstEntry + Long.SIZE) {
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
    NavigableSet<Long> withMarks =
        marks.entriesFor(search.spans(), runs.stream().anyMatch(run -> run.hasInner));
    long indexedFrom = marks.completeFrom();
    // The latest time so far that the source's clock showed during the batch's spans.
    long reachedMs = 0;
    boolean setBack = false;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      setBack |= run.fromMs < reachedMs - DISORDER_MS;
      if (search.wasUnderWay(run.toMs - NEAR_MS, run.toMs + NEAR_MS)) {
        reachedMs = Math.max(reachedMs, run.toMs);
      }
      long endMs;
      if (run.marksIndexed && run.firstEntry >= indexedFrom) {
        endMs = run.toMs;
      } else if (run.recentFor > 0 || setBack || i == runs.size() - 1) {
        endMs = ANY_TIME;
      } else {
        // Any gap before the next run may be a step forward.
        endMs = Math.max(run.toMs, runs.get(i + 1).fromMs);
      }
      boolean whole = search.concerns(run.fromMs, run.toMs, run.hasInner, endMs);
      if (whole || !withMarks.isEmpty()) {
        for (long left = run.entries; left != 0; left &= left - 1) {
          long entry = run.firstEntry + Long.numberOfTrailingZeros(left);
          if (whole || withMarks.contains(entry)) {
            search.require(entry, run.toMs);
          }
        }
      }
    }
  }

  /** To be called at each seal, with the time before which all windows are sealed. */
  void age(long sealedMs, ForgottenTimes forgotten) {
    for (ArrayList<Run> runs : bySource.values()) {
      charges.charge(runs.get(0).exporter, -SOURCE_BYTES);
      for (Run run : runs) {
        run.seals = (short) (run.early && run.toMs >= sealedMs ? 0 : run.seals + 1);
        run.recentFor = (short) Math.max(0, run.recentFor - 1);
        if (run.seals >= forgetAfterSeals) {
          forgotten.add(run.exporter.source, run.toMs);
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
  }

  /** The greatest long if there is none. */
  long firstEntry() {
    return bySource.values().stream()
        .mapToLong(runs -> runs.get(0).firstEntry)
        .min()
        .orElse(Long.MAX_VALUE);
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
