package dev.magpie.server.engine.metadata.voter;

/**
 * What a voter remembers of a server that a failed write has stopped. A new process cannot know
 * whether its disk has gone back, but this one can compare. If the files hold all that it has
 * acknowledged and promised, then the others cannot tell its restart from an election.
 *
 * @param provenAt the proof ends as it would have ended had the server run on
 * @param synced the last write that it may have acknowledged
 */
record KeptProof(
    VoterRun run, Guard.Moment provenAt, EpochHistory history, long synced, long promisedEpoch) {

  /** A voter that was being sent the whole database has no position to compare. */
  boolean holdsFor(EpochHistory loaded, long reached, long acceptedEpoch) {
    return synced > 0
        && reached >= synced
        && acceptedEpoch >= promisedEpoch
        && loaded.hasLastEpochOf(history)
        && loaded.lastEpoch() == history.lastEpoch();
  }
}
