package dev.magpie.server.pipeline.shard.session;

import com.google.common.base.Utf8;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
 * sessions and exports are refused when their share is used up. A session that exists is never
 * refused for room; it remembers fewer batches instead.
 */
public final class Sessions {
  static final long IDLE_MS = 15 * 60_000;

  /** A session is kept until the time of its newest batch has passed, so that time must be near. */
  private static final long MAX_AHEAD_MS = 24 * 3_600_000;

  /** However long events are kept, idle sessions must at some time make room for new ones. */
  private static final long MAX_SHRUNK_MS = 24 * 3_600_000;

  /** With more, the datings could outnumber what a session's history can name. */
  private static final long MAX_BUDGET_BYTES =
      (long) Datings.BYTES_EACH * (Session.MAX_DATINGS - 8);

  // Sessions and exports each leave the other some room, and together leave some for histories.
  private static final double SHARE_OF_EACH = 0.7;
  private static final double SHARE_OF_BOTH = 0.8;

  // Dynamic thresholds: each may hold this multiple of what is free, and so always leaves some.
  private static final double SOURCE_PER_FREE = 1.0 / 3;
  private static final double EXPORTER_PER_FREE = 2;
  private static final double TOKEN_PER_FREE = 4;

  // Parts of the room for spans: what any source may hold, what is kept for such sources alone,
  // and from how far above that reserve the shares of the others shrink faster.
  private static final double LEAST_SHARE = 1.0 / 2048;
  private static final double RESERVE = 128 * LEAST_SHARE;
  private static final double LITTLE_FREE = 1.0 / 8;

  private static final long UNCOUNTED = -1;

  // Objects with compressed pointers. A map's entry is the larger kind that colliding names get.
  private static final int MAP_ENTRY_BYTES = 56 + 11;
  private static final int STRING_BYTES = 24 + 16 + 7;
  private static final int SOURCE_BYTES = MAP_ENTRY_BYTES + 40;

  /** The map's entry, the key, the session, its shortest history, and its checkpoint's numbers. */
  private static final int SESSION_BYTES =
      MAP_ENTRY_BYTES + 24 + 72 + 16 + Session.BASE_DEPTH * Session.BATCH_BYTES + 32;

