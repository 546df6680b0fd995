package dev.magpie.server.ingest.credit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.magpie.protocol.BatchId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's credit on this node: how much there is, who holds it, and who is next. It is guarded
 * by the lock of the {@link Credits}, except where it says.
 */
final class GroupQueue implements GroupLoad {
  /** However slow the group, it gets this much: the delay may not be the load's fault. */
  static final long LEAST_LIMIT_BYTES = 512 << 10;

  /** A slower answer shows that the group has been given too much. */
  static final long SLOW_MS = 500;

  /** Refused senders try again sooner. After a longer gap, an old refusal shows no stall. */
  private static final long RETRY_GAP_MS = 3000;

  private static final long NOTHING_OWED = Long.MAX_VALUE;

  private static final Comparator<Credit> OLDEST_FIRST =
      Comparator.<Credit>comparingLong(credit -> credit.window)
          .thenComparingLong(credit -> credit.order);

  private static final Comparator<Source> NEXT_FIRST =
      Comparator.<Source>comparingLong(source -> source.waiting.first().window)
          .thenComparingLong(source -> source.heldBytes)
          .thenComparingLong(source -> source.waiting.first().order);

  /** It exists only while it holds credit or waits for some, and so does a token. */
  private static final class Source {
    final NavigableSet<Credit> waiting = new TreeSet<>(OLDEST_FIRST);
    // Those of them that name their very batch.
    final Map<BatchId, Credit> byBatch = new HashMap<>();
    long heldBytes;
  }

  private static final class Token {
    final Map<String, Source> sources = new LinkedHashMap<>();
    // Those that wait. A source is taken out before anything changes by which it is sorted.
    final NavigableSet<Source> line = new TreeSet<>(NEXT_FIRST);
    long heldBytes;
  }

  /** The first group of the sources' rows. It stands for all, since a batch needs them all. */
  final int group;

  final Waits waits = new Waits();

  private final long mostLimitBytes;
  private final Map<String, Token> tokens = new LinkedHashMap<>();
  // Who holds how much matters only while some request waits. So credit that was granted at once is
  // counted for its token and source only then. Invariant: it is empty while any request waits.
  private final List<Credit> uncounted = new ArrayList<>();
  private final LongSupplier clockMs;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicInteger unanswered = new AtomicInteger();
  private int shares = 1;
  private long limitBytes;
  private long limitCutMs = Long.MIN_VALUE;
  private long heldBytes;
  private long countedBytes;
  // The most of those since the queue was last idle.
  private long peakBytes;
  private volatile long owedSinceMs = NOTHING_OWED;
  private volatile long answeredMs = Long.MIN_VALUE / 2;

  GroupQueue(int group, long mostLimitBytes, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.group = group;
    this.mostLimitBytes = mostLimitBytes;
    this.limitBytes = mostLimitBytes;
  }

  /** Needs no lock. */
  int waiting() {
    return waiting.get();
  }

  @Override
  public boolean isCongested() {
    return waiting() > 0;
  }

  @Override
  public boolean hasStalled() {
    return hasStalled(clockMs.getAsLong(), SLOW_MS);
  }

  /** Whether the group has owed an answer for so long, and given none. Needs no lock. */
  boolean hasStalled(long nowMs, long forMs) {
    return owedSinceMs < nowMs - forMs;
  }

