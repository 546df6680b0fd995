package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What is usual for one sender. It is learnt at seals, when it is known whether the sender was in
 * doubt, and what a fault may have caused never makes less expected of it. Not thread-safe.
 */
final class Habits {
  /** A round of a sender's events lasts at least this long, so it spans a burst and its pause. */
  static final long ROUND_MS = 10_000;

  private static final int ROUNDS = 8;

  // How long its promptest batch of a window keeps an event.
  private long delayMs = ROUND_MS;

  // The longest pause between its events in each of the last rounds, and in the present one.
  private long[] pausesMs = {};
  private long pauseMs;
  private long roundFromMs;

  // No length of a run shows that a job has given up its pauses.
  private long longestEverMs;

  // Its events in the last two windows without doubt, and in its largest recent one.
  private long lastCount;
  private long countBefore;
  private long mostCount;

  /** The count of a burst fades by an eighth with each smaller window. */
  static long mostOf(long most, long count) {
    return Math.max(count, most * 7 / 8);
  }

  void assume(long least, long most) {
    lastCount = lastCount == 0 ? least : lastCount;
    mostCount = Math.max(mostCount, most);
  }

  /** It had no events for so long after that time. */
  void notePause(long fromMs, long lengthMs) {
    roundFromMs = roundFromMs == 0 ? fromMs : roundFromMs;
    pauseMs = Math.max(pauseMs, lengthMs);
    longestEverMs = Math.max(longestEverMs, Math.min(lengthMs, Roster.CHRONIC_MS));
  }

  /** The present round has a hole that may be no pause, so it teaches nothing. */
  void beginRound(long fromMs) {
    roundFromMs = fromMs;
  }

  /** For a window in which it was heard. */
  void learn(boolean clear, long count, long leastDelayMs, long coveredMs) {
    delayMs = clear && leastDelayMs < ROUND_MS ? leastDelayMs : Math.min(delayMs, leastDelayMs);
    mostCount = mostOf(mostCount, count);
    if (roundFromMs > 0 && coveredMs - roundFromMs >= ROUND_MS) {
      LongStream all = LongStream.concat(LongStream.of(pauseMs), Arrays.stream(pausesMs));
      pausesMs = all.limit(ROUNDS).toArray();
      pauseMs = 0;
      roundFromMs = coveredMs;
    }
  }

  /** Until it has had clear windows, a fault can only have lowered the counts that were seen. */
  void raiseLeast(long count) {
    lastCount = Math.max(lastCount, count);
  }

  void noteClearWindow(long count) {
    countBefore = lastCount;
    lastCount = count;
  }

  long delayMs() {
    return delayMs;
  }

  /** The pause that it has made in every recent round. */
  long regularPauseMs() {
    return Arrays.stream(pausesMs).min().orElse(0);
  }

  long longestPauseMs() {
    return Arrays.stream(pausesMs).reduce(pauseMs, Math::max);
  }

  /** For how long it is still expected when it is silent: a round, and up to three pauses. */
  long expectedForMs() {
    return Math.max(ROUND_MS, 3 * (regularPauseMs() + longestEverMs) / 2);
  }

  boolean areKnown() {
    return countBefore > 0;
  }

  long leastCount() {
    return areKnown() ? Math.min(lastCount, countBefore) : lastCount;
  }

  long mostCount() {
    return mostCount;
  }

  void writeTo(ByteSink out) {
    out.unsigned(delayMs).unsigned(pauseMs).unsigned(roundFromMs).unsigned(longestEverMs);
    out.unsigned(lastCount).unsigned(countBefore).unsigned(mostCount).unsigned(pausesMs.length);
    Arrays.stream(pausesMs).forEach(out::unsigned);
  }

  void load(ByteSource in) {
    delayMs = in.unsigned();
    pauseMs = in.unsigned();
    roundFromMs = in.unsigned();
    longestEverMs = in.unsigned();
    lastCount = in.unsigned();
    countBefore = in.unsigned();
    mostCount = in.unsigned();
    pausesMs = LongStream.generate(in::unsigned).limit(in.count()).toArray();
  }
}
