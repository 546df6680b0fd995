package dev.magpie.server.api.metrics;

import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import java.util.List;

/**
 * A result's changes and suspects as gauges. Each kind also has a series of 0 without a name, so
 * that "all is well" can be told from "not scraped".
 */
final class IncidentGauges {
  private IncidentGauges() {}

  static void write(Page page, WindowResult result) {
    long windowMs = result.endMs() - result.startMs();
    Change.KINDS.forEach(kind -> writeChange(page, kind, "", 0));
    for (Change change : result.changes()) {
      writeChange(page, change.kind(), change.name(), result.endMs() - change.since() * windowMs);
    }
    for (String kind : List.of(Suspect.SLOW, Suspect.FAILED)) {
      write(page, new Suspect("", null, kind, 0, 0, 0, 0));
    }
    result.suspects().forEach(suspect -> write(page, suspect));
  }

  private static void writeChange(Page page, String kind, String name, long ageMs) {
    page.gauge(
        "change_age_seconds",
        "For how long this has differed from the baseline.",
        ageMs / 1e3,
        "kind",
        kind,
        "name",
        name);
  }

  private static void write(Page page, Suspect suspect) {
    String[] labels = {
      "kind", suspect.kind(), suspect.source() != null ? "source" : "merchant", suspect.name()
    };
    page.gauge(
        "suspect_events_lower",
        "A suspect has at least so many slow or failed events in the window.",
        suspect.lower(),
        labels);
    page.gauge(
        "suspect_times_lower",
        "Its rate of them is at least so many times that of all events.",
        suspect.atLeastTimes(),
        labels);
  }
}