  /** Needs no lock. */
  boolean owesAnswers() {
    return unanswered.get() > 0;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** An earlier try of the same batch that is still waiting, if there is one. */
  @Nullable Credit earlierTryOf(Claim claim) {
    Token token = claim.hasSequence() && waiting() > 0 ? tokens.get(claim.token()) : null;
    Source source = token == null ? null : token.sources.get(claim.source());
    return source == null ? null : source.byBatch.get(claim.id());
  }

  /** For a request that is about to be granted without waiting. */
  void admitUncounted(Credit credit) {
    checkState(waiting() == 0, "a request has passed the line");
    credit.uncountedIndex = uncounted.size();
    uncounted.add(credit);
  }

  private void forgetUncounted(Credit credit) {
    Credit last = uncounted.remove(uncounted.size() - 1);
    if (credit.uncountedIndex < uncounted.size()) {
      last.uncountedIndex = credit.uncountedIndex;
      uncounted.set(last.uncountedIndex, last);
    }
    credit.uncountedIndex = -1;
  }

  void enqueue(Credit credit) {
    for (Credit granted : uncounted) {
      granted.uncountedIndex = -1;
      update(granted, false, granted.bytes);
    }
    uncounted.clear();
    update(credit, true, 0);
  }

  void dequeue(Credit credit) {
    update(credit, false, 0);
  }

  /** Whether {@link #next} would give any request that is put in line now. */
  boolean grantsAtOnce() {
    // Its source cannot hold more than all do.
    return waiting() == 0 && heldBytes < limitBytes / 2;
  }

  /** The request that may have credit now, if there is one. */
  @Nullable Credit next() {
    if (waiting() == 0 || countedBytes >= limitBytes) {
      return null;
    }
    Credit next = null;
    long leastHeld = Long.MAX_VALUE;
    for (Token token : tokens.values()) {
      Credit its = token.heldBytes <= leastHeld ? nextOf(token) : null;
      if (its != null && (next == null || token.heldBytes < leastHeld || its.order < next.order)) {
        next = its;
        leastHeld = token.heldBytes;
      }
    }
    return next;
  }

  /** It passes over few sources, since each of those holds half of the limit. */
  private @Nullable Credit nextOf(Token token) {
    for (Source source : token.line) {
      if (source.heldBytes < limitBytes / 2) {
        return source.waiting.first();
      }
    }
    return null;
  }

  /** Sets how much a request holds, and takes it out of the line if it was there. */
  void hold(Credit credit, long bytes) {
    // A request may be larger than the whole limit, and must still leave room for others.
    long counted = Math.min(bytes, limitBytes / 4);
    countedBytes += counted - credit.countedBytes;
    peakBytes = Math.max(peakBytes, countedBytes);
    heldBytes += bytes - credit.bytes;
    if (credit.uncountedIndex < 0) {
      update(credit, false, bytes - credit.bytes);
    } else if (bytes == 0) {
      forgetUncounted(credit);
    }
    credit.countedBytes = counted;
    credit.bytes = bytes;
    checkState(0 <= countedBytes && countedBytes <= heldBytes, "credit was given back twice");
  }

  private void update(Credit credit, boolean inLine, long moreBytes) {
    Token token = tokens.computeIfAbsent(credit.claim.token(), first -> new Token());
    Source source = token.sources.computeIfAbsent(credit.claim.source(), first -> new Source());
    if (!source.waiting.isEmpty()) {
      token.line.remove(source);
    }
    if (inLine ? source.waiting.add(credit) : source.waiting.remove(credit)) {
      waiting.addAndGet(inLine ? 1 : -1);
      if (inLine) {
        waits.add(credit);
      } else {
        waits.remove(credit);
      }
      if (credit.claim.hasSequence()) {
        source.byBatch.compute(credit.claim.id(), (id, earlier) -> inLine ? credit : null);
      }
    }
    source.heldBytes += moreBytes;
    token.heldBytes += moreBytes;
    if (!source.waiting.isEmpty()) {
      token.line.add(source);
    } else if (source.heldBytes == 0) {
      token.sources.remove(credit.claim.source());
      if (token.sources.isEmpty()) {
        tokens.remove(credit.claim.token());
      }
    }
  }

  /** A parsed request is on its way to the group. */
  void noteSent(long nowMs) {
    boolean wasIdle = unanswered.getAndIncrement() == 0 && nowMs - answeredMs > RETRY_GAP_MS;
    if (wasIdle || owedSinceMs == NOTHING_OWED) {
      owedSinceMs = nowMs;
    }
  }

  /**
   * @param byGroup false if the request has failed because the group could not be reached
   */
  void noteAnswer(boolean byGroup, long nowMs) {
    answeredMs = nowMs;
    int left = unanswered.decrementAndGet();
    if (byGroup) {
      owedSinceMs = left == 0 ? NOTHING_OWED : nowMs;
    }
  }

  /**
   * As TCP's congestion window, it is cut to half of what was in use. Only credit from after the
   * last cut can cause another, so one stall of any length halves the limit once, and one round of
   * prompt answers restores it.
   */
  void adjustLimit(Credit answered, boolean overloaded, long nowMs) {
    if (!overloaded && nowMs - answered.grantedMs <= SLOW_MS) {
      // Beyond this node's part, it grows only to twice what has been used.
      long mostBytes = Math.max(Math.max(mostLimitBytes / shares, limitBytes), 2 * peakBytes);
      limitBytes = Longs.min(mostLimitBytes, mostBytes, limitBytes + answered.countedBytes);
    } else if (answered.grantedMs > limitCutMs) {
      long usedBytes = Math.min(limitBytes, countedBytes);
      limitBytes = Math.max(Math.min(LEAST_LIMIT_BYTES, mostLimitBytes) / shares, usedBytes / 2);
      limitCutMs = nowMs;
    }
  }

  /**
   * From now on this node begins with one in so many parts of the group's credit. A former owner
   * keeps what it has, since all the group's senders are still here.
   */
  void divideBy(int newShares) {
    limitBytes = Math.min(mostLimitBytes, Math.max(limitBytes, limitBytes * shares / newShares));
    shares = newShares;
  }

  /** To be called before each request. A limit that has not been used for a while says nothing. */
  void restartIfIdle(long nowMs) {
    if (heldBytes == 0 && answeredMs < nowMs - RETRY_GAP_MS) {
      limitBytes = Math.min(limitBytes, mostLimitBytes / shares);
      peakBytes = 0;
    }
  }

  /** The request that this source would be granted last, of those that wait in memory. */
  Credit lastBuffered(String token, String source) {
    Source its = requireNonNull(requireNonNull(tokens.get(token)).sources.get(source));
    return its.waiting.descendingSet().stream()
        .filter(credit -> credit.bufferedBytes > 0)
        .findFirst()
        .orElseThrow();
  }
}
