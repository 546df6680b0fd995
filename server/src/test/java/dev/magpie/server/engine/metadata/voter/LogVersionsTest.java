package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.metadata.voter.EpochHistory.Epoch;
import dev.magpie.server.engine.metadata.voter.Fingerprints.Print;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seat 1 has led epoch 6. Two versions of its log have the same first five writes. */
class LogVersionsTest {
  private static final Epoch SIXTH = new Epoch(6, 42, 0, 1);
  private static final int SHARED = 5;

  private record Side(EpochHistory history, LogVersions versions) {
    Standing answerTo(Side asker) {
      Standing.Ask ask =
          new Standing.Ask(
              null,
              List.of(),
              0,
              List.of(),
              asker.history,
              0,
              List.of(),
              Attendance.Notes.NONE,
              asker.versions.lastWrite(),
              null);
      return new Standing(
          0,
          List.of(),
          0,
          null,
          null,
          List.of(),
          true,
          history,
          false,
          0,
          null,
          new Witness(0, 2, () -> 0).testify(),
          Attendance.Notes.NONE,
          versions.printsFor(ask),
          List.of());
    }

    LogVersions hear(Side other) {
      versions.heard("other", other.answerTo(this));
      return versions;
    }
  }

  @Test
  void aShorterLogOfTheSameVersionIsNoRival() {
    Side leader = side(1, 'a', 20, at(5), SIXTH);
    Side lagging = side(2, 'b', SHARED, at(5), SIXTH);

    assertThat(leader.hear(lagging).rivals()).isEmpty();
    assertThat(lagging.hear(leader).rivals()).isEmpty();
  }

  @Test
  void theLeaderOfTheEpochYieldsAndItsFollowerDoesNot() {
    Side leader = side(1, 'a', 20, at(5), SIXTH);
    Side follower = side(2, 'b', 6, at(5), SIXTH);

    assertThat(leader.hear(follower).isOutvoted()).isTrue();
    assertThat(follower.hear(leader).isOutvoted()).isFalse();
    assertThat(follower.hear(leader).rivals()).containsExactly("other");
  }

  @Test
  void theLeaderDoesNotYieldWhatItHasSeenCommitted() {
    LogVersions leader = side(1, 'a', 20, at(7), SIXTH).hear(side(2, 'b', 9, at(5), SIXTH));

    assertThat(leader.isOutvoted()).isFalse();
    assertThat(leader.hasGoneBack()).isTrue();
  }

  @Test
  void theLeaderDoesNotYieldToTheSameEpochOfACopy() {
    Side copy = side(2, 'b', 9, 0, new Epoch(6, 43, 0, 1));

    assertThat(side(1, 'a', 20, at(5), SIXTH).hear(copy).isOutvoted()).isFalse();
  }

  @Test
  void aFollowerYieldsOnceALaterEpochHasServed() {
    Side follower = side(2, 'a', 20, at(5), SIXTH);
    Epoch seventh = new Epoch(7, 44, at(9), 3);

    assertThat(follower.hear(side(3, 'b', 9, at(5), SIXTH, seventh)).isOutvoted()).isFalse();
    assertThat(follower.hear(side(3, 'b', 9, 7L << 32, SIXTH, seventh)).isOutvoted()).isTrue();
  }

  @Test
  void oneThatIsCatchingUpDoesNotYieldToTheVersionThatHasLost() {
    assertThat(side(2, 'b', 9, 0).hear(side(1, 'a', 20, at(5), SIXTH)).isOutvoted()).isFalse();
  }

  @Test
  void twoCommittedVersionsConflictOnBothSides() {
    Side one = side(2, 'a', 20, at(6), SIXTH);
    Side other = side(3, 'b', 12, at(10), SIXTH);

    assertThat(one.versions().conflictsWith(other.answerTo(one))).isTrue();
    assertThat(other.versions().conflictsWith(one.answerTo(other))).isTrue();
  }

  private static Side side(long seat, char version, int writes, long committed, Epoch... chain) {
    EpochHistory history = new EpochHistory(5, List.of(chain), committed);
    Fingerprints log = new Fingerprints();
    IntStream.rangeClosed(1, writes)
        .forEach(i -> log.add(new Print(at(i), i > SHARED ? version : 0)));
    LogVersions versions = new LogVersions(seat, () -> history);
    versions.standFor(log);
    return new Side(history, versions);
  }

  private static long at(int write) {
    return (6L << 32) + write;
  }
}
