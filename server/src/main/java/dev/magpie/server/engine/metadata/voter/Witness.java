package dev.magpie.server.engine.metadata.voter;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one voter has seen of the others. A machine that is resumed from a snapshot cannot know that
 * it has gone back, but a voter that has watched it all along can. Thread-safe.
 *
 * <p>A <em>lapse</em> is a moment at which this voter finds that a voter has gone back, or that one
 * may have done so unseen. It ends this voter's proof.
 */
final class Witness {
  /** A snapshot that is taken and resumed within this time may go unnoticed. */
  static final long OUT_OF_TOUCH_MS = 5000;

  /** One answer of a voter. Each process has a random mark, and numbers its answers. */
  record Sighting(long seat, long process, long serial) {
    boolean isLaterThan(Sighting other) {
      return process == other.process && serial > other.serial;
    }
  }

  /**
   * Part of every answer.
   *
   * @param others the last answer of each voter with which this one is in touch
   * @param committed the latest position that it has heard to be committed
   */
  record Testimony(Sighting own, List<Sighting> others, long committed) {
    List<Sighting> company() {
      return Stream.concat(Stream.of(own), others.stream()).toList();
    }
  }

  /** A question that is on its way, and what its answer must not be older than. */
  record Question(long seat, long askedMs, List<Sighting> known) {}

  private record Answer(Testimony testimony, long askedMs) {}

  private final long seat;
  private final int quorum;
  private final LongSupplier elapsedMs;
  private final long process = ThreadLocalRandom.current().nextLong();
  private final Map<Long, Answer> answers = new HashMap<>();
  // By seat: when that voter last asked us or answered.
  private final Map<Long, Long> activeMs = new HashMap<>();
  private long serial;
  private long committed;
  private long inTouchMs;
  private long lapses;

  Witness(long seat, int quorum, LongSupplier elapsedMs) {
    this.seat = seat;
    this.quorum = quorum;
    this.elapsedMs = elapsedMs;
    inTouchMs = elapsedMs.getAsLong();
  }

  synchronized Testimony testify() {
    long nowMs = elapsedMs.getAsLong();
    return new Testimony(
        new Sighting(seat, process, ++serial),
        answers.values().stream()
            .filter(answer -> nowMs - answer.askedMs() <= OUT_OF_TOUCH_MS)
            .map(answer -> answer.testimony().own())
            .toList(),
        committed);
  }

  synchronized Question ask(long other) {
    Answer last = answers.get(other);
    return new Question(
        other, elapsedMs.getAsLong(), last == null ? List.of() : List.of(last.testimony().own()));
  }

  synchronized void askedBy(long other) {
    noticeSilence();
    activeMs.put(other, elapsedMs.getAsLong());
  }

  /** Takes in the answer of a voter whose database has seen this position committed. */
  synchronized void heard(Question question, Testimony its, long itsCommitted) {
    noticeSilence();
    Sighting own = new Sighting(seat, process, serial);
    if (question.known().stream().anyMatch(earlier -> earlier.isLaterThan(its.own()))
        || its.others().stream().anyMatch(seen -> seen.isLaterThan(own))) {
      lapses++;
    }
    noteCommitted(itsCommitted);
    answers.merge(
        question.seat(),
        new Answer(its, question.askedMs()),
        (last, next) -> next.askedMs() >= last.askedMs() ? next : last);
    activeMs.merge(question.seat(), question.askedMs(), Math::max);
    answers.values().stream()
        .map(Answer::askedMs)
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(0, quorum - 2))
        .findFirst()
        .ifPresent(withAQuorumMs -> inTouchMs = Math.max(inTouchMs, withAQuorumMs));
  }

  /** The process in another seat, if we are in touch with it. */
  synchronized Optional<Long> holderOf(long other) {
    return Optional.ofNullable(answers.get(other))
        .filter(last -> elapsedMs.getAsLong() - last.askedMs() <= OUT_OF_TOUCH_MS)
        .map(last -> last.testimony().own().process());
  }

  /** The seats whose holders have asked us or answered since then, or may have gone on unseen. */
  synchronized Set<Long> activeSince(long thenMs) {
    noticeSilence();
    return activeMs.entrySet().stream()
        .filter(last -> last.getValue() >= thenMs)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  long nowMs() {
    return elapsedMs.getAsLong();
  }

  synchronized long committed() {
    return committed;
  }

  synchronized void noteCommitted(long position) {
    committed = Math.max(committed, position);
  }

  /** For when this voter's own database has become the measure. */
  synchronized void forgetCommitted() {
    committed = 0;
  }

  /** How many there have been so far. */
  synchronized long lapses() {
    noticeSilence();
    return lapses;
  }

  private void noticeSilence() {
    long nowMs = elapsedMs.getAsLong();
    if (nowMs - inTouchMs > OUT_OF_TOUCH_MS && othersMayGoOn()) {
      lapses++;
      inTouchMs = nowMs;
      // They may still be running, and the next silence must count too.
      activeMs.replaceAll((other, lastMs) -> nowMs);
    }
  }

  /** Those that were out of everybody's touch have lapsed, and cannot return without this voter. */
  private boolean othersMayGoOn() {
    Stream<Long> seen = activeMs.keySet().stream().filter(this::wasActive);
    Stream<Long> heardOf =
        answers.entrySet().stream()
            .filter(answer -> wasActive(answer.getKey()))
            .flatMap(answer -> answer.getValue().testimony().others().stream())
            .map(Sighting::seat);
    return Stream.concat(seen, heardOf).filter(other -> other != seat).distinct().count() >= quorum;
  }

  private boolean wasActive(long other) {
    Long lastMs = activeMs.get(other);
    return lastMs != null && inTouchMs - lastMs <= OUT_OF_TOUCH_MS;
  }
}
