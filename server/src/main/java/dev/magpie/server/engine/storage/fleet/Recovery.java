package dev.magpie.server.engine.storage.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Fleet.End;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits.Attempt;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Fences an open segment and finds its end, believing only those who can know.
 * docs/design/storage.md has the argument. It goes on as soon as the answers so far decide, so a
 * silent member costs nothing while the others can vouch.
 */
final class Recovery {
  /** Says how much a member's word is worth, with the entry or without it. */
  interface Credibility {
    CompletableFuture<Knows> weigh(String node, Knows claim);
  }

  /**
   * An end, and what the members said of the entry that would come next.
   *
   * @param deniers those that lack it, and know of no damage. None if the segment was closed before
   * @param silent those that had not answered
   */
  record Finding(End end, List<String> deniers, List<String> silent) {}

  private static final int ENTRIES_AT_ONCE = 4;
  private static final long LAST_ENTRY_MS = 100;
  private static final long PATIENCE_MS = 2000;
  private static final long BEYOND_ANY_ENTRY = Integer.MAX_VALUE - 1;

  private final Bookies bookies;
  private final Loop loop;
  private final Segment segment;
  private final WriteOffs.Listing writeOffs;
  private final Credibility credibility;
  private final Attempt attempt;
  private final int quorum;
  // Every entry up to this one is durable, on the word of a later entry.
  private final AtomicLong confirmed = new AtomicLong(-1);
  // The highest entry that a member has produced.
  private final AtomicLong newest = new AtomicLong(-1);
  // Only closed segments have tombstones. If the manifest calls this one open, it is out of date.
  private volatile boolean wasClosed;
  // By member, the answer to the question for its last entry.
  private final Map<String, CompletableFuture<Answer>> tails = new ConcurrentHashMap<>();
  // The entries in those answers, before they are weighed.
  private final Map<String, LedgerEntry> lastEntries = new ConcurrentHashMap<>();

  // The entries that may have been acknowledged, and are on no member but those that were given
  // up. With each, the members that call it damaged.
  private final Map<Long, List<String>> givenUp = new ConcurrentHashMap<>();

  // By entry, what the members have said of it.
  private final Map<Long, EntryPoll> polls = new ConcurrentHashMap<>();
  // The entries whose versions tie, although one of them may have been acknowledged.
  private final Set<Long> undecided = ConcurrentHashMap.newKeySet();
  private volatile @Nullable LedgerEntry lastKept;
  private volatile long lastDenialMs;

  Recovery(
      Bookies bookies,
      Loop loop,
      Segment segment,
      WriteOffs.Listing writeOffs,
      Credibility credibility,
      Attempt attempt) {
    this.attempt = attempt;
    this.credibility = credibility;
    this.bookies = bookies;
    this.loop = loop;
    this.segment = segment;
    this.writeOffs = writeOffs;
    this.quorum = Segment.quorumOf(segment.members().size());
  }

  /** Where the segment may be closed. */
  CompletableFuture<Finding> run() {
    // Any last entry will do for a start. A better one that comes later lets the walk skip ahead.
    CompletableFuture<Void> started = new CompletableFuture<>();
    List<CompletableFuture<Void>> heard = new ArrayList<>();
    for (String node : segment.members()) {
      CompletableFuture<Answer> tail = ask(node, Bookies.LAST_ENTRY);
      tails.put(node, tail);
      heard.add(
          tail.thenAccept(
              answer -> {
                if (answer.knows() == Knows.HAS_IT) {
                  started.complete(null);
                }
              }));
    }
    Futures.all(heard).thenRun(() -> started.complete(null));
    return Futures.doneOrAfter(started, loop, LAST_ENTRY_MS)
        .thenCompose(unused -> walkFrom(0))
        .thenCompose(entries -> endAt(entries).thenApply(end -> findingAt(entries, end)));
  }

  private Finding findingAt(long entries, End end) {
    EntryPoll poll = requireNonNull(polls.get(entries));
    // In this order, an entry that arrives in between is not overlooked.
    List<String> silent = poll.silent();
    return new Finding(end, wasClosed ? List.of() : poll.deniers(), silent);
  }

  private CompletableFuture<End> endAt(long entries) {
    if (entries > 0) {
      boolean mayHaveGoneOn =
          wasClosed || givenUp.containsKey(entries) || undecided.contains(entries);
      if (!segment.hasSpare()) {
        return completedFuture(new End(segment.indexOf(entries), mayHaveGoneOn));
      }
      LedgerEntry last = lastKept;
      Integer digest =
          last == null || last.id() != entries - 1 || last.isTombstone() ? null : last.checksum();
      List<String> unheard = requireNonNull(polls.get(entries)).silent();
      return completedFuture(new End(segment.indexOf(entries), mayHaveGoneOn, digest, unheard));
    }
    if (segment.members().stream().allMatch(this::isWrittenOff)) {
      return completedFuture(new End(segment.first(), true));
    }
    return LogException.failed(
        "every copy of the entries from %d on is lost (they were on %s)"
            .formatted(segment.first(), String.join(", ", segment.members())));
  }

