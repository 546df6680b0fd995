package dev.magpie.server.shard.session;

/** How many sessions a group remembers, and which source has the most of them. */
public record SessionUsage(int all, String largestSource, int ofLargestSource) {
  public static final SessionUsage NONE = new SessionUsage(0, "", 0);
}
