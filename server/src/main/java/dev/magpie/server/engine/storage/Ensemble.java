package dev.magpie.server.engine.storage;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What a ledger's members can do together, and which of them are fed. Confined to the store's loop.
 */
record Ensemble(List<Copy> copies, int quorum) {
  /** Whether enough members are up to be told that the log goes on elsewhere. */
  boolean canBeLeft() {
    return count(copy -> !copy.health.isUp()) <= 1;
  }

  /** How many entries a quorum has synced, counting the marker. */
  long onQuorum() {
    return reachedByQuorum(copy -> copy.synced);
  }

  int liveMembers() {
    return count(Copy::isLive);
  }

  boolean reachesQuorum() {
    return count(copy -> copy.isLive() && !copy.health.isStuck()) >= quorum;
  }

  int fitMembers() {
    return count(copy -> !copy.dropped && copy.health.isFit());
  }

  /** The members that new entries are sent to. */
  int reachedMembers() {
    return count(this::isFed);
  }

  boolean hasRoom() {
    return count(copy -> copy.isLive() && copy.health.isFull()) == 0 || hasRoomyQuorum();
  }

  boolean isSpent() {
    return count(copy -> copy.isLive() && copy.health.isSpent()) > 0 && !hasUnspentQuorum();
  }

  /** The largest entry for which a quorum has room. */
  long fittingBytes() {
    return reachedByQuorum(copy -> copy.isLive() ? copy.health.fittingBytes() : 0);
  }

  private long reachedByQuorum(ToLongFunction<Copy> number) {
    long[] numbers = new long[copies.size()];
    Arrays.setAll(numbers, i -> number.applyAsLong(copies.get(i)));
    Arrays.sort(numbers);
    return numbers[numbers.length - quorum];
  }

  /** A member keeps its reserve, or the last of it, while the others can do without it. */
  boolean isFed(Copy copy) {
    return copy.isLive()
        && !(copy.health.isFull() && hasRoomyQuorum())
        && !(copy.health.isSpent() && hasUnspentQuorum());
  }

  int count(Predicate<Copy> test) {
    int count = 0;
    for (Copy copy : copies) {
      count += test.test(copy) ? 1 : 0;
    }
    return count;
  }

  private boolean hasRoomyQuorum() {
    return count(copy -> copy.isLive() && !copy.health.isFull()) >= quorum;
  }

  private boolean hasUnspentQuorum() {
    return count(copy -> copy.isLive() && !copy.health.isSpent()) >= quorum;
  }
}