  /** Comparable, so that names chosen to collide cost a tree's depth and no more. */
  private record Key(String source, String session) implements Comparable<Key> {
    Key(BatchId id) {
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
  // A sender is live if it was heard in the open windows, or in so many before them.
  private final long liveWindows;
  private final Map<Key, Session> sessions = new HashMap<>();
  private final Map<String, Account> accounts = new TreeMap<>();
  private final Datings datings = new Datings();
  private final LiveSessions live;
  private final StrandedSenders stranded = new StrandedSenders();
  private final Tombstones tombstones;
  private final SpanMemory spanMemory;
  private long budgetBytes;
  // The sums over all accounts.
  private long sessionBytes;
  private long historyBytes;
  // Those whose time is far ahead. They are counted when first needed after a seal.
  private long lastingSessions = UNCOUNTED;

  // Batches that were made before this time may have been saved in entries that are lost.
  private long lostBelowMs;

  // One group keeps this for all. Like the fingerprints, it is needed to know a span again.
  private AttributeSchedule spanAttributes = AttributeSchedule.NONE;

  public Sessions(ClusterSettings settings, long budgetBytes) {
    this.layout = settings.layout();
    setBudget(budgetBytes);
    live = new LiveSessions(layout, sessions.values(), datings);
    spanMemory = new SpanMemory(layout.windowMs(), budgetBytes);
    tombstones = new Tombstones(budgetBytes);
    liveWindows = 1 + settings.graceMs() / layout.windowMs();
    shrinkAfterSeals = IDLE_MS / layout.windowMs() + 2;
    long shrunkMs = Math.min(settings.retentionMs(), MAX_SHRUNK_MS);
    expireAfterSeals = shrinkAfterSeals + shrunkMs / layout.windowMs() + 1;
  }

  /** If it is less than the sessions and exports take, new ones are refused until enough expire. */
  public void setBudget(long bytes) {
    budgetBytes = Math.min(bytes, MAX_BUDGET_BYTES);
  }

  /**
   * How the batch was dated when it was saved or withdrawn, or null if it is neither. For a batch
   * of spans, see {@link #newSpansOf}.
   *
   * @throws Refusal if it is too old to tell, or if its number was used for other events
   */
  public @Nullable OpenWindows datingOf(BatchId id, BatchLabel label) {
    Session session = sessions.get(new Key(id));
    if (session == null) {
      // A tombstone keeps no digest, so it can only vouch for a try that may differ.
      OpenWindows last = label.mayDiffer() ? tombstones.datingOf(id) : null;
      if (last != null) {
        return last;
      }
      checkNotForgotten(
          id,
          label,
          tombstones.floorOf(id.source(), id.session()),
          tombstones.forgottenBelowMs(id.source()));
      return null;
    }
    int place = session.find(id.sequence());
    if (place == Session.ABSENT) {
      checkNotForgotten(id, label, session.floor(), session.knownFromMs());
      return null;
    }
    if (session.digestAt(place) != label.digest() && !label.mayDiffer()) {
      throw new Refusal(
          Refusal.TOO_OLD,
          "sequence",
          "sequence %s of this session was used for other events; begin a new session at each start"
              .formatted(id.sequence()),
          Reason.SEQUENCE_REUSED);
    }
    return datings.get(session.datingAt(place));
  }

  /** A session that repeats a known batch, with the same events, is not silent. */
  public void noteRetry(BatchHead batch) {
    Session session = sessions.get(new Key(batch.id()));
    if (session == null) {
      return;
    }
    int place = session.find(batch.id().sequence());
    if (place != Session.ABSENT && session.digestAt(place) == batch.label().digest()) {
      session.noteRetry();
    }
  }

  /** From now on a batch from before this time is too old to tell, unless it is known as saved. */
  public void noteLoss(long belowMs) {
    lostBelowMs = Math.max(lostBelowMs, belowMs);
  }

  public AttributeSchedule spanAttributes() {
    return spanAttributes;
  }

  public void setSpanAttributes(AttributeSchedule schedule) {
    spanAttributes = schedule;
  }

  /** As {@link #datingOf}, but a withdrawn batch is not saved. */
  public boolean hasSaved(BatchId id, BatchLabel label) {
    OpenWindows dating = datingOf(id, label);
    return dating != null && !dating.equals(OpenWindows.WITHDRAWN);
  }

  /** Tells the search which entries of the log it must scan. */
  public void direct(SpanSearch search) {
    spanMemory.direct(search);
  }

  /** The first entry that such a search may need, or the greatest long. */
  public long firstEntryOfSpans() {
    return spanMemory.firstEntry();
  }

  /** Whether all spans of a complete search are known as saved. */
  public boolean hasSaved(SpanSearch search) {
    return spanMemory.hasSaved(search);
  }

  /** Each span is saved already, or new, or left out for good. Changes nothing. */
  public NewSpans newSpansOf(Batch batch, SpanSearch search, OpenWindows open) {
    long presentMs = layout.endOf(open.newest());
    return spanMemory.judge(
        batch,
        search,
        accountOrEmpty(batch.label().token()),
        presentMs,
        lostBelowMs,
        presentMs + MAX_AHEAD_MS);
  }

  /** For the arbiter of the batch's source. Changes nothing. */
  public Arbitration arbitrate(Batch batch, OpenWindows open) {
    long presentMs = layout.endOf(open.newest());
    Account account = accountOrEmpty(batch.label().token());
    return spanMemory.arbitrate(batch, account, presentMs, lostBelowMs, presentMs + MAX_AHEAD_MS);
  }

  private void checkNotForgotten(BatchId id, BatchLabel label, long floor, long knownFromMs) {
    if (id.sequence() < floor) {
      throw tooOld(id, "sequence");
    }
    if (label.isTimeless() && !label.withdrawal()) {
      // It has no event that could count twice.
      return;
    }
    if (id.isStamped() && !label.stamped()) {
      throw new Refusal(
          Refusal.TOO_OLD,
          Batch.STAMP,
          "sequence %s of a stamped session needs its stamp, to tell if it is saved"
              .formatted(id.sequence()),
          Reason.TOO_OLD);
    }
    if (Math.max(0, label.madeMs() - label.spreadMs()) < Math.max(knownFromMs, lostBelowMs)) {
      throw tooOld(id, fieldWithTime(id, label));
    }
  }

  private static Refusal tooOld(BatchId id, String field) {
    String detail = "sequence " + id.sequence() + " is too old to tell if it is saved";
    return new Refusal(Refusal.TOO_OLD, field, detail, Reason.TOO_OLD);
  }

  private static String fieldWithTime(BatchId id, BatchLabel label) {
    return id.isTimed() ? "sequence" : label.stamped() ? Batch.STAMP : "events";
  }

  /** Throws a {@link Refusal} unless a batch that is not known as saved can be added. */
  public void checkRoom(Batch batch, OpenWindows open) {
    BatchId id = batch.id();
    BatchLabel label = batch.label();
    if (Fingerprint.namesSpans(id)) {
      checkRoomForSpans(batch, open);
      return;
    }
    Session session = sessions.get(new Key(id));
    // A withdrawal saves nothing, and is how the sender of an untimely batch learns that it is safe
    // to send the events again.
    if (isFarAhead(label.madeMs(), open)) {
      if (label.withdrawal() && !mayLast(session, batch, open)) {
        throw Refusal.overloaded("too many sessions are dated far ahead")
            .because(Reason.SESSIONS_FULL);
      }
      if (!label.withdrawal() && (label.stamped() || !mayLast(session, batch, open))) {
        throw tooFarAhead(id, label);
      }
    }
    if (session == null) {
      if (id.isTimed() && !label.withdrawal() && id.sequence() < horizonMs(open.oldest())) {
        throw tooOld(id, "sequence");
      }
      checkRoomForSession(id.source(), label.token(), batch.limits());
    }
  }

  private static Refusal tooFarAhead(BatchId id, BatchLabel label) {
    String field = fieldWithTime(id, label);
    String detail = "the time in " + field + " is too far ahead for a retry to be recognised";
    return new Refusal(Refusal.TOO_OLD, field, detail);
  }

  /** Whether the session can be kept for good. Such sessions get a few percent of the budget. */
  private boolean mayLast(@Nullable Session session, Batch batch, OpenWindows open) {
    if (lastingSessions == UNCOUNTED) {
      lastingSessions = 0;
      for (Account account : accounts.values()) {
        account.lastingSessions = 0;
        account.sources.values().forEach(source -> source.lastingSessions = 0);
      }
      sessions.values().stream()
          .filter(each -> isFarAhead(each.newestMs(), open))
          .forEach(this::countAsLasting);
    }
    Account account =
        session == null ? accountOrEmpty(batch.label().token()) : session.source.account;
    Account.Source source = account.sources.get(batch.id().source());
    return new ScarceRoom(budgetBytes / 64 / SESSION_BYTES, lastingSessions)
            .admits(batch, 1, account.lastingSessions, source == null ? 0 : source.lastingSessions)
        || (session != null && isFarAhead(session.newestMs(), open));
  }

  private void countAsLasting(Session session) {
    lastingSessions++;
    session.source.lastingSessions++;
    session.source.account.lastingSessions++;
  }

  private Account accountOrEmpty(String token) {
    return accounts.getOrDefault(token, new Account(token));
  }

  private void checkRoomForSession(String sourceName, String token, TokenLimits limits) {
    Account account = accountOrEmpty(token);
    Account.Source source = account.sources.get(sourceName);
    if (account.sessions >= limits.sessions()) {
      throw overTokenLimit(token, "its limit of " + limits.sessions() + " sessions");
    }
    if (source == null && account.sources.size() >= limits.sources()) {
      throw overTokenLimit(token, "its limit of " + limits.sources() + " sources");
    }
    long free = freeFor(sessionBytes);
    checkShare(token, free, "sessions", Reason.SESSIONS_FULL);
    if (source != null && source.bytes >= SOURCE_PER_FREE * free) {
      throw Refusal.overloaded(
              "too many sessions, %s of them this source's; a sender should keep one for as long as it runs"
                  .formatted(source.sessions))
          .because(Reason.SOURCE_LIMIT);
    }
  }

  /**
   * Nothing is forgotten to make room, so heavy sources that come in turn must leave some to light
   * ones. A share that is a fixed multiple of what is free would leave them a third at each turn.
   * So when little is free, that multiple shrinks with it, and is 0 where the reserve begins.
   */
  private void checkRoomForSpans(Batch batch, OpenWindows open) {
    String token = batch.label().token();
    checkShare(token, freeFor(spanMemory.bytes()), "spans", Reason.EXPORTS_FULL);
    Account account = accountOrEmpty(token);
    Account.Exporter exporter = account.exporters.get(ForgottenTimes.hashOf(batch.id().source()));
    double room = SHARE_OF_EACH * budgetBytes;
    // However small the room is, an empty one takes any batch.
    double added =
        Math.min(
            (double) SpanMemory.bytesToAdd(batch.id(), batch.spans(), layout.endOf(open.newest())),
            LITTLE_FREE * room);
    if ((exporter == null ? 0 : exporter.bytes) + added > shareOfExporter(account)) {
      throw Refusal.overloaded(
              "this source's spans have filled its share of a group's memory until old ones expire")
          .because(Reason.SOURCE_LIMIT);
    }
  }

  private double shareOfExporter(Account account) {
    double room = SHARE_OF_EACH * budgetBytes;
    double free = freeForSpansOf(account);
    double spare = Math.max(0, free - RESERVE * room);
    double share = EXPORTER_PER_FREE * free * Math.min(1, spare / (LITTLE_FREE * room));
    return Math.max(share, LEAST_SHARE * room);
  }

  /**
   * A source's share is measured by what its token can still take, so it leaves some of that too.
   */
  private double freeForSpansOf(Account account) {
    long free = freeFor(spanMemory.bytes());
    return account.token.equals(BatchLabel.NO_TOKEN)
        ? free
        : (TOKEN_PER_FREE * free - account.sessionBytes - account.exportBytes)
            / (TOKEN_PER_FREE + 1);
  }

  /**
   * What a token's spans, or those of its largest source, hold of about the most they could get.
   */
  private double fullnessOfSpans(Account account) {
    long largest = account.exporters.values().stream().mapToLong(one -> one.bytes).max().orElse(0);
    if (largest == 0) {
      return 0;
    }
    double free = Math.max(0, freeForSpansOf(account));
    double mostOfSource = (largest + free) * EXPORTER_PER_FREE / (EXPORTER_PER_FREE + 1);
    // Near the reserve its share is less than that.
    mostOfSource = Math.min(mostOfSource, shareOfExporter(account));
    return Math.max(largest / mostOfSource, account.exportBytes / (account.exportBytes + free));
  }

  private void checkShare(String token, long free, String what, Reason whenFull) {
    if (free <= 0) {
      throw Refusal.overloaded(
              "too many %s: the group's memory for them is full until old ones expire"
                  .formatted(what))
          .because(whenFull);
    }
    Account account = accounts.get(token);
    if (account != null
        && !token.equals(BatchLabel.NO_TOKEN)
        && account.sessionBytes + account.exportBytes >= TOKEN_PER_FREE * free) {
      throw overTokenLimit(token, "its share of the memory for " + what);
    }
  }

  private static Refusal overTokenLimit(String token, String limit) {
    return Refusal.overloaded("token '" + token + "' has reached " + limit + " in one group")
        .because(Reason.TOKEN_LIMIT);
  }

  /** The room that is left for sessions or for exports, given what that kind takes now. */
  private long freeFor(long takenBytes) {
    return (long)
        Math.min(
            SHARE_OF_EACH * budgetBytes - takenBytes,
            SHARE_OF_BOTH * budgetBytes - sessionBytes - spanMemory.bytes());
  }

  private boolean isFarAhead(long timeMs, OpenWindows open) {
    return timeMs > layout.endOf(open.newest()) + MAX_AHEAD_MS;
  }

  /**
   * A session expires only when all its batches were made before this time. So whatever times its
   * sender made up, it cannot cause the refusal of another sender's recent batch.
   */
  private long horizonMs(long oldestOpen) {
    return layout.startOf(oldestOpen) - IDLE_MS;
  }

  /** Notes a new batch of any kind, which lies in this entry of the log. Spans need no dating. */
  public OpenWindows add(BatchHead batch, OpenWindows open, long entry) {
    if (!Fingerprint.namesSpans(batch.id())) {
      return add(batch, open);
    }
    Account account = accountOf(batch.label().token());
    spanMemory.add(
        batch.id(), batch.spans(), entry, account, layout.endOf(open.newest()), spareBytes());
    live.noteUntracked(open.newest() - 1);
    spanMemory.noteLive(batch.id().source(), open.newest() - 1, account);
    fitIntoBudget();
    return OpenWindows.ALL;
  }

  /** Notes a new batch of a session, and returns what {@link #datingOf} will say of it. */
  public OpenWindows add(BatchHead batch, OpenWindows open) {
    if (batch.spans().records() > 0) {
      throw new IllegalArgumentException("spans are noted with their entry");
    }
    OpenWindows dating = datingFor(batch, open);
    Session session = sessionOf(batch);
    long bytesBefore = session.historyBytes();
    session.add(batch, datings.numberOf(dating));
    chargeHistory(session, bytesBefore);
    long madeMs = batch.label().madeMs();
    if (lastingSessions != UNCOUNTED
        && isFarAhead(madeMs, open)
        && !isFarAhead(session.newestMs(), open)) {
      countAsLasting(session);
    }
    session.noteTime(madeMs);
    live.add(session, batch, open.newest() - 1, dating.equals(open), budgetBytes);
    if (!stranded.isEmpty() && batch.label().watermarkMs() >= layout.startOf(open.oldest())) {
      stranded.noteCaughtUp(batch.id().source());
    }
    fitIntoBudget();
    return dating;
  }

  private OpenWindows datingFor(BatchHead batch, OpenWindows open) {
    if (batch.label().withdrawal()) {
      return OpenWindows.WITHDRAWN;
    }
    return batch.size() > 0 && open.redatesAny(batch, layout) ? open : OpenWindows.ALL;
  }

  private Session sessionOf(BatchHead batch) {
    BatchId id = batch.id();
    Session session = sessions.get(new Key(id));
    if (session == null) {
      session =
          new Session(
              sourceOf(batch.label().token(), id.source()),
              tombstones.floorOf(id.source(), id.session()),
              tombstones.forgottenBelowMs(id.source()));
      remember(id.session(), session);
    }
    return session;
  }

  private void fitIntoBudget() {
    shortenHistoriesToFit();
    if (spanMemory.markIndexBytes() > 0) {
      spanMemory.shrinkMarkIndexTo(spareBytes());
    }
  }

  /** What is left for the index of marks. */
  private long spareBytes() {
    return budgetBytes - heapBytes() + spanMemory.markIndexBytes();
  }

  /** The token that holds the most history gives way, and its longest histories first. */
  private void shortenHistoriesToFit() {
    while (freeForHistories() < 0) {
      Account largest =
          accounts.values().stream()
              .filter(account -> account.depth > 1)
              .max(
                  Comparator.<Account>comparingLong(account -> account.historyBytes)
                      .thenComparingInt(account -> account.sessions))
              .orElse(null);
      if (largest == null) {
        return;
      }
      largest.depth /= 2;
      sessions.values().forEach(session -> keepLatest(session, session.source.account.depth));
      datings.compact(sessions.values());
    }
  }

  /** Histories keep their share even if the log came from a node with a larger budget. */
  private long freeForHistories() {
    long excess = sessionBytes + spanMemory.bytes() - (long) (SHARE_OF_BOTH * budgetBytes);
    return spareBytes() + Math.max(0, excess) + live.excessBytes(budgetBytes);
  }

  private void keepLatest(Session session, int batches) {
    long bytesBefore = session.historyBytes();
    session.keepLatest(batches);
    chargeHistory(session, bytesBefore);
  }

  private void chargeHistory(Session session, long bytesBefore) {
    long more = session.historyBytes() - bytesBefore;
    session.source.account.historyBytes += more;
    historyBytes += more;
  }

  public StrandedSenders stranded() {
    return stranded;
  }

  public boolean hasLiveSenders() {
    return !live.isEmpty();
  }

  /** What the live senders still owe to an open window. */
  public Awaited awaited(long window) {
    return live.awaited(window);
  }

  /** Whether the batch's session is live, and its watermarks show what it still owes. */
  public boolean sendsWatermarks(BatchId id) {
    Session session = sessions.get(new Key(id));
    return session != null && session.progress != null && session.progress.sendsWatermarks();
  }

  /** Whether the batch has come, or can come no more. Unlike a retry's check, it never refuses. */
  public boolean hasTaken(BatchId id) {
    Session session = sessions.get(new Key(id));
    return session != null
        && (id.sequence() < session.floor() || session.find(id.sequence()) != Session.ABSENT);
  }

  /** Whether the batch's session was on time until the last seal that was. */
  public boolean wasPunctual(BatchId id) {
    Session session = sessions.get(new Key(id));
    return session != null && session.progress != null && session.progress.wasPunctual();
  }

  /**
   * The live sessions that are not done with the window, and the live exporters, which never are.
   */
  public List<Laggard> laggardsAt(long window) {
    List<Laggard> laggards = live.laggardsAt(window);
    spanMemory.liveSources().forEach(source -> laggards.add(Laggard.untracked(source)));
    return laggards;
  }

  /**
   * Like {@link #age}, for a seal that has waited beyond its grace. Even a late sender's events
   * found their window open meanwhile, so neither this seal nor the next makes anyone punctual.
   */
  public void ageAfterWaiting(long oldestOpen) {
    live.doubtAll();
    age(oldestOpen);
    live.doubtAll();
  }

  /**
   * Those that have neither finished this window nor been heard since are no longer punctual. It
   * gets no entry, so a new owner may wait for them once more.
   */
  public void giveUpOnSilent(long window) {
    live.giveUpOnSilent(window);
  }

  /** To be called at each seal that is on time, before its checkpoint. */
  public void age(long oldestOpen) {
    long liveFrom = oldestOpen - liveWindows;
    live.noteSeal(oldestOpen - 1, liveFrom);
    spanMemory.age(layout.startOf(oldestOpen), liveFrom);
    lastingSessions = UNCOUNTED;
    for (Iterator<Map.Entry<Key, Session>> all = sessions.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Key, Session> named = all.next();
      Key key = named.getKey();
      Session session = named.getValue();
      long idleSeals = session.age();
      // A timed session sends one batch at a time, so only its last can be in doubt.
      int keptWhenIdle = key.session.startsWith(BatchId.TIMED) ? 1 : 0;
      keepLatest(session, idleSeals >= shrinkAfterSeals ? keptWhenIdle : Session.REMEMBERED);
      if (idleSeals >= expireAfterSeals && session.newestMs() < horizonMs(oldestOpen)) {
        int last = session.find(session.highest());
        OpenWindows dating = last == Session.ABSENT ? null : datings.get(session.datingAt(last));
        tombstones.add(key.source, key.session, session, dating);
        chargeSession(session.source, key.session, -1);
        live.count(session, -1);
        all.remove();
      }
    }
    datings.compact(sessions.values());
    accounts.values().removeIf(Account::isEmpty);
    for (Account account : accounts.values()) {
      if (account.historyBytes < freeForHistories()) {
        account.depth = Math.min(Session.REMEMBERED, 2 * account.depth);
      }
    }
  }

  /** The whole table, in at least one part. Each fits an entry. They must be loaded in order. */
  public List<byte[]> checkpoint() {
    Checkpoint checkpoint = new Checkpoint();
    datings.writeTo(checkpoint);
    tombstones.writeTo(checkpoint);
    spanMemory.writeTo(checkpoint);
    if (lostBelowMs > 0) {
      checkpoint.begin(Checkpoint.Item.LOSS).unsigned(lostBelowMs);
    }
    if (!spanAttributes.equals(AttributeSchedule.NONE)) {
      spanAttributes.writeTo(checkpoint.begin(Checkpoint.Item.ATTRIBUTES));
    }
    live.writeTo(checkpoint);
    stranded.writeTo(checkpoint);
    for (Account account : accounts.values()) {
      checkpoint.begin(Checkpoint.Item.ACCOUNT).text(account.token).unsigned(account.depth);
    }
    sessions.forEach(
        (key, session) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.SESSION);
          out.text(session.source.account.token).text(key.source).text(key.session);
          session.writeTo(out);
        });
    return checkpoint.finish();
  }

