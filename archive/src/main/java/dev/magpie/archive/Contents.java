package dev.magpie.archive;

import java.util.List;

/**
 * What one file has: all that a group saved in a run of windows, both ends included. It stands in
 * the file's footer, and in its manifest.
 *
 * @param windows those that have events
 * @param missing the windows whose events the cluster no longer had
 * @param notInResult those of them whose result lacks this group
 */
public record Contents(
    int group,
    long from,
    long to,
    long events,
    List<Count> windows,
    List<Gap> missing,
    List<Long> notInResult) {
  public record Count(long window, long events) {}

  public record Gap(long from, long to, String reason) {
    static final String EXPIRED = "expired";
  }

  long eventsIn(long window) {
    return windows.stream().filter(it -> it.window() == window).mapToLong(Count::events).sum();
  }
}
