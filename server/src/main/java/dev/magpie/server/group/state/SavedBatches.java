package dev.magpie.server.group.state;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Accounts;
import dev.magpie.server.group.retry.Sessions;
import dev.magpie.server.group.senders.Senders;
import dev.magpie.server.group.senders.TrackedSession;
import dev.magpie.server.group.spans.SpanJudge;
import dev.magpie.server.group.spans.SpanMemory;
import dev.magpie.server.group.spans.SpanQuotas;
import dev.magpie.server.legacy.HeldSpans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a group remembers of the batches that it has saved, in three parts: {@link Sessions}
 * recognises retried batches, {@link SpanMemory} recognises retried spans, and {@link Senders}
 * knows how far each sender has come. They share one checkpoint, and with one copy of it they stay
 * within one budget of heap bytes. Not thread-safe.
 */
public final class SavedBatches {
  private final Layout layout;
  // A sender is live if it was heard in the open windows, or in so many before them.
  private final long liveWindows;
  private final Accounts accounts = new Accounts();
  private final SpanMemory spans;
  private final Senders senders;
  private final Sessions<TrackedSession> sessions;

  // One group keeps this for all. Like the fingerprints, it is needed to know a span again.
  private AttributeSchedule spanAttributes = AttributeSchedule.NONE;

  public SavedBatches(ClusterSettings settings, long budgetBytes) {
    layout = settings.layout();
    liveWindows = 1 + settings.graceMs() / layout.windowMs();
    Map<Sessions.Key, TrackedSession> table = new HashMap<>();
    spans = new SpanMemory(layout.windowMs(), settings.retentionMs(), budgetBytes);
    senders = new Senders(layout, table, spans::liveSources, this::freeForProgress);
    sessions =
        new Sessions<>(
            settings, budgetBytes, table, accounts, senders.tracker(), this::freeForHistories);
    setBudget(budgetBytes);
  }

  public Sessions<?> sessions() {
    return sessions;
  }

  public SpanJudge spans() {
    return new SpanJudge(layout, accounts, spans, sessions.lostBelowMs());
  }

  public Senders senders() {
    return senders;
  }

  public AttributeSchedule spanAttributes() {
    return spanAttributes;
  }

  public void setSpanAttributes(AttributeSchedule schedule) {
    spanAttributes = schedule;
  }

  /** If it is less than the sessions and exports take, new ones are refused until enough expire. */
  public void setBudget(long bytes) {
    sessions.setBudget(bytes);
    senders.roster().setBudget(sessions.budgetBytes());
  }

  /** Throws a {@link Refusal} unless a batch that is not known as saved can be added. */
  public void checkRoom(Batch batch, OpenWindows open) {
    if (Fingerprint.namesSpans(batch.id())) {
      spanQuotas().checkRoom(batch, layout.endOf(open.newest()));
    } else {
      sessions.checkRoom(batch, open, spans.bytes());
    }
  }

  private SpanQuotas spanQuotas() {
    return new SpanQuotas(sessions.quotas(spans.bytes()), accounts, spans.bytes());
  }

  /**
   * Notes a new batch of any kind, which lies in this entry of the log. Spans need no window
   * assignment.
   */
  public OpenWindows add(BatchHead batch, OpenWindows open, long entry) {
    if (!Fingerprint.namesSpans(batch.id())) {
      return sessions.add(batch, open);
    }
    Account account = accounts.accountOf(batch.retryInfo().token());
    spans.add(batch.id(), batch.spans(), entry, account, layout.endOf(open.newest()));
    // 0.5 also logged links between spans, even of a process that serves no requests.
    boolean isNews = batch.spans().size() == 0 && batch.spans().beginsWith(SpanIds.Use.NESTING);
    if (!isNews
        && !batch.spans().beginsWith(SpanIds.Use.DETAIL)
        && !HeldSpans.isRelease(batch.spans())) {
      senders.noteExport(open.newest() - 1);
      spans.noteLive(batch.id().source(), open.newest() - 1, account);
    }
    sessions.shortenHistoriesToFit();
    return OpenWindows.ALL;
  }

  /**
   * To be called at each seal that is not overdue, before its checkpoint.
   *
   * @param waited whether the seal has waited beyond its grace
   */
  public void age(long oldestOpen, boolean waited) {
    long liveFrom = oldestOpen - liveWindows;
    senders.age(oldestOpen - 1, liveFrom, waited);
    spans.age(layout.startOf(oldestOpen), liveFrom, accounts.sessionBytes());
    sessions.age(oldestOpen);
  }

  /**
   * All of this, as nodes of the format can read it, in at least one part. Each part fits an entry.
   * They must be loaded in order.
   */
  public List<byte[]> checkpoint() {
    Checkpoint checkpoint = new Checkpoint();
    sessions.writeCommonItemsTo(checkpoint);
    spans.writeTo(checkpoint);
    if (sessions.lostBelowMs() > 0) {
      checkpoint.begin(Checkpoint.Item.LOSS).unsigned(sessions.lostBelowMs());
    }
    if (!spanAttributes.equals(AttributeSchedule.NONE)) {
      spanAttributes.writeTo(checkpoint.begin(Checkpoint.Item.ATTRIBUTES));
    }
    senders.writeTo(checkpoint);
    sessions.writeSessionsTo(checkpoint);
    return checkpoint.finish();
  }

  public void load(byte[] part) {
    for (ByteSource in = new ByteSource(part); in.hasMore(); ) {
      Checkpoint.Item item = Checkpoint.nextIn(in);
      switch (item) {
        case ASSIGNMENT,
            FORGOTTEN_SESSIONS,
            RETIRED_NAMES,
            FORGOTTEN_SPOOLS,
            SPOOL_NAMES,
            TOMBSTONE,
            ACCOUNT,
            SESSION ->
            sessions.load(item, in);
        case UNTRACKED, SENDER, FORMAT_10_SENDER, STRANDED -> senders.load(item, in);
        case LOSS -> sessions.noteLoss(in.unsigned());
        case ATTRIBUTES -> spanAttributes = AttributeSchedule.readFrom(in);
        default -> spans.load(item, in, accounts::accountOf);
      }
    }
  }

  public SessionUsage usage() {
    Account.Source largest = accounts.sourceWithMostSessions();
    return new SessionUsage(
        sessions.size(),
        largest == null ? "" : largest.name,
        largest == null ? 0 : largest.sessions,
        Math.min(1, Math.max(spanQuotas().fullness(), sessions.quotas(spans.bytes()).fullness())),
        heapBytes(),
        sessions.budgetBytes());
  }

  /** What all of this takes now, with one copy of its checkpoint. The roster has its own share. */
  public long heapBytes() {
    return sessions.heapBytes() + senders.progressBytes() + spans.bytes() + spans.overheadBytes();
  }

  /** Histories keep their share even if the log came from a node with a larger budget. */
  private long freeForHistories() {
    return sessions.budgetBytes() - heapBytes() + sessions.quotas(spans.bytes()).excessBytes();
  }

  private long freeForProgress() {
    return sessions.quotas(spans.bytes()).freeOfBoth();
  }
}
