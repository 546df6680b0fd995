package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Durations;
import java.util.List;
import java.util.Optional;

/** Judges whether the cluster went on where it had to, and resumed in the end. */
final class ProgressCheck {
  // For the fold, the append and the reader, after the deadline has passed.
  private static final long SLACK_MS = 3_000;

  private final RunTimeline timeline;
  private final Findings findings;

  ProgressCheck(RunTimeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  void check(long lastWindow, long abandonedBatches) {
    if (abandonedBatches > 0) {
      broken("saving did not resume: " + abandonedBatches + " batches had no answer at the end");
    }
    Optional<RunTimeline.Window> last =
        timeline.windows().stream().filter(window -> window.window() >= lastWindow).findFirst();
    if (last.isEmpty()) {
      broken("publishing did not resume: window " + lastWindow + " was never shown");
    } else if (!last.get().complete()) {
      broken("complete results did not resume: window " + last.get().window() + " is partial");
    }
    findings.checked(Promise.RESUMES, timeline.windows().size());
    for (Fact.Fault fault : timeline.faults()) {
      if (fault.demand() == Fact.Demand.CARRY_ON) {
        checkCarriedOn(fault);
      } else if (fault.demand() == Fact.Demand.ADMIT_GAPS) {
        checkAdmittedGaps(fault);
      }
    }
    if (timeline.settings().partialAfterMs() == Durations.FOREVER_MS) {
      timeline.windows().stream()
          .filter(window -> !window.complete())
          .forEach(window -> broken(window.window() + " is partial, though there is no deadline"));
    }
  }

  private void checkCarriedOn(Fact.Fault fault) {
    long limitMs = Math.min(timeline.settings().partialAfterMs(), 8_000) + SLACK_MS;
    for (RunTimeline.Window window : endingBetween(fault.atMs(), fault.endMs())) {
      if (!window.complete() || window.freshnessMs() > limitMs) {
        broken("the close stalled under '" + fault.what() + "': " + describe(window));
      }
    }
    // A fault may move each group away and back. More than that is a fight.
    long takeovers = timeline.takeovers(fault.atMs(), fault.endMs());
    if (takeovers > 2L * timeline.settings().layout().groups()) {
      broken("owners fought under '" + fault.what() + "': " + takeovers + " takeovers");
    }
  }

  private void checkAdmittedGaps(Fact.Fault fault) {
    long deadlineMs = timeline.settings().partialAfterMs();
    boolean never = deadlineMs == Durations.FOREVER_MS;
    List<RunTimeline.Window> due =
        endingBetween(fault.atMs(), fault.endMs() - SLACK_MS - (never ? 0 : deadlineMs));
    if (due.isEmpty()) {
      findings.cannotTell(Promise.RESUMES, "no window was due under '" + fault.what() + "'");
    }
    for (RunTimeline.Window window : due) {
      if (never ? window.shownMs() < fault.endMs() : window.complete()) {
        findings.cannotTell(Promise.RESUMES, "'" + fault.what() + "' left all shards reachable");
      } else if (!never && window.freshnessMs() > deadlineMs + SLACK_MS) {
        broken("the deadline was missed under '" + fault.what() + "': " + describe(window));
      }
    }
  }

  private List<RunTimeline.Window> endingBetween(long fromMs, long toMs) {
    return timeline.windows().stream()
        .filter(window -> fromMs <= window.endMs() && window.endMs() <= toMs)
        .toList();
  }

  private static String describe(RunTimeline.Window window) {
    String status = window.complete() ? " was complete after " : " was partial after ";
    return "window " + window.window() + status + window.freshnessMs() + " ms";
  }

  private void broken(String what) {
    findings.broken(Promise.RESUMES, what);
  }
}
