package dev.magpie.server.engine.metadata.voter;

import static org.apache.zookeeper.server.util.ZxidUtils.getCounterFromZxid;
import static org.apache.zookeeper.server.util.ZxidUtils.getEpochFromZxid;

import dev.magpie.server.engine.metadata.voter.Standing.Term;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The chain of epochs that led to a voter's database, and how much of it is known to be committed.
 *
 * <p>ZooKeeper compares databases by position alone, so it takes any later one for a continuation.
 * The chain tells a continuation from a branch, and a whole log from one that lacks a piece.
 *
 * <p>Invariant: once a leader has served, every later leader's chain has its epoch, and goes on
 * after all that was committed in it. That holds because a leader is not behind any of its backers.
 *
 * @param seats how many voters made it; 0 while the database is empty
 * @param epochs the cluster's first and its latest, the oldest first
 * @param committed the last position that this voter has both logged and seen committed. It is the
 *     start of an epoch if the voter has served in it but seen no write, and 0 if it never served.
 * @param grownAfter its last epoch before {@link SeatGrowth} added seats; 0 if it never has
 */
record EpochHistory(int seats, List<Epoch> epochs, long committed, long grownAfter) {
  static final EpochHistory EMPTY = new EpochHistory(0, List.of(), 0);
  static final int KEPT_EPOCHS = 256;

  /**
   * One leader's epoch.
   *
   * @param mark random, so that it differs from the epoch of that number in a copy of the cluster
   * @param after the last write that its leader had when it began
   * @param leader the number of that one's seat; 0 if 0.3.0 noted the epoch
   */
  record Epoch(long number, long mark, long after, long leader) {}

  EpochHistory {
    epochs = List.copyOf(epochs);
  }

  EpochHistory(int seats, List<Epoch> epochs, long committed) {
    this(seats, epochs, committed, 0);
  }

  /** A file that is damaged or cannot be read counts as none, which no data fits. */
  static EpochHistory read(Path file) {
    try {
      return ListFile.read(file, EpochHistory[].class).stream().findFirst().orElse(EMPTY);
    } catch (IOException unreadable) {
      return EMPTY;
    }
  }

  long lastEpoch() {
    return epochs.isEmpty() ? 0 : epochs.get(epochs.size() - 1).number();
  }

  /** The seat from which its last epoch was led; 0 if that is not known. */
  long lastLeader() {
    return find(lastEpoch()).map(Epoch::leader).orElse(0L);
  }

  /** Whether this chain has that very epoch, and not one of the same number from a copy. */
  boolean hasLastEpochOf(EpochHistory other) {
    return find(other.lastEpoch())
        .map(Epoch::mark)
        .equals(other.find(other.lastEpoch()).map(Epoch::mark));
  }

  /** Whether both have served, and began with the very same epoch. */
  boolean hasOriginOf(EpochHistory other) {
    return hasServed() && other.hasServed() && epochs.get(0).mark() == other.epochs.get(0).mark();
  }

  long lastServedEpoch() {
    return getEpochFromZxid(committed);
  }

  boolean hasServed() {
    return committed > 0;
  }

  /** The chain of a leader that has this history, once it has begun that term. */
  List<Epoch> chainThrough(Term leading) {
    List<Epoch> chain = new ArrayList<>(epochs);
    chain.removeIf(epoch -> epoch.number() >= leading.epoch());
    chain.add(
        new Epoch(
            leading.epoch(),
            leading.leader().lot(),
            lastWriteAt(leading.from().zxid()),
            leading.leader().voter()));
    if (chain.size() > KEPT_EPOCHS) {
      chain.remove(1);
    }
    return chain;
  }

  EpochHistory along(int count, List<Epoch> chain) {
    return new EpochHistory(count, chain, committed, grownAfter);
  }

  EpochHistory grownTo(int count) {
    return new EpochHistory(count, epochs, committed, lastEpoch());
  }

  boolean hasGrownTo(int count) {
    return grownAfter > 0 && seats == count;
  }

  /** Whether seats were added, and it has not served since. */
  boolean hasJustGrown() {
    return grownAfter > 0 && lastServedEpoch() <= grownAfter;
  }

  EpochHistory committedUpTo(long zxid) {
    return zxid > committed && getEpochFromZxid(zxid) == lastEpoch()
        ? new EpochHistory(seats, epochs, zxid, grownAfter)
        : this;
  }

  /** An epoch that came to nothing may have begun after writes that a later leader drops. */
  EpochHistory cutBackTo(long zxid) {
    long end = lastWriteAt(zxid);
    return along(
        seats,
        epochs.stream()
            .map(
                epoch ->
                    new Epoch(
                        epoch.number(), epoch.mark(), Math.min(epoch.after(), end), epoch.leader()))
            .toList());
  }

  /** The chain as it was in that epoch, if it has that epoch. */
  Optional<List<Epoch>> chainUpTo(long number) {
    return find(number).map(last -> epochs.subList(0, epochs.indexOf(last) + 1));
  }

  long lastCommittedWrite() {
    return lastWriteAt(committed);
  }

  /** The write that the files must reach. */
  long leastEnd() {
    return Math.max(lastCommittedWrite(), find(lastEpoch()).map(Epoch::after).orElse(0L));
  }

  /** Whether this write comes right after that position. Each epoch numbers its writes from 1. */
  boolean isNext(long position, long write) {
    if (getCounterFromZxid(write) > 1) {
      return write == position + 1;
    }
    boolean endUnknown =
        getCounterFromZxid(position) == 0 && hasForgotten(getEpochFromZxid(position));
    return hasForgotten(getEpochFromZxid(write))
        || find(getEpochFromZxid(write))
            .filter(
                epoch ->
                    endUnknown ? epoch.after() < position : epoch.after() == lastWriteAt(position))
            .isPresent();
  }

  /** Whether neither can be an earlier state of the other, so that one would lose by following. */
  boolean conflictsWith(EpochHistory other) {
    return hasLeftOut(other) || other.hasLeftOut(this);
  }

  /** Whether this chain has gone on without something that the other knows to be committed. */
  private boolean hasLeftOut(EpochHistory other) {
    Epoch served = other.find(getEpochFromZxid(other.committed)).orElse(null);
    if (served == null) {
      return false;
    }
    if (hasServed() && !hasOriginOf(other)) {
      return true;
    }
    if (lastEpoch() < served.number() || hasForgotten(served.number())) {
      return false;
    }
    return find(served.number()).filter(epoch -> epoch.mark() == served.mark()).isEmpty()
        || epochs.stream()
            .anyMatch(
                later ->
                    later.number() > served.number() && later.after() < other.lastCommittedWrite());
  }

  /** The start of an epoch is a position, but no write. */
  private long lastWriteAt(long position) {
    return getCounterFromZxid(position) > 0
        ? position
        : find(getEpochFromZxid(position)).map(Epoch::after).orElse(0L);
  }

  /** A chain that was full and has lost its end shows its gap by the write that follows it. */
  boolean hasForgotten(long number) {
    return epochs.size() > 1
        && number > epochs.get(0).number()
        && number < epochs.get(1).number()
        && (epochs.size() == KEPT_EPOCHS
            || getEpochFromZxid(epochs.get(1).after()) > epochs.get(0).number());
  }

  private Optional<Epoch> find(long number) {
    return epochs.stream().filter(epoch -> epoch.number() == number).findAny();
  }
}