  /** Gives the number of entries in the ledger, all made durable. */
  private CompletableFuture<Long> walkFrom(long entryId) {
    // Four members are also asked for the last confirmed entry, to which the next must belong.
    long from = Math.max(entryId, confirmed.get() + (segment.hasSpare() ? 0 : 1));
    List<CompletableFuture<Optional<LedgerEntry>>> verdicts =
        LongStream.range(from, from + ENTRIES_AT_ONCE).mapToObj(this::find).toList();
    return keep(verdicts, from, new ArrayList<>());
  }

  private CompletableFuture<Long> keep(
      List<CompletableFuture<Optional<LedgerEntry>>> verdicts,
      long from,
      List<CompletableFuture<Void>> copies) {
    long entryId = from + copies.size();
    if (copies.size() == verdicts.size()) {
      return Futures.all(copies).thenCompose(unused -> walkFrom(entryId));
    }
    return verdicts
        .get(copies.size())
        .thenApply(
            found -> found.filter(entry -> !segment.hasSpare() || !entry.contradicts(lastKept)))
        .thenCompose(
            found -> {
              if (found.isEmpty() && entryId > confirmed.get()) {
                return Futures.all(copies).thenCompose(unused -> endAtOrBeyond(entryId));
              }
              lastKept = found.orElse(null);
              copies.add(found.map(this::copy).orElseGet(() -> completedFuture(null)));
              return keep(verdicts, from, copies);
            });
  }

  /**
   * An entry that was given up keeps its index, so that readers see the loss and nothing else takes
   * its place. The walk goes on as far as a member has entries, or can name damaged ones.
   */
  private CompletableFuture<Long> endAtOrBeyond(long entryId) {
    List<String> damaged = givenUp.get(entryId);
    if (damaged == null) {
      return completedFuture(entryId);
    }
    if (entryId < newest.get()) {
      return walkFrom(entryId + 1);
    }
    return Futures.valuesOf(damaged.stream().map(node -> ask(node, BEYOND_ANY_ENTRY)).toList())
        .thenCompose(
            answers ->
                answers.stream()
                        .map(Answer::knows)
                        .anyMatch(knows -> knows != Knows.DAMAGED && knows != Knows.NO_ANSWER)
                    ? walkFrom(entryId + 1)
                    : completedFuture(entryId));
  }

  /** The entry, or nothing if its writer was never told that it is durable and never will be. */
  private CompletableFuture<Optional<LedgerEntry>> find(long entryId) {
    CompletableFuture<Optional<LedgerEntry>> verdict = new CompletableFuture<>();
    Map<String, Knows> lacking = new ConcurrentHashMap<>();
    EntryPoll poll = new EntryPoll(segment);
    polls.put(entryId, poll);
    List<CompletableFuture<Void>> asked = new ArrayList<>();
    for (String node : segment.members()) {
      asked.add(
          ask(node, entryId)
              .thenApply(
                  answer -> {
                    poll.add(node, answer);
                    LedgerEntry winner = poll.winner();
                    if (winner != null || poll.isDenied()) {
                      verdict.complete(Optional.ofNullable(winner));
                    }
                    return answer.knows();
                  })
              // A member's last entry may lie beyond a gap, and confirm what is missing there.
              .thenAcceptBoth(
                  tails.get(node),
                  (knows, tail) -> {
                    if (knows != Knows.NO_ANSWER && tail.knows() != Knows.NO_ANSWER) {
                      lastDenialMs = loop.nowMs();
                      lacking.put(node, knows);
                    }
                  }));
    }
    Futures.doneOrAfter(Futures.all(asked), loop, PATIENCE_MS)
        .thenRun(
            () -> {
              if (verdict.isDone()) {
                return;
              }
              LedgerEntry favourite = poll.favourite();
              (favourite != null || poll.isTied()
                      ? whyWaitToChoose(entryId, poll)
                      : whyWait(entryId, Map.copyOf(lacking)))
                  .ifPresentOrElse(
                      why -> verdict.completeExceptionally(new LogException(why)),
                      () -> verdict.complete(Optional.ofNullable(favourite)));
            });
    return verdict;
  }

  /**
   * Why four members cannot settle on the version of an entry yet. If they tie although all have
   * answered, none was acknowledged.
   */
  private Optional<String> whyWaitToChoose(long entryId, EntryPoll poll) {
    List<String> silent = poll.silent();
    List<String> awaited = silent.stream().filter(node -> !writeOffs.isGone(node)).toList();
    if (awaited.size() > (poll.isTied() ? 0 : 1)) {
      return Optional.of(waitingFor(awaited));
    }
    if (poll.isTied() && (!silent.isEmpty() || poll.count(Knows.DAMAGED) > 0)) {
      undecided.add(entryId);
    }
    return Optional.empty();
  }