  public void load(byte[] part) {
    for (ByteSource in = new ByteSource(part); in.hasMore(); ) {
      Checkpoint.Item item = Checkpoint.nextIn(in);
      switch (item) {
        case DATING -> datings.load(in);
        case FORGOTTEN_SESSIONS -> tombstones.loadForgotten(in);
        case LOSS -> noteLoss(in.unsigned());
        case ATTRIBUTES -> spanAttributes = AttributeSchedule.readFrom(in);
        case UNTRACKED -> live.noteUntracked(in.signed());
        case STRANDED -> stranded.load(in);
        case TOMBSTONE -> tombstones.load(in);
        case ACCOUNT -> accountOf(in.text()).depth = (int) in.unsigned();
        case SESSION -> {
          Account.Source source = sourceOf(in.text(), in.text());
          remember(in.text(), Session.readFrom(in, source));
        }
        default -> spanMemory.load(item, in, this::accountOf);
      }
    }
  }

  public SessionUsage usage() {
    Account.Source largest =
        accounts.values().stream()
            .flatMap(account -> account.sources.values().stream())
            .max(Comparator.comparingInt(source -> source.sessions))
            .orElse(null);
    long free = freeFor(Math.max(sessionBytes, spanMemory.bytes()));
    double ofSpans = accounts.values().stream().mapToDouble(this::fullnessOfSpans).max().orElse(0);
    return new SessionUsage(
        sessions.size(),
        largest == null ? "" : largest.name,
        largest == null ? 0 : largest.sessions,
        Math.min(1, Math.max(ofSpans, 1 - free / Math.floor(SHARE_OF_EACH * budgetBytes))),
        heapBytes(),
        budgetBytes);
  }

