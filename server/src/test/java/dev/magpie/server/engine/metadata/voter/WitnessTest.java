package dev.magpie.server.engine.metadata.voter;

import static dev.magpie.server.engine.metadata.voter.Witness.OUT_OF_TOUCH_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.metadata.voter.Witness.Sighting;
import dev.magpie.server.engine.metadata.voter.Witness.Testimony;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WitnessTest {
  private static final long POLL_MS = 250;

  private long nowMs;
  private final Witness a = new Witness(1, 2, () -> nowMs);
  private final Witness b = new Witness(2, 2, () -> nowMs);
  private final Witness c = new Witness(3, 2, () -> nowMs);

  @Test
  void twoVotersDoNotLapseWhileTheThirdIsAway() {
    inTouch(1000, a, b, c);
    inTouch(60_000, a, b);

    assertThat(List.of(a.lapses(), b.lapses())).containsOnly(0L);
    assertThat(c.lapses()).isPositive();
  }

  /** To b, a may have gone on with c and then been resumed. So three voters wait for c. */
  @Test
  void oneThatIsPausedJustAsTheThirdGoesDownLapses() {
    inTouch(1000, a, b, c);
    nowMs += OUT_OF_TOUCH_MS + 1000;
    inTouch(1000, a, b);

    assertThat(List.of(a.lapses(), b.lapses())).containsOnly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "The paused voter may have gone on with the third, and then been resumed",
      withExceptions = AssertionError.class)
  void twoVotersGoOnAfterAPauseJustAsTheThirdGoesDown() {
    inTouch(1000, a, b, c);
    nowMs += OUT_OF_TOUCH_MS + 1000;
    inTouch(1000, a, b);

    assertThat(List.of(a.lapses(), b.lapses())).containsOnly(0L);
  }

  @Test
  void anAnswerThatWaitedThroughAPauseDoesNotHideIt() {
    inTouch(1000, a, b, c);
    Witness.Question question = a.ask(2);
    Testimony answer = b.testify();
    inTouch(OUT_OF_TOUCH_MS + 1000, b, c);
    a.heard(question, answer, 0);

    assertThat(a.lapses()).isPositive();
  }

  @Test
  void aPauseIsNoLapseIfTheOthersCannotGoOnMeanwhile() {
    inTouch(1000, a, b, c);
    inTouch(2 * OUT_OF_TOUCH_MS, a, b);
    nowMs += 60_000;
    inTouch(1000, a, b);

    assertThat(List.of(a.lapses(), b.lapses())).containsOnly(0L);
  }

  @Test
  void aVoterThatOnlyAnotherReachesMayStillFormAQuorumWithIt() {
    inTouch(1000, a, b, c);
    for (long ms = 0; ms < 2 * OUT_OF_TOUCH_MS; ms += 2 * POLL_MS) {
      inTouch(POLL_MS, a, b);
      inTouch(POLL_MS, b, c);
    }
    assertThat(a.lapses()).isZero();
    inTouch(OUT_OF_TOUCH_MS + 1000, b, c);

    assertThat(a.lapses()).isPositive();
  }

  @Test
  void aVoterThatRepeatsAnEarlierAnswerHasGoneBack() {
    Testimony atTheSnapshot = b.testify();
    inTouch(1000, a, b, c);
    a.heard(a.ask(2), atTheSnapshot, 0);

    assertThat(a.lapses()).isEqualTo(1);
  }

  @Test
  void anAnswerThatWasOvertakenIsNoStepBack() {
    Witness.Question question = a.ask(2);
    Testimony slow = b.testify();
    inTouch(1000, a, b, c);
    a.heard(question, slow, 0);

    assertThat(a.lapses()).isZero();
  }

  @Test
  void aVoterThatHearsOfAnAnswerThatItHasNotGivenYetHasGoneBack() {
    Sighting own = b.testify().own();
    Sighting forgotten = new Sighting(2, own.process(), own.serial() + 1);
    b.heard(b.ask(1), new Testimony(a.testify().own(), List.of(forgotten), 0), 0);

    assertThat(b.lapses()).isEqualTo(1);
  }

  private void inTouch(long forMs, Witness... voters) {
    List<Witness> bySeat = List.of(a, b, c);
    for (long endMs = nowMs + forMs; nowMs < endMs; nowMs += POLL_MS) {
      for (Witness asker : voters) {
        for (Witness other : voters) {
          if (other != asker) {
            other.askedBy(bySeat.indexOf(asker) + 1L);
            asker.heard(asker.ask(bySeat.indexOf(other) + 1L), other.testify(), 0);
          }
        }
      }
    }
  }
}
