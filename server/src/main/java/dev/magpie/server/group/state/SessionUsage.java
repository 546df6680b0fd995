package dev.magpie.server.group.state;

/**
 * How many sessions a group remembers, and which source has the most of them.
 *
 * @param fullness from 0 to 1, where new sessions or some source's spans are refused
 * @param bytes of the heap, for everything by which the group recognises retries
 * @param budgetBytes the most that this may be
 */
public record SessionUsage(
    int all,
    String largestSource,
    int ofLargestSource,
    double fullness,
    long bytes,
    long budgetBytes) {
  public static final SessionUsage NONE = new SessionUsage(0, "", 0, 0, 0, 0);
}
