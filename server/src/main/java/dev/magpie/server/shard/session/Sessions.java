package dev.magpie.server.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.shard.entry.GroupEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognises retries in one group. Its size is bounded by refusing what does not fit, never by
 * forgetting early. Not thread-safe.
 */
public final class Sessions {
  static final int MAX_SESSIONS = 100_000;
  static final int MAX_REDATED_RUNS = 100_000;
  static final long IDLE_MS = 15 * 60_000;

  /** A timed session is kept until its latest time has passed, so that time must be near. */
  private static final long MAX_AHEAD_MS = 24 * 3_600_000;

  /** Comparable, so that names chosen to collide cost a tree's depth and no more. */
  private record Key(String source, String session) implements Comparable<Key> {
    Key(BatchId id) {
      this(id.source(), id.session());
    }

    boolean isTimed() {
      return session.startsWith(BatchId.TIMED);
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
  private final long forgetAfterSeals;
  private final Map<Key, Session> sessions = new HashMap<>();
  private final Fingerprints fingerprints;
  private final Quota places = new Quota(MAX_SESSIONS);
  private final Quota redatedRuns = new Quota(MAX_REDATED_RUNS);

  public Sessions(ClusterSettings settings) {
    layout = settings.layout();
    fingerprints = new Fingerprints(layout.windowMs());
    shrinkAfterSeals = IDLE_MS / layout.windowMs() + 2;
    forgetAfterSeals = shrinkAfterSeals + settings.retentionMs() / layout.windowMs() + 1;
  }

  /**
   * How the batch was dated when it was saved or withdrawn, or null if it is neither. A batch that
   * is named by its fingerprint needs no receipt, so its dating is not kept.
   *
   * @throws Refusal if it is too old to tell
   */
  public @Nullable OpenWindows datingOf(BatchId id) {
    byte[] fingerprint = Fingerprint.of(id);
    if (fingerprint != null) {
      return fingerprints.contains(fingerprint) ? OpenWindows.ALL : null;
    }
    Session session = sessions.get(new Key(id));
    if (session != null && session.hasForgotten(id.sequence())) {
      throw tooOld(id);
    }
    return session == null ? null : session.datingOf(id.sequence());
  }

  /** As {@link #datingOf}, but a withdrawn batch is not saved. */
  public boolean hasSaved(BatchId id) {
    OpenWindows dating = datingOf(id);
    return dating != null && !dating.equals(OpenWindows.WITHDRAWN);
  }

  private static Refusal tooOld(BatchId id) {
    return new Refusal(
        Refusal.TOO_OLD,
        "sequence",
        "sequence " + id.sequence() + " is too old to tell if it is saved");
  }

  /** Throws a {@link Refusal} unless a batch that is not known as saved can be added. */
  public void checkRoom(Batch batch, OpenWindows open) {
    if (Fingerprint.of(batch.id()) != null) {
      fingerprints.checkRoom();
      return;
    }
    Key key = new Key(batch.id());
    if (key.isTimed()) {
      checkTime(batch.id(), sessions.containsKey(key), open);
    }
    if (!sessions.containsKey(key) && !places.admits(key.source)) {
      throw Refusal.overloaded(
          "too many sessions, %s of them this source's; a sender should keep one for as long as it runs"
              .formatted(places.heldBy(key.source)));
    }
    if (!datingFor(batch, open).equals(OpenWindows.ALL) && !redatedRuns.admits(key.source)) {
      throw Refusal.overloaded("too many batches are dated outside the open windows");
    }
  }

  private void checkTime(BatchId id, boolean known, OpenWindows open) {
    if (!known && id.sequence() < horizonMs(open.oldest())) {
      throw tooOld(id);
    }
    if (id.sequence() > layout.endOf(open.newest()) + MAX_AHEAD_MS) {
      throw new Refusal(Refusal.TOO_OLD, "sequence", "sequence is a time more than a day ahead");
    }
  }

  /**
   * A timed session begins only at or above this, and is forgotten only when all that it saved is
   * too far below for a new beginning to take. It never falls, whatever any clock says.
   */
  private long horizonMs(long oldestOpen) {
    return layout.startOf(oldestOpen) - IDLE_MS;
  }

  /** Notes a new batch, and returns what {@link #datingOf} will say of it. */
  public OpenWindows add(BatchHead batch, OpenWindows open) {
    byte[] fingerprint = Fingerprint.of(batch.id());
    if (fingerprint != null) {
      fingerprints.add(fingerprint);
      return OpenWindows.ALL;
    }
    OpenWindows dating = datingFor(batch, open);
    Key key = new Key(batch.id());
    Session session = sessions.get(key);
    if (session == null) {
      session = new Session();
      remember(key, session);
    }
    int runsBefore = session.redatedRuns();
    session.add(batch.id().sequence(), batch.settledBelow(), dating);
    redatedRuns.take(key.source, session.redatedRuns() - runsBefore);
    return dating;
  }

  /** A piece without events is a withdrawal: it takes the name, so that no later try is saved. */
  private OpenWindows datingFor(BatchHead batch, OpenWindows open) {
    if (batch.size() == 0) {
      return OpenWindows.WITHDRAWN;
    }
    return open.redatesAny(batch, layout) ? open : OpenWindows.ALL;
  }

  /** To be called at each seal, before its checkpoint. */
  public void age(long oldestOpen) {
    fingerprints.age();
    for (Iterator<Map.Entry<Key, Session>> all = sessions.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Key, Session> named = all.next();
      Session session = named.getValue();
      long idleSeals = session.age();
      if (idleSeals >= shrinkAfterSeals) {
        redatedRuns.take(named.getKey().source, -session.redatedRuns());
        session.shrink();
      }
      if (idleSeals >= forgetAfterSeals
          && (!named.getKey().isTimed()
              || session.highest() + Session.REMEMBERED < horizonMs(oldestOpen))) {
        places.take(named.getKey().source, -1);
        all.remove();
      }
    }
  }

  /** The whole table, in at least one part. Each fits an entry, and can be loaded by itself. */
  public List<byte[]> checkpoint() {
    List<byte[]> parts = new ArrayList<>(fingerprints.checkpoint());
    ByteSink part = new ByteSink(1024);
    for (Map.Entry<Key, Session> session : sessions.entrySet()) {
      if (part.size() >= GroupEntry.FULL_BYTES) {
        parts.add(part.toBytes());
        part = new ByteSink(1024);
      }
      part.text(session.getKey().source()).text(session.getKey().session());
      session.getValue().writeTo(part);
    }
    parts.add(part.toBytes());
    return parts;
  }

  public void load(byte[] part) {
    if (Fingerprints.isPart(part)) {
      fingerprints.load(part);
      return;
    }
    for (ByteSource in = new ByteSource(part); in.hasMore(); ) {
      remember(new Key(in.text(), in.text()), Session.readFrom(in));
    }
  }

  public SessionUsage usage() {
    String largest = places.largestSource();
    return new SessionUsage(places.taken(), largest, places.heldBy(largest));
  }

  private void remember(Key key, Session session) {
    sessions.put(key, session);
    places.take(key.source, 1);
    redatedRuns.take(key.source, session.redatedRuns());
  }
}
