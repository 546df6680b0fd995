package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Judges what readers were shown: the same bytes, in order, never taken back, and all audited. */
final class ReadCheck {
  private final Findings findings;
  private final TreeMap<Long, Fact.Read> firstReads = new TreeMap<>();
  private final Map<Long, Fact.Shown> results = new HashMap<>();
  private final List<Fact.Audited> audits = new ArrayList<>();
  // Times order only the reads of one record.
  private final Map<Integer, List<Fact.Read>> readsByRecord = new HashMap<>();

  ReadCheck(Findings findings) {
    this.findings = findings;
  }

  void add(Fact.Read read, int record) {
    readsByRecord.computeIfAbsent(record, first -> new ArrayList<>()).add(read);
    Fact.Shown shown = read.shown();
    if (shown == null) {
      return;
    }
    if (read.wanted() != null && read.wanted() != shown.window()) {
      findings.broken(
          Promise.IN_ORDER, by(read) + " gave window " + shown.window() + " for " + read.wanted());
    }
    Fact.Shown known = results.putIfAbsent(shown.window(), shown);
    if (known != null) {
      findings.checked(Promise.NEVER_CHANGES, 1);
      if (!known.equals(shown)) {
        Fact.Read first = Objects.requireNonNull(firstReads.get(shown.window()));
        findings.broken(
            Promise.NEVER_CHANGES,
            "window " + shown.window() + " differs between " + by(first) + " and " + by(read));
      }
    }
    firstReads.merge(shown.window(), read, (a, b) -> a.atMs() <= b.atMs() ? a : b);
  }

  void add(Fact.Audited audit) {
    audits.add(audit);
  }

  /** The first sight of each window. */
  NavigableMap<Long, Fact.Read> firstReads() {
    return firstReads;
  }

  void finish(long first, long last) {
    readsByRecord.values().forEach(this::checkNothingIsTakenBack);
    Set<Long> audited = new HashSet<>();
    for (Fact.Audited audit : audits) {
      long window = audit.verdict().window();
      Fact.Shown shown = results.get(window);
      if (shown != null && shown.hash() != audit.result()) {
        findings.broken(
            Promise.NEVER_CHANGES, "window " + window + " differs from the audited one");
      }
      if (audited.add(window)) {
        findings.checked(Promise.RESULTS_HOLD, 1);
      }
      for (String violation : audit.verdict().violations()) {
        findings.broken(Promise.RESULTS_HOLD, "window " + window + ": " + violation);
      }
    }
    for (long window = first; window <= last; window++) {
      if (!audited.contains(window)) {
        findings.cannotTell(Promise.RESULTS_HOLD, "window " + window + " was not audited");
      }
    }
  }

  private void checkNothingIsTakenBack(List<Fact.Read> reads) {
    // From when on each window was the newest that had been shown.
    TreeMap<Long, Long> newestSince = new TreeMap<>();
    reads.sort(Comparator.comparing(Fact.Read::atMs));
    for (Fact.Read read : reads) {
      Fact.Shown shown = read.shown();
      if (shown != null
          && (newestSince.isEmpty() || shown.window() > newestSince.lastEntry().getValue())) {
        newestSince.put(read.atMs(), shown.window());
      }
      Map.Entry<Long, Long> before = newestSince.lowerEntry(read.askedMs());
      if (before == null) {
        continue;
      }
      findings.checked(Promise.IN_ORDER, 1);
      long newest = before.getValue();
      String after =
          ", " + (read.askedMs() - before.getKey()) + " ms after " + newest + " was shown";
      if (shown == null && (read.wanted() == null || read.wanted() <= newest)) {
        Object denied = read.wanted() == null ? "any result" : "window " + read.wanted();
        findings.broken(Promise.IN_ORDER, by(read) + " denied " + denied + after);
      } else if (shown != null && read.way() == Fact.Way.LATEST && shown.window() < newest) {
        findings.broken(Promise.IN_ORDER, by(read) + " went back to " + shown.window() + after);
      }
    }
  }

  private static String by(Fact.Read read) {
    return read.node()
        + " ("
        + read.way().name().toLowerCase(Locale.ROOT)
        + " at "
        + read.atMs()
        + ")";
  }
}
