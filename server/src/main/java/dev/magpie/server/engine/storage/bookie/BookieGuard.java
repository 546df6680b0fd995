package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one run of a bookie may take and say, without trusting its disk to remember. It does
 * no I/O, so the simulation runs it too. Thread-safe.
 *
 * <p>A run takes appends only for ledgers that were created while it has been running. For those it
 * keeps the fence, and which entries it has taken, in memory; "never had it" is said from there
 * alone. Of an older ledger it cannot know.
 */
public final class BookieGuard {
  /** What becomes of an append. */
  public enum Verdict {
    TAKEN,
    FENCED,
    /** The ledger is older than this run, or deleted, or its writer has been out of touch. */
    UNTRUSTED
  }

  /** Hands an entry to the store, which serves it from then on and syncs it later. */
  public interface Write {
    void begin() throws IOException, InterruptedException;
  }

  /** What this run has seen of a ledger. Its lock orders appends and fences. */
  private static final class Witness {
    final BitSet taken = new BitSet();
    boolean fenced;
    // The most that its writer is known to have announced.
    int rollOvers;
    volatile boolean damaged;
    // That of its writer's last append.
    @Nullable LinkSpell spell;
    boolean lostTouch;
  }

  private final Map<Long, Witness> witnessed = new ConcurrentHashMap<>();
  // By log number, the newest ledger that was deleted. Its fence has gone with it.
  private final Map<Integer, Long> deletedUpTo = new ConcurrentHashMap<>();
  // By log number, the newest ledger that a manifest is known to list.
  private final Map<Integer, Long> closedBelow = new ConcurrentHashMap<>();
  private final Map<Long, Long> foundWanting = new ConcurrentHashMap<>();
  private volatile long trustedFrom = Long.MAX_VALUE;
  private volatile Set<Long> whole = Set.of();
  private volatile long run;
  private volatile boolean superseded;

  /** Called before the bookie listens, with the boundary that is recorded as this run. */
  public void begin(long boundary) {
    run = boundary;
    trustedFrom = boundary;
  }

  /** Takes note of a run of this node, and says whether that or another has come after this one. */
  public boolean hearOf(long otherRun) {
    if (otherRun > run) {
      superseded = true;
    }
    return superseded;
  }

  public boolean isSuperseded() {
    return superseded;
  }

  public long trustedFrom() {
    return trustedFrom;
  }

  /**
   * Takes an entry from the ledger's writer, if it may.
   *
   * @param rollOvers how many the writer has announced for this ledger. One that counts too few was
   *     resumed from a snapshot, and the manifest may have closed its segment since.
   */
  public Verdict append(long ledger, long entryId, int rollOvers, Write write)
      throws IOException, InterruptedException {
    Witness witness = Objects.requireNonNullElseGet(witnessOf(ledger), Witness::new);
    synchronized (witness) {
      // Under the lock, because trust can end, and a fence then need not leave a witness.
      if (!isTrusted(ledger)) {
        return Verdict.UNTRUSTED;
      }
      witness.rollOvers = Math.max(witness.rollOvers, rollOvers);
      if (witness.fenced
          || rollOvers < witness.rollOvers
          || ledger < closedBelow.getOrDefault(LedgerIds.logNumberOf(ledger), 0L)) {
        return Verdict.FENCED;
      }
      if (witness.lostTouch) {
        return Verdict.UNTRUSTED;
      }
      restore(ledger, entryId, write);
      return Verdict.TAKEN;
    }
  }

  /** Takes an entry that was read from another copy, in spite of fences. */
  public void restore(long ledger, long entryId, Write write)
      throws IOException, InterruptedException {
    int id = Math.toIntExact(entryId);
    Witness witness = Objects.requireNonNullElseGet(witnessOf(ledger), Witness::new);
    synchronized (witness) {
      write.begin();
      witness.taken.set(id);
    }
  }

  /** Needs no disk, and so works on a full one: a restart stops the ledger's writer as well. */
  public void fence(long ledger) {
    Witness witness = witnessOf(ledger);
    if (witness != null) {
      synchronized (witness) {
        witness.fenced = true;
      }
    }
  }

  /** Ends the ledger's appends for good if the spell of the one before is over. */
  void hearFromWriter(long ledger, LinkSpell spell) {
    Witness witness = witnessOf(ledger);
    if (witness != null) {
      synchronized (witness) {
        witness.lostTouch |= witness.spell != null && witness.spell.isOver();
        witness.spell = spell;
      }
    }
  }