  /** What all of this takes now, with one copy of its checkpoint. */
  public long heapBytes() {
    return sessionBytes
        + historyBytes
        + live.bytes()
        + datings.bytes()
        + tombstones.bytes()
        + spanMemory.bytes()
        + spanMemory.markIndexBytes()
        + spanMemory.overheadBytes();
  }

  private Account accountOf(String token) {
    return accounts.computeIfAbsent(token, Account::new);
  }

  private Account.Source sourceOf(String token, String name) {
    Account account = accountOf(token);
    return account.sources.computeIfAbsent(name, first -> new Account.Source(account, name));
  }

  private void remember(String name, Session session) {
    // With the source's own copy of its name, which all its sessions share.
    sessions.put(new Key(session.source.name, name), session);
    chargeSession(session.source, name, 1);
    live.count(session, 1);
    chargeHistory(session, 0);
  }

  /** Charges for one session more, or with -1 for one fewer. */
  private void chargeSession(Account.Source source, String name, int change) {
    Account account = source.account;
    long bytes = SESSION_BYTES + heapBytesOf(name);
    bytes += account.token.length() + Utf8.encodedLength(source.name) + Utf8.encodedLength(name);
    if (source.sessions == 0 || source.sessions + change == 0) {
      bytes += SOURCE_BYTES + heapBytesOf(source.name);
    }
    source.sessions += change;
    source.bytes += change * bytes;
    account.sessions += change;
    account.sessionBytes += change * bytes;
    sessionBytes += change * bytes;
    if (source.sessions == 0) {
      account.sources.remove(source.name);
    }
  }

  /** One letter beyond Latin-1 makes a string take two bytes for each. */
  private static long heapBytesOf(String name) {
    return STRING_BYTES + name.length() * (Utf8.encodedLength(name) == name.length() ? 1L : 2L);
  }
}
