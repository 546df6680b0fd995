package dev.magpie.server.engine.metadata.voter;

import java.util.Comparator;

/**
 * One life of a voter's server. ZooKeeper knows a voter by its number alone, so it cannot tell a
 * replacement from an old process that was only paused.
 *
 * @param voter the number
 * @param count one more than that of any earlier run that this one heard of
 * @param lot random; orders two runs that began without hearing of each other
 */
record VoterRun(long voter, long count, long lot) {
  private static final Comparator<VoterRun> AGE =
      Comparator.comparingLong(VoterRun::count).thenComparingLong(VoterRun::lot);

  boolean replaces(VoterRun other) {
    return voter == other.voter && AGE.compare(this, other) > 0;
  }
}