  /** Like a fence, but only for appends that count fewer roll-overs. */
  void hearOfRollOvers(long ledger, int rollOvers) {
    Witness witness = witnessOf(ledger);
    if (witness != null) {
      synchronized (witness) {
        witness.rollOvers = Math.max(witness.rollOvers, rollOvers);
      }
    }
  }

  /** Fences the earlier ledgers of this one's log, whether this run has seen them or not. */
  void fenceBefore(long ledger) {
    closedBelow.merge(LedgerIds.logNumberOf(ledger), ledger, Math::max);
  }

  /** Whether this node is sure that it has never taken the entry, in any run. */
  public boolean neverHad(long ledger, long entryId) {
    Witness witness = isTrusted(ledger) ? witnessed.get(ledger) : null;
    if (witness == null) {
      return false;
    }
    synchronized (witness) {
      return entryId == Bookies.LAST_ENTRY
          ? witness.taken.isEmpty()
          : !witness.taken.get(Math.toIntExact(entryId));
    }
  }

  /**
   * What to say of an entry that it may have had, and that the disk does not give. Repair hears of
   * it too.
   *
   * @param diskShowsDamage where the entry is or may have been
   */
  public Knows explainAbsence(long ledger, long entryId, boolean diskShowsDamage) {
    foundWanting.merge(ledger, Math.max(0, entryId), Math::min);
    if (entryId == Bookies.LAST_ENTRY) {
      return Knows.MAY_HAVE_LOST_IT;
    }
    Witness witness = witnessed.get(ledger);
    if (witness != null && hasTaken(ledger, entryId)) {
      witness.damaged = true;
      return Knows.DAMAGED;
    }
    return diskShowsDamage ? Knows.DAMAGED : Knows.MAY_HAVE_LOST_IT;
  }

  /** Whether an entry that this run took has been found missing. */
  boolean isDamaged(long ledger) {
    Witness witness = witnessed.get(ledger);
    return witness != null && witness.damaged;
  }

  /** By ledger, the first entry that a reader has missed since the last call. */
  Map<Long, Long> takeMissing() {
    Map<Long, Long> found = Map.copyOf(foundWanting);
    found.forEach(foundWanting::remove);
    return found;
  }

  /** Takes note of the closed segments that repair has found whole. */
  void vouchFor(Set<Long> ledgers) {
    whole = ledgers;
  }

  public boolean isWhole(long ledger) {
    return whole.contains(ledger);
  }

  /** Gives up the ledgers below this later boundary. */
  void trustFrom(long ledger) {
    trustedFrom = ledger;
  }

  boolean isTrusted(long ledger) {
    return ledger >= trustedFrom
        && ledger > deletedUpTo.getOrDefault(LedgerIds.logNumberOf(ledger), 0L);
  }

  boolean hasTakenAll(long ledger, long entries) {
    return takenInARow(ledger) >= entries;
  }

  /**
   * How many of the ledger's first entries this run has itself taken, or 0 if it has missed one.
   */
  long takenInARow(long ledger) {
    Witness witness = witnessed.get(ledger);
    if (witness == null) {
      return 0;
    }
    synchronized (witness) {
      return witness.damaged ? 0 : witness.taken.nextClearBit(0);
    }
  }

  /** The ledgers of which this run remembers something, if only a fence. */
  Set<Long> ledgers() {
    return witnessed.keySet();
  }

  /** Called before the ledger is deleted from the disk. */
  void forget(long ledger) {
    deletedUpTo.merge(LedgerIds.logNumberOf(ledger), ledger, Math::max);
    witnessed.remove(ledger);
  }

  /** The same for one that no manifest has listed or will. Older ledgers stay trusted. */
  void forgetUnrecorded(long ledger) {
    witnessed.remove(ledger);
  }

  /** This run has taken no entry of the ledger from this id on. */
  long takenBelow(long ledger) {
    Witness witness = witnessed.get(ledger);
    if (witness == null) {
      return 0;
    }
    synchronized (witness) {
      return witness.taken.length();
    }
  }

  boolean hasTaken(long ledger, long entryId) {
    Witness witness = witnessed.get(ledger);
    if (witness == null) {
      return false;
    }
    synchronized (witness) {
      return witness.taken.get(Math.toIntExact(entryId));
    }
  }

  private @Nullable Witness witnessOf(long ledger) {
    return witnessed.computeIfAbsent(ledger, id -> isTrusted(id) ? new Witness() : null);
  }
}
