package dev.magpie.server.engine.metadata.voter;

import dev.magpie.protocol.Durations;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Seat;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an operator why a voter does not serve, and logs each new reason. These are only words: no
 * decision depends on them.
 */
final class WaitReason {
  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final String ELECTING = "is electing a leader";
  static final String FORMER_VOTERS = "\"Former voters\" in docs/reference/recovery.md";
  static final String ADDING_VOTERS = "\"Adding voters\" in docs/guide/operations.md";

  private final OtherVoters otherVoters;
  private final BooleanSupplier closed;
  private volatile String text = "is starting";

  WaitReason(OtherVoters otherVoters, BooleanSupplier closed) {
    this.otherVoters = otherVoters;
    this.closed = closed;
  }

  /** The rest of a sentence whose subject is the voter. */
  String text() {
    return text;
  }

  void electing() {
    text = ELECTING;
  }

  void failed(Exception failure) {
    waitBecause("has failed, and keeps trying to start again: " + failure);
  }

  void listsOtherSeats(int stored, int listed) {
    waitBecause(
        "has the data of a cluster with %d voters, but its configuration lists %d; correct that, or see %s"
            .formatted(stored, listed, ADDING_VOTERS));
  }

  void isSuperseded() {
    List<String> later =
        otherVoters.seating().succession().known().seats().stream().map(Seat::node).toList();
    waitBecause(
        otherVoters.none()
            ? "waits because its disk and its configuration are from before the cluster had %d voters; see %s"
                .formatted(later.size(), ADDING_VOTERS)
            : "waits because its disk is from before the voters became %s; see %s"
                .formatted(String.join(", ", later), FORMER_VOTERS));
  }

  void awaitsAStorageNode(List<String> known) {
    waitBecause(
        "waits for another storage node%s to confirm that it is still the only voter; see %s"
            .formatted(
                known.isEmpty() ? "" : " (" + String.join(" or ", known) + ")", ADDING_VOTERS));
  }

  void awaitsNotesOfGrowth(List<String> unaware) {
    waitBecause(
        "waits until every storage node has noted the added voters, which %s has not; see %s"
            .formatted(String.join(", ", unaware), ADDING_VOTERS));
  }

  void doubtsHandover(Set<String> doubted) {
    waitBecause(
        "waits because only %s says that a seat has passed on; see \"Histories that conflict\" in docs/reference/recovery.md"
            .formatted(String.join(", ", doubted)));
  }

  void hearsEnough(@Nullable Endpoint unreachedLeader, boolean missesAWrite, List<String> ahead) {
    String electing = ELECTING + lack(missesAWrite, ahead);
    List<String> rivals = otherVoters.versions().rivals();
    if (!rivals.isEmpty()) {
      text =
          "has other writes than %s at the same positions, and waits for more voters to settle that; see \"Two versions of the log\" in docs/reference/recovery.md"
              .formatted(String.join(", ", rivals));
    } else if (unreachedLeader != null) {
      waitBecause(
          "%s, and could not reach the quorum_port %d of %s"
              .formatted(electing, unreachedLeader.ports().quorum(), unreachedLeader.id()));
    } else {
      text = electing;
    }
  }

  private static String lack(boolean missesAWrite, List<String> ahead) {
    if (missesAWrite) {
      return ", and needs a voter that has the last writes which a node has seen";
    }
    return ahead.isEmpty() ? "" : ", and lacks writes that " + String.join(" or ", ahead) + " has";
  }

  void awaitsTheLastVoter(Map<String, Standing> heard) {
    text = "waits a few seconds for " + otherVoters.missingFrom(heard);
  }

  static String ofHungDisk(long waitedMs) {
    return "has waited " + Durations.roughly(waitedMs) + " for its disk to finish a write";
  }

  void hearsTooFew(Map<String, Standing> heard, int needed, boolean proven, boolean lapsed) {
    if (waitsForAConflict()) {
      return;
    }
    if (!otherVoters.grown().isEmpty()) {
      waitBecause(
          "waits because seats were added on %s but not here; see %s"
              .formatted(String.join(", ", otherVoters.grown()), ADDING_VOTERS));
      return;
    }
    String missing = otherVoters.missingFrom(heard);
    if (otherVoters.needsEarlierVoters(heard) && !missing.isEmpty()) {
      waitBecause("waits for %s, since voters have just been added".formatted(missing));
      return;
    }
    if (heard.size() >= needed) {
      List<String> behind = otherVoters.goneBack(heard);
      waitBecause(
          (behind.isEmpty()
                  ? "waits because more than one voter has an empty database, so the rest may be out of date"
                      + (missing.isEmpty() ? ";" : ", and it does not hear " + missing + ";")
                  : "waits because more than one voter has a bad disk ("
                      + String.join(", ", behind)
                      + " went back in time or stayed away after give-up), or else another has a disk from a copy of the cluster;")
              + " see \"Histories that conflict\" in docs/reference/recovery.md");
      return;
    }
    String others = (needed - heard.size()) + " more of the voters " + missing;
    waitBecause(
        proven
            ? "has no quorum, and waits for " + others
            : (lapsed
                    ? "was out of touch, or has seen a machine go back in time, and cannot know"
                        + " what it has missed"
                    : "has just started and cannot know that its disk is current")
                + "; it waits for "
                + others
                + ", or for an operator to overrule it");
  }

  void cannotReplace(Path dir, Damaged damaged, Map<String, Standing> heard) {
    if (waitsForAConflict()) {
      return;
    }
    String hope =
        otherVoters.none()
            ? "there is no other copy"
            : "waits for a copy from the voters " + otherVoters.missingFrom(heard);
    waitBecause("cannot use " + dir + " (" + damaged.getMessage() + "), and " + hope);
  }

  private boolean waitsForAConflict() {
    Set<String> voters = otherVoters.conflicting().keySet();
    if (!voters.isEmpty()) {
      waitBecause(
          "keeps its data and waits, because its history conflicts with that of "
              + String.join(", ", voters)
              + "; see \"Histories that conflict\" in docs/reference/recovery.md");
    }
    return !voters.isEmpty();
  }

  private void waitBecause(String reason) {
    if (!reason.equals(text) && !closed.getAsBoolean()) {
      LOG.info("This voter {}", reason);
    }
    text = reason;
  }
}
