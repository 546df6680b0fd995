package dev.magpie.server.sim;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Suspect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Judges a result's suspects by counting the events that it speaks of. */
final class ExactSuspects {
  private ExactSuspects() {}

  static void check(Scheduler judge, WindowResult result, List<Model.Saved> events) {
    Map<String, Long> slowUs = new HashMap<>();
    result
        .regions()
        .forEach(
            region ->
                slowUs.put(
                    region.region(), Objects.requireNonNullElse(region.slowUs(), Long.MAX_VALUE)));
    for (Suspect suspect : result.suspects()) {
      Predicate<Event> isBad =
          suspect.kind().equals(Suspect.FAILED)
              ? Event::failed
              : event -> event.latencyUs() > slowUs.getOrDefault(event.region(), Long.MAX_VALUE);
      List<Event> own =
          events.stream()
              .filter(
                  saved ->
                      saved.id().source().equals(suspect.source())
                          || saved.event().merchant().equals(suspect.merchant()))
              .map(Model.Saved::event)
              .toList();
      long ownBad = own.stream().filter(isBad).count();
      long allBad = events.stream().map(Model.Saved::event).filter(isBad).count();
      judge.reach(Rare.SUSPECT_NAMED);
      judge.check(
          ownBad >= Math.max(1, suspect.lower())
              && ownBad <= suspect.upper()
              && own.size() <= suspect.eventsUpper()
              && ownBad * events.size() >= suspect.atLeastTimes() * allBad * own.size(),
          Promise.BOUNDS_HOLD,
          () ->
              "%s has %d in %d, and all %d in %d"
                  .formatted(suspect, ownBad, own.size(), allBad, events.size()));
    }
  }
}
