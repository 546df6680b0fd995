package dev.magpie.server.group.retry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.group.entry.Checkpoint;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Recognises retries in one group. Not thread-safe.
 *
 * <p>A batch is taken as new only if the group can prove that it never saved it. What it forgets
 * always leaves a bound behind, on sequences or on the times at which batches were made, and a
 * batch below a bound is refused as too old. The proof needs no clock to be right: it only needs
 * every try of a batch to carry the same time, and the session's name says which time that is.
 * Nothing is forgotten before its time has passed, so no sender can move such a bound up to the
 * batches of others. Batches that are dated ahead are therefore taken only while there is room to
 * remember them for so long.
 *
 * <p>Everything here, with one copy of its checkpoint, stays within a budget of heap bytes. New
 * sessions are refused when their share is used up ({@link Quotas}). A session that exists is never
 * refused for room; it remembers fewer batches instead ({@link HistoryBudget}).
 */
public final class Sessions<S extends Session> {
  static final long IDLE_MS = 15 * 60_000;

  /** A session is kept until the time of its newest batch has passed, so that time must be near. */
  public static final long MAX_AHEAD_MS = 24 * 3_600_000;

  /** However long events are kept, idle sessions must at some time make room for new ones. */
  private static final long MAX_SHRUNK_MS = 24 * 3_600_000;

  /** A {@link BatchId#SPOOLING} session's batches are known for this long, while there is room. */
  private static final long SPOOLED_MS = 25 * 3_600_000;

  /** With more, the window assignments could outnumber what a session's history can name. */
  private static final long MAX_BUDGET_BYTES =
      (long) WindowAssignments.BYTES_EACH * (Session.MAX_ASSIGNMENTS - 8);

  /** Comparable, so that names chosen to collide cost a tree's depth and no more. */
  public record Key(String source, String session) implements Comparable<Key> {
    public Key(BatchId id) {
      this(id.source(), id.session());
    }

    @Override
    public int compareTo(Key other) {
      int bySource = source.compareTo(other.source);
      return bySource != 0 ? bySource : session.compareTo(other.session);
    }
  }

  private final Layout layout;
  // Age is counted in seals, so neither an outage nor a leap of the clock makes a session old.
  private final long shrinkAfterSeals;
  private final long expireAfterSeals;
  private final Map<Key, S> sessions;
  private final Accounts accounts;
  private final SessionTracker<S> tracker;
  private final WindowAssignments assignments = new WindowAssignments();
  private final LastingSessions lasting;
  private final HistoryBudget histories;
  private final Departed departed;
  private final RetiredNames retired = new RetiredNames(IDLE_MS / 3);
  private final ForgottenSpools spools;
  private final Tombstones tombstones;
  private long budgetBytes;
  private long spooledSeals;

  // Batches that were made before this time may have been saved in entries that are lost.
  private long lostBelowMs;

  /**
   * @param sessions an empty table. Others may read it, but only this class adds and removes
   * @param freeBytes gives what is left of the budget for the sessions' histories
   */
  public Sessions(
      ClusterSettings settings,
      long budgetBytes,
      Map<Key, S> sessions,
      Accounts accounts,
      SessionTracker<S> tracker,
      LongSupplier freeBytes) {
    this.layout = settings.layout();
    this.sessions = sessions;
    this.accounts = accounts;
    this.tracker = tracker;
    lasting = new LastingSessions(sessions.values(), accounts);
    histories = new HistoryBudget(sessions.values(), accounts, assignments, freeBytes);
    tombstones = new Tombstones(budgetBytes);
    spools = new ForgottenSpools(budgetBytes);
    shrinkAfterSeals = IDLE_MS / layout.windowMs() + 2;
    departed = new Departed(sessions, shrinkAfterSeals);
    long shrunkMs = Math.min(settings.retentionMs(), MAX_SHRUNK_MS);
    expireAfterSeals = shrinkAfterSeals + shrunkMs / layout.windowMs() + 1;
    setBudget(budgetBytes);
  }

  public void setBudget(long bytes) {
    budgetBytes = Math.min(bytes, MAX_BUDGET_BYTES);
  }

  /** For a log of format 11 or later, all of whose readers wait as long for a spool. */
  public void awaitSpools() {
    spooledSeals = SPOOLED_MS / layout.windowMs();
  }

