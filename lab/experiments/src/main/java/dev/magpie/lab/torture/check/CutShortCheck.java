package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Holds each complete result's {@code cut_short} against the events that receipts took from it. */
final class CutShortCheck {
  /**
   * Twice the share that marks a window, since the cluster weighs senders by their recent events.
   */
  private static final double SHORT = 0.02;

  /** Half that share. So few unaffirmed events are no cause for a mark. */
  private static final double WHOLE = 0.005;

  /**
   * For so long after the cluster is healthy again, a sender without watermarks affirms nothing.
   */
  private static final long BACK_OFF_MS = 60_000;

  /**
   * From the end of a fault until its node serves again, and senders have brought their backlog.
   */
  private static final long RECOVERY_MS = 11_000;

  private final Findings findings;
  private final Map<Long, Long> lacks = new HashMap<>();
  private final Map<String, List<Fact.Numbered>> batchesBySession = new HashMap<>();
  private final Map<Long, Fact.Shown> results = new HashMap<>();
  private final NavigableSet<Long> heldUpMs = new TreeSet<>();
  private final Map<Long, SlowSender> slowByLagMs = new HashMap<>();

  CutShortCheck(Findings findings) {
    this.findings = findings;
  }

  void add(Fact.Redated redated) {
    lacks.merge(redated.window(), redated.events(), Long::sum);
  }

  void add(Fact.Numbered batch) {
    batchesBySession.computeIfAbsent(batch.id().session(), first -> new ArrayList<>()).add(batch);
  }

  void add(Fact.HeldUp heldUp) {
    heldUpMs.add(heldUp.atMs());
  }

  void add(Fact.SlowClock slow) {
    slowByLagMs.computeIfAbsent(slow.lagMs(), first -> new SlowSender()).add(slow);
  }

  void add(Fact.SlowEvents saved) {
    slowByLagMs.computeIfAbsent(saved.lagMs(), first -> new SlowSender()).add(saved);
  }

  void add(Fact.Read read) {
    if (read.shown() != null) {
      results.putIfAbsent(read.shown().window(), read.shown());
    }
  }

  void finish(RunTimeline timeline, long lastWindow) {
    long windowMs = timeline.settings().layout().windowMs();
    List<PlainSession> sessions =
        batchesBySession.values().stream()
            .map(batches -> new PlainSession(timeline.settings().layout(), batches.stream()))
            .toList();
    // The cluster cannot miss senders that it has never heard.
    long heardMs =
        timeline.seconds().stream()
            .filter(second -> second.saved() > 0)
            .mapToLong(Fact.Second::atMs)
            .min()
            .orElse(timeline.startMs());
    for (RunTimeline.Window window : timeline.windows()) {
      Fact.Shown result = results.get(window.window());
      long startMs = window.endMs() - windowMs;
      if (result == null
          || !window.complete()
          || startMs < heardMs
          || window.window() > lastWindow) {
        continue;
      }
      findings.checked(Promise.MARKED, 1);
      long lack = lacks.getOrDefault(window.window(), 0L);
      long unaffirmed =
          sessions.stream().mapToLong(session -> session.unaffirmed(window)).sum()
              + slowByLagMs.values().stream()
                  .mapToLong(slow -> slow.mostUnaffirmed(window, timeline.settings().graceMs()))
                  .sum();
      long behind =
          slowByLagMs.values().stream()
              .mapToLong(slow -> slow.leastUnaffirmed(window.window()))
              .sum();
      boolean isWhole = lack == 0 && unaffirmed <= WHOLE * result.events();
      boolean metAFault =
          timeline.faults().stream()
              .anyMatch(
                  fault ->
                      fault.atMs() <= window.shownMs()
                          && startMs <= fault.endMs() + RECOVERY_MS + BACK_OFF_MS);
      Long senderMs = heldUpMs.ceiling(startMs - BACK_OFF_MS);
      metAFault |= senderMs != null && senderMs <= window.shownMs();
      if (result.cutShort() ? isWhole && !metAFault : lack > SHORT * (result.events() + lack)) {
        findings.broken(
            Promise.MARKED,
            "window %s has %s events and lacks %s, but cut_short is %s"
                .formatted(window.window(), result.events(), lack, result.cutShort()));
      } else if (!result.cutShort() && behind > SHORT * result.events()) {
        findings.broken(
            Promise.MARKED,
            "window %s has %s events, %s of them from senders that were behind, but is not marked"
                .formatted(window.window(), result.events(), behind));
      }
    }
  }
}