  static String waitingFor(List<String> silent) {
    return "waiting for storage node %s, which may hold acknowledged entries"
        .formatted(String.join(" or ", silent));
  }

  /**
   * Why the log may not end at an entry that nobody has produced.
   *
   * <p>One damaged member is the one bad disk that is allowed for, so the others are believed. But
   * if the members that are damaged or given up make a quorum, they may be the very ones that took
   * the entry.
   *
   * @param lacking what those members said that have answered
   */
  private Optional<String> whyWait(long entryId, Map<String, Knows> lacking) {
    List<String> unsure =
        segment.members().stream()
            .filter(node -> lacking.getOrDefault(node, Knows.DAMAGED) == Knows.DAMAGED)
            .sorted()
            .toList();
    // A node that has returned since it was given up is excused for damage, but not for silence.
    List<String> awaited =
        unsure.stream()
            .filter(
                node -> !(lacking.containsKey(node) ? isWrittenOff(node) : writeOffs.isGone(node)))
            .toList();
    List<String> silent = awaited.stream().filter(node -> !lacking.containsKey(node)).toList();
    if (!silent.isEmpty()) {
      return unsure.size() < quorum && canDoWithout(silent, lacking)
          ? Optional.empty()
          : Optional.of(waitingFor(silent));
    }
    if (awaited.isEmpty() && unsure.size() >= quorum) {
      givenUp.put(entryId, unsure.stream().filter(lacking::containsKey).toList());
    }
    if (awaited.isEmpty() || unsure.size() < quorum) {
      return Optional.empty();
    }
    return Optional.of(
        ("entry %d may have been acknowledged, but is damaged on %s and no node has it intact;"
                + " restore one of those disks, or accept the loss with `magpie give-up` for each")
            .formatted(
                Math.max(segment.first(), segment.indexOf(entryId)), String.join(", ", awaited)));
  }

  /**
   * Three of four members outvote one bad disk, also if that is a damaged one. If two of them have
   * restarted or are damaged, both may have lost the entry, which only the fourth could show. So it
   * is given some time to start too. Two of three outvote one bad disk if the third was left out.
   */
  private boolean canDoWithout(List<String> silent, Map<String, Knows> lacking) {
    if (silent.equals(segment.leftOut())) {
      return true;
    }
    long doubtful =
        lacking.values().stream()
            .filter(knows -> knows == Knows.MAY_HAVE_LOST_IT || knows == Knows.DAMAGED)
            .count();
    return segment.hasSpare()
        && silent.size() == 1
        && (doubtful < 2 || attempt.hasHadItsTime(segment, silent.get(0), lastDenialMs));
  }

  private CompletableFuture<Void> copy(LedgerEntry entry) {
    return segment.hasSpare() && entry.id() <= confirmed.get()
        ? completedFuture(null)
        : new WriteBack(segment, writeOffs).send(bookies, entry);
  }

  private CompletableFuture<Answer> ask(String node, long entryId) {
    return fetch(node, entryId)
        .thenCompose(answer -> weigh(node, answer))
        .thenApply(
            answer -> {
              if (answer.entry() != null) {
                note(answer.entry());
              }
              return answer;
            });
  }

  /**
   * A member is not asked for the entry that it has just sent as its last. It was fenced by then,
   * so that answer is as good as one to this question that took longer on its way.
   */
  private CompletableFuture<Answer> fetch(String node, long entryId) {
    LedgerEntry last = lastEntries.get(node);
    if (last != null && last.id() == entryId) {
      return completedFuture(new Answer(Knows.HAS_IT, last));
    }
    return bookies
        .fenceAndRead(node, segment.ledger(), entryId)
        .thenApply(
            answer -> {
              if (entryId == Bookies.LAST_ENTRY && answer.entry() != null) {
                lastEntries.put(node, answer.entry());
              }
              return answer;
            });
  }

  private CompletableFuture<Answer> weigh(String node, Answer answer) {
    return answer.knows() == Knows.NO_ANSWER
        ? completedFuture(answer)
        : credibility
            .weigh(node, answer.knows())
            .thenApply(knows -> knows == answer.knows() ? answer : new Answer(knows, null));
  }

  private void note(LedgerEntry entry) {
    if (entry.isTombstone()) {
      wasClosed = true;
    }
    confirmed.accumulateAndGet(entry.lastConfirmed(), Math::max);
    newest.accumulateAndGet(entry.id(), Math::max);
  }

  private boolean isWrittenOff(String node) {
    return writeOffs.covers(node, segment.ledger());
  }
}