  /** For a log of format 12 or later, whose checkpoints may have {@link ForgottenSpools}. */
  public void keepSpoolsNames() {
    if (!spools.isKept()) {
      spools.begin(Math.max(tombstones.allBelowMs(), retired.allBelowMs()));
    }
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  /** As of now, while spans take so much of the same budget. */
  public Quotas quotas(long spanBytes) {
    return new Quotas(accounts, spanBytes, retired.bytes(), budgetBytes);
  }

  /**
   * How the batch was dated when it was saved or withdrawn, or null if it is neither.
   *
   * @throws Refusal if it is too old to tell, or if its number was used for other events
   */
  public @Nullable OpenWindows assignmentOf(BatchId id, RetryInfo retryInfo) {
    Session session = sessions.get(new Key(id));
    if (session == null) {
      // A tombstone keeps no digest, so it can only vouch for a try that may differ.
      OpenWindows last = retryInfo.mayDiffer() ? tombstones.assignmentOf(id) : null;
      if (last != null) {
        return last;
      }
      checkNotForgotten(
          id, retryInfo, tombstones.floorOf(id.source(), id.session()), forgottenBelowMs(id));
      return null;
    }
    int place = session.find(id.sequence());
    if (place == Session.ABSENT) {
      checkNotForgotten(id, retryInfo, session.floor(), session.knownFromMs());
      // A whole withdrawal must still take the number.
      boolean repeats = !retryInfo.withdrawal() || retryInfo.leavesNumber();
      return repeats && session.bars(id.sequence(), retryInfo.digest())
          ? OpenWindows.WITHDRAWN
          : null;
    }
    if (session.digestAt(place) != retryInfo.digest() && !retryInfo.mayDiffer()) {
      throw new Refusal(
          Refusal.TOO_OLD,
          "sequence",
          "sequence %s of this session was used for other events; begin a new session at each start"
              .formatted(id.sequence()),
          Reason.SEQUENCE_REUSED);
    }
    return assignments.get(session.assignmentAt(place));
  }

  /** One more than the highest sequence that the session is known to have used, or 0. */
  public long nextSequenceOf(String source, String name) {
    Session session = sessions.get(new Key(source, name));
    return session == null ? tombstones.floorOf(source, name) : session.highest() + 1;
  }

  /** Either proof is enough. */
  private long forgottenBelowMs(BatchId id) {
    long belowMs = Math.max(tombstones.forgottenBelowMs(id.source()), retired.forgottenBelowMs(id));
    return Math.min(belowMs, spools.forgottenBelowMs(id));
  }

  /**
   * A session that repeats a known batch, with the same events, is not silent. Returns whether it
   * was.
   */
  public boolean noteRetry(BatchHead batch) {
    Session session = sessions.get(new Key(batch.id()));
    if (session == null || session.idleSeals() == 0) {
      return false;
    }
    int place = session.find(batch.id().sequence());
    if (place != Session.ABSENT && session.digestAt(place) == batch.retryInfo().digest()) {
      session.endSilence();
    }
    return session.idleSeals() == 0;
  }

  /** For a retry that the log records. */
  public void endSilenceOf(String source, String name) {
    Session session = sessions.get(new Key(source, name));
    if (session != null) {
      session.endSilence();
    }
  }

  /** From now on a batch from before this time is too old to tell, unless it is known as saved. */
  public void noteLoss(long belowMs) {
    lostBelowMs = Math.max(lostBelowMs, belowMs);
  }

  public long lostBelowMs() {
    return lostBelowMs;
  }

  /** As {@link #assignmentOf}, but a withdrawn batch is not saved. */
  public boolean hasSaved(BatchId id, RetryInfo retryInfo) {
    OpenWindows assignment = assignmentOf(id, retryInfo);
    return assignment != null && !assignment.equals(OpenWindows.WITHDRAWN);
  }

  /** Whether the batch has come, or can come no more. Unlike a retry's check, it never refuses. */
  public boolean hasTaken(BatchId id) {
    Session session = sessions.get(new Key(id));
    return session != null
        && (id.sequence() < session.floor() || session.find(id.sequence()) != Session.ABSENT);
  }

  private void checkNotForgotten(BatchId id, RetryInfo retryInfo, long floor, long knownFromMs) {
    if (id.sequence() < floor) {
      throw tooOld(id, "sequence");
    }
    if (retryInfo.isTimeless() && !retryInfo.withdrawal()) {
      // It has no event that could count twice.
      return;
    }
    if (id.isStamped() && !retryInfo.stamped()) {
      throw new Refusal(
          Refusal.TOO_OLD,
          Batch.STAMP,
          "sequence %s of a stamped session needs its stamp, to tell if it is saved"
              .formatted(id.sequence()),
          Reason.TOO_OLD);
    }
    if (Math.max(0, retryInfo.madeMs() - retryInfo.spreadMs())
        < Math.max(knownFromMs, lostBelowMs)) {
      throw tooOld(id, fieldWithTime(id, retryInfo));
    }
  }

  private static Refusal tooOld(BatchId id, String field) {
    String detail = "sequence " + id.sequence() + " is too old to tell if it is saved";
    return new Refusal(Refusal.TOO_OLD, field, detail, Reason.TOO_OLD);
  }

  private static String fieldWithTime(BatchId id, RetryInfo retryInfo) {
    return id.isTimed() ? "sequence" : retryInfo.stamped() ? Batch.STAMP : "events";
  }

  /**
   * Throws a {@link Refusal} unless a batch that is not known as saved can be added. It may retire
   * {@link Departed} sessions to make the room.
   */
  public void checkRoom(Batch batch, OpenWindows open, long spanBytes) {
    BatchId id = batch.id();
    RetryInfo retryInfo = batch.retryInfo();
    Session session = sessions.get(new Key(id));
    // A withdrawal saves nothing, and is how the sender of an untimely batch learns that it is safe
    // to send the events again.
    if (retryInfo.madeMs() > farAheadMs(open)) {
      boolean mayLast = lasting.admits(session, batch, farAheadMs(open), budgetBytes);
      if (retryInfo.withdrawal() && !mayLast) {
        throw Refusal.overloaded("too many sessions are dated far ahead")
            .because(Reason.SESSIONS_FULL);
      }
      if (!retryInfo.withdrawal() && (retryInfo.stamped() || !mayLast)) {
        throw tooFarAhead(id, retryInfo);
      }
    }
    if (session == null) {
      if (id.isTimed() && !retryInfo.withdrawal() && id.sequence() < horizonMs(open.oldest())) {
        throw tooOld(id, "sequence");
      }
      makeRoomForSession(batch, open, spanBytes);
    }
  }

  /** A replay retires nothing, and so knows more than the owner did until the next checkpoint. */
  private void makeRoomForSession(Batch batch, OpenWindows open, long spanBytes) {
    for (Quotas.Lack lack; (lack = quotas(spanBytes).lackForSession(batch)) != null; ) {
      Key key = departed.nextOf(lack.holder(), layout.startOf(open.oldest()));
      if (key == null) {
        throw lack.refusal();
      }
      tryToRetire(key);
    }
  }

  private void tryToRetire(Key key) {
    S session = Objects.requireNonNull(sessions.get(key));
    if (retired.tryAdd(key.source, key.session, session.newestMs(), budgetBytes)) {
      sessions.remove(key);
      release(key, session);
    }
  }

  private void release(Key key, S session) {
    spools.add(key.source, key.session, session.newestMs(), budgetBytes);
    histories.keepLatest(session, 0);
    accounts.chargeSession(session.source, key.session, -1);
    tracker.count(session, -1);
  }

  private static Refusal tooFarAhead(BatchId id, RetryInfo retryInfo) {
    String field = fieldWithTime(id, retryInfo);
    String detail = "the time in " + field + " is too far ahead for a retry to be recognised";
    return new Refusal(Refusal.TOO_OLD, field, detail);
  }

  private long farAheadMs(OpenWindows open) {
    return layout.endOf(open.newest()) + MAX_AHEAD_MS;
  }

  /**
   * A session expires only when all its batches were made before this time. So whatever times its
   * sender made up, it cannot cause the refusal of another sender's recent batch.
   */
  private long horizonMs(long oldestOpen) {
    return layout.startOf(oldestOpen) - IDLE_MS;
  }

  /** Notes a new batch of a session, and returns what {@link #assignmentOf} will say of it. */
  public OpenWindows add(BatchHead batch, OpenWindows open) {
    if (batch.spans().records() > 0) {
      throw new IllegalArgumentException("spans are noted with their entry");
    }
    OpenWindows assignment = assignmentFor(batch, open);
    S session = sessionOf(batch);
    long bytesBefore = session.historyBytes();
    boolean bar = batch.retryInfo().leavesNumber();
    session.add(batch, bar ? Session.BAR : assignments.numberOf(assignment));
    histories.charge(session, bytesBefore);
    long madeMs = batch.retryInfo().madeMs();
    lasting.noteTime(session, madeMs, farAheadMs(open));
    session.noteTime(madeMs);
    if (!bar && !batch.retryInfo().comesFromSpool()) {
      tracker.add(session, batch, open, budgetBytes);
    }
    shortenHistoriesToFit();
    return assignment;
  }

  private OpenWindows assignmentFor(BatchHead batch, OpenWindows open) {
    if (batch.retryInfo().withdrawal()) {
      return OpenWindows.WITHDRAWN;
    }
    return batch.size() > 0 && open.redatesAny(batch, layout) ? open : OpenWindows.ALL;
  }

  private S sessionOf(BatchHead batch) {
    BatchId id = batch.id();
    S session = sessions.get(new Key(id));
    if (session == null) {
      session =
          tracker.create(
              accounts.sourceOf(batch.retryInfo().token(), id.source()),
              tombstones.floorOf(id.source(), id.session()),
              forgottenBelowMs(id));
      remember(id.session(), session);
    }
    return session;
  }

  /** To be called when something else has taken more of the budget. */
  public void shortenHistoriesToFit() {
    tracker.shrinkToFit(budgetBytes);
    histories.shortenToFit();
  }

  /** To be called at each seal that counts as the passing of a window's time. */
  public void age(long oldestOpen) {
    lasting.noteSeal();
    departed.noteSeal();
    retired.expire(horizonMs(oldestOpen), tombstones::forget);
    spools.expire(layout.startOf(oldestOpen) - SPOOLED_MS);
    for (Iterator<Map.Entry<Key, S>> all = sessions.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Key, S> named = all.next();
      Key key = named.getKey();
      S session = named.getValue();
      long idleSeals = session.age();
      boolean isIdle =
          idleSeals >= shrinkAfterSeals
              && (idleSeals >= spooledSeals || !session.mayHaveSpooled(key.session));
      // A timed session sends one batch at a time, so only its last can be in doubt.
      int keptWhenIdle = key.session.startsWith(BatchId.TIMED) ? 1 : 0;
      histories.keepLatest(session, isIdle ? keptWhenIdle : Session.REMEMBERED);
      if (isIdle && idleSeals >= expireAfterSeals && session.newestMs() < horizonMs(oldestOpen)) {
        bury(key, session);
        release(key, session);
        all.remove();
      }
    }
    assignments.compact(sessions.values());
    accounts.dropEmpty();
    accounts.checkChargedFor(sessions.size());
    histories.allowLonger();
  }

  private void bury(Key key, Session session) {
    int last = session.find(session.highest());
    OpenWindows assignment =
        last == Session.ABSENT ? null : assignments.get(session.assignmentAt(last));
    tombstones.add(key.source, key.session, session, assignment);
  }

  /**
   * The window assignments that sessions refer to, and what is left of the sessions that are gone.
   */
  public void writeCommonItemsTo(Checkpoint checkpoint) {
    assignments.writeTo(checkpoint);
    tombstones.writeTo(checkpoint);
    retired.writeTo(checkpoint, Checkpoint.Item.RETIRED_NAMES);
    spools.writeTo(checkpoint);
  }

  public void writeSessionsTo(Checkpoint checkpoint) {
    for (Account account : accounts.all()) {
      checkpoint.begin(Checkpoint.Item.ACCOUNT).text(account.token).unsigned(account.depth);
    }
    sessions.forEach(
        (key, session) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.SESSION);
          out.text(session.source.account.token).text(key.source).text(key.session);
          tracker.write(session, out);
        });
  }

  public void load(Checkpoint.Item item, ByteSource in) {
    switch (item) {
      case ASSIGNMENT -> assignments.load(in);
      case FORGOTTEN_SESSIONS -> tombstones.loadForgotten(in);
      case RETIRED_NAMES -> retired.load(in);
      case FORGOTTEN_SPOOLS -> spools.loadTimes(in);
      case SPOOL_NAMES -> spools.loadNames(in);
      case TOMBSTONE -> tombstones.load(in);
      case ACCOUNT -> accounts.accountOf(in.text()).depth = (int) in.unsigned();
      case SESSION -> {
        Account.Source source = accounts.sourceOf(in.text(), in.text());
        remember(in.text(), tracker.read(in, source));
      }
      default -> throw new IllegalArgumentException(item + " is not about sessions");
    }
  }

  public int size() {
    return sessions.size();
  }

  /** What all of this takes now, with one copy of its checkpoint. */
  public long heapBytes() {
    return accounts.sessionBytes()
        + histories.bytes()
        + assignments.bytes()
        + tombstones.bytes()
        + retired.bytes()
        + spools.bytes();
  }

  private void remember(String name, S session) {
    // With the source's own copy of its name, which all its sessions share.
    sessions.put(new Key(session.source.name, name), session);
    accounts.chargeSession(session.source, name, 1);
    tracker.count(session, 1);
    histories.charge(session, 0);
  }
}
