package dev.magpie.server.group.spans;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Shorts;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Account.Exporter;
import dev.magpie.server.group.retry.ForgottenTimes;
import dev.magpie.server.legacy.PairedSpans;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Says in which entries of the log a source's spans of some time lie. The log has their
 * fingerprints, so the heap needs nothing for each span. A source's next spans are nearly always
 * later than those before, whatever its clock says, and then no entry is read at all. See
 * journal/decisions/spans/span-index.md. Not thread-safe.
 */
final class SpanIndex {
  /** A run, its place in a list, and its numbers in a checkpoint. */
  static final int RUN_BYTES = 56 + 6 + 25;

  /** The map's entry and key, and a list with its array. Its first run's exporter pays. */
  private static final int SOURCE_BYTES = 40 + 24 + 24 + 24;

  private static final int RUNS_PER_ITEM = 1024;

  /** The most entries that are read in search of what 0.5 has paired. */
  private static final int PAIRS_SOUGHT_IN = 1024;

  /** The same for spans without a source, whose times say little. */
  private static final int SHARED_PAIRS_SOUGHT_IN = 32;

  // A run's flags in a checkpoint. 0.5 does not write the last, so any of its runs may have pairs.
  private static final int HAS_INNER = 2;
  private static final int UNSEALED = 4;
  private static final int WITHOUT_PAIRS = 1 << 13;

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
    // These two serve PairedSpans.
    boolean mayHavePairs;
    boolean hasInner;
    // It then begins to age only when its time has come, as in Fingerprints.
    boolean early;

    Run(Exporter exporter, long firstEntry) {
      this.exporter = exporter;
      this.firstEntry = firstEntry;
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
      out.unsigned(
          (sealed ? 0 : UNSEALED)
              | (hasInner ? HAS_INNER : 0)
              | (mayHavePairs ? 0 : WITHOUT_PAIRS));
    }

    static Run readFrom(ByteSource in, Exporter exporter) {
      Run run = new Run(exporter, in.unsigned());
      run.entries = in.unsigned();
      run.fromMs = in.unsigned();
      run.toMs = run.fromMs + in.unsigned();
      long age = in.unsigned();
      run.seals = (short) (age / 2);
      run.early = (age & 1) != 0;
      long flags = in.unsigned();
      run.sealed = (flags & UNSEALED) == 0;
      run.hasInner = (flags & HAS_INNER) != 0;
      run.mayHavePairs = (flags & WITHOUT_PAIRS) == 0;
      return run;
    }
  }

  // By the hash of a source, in the order of the log. Invariant: no list is empty.
  private final Map<Long, ArrayList<Run>> bySource = new TreeMap<>();
  private final ExporterCharges charges = new ExporterCharges();
  // A run is kept for so many seals at least, and if there is room, for as long as its entries.
  private final short leastSeals;
  private final short lastingSeals;

  SpanIndex(long windowMs, long retentionMs) {
    lastingSeals = (short) Math.min(Short.MAX_VALUE - 1, retentionMs / windowMs);
    leastSeals =
        Shorts.checkedCast(SpanFingerprints.sealsIn(SpanFingerprints.REMEMBERED_MS, windowMs));
  }

  /** Notes that the entry has these spans. */
  void add(long source, Account account, SpanIds spans, long entry, long presentMs) {
    Run run = runFor(charges.exporterOf(account, source), entry);
    run.mayHavePairs = run.mayHavePairs || PairedSpans.hasPairs(spans);
    run.sealed = false;
    run.entries |= 1L << (entry - run.firstEntry);
    run.hasInner |= spans.hasInnerMarks();
    // A run that waited for a distant time would keep the log for as long.
    long latestMs =
        spans.latestMs() > presentMs + SpanFingerprints.DISTANT_MS ? 0 : spans.latestMs();
    run.fromMs = Math.min(run.fromMs, Math.min(spans.earliestMs(), latestMs));
    run.toMs = Math.max(run.toMs, latestMs);
    run.early |= latestMs > presentMs + SpanFingerprints.EARLY_MS;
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
    SpanIds spans = search.spans();
    boolean shared = Fingerprint.isSharedSource(search.sourceName());
    long innerFromMs = search.paired().partnersEndFromMs(true);
    long outerFromMs = search.paired().partnersEndFromMs(false);
    List<Run> withPartners = new ArrayList<>();
    for (Run run : runs) {
      if (!shared && search.hasTimeIn(run.fromMs, run.toMs)) {
        run.requireIn(search, run.toMs);
      } else if (run.mayHavePairs && run.toMs >= (run.hasInner ? innerFromMs : outerFromMs)) {
        withPartners.add(run);
      }
    }
    // Most partners end at about the same time.
    withPartners.sort(Comparator.comparingLong(run -> Math.abs(run.toMs - spans.earliestMs())));
    int entriesLeft = shared ? SHARED_PAIRS_SOUGHT_IN : PAIRS_SOUGHT_IN;
    for (Run run : withPartners) {
      if (entriesLeft > 0) {
        run.requireIn(search, 0);
        entriesLeft -= Long.bitCount(run.entries);
      } else {
        search.paired().doubtFor(run.toMs, run.hasInner);
      }
    }
  }

  /**
   * To be called at each seal, with the time before which all windows are sealed.
   *
   * @param spareBytes the room for runs that are older than any usual retry. They let a late span
   *     count, which could otherwise not be told from a retry
   */
  void age(long sealedMs, long spareBytes, ForgottenTimes forgotten) {
    int forgetAfterSeals = Math.max(leastSeals, ageThatFits(spareBytes));
    for (ArrayList<Run> runs : bySource.values()) {
      charges.charge(runs.get(0).exporter, -SOURCE_BYTES);
      for (Run run : runs) {
        run.seals = (short) (run.early && run.toMs >= sealedMs ? 0 : run.seals + 1);
        run.sealed = true;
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

  /** The runs that will be younger than this after the seal, but past the least age, fit. */
  private int ageThatFits(long spareBytes) {
    return runs()
        .mapToInt(run -> run.seals + 1)
        .filter(seals -> seals >= leastSeals && seals < lastingSeals)
        .sorted()
        .skip(spareBytes / (RUN_BYTES + SOURCE_BYTES))
        .findFirst()
        .orElse(lastingSeals);
  }

  private Stream<Run> runs() {
    return bySource.values().stream().flatMap(List::stream);
  }

  /** The first that must not be trimmed yet, or the greatest long. */
  long firstEntry() {
    return runs()
        .filter(run -> run.seals < leastSeals)
        .mapToLong(run -> run.firstEntry)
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
