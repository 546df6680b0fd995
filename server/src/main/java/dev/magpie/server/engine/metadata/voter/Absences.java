package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.metadata.voter.Attendance.Absence;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets two of three voters agree that the third is away, so that either may restart without it.
 *
 * <p>The third loses its proof when it hears of its {@link Absence}, and so needs both others to
 * come back. It counts neither until that one has ended the absence on its disk. So while one
 * honest voter says that it lasts, every write has needed that voter.
 */
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);
  // A voter of an earlier format would come back without heeding its absence.
  private static final int SINCE_FORMAT = 10;

  private final OtherVoters otherVoters;
  private final Attendance attendance;
  private final Path dataDir;

  Absences(OtherVoters otherVoters, Path dataDir) {
    this.otherVoters = otherVoters;
    this.attendance = otherVoters.attendance();
    this.dataDir = dataDir;
  }

  /** Call now and then, on one thread. May wait for the disk. */
  void review(GuardedPeer running) {
    Witness witness = otherVoters.witness();
    // Taken first, so that every answer below was asked for after it.
    long sinceMs = witness.nowMs() - Witness.OUT_OF_TOUCH_MS;
    LongPredicate isSilent = seat -> !witness.activeSince(sinceMs).contains(seat);
    List<Absence> told =
        otherVoters.inTouch().values().stream()
            .map(its -> its.attendance().absence())
            .filter(Objects::nonNull)
            .filter(its -> its.seat() != otherVoters.number())
            .toList();
    Absence own = attendance.notes().absence();
    try {
      if (own != null && own.lasts()) {
        boolean replaced = told.stream().anyMatch(its -> its.lasts() && !its.equals(own));
        if (!isSilent.test(own.seat())
            || told.contains(own.ended())
            || (replaced && !running.leads())) {
          attendance.end(own);
        }
      } else if (running.leads()) {
        propose(running, isSilent);
      } else {
        told.stream()
            .filter(its -> its.lasts() && !its.ended().equals(own) && running.holds(its.after()))
            .forEach(its -> attendance.begin(() -> isSilent.test(its.seat()) ? its : null));
      }
    } catch (IOException e) {
      LOG.debug("Cannot note who is away yet", e);
    }
  }

  private void propose(GuardedPeer leader, LongPredicate isSilent) throws IOException {
    List<Long> silent = otherVoters.bySeat().keySet().stream().filter(isSilent::test).toList();
    if (otherVoters.hasSpare()
        || silent.size() != 1
        || Identity.of(dataDir).filter(folder -> folder.format() >= SINCE_FORMAT).isEmpty()) {
      return;
    }
    long seat = silent.get(0);
    attendance.begin(
        () -> {
          long after = leader.lastProposedWithout(seat);
          return after > 0 && isSilent.test(seat)
              ? new Absence(seat, ThreadLocalRandom.current().nextLong(), after, true)
              : null;
        });
  }
}
