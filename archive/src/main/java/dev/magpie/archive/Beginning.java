package dev.magpie.archive;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Gone;
import java.io.IOException;
import java.util.Optional;

/**
 * Where a new archive begins if nobody says: with the oldest events, but for those that would
 * expire before their turn came.
 *
 * @param oldestKept if it lies before the window, the events between them are left out
 */
public record Beginning(long window, long oldestKept) {
  public static Beginning of(Source source, ClusterSettings settings)
      throws IOException, InterruptedException {
    long first = source.first();
    long latest = source.latest();
    long retained = settings.retentionMs() / settings.layout().windowMs();
    long usual = latest - retained * 9 / 10;
    long kept = oldestKept(source, settings, first, latest, usual);
    // Events expire by the time served, in steps of up to an eighth of the retention. So far older
    // ones are left only if the cluster was down, and if none has expired yet, they are in no
    // hurry.
    long safe = kept + retained / 4;
    return new Beginning(
        kept >= usual || (kept == first && safe < usual) ? kept : Math.min(safe, usual), kept);
  }

  /** All groups' events expire alike, so the first that answers speaks for all. */
  private static long oldestKept(
      Source source, ClusterSettings settings, long first, long latest, long usual)
      throws IOException, InterruptedException {
    for (int group = 0; ; group++) {
      try {
        return oldestKept(source, group, first, latest).orElse(Math.max(first, usual));
      } catch (IOException failure) {
        if (group == settings.layout().groups() - 1) {
          throw failure;
        }
      }
    }
  }

  /** Empty if the node does not tell expired events from lost ones. */
  static Optional<Long> oldestKept(Source source, int group, long first, long latest)
      throws IOException, InterruptedException {
    long low = first;
    long high = latest;
    for (long asked = low; low < high; asked = low + (high - low) / 2) {
      Gone why = source.gone(group, asked).orElse(null);
      if (why == Gone.UNSTATED) {
        return Optional.empty();
      } else if (why == Gone.EXPIRED) {
        low = asked + 1;
      } else {
        high = asked;
      }
    }
    return Optional.of(low);
  }
}
