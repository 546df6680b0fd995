package dev.magpie.server.engine.storage;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a ledger's members can do together, and which of them are fed. Confined to the store's loop. */
record Ensemble(List<Copy> copies, int quorum) {
  /** Whether enough members are up to be told that the log goes on elsewhere. */
  boolean canBeLeft() {
    return count(copy -> !copy.health.isUp()) <= 1;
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
    long[] sizes = new long[copies.size()];
    Arrays.setAll(sizes, i -> copies.get(i).isLive() ? copies.get(i).health.fittingBytes() : 0);
    Arrays.sort(sizes);
    return sizes[sizes.length - quorum];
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
