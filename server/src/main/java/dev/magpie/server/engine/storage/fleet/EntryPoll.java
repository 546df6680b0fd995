package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the members of a fenced segment have said of one entry so far, and what that decides.
 *
 * <p>Four members may hold several versions of it, if the writer was resumed from a snapshot. One
 * that was acknowledged is on two of the three members that {@link Segment#hasVote have a vote}.
 * Thread-safe.
 */
final class EntryPoll {
  private final Segment segment;
  private final int quorum;
  private final Map<String, Answer> answers = new LinkedHashMap<>();

  EntryPoll(Segment segment) {
    this.segment = segment;
    this.quorum = Segment.quorumOf(segment.members().size());
  }

  synchronized void add(String node, Answer answer) {
    if (answer.knows() != Knows.NO_ANSWER) {
      answers.put(node, answer);
    }
  }

  /** The version to keep, if no further answer could change that. */
  synchronized @Nullable LedgerEntry winner() {
    boolean settled =
        !segment.hasSpare()
            || votes().size() > versions()
            || answers.size() - count(Knows.DAMAGED) >= quorum;
    return settled ? favourite() : null;
  }

  /** The version with the most votes, or null if there is none or a tie. */
  synchronized @Nullable LedgerEntry favourite() {
    List<LedgerEntry> votes = votes();
    if (votes.isEmpty() || !segment.hasSpare()) {
      return answers.values().stream()
          .map(Answer::entry)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    return votes.stream()
        .filter(
            one ->
                2 * votes.stream().filter(v -> v.checksum() == one.checksum()).count()
                    > votes.size())
        .findFirst()
        .orElse(null);
  }

  synchronized boolean isTied() {
    return versions() > 1 && favourite() == null;
  }

  /**
   * Whether the entry was never acknowledged and never will be, whatever the others say. Two who
   * never had it prove that. Four members need a third denial, to outvote one that was resumed.
   */
  synchronized boolean isDenied() {
    int needed = segment.members().size() - quorum + 1;
    return count(Knows.NEVER_HAD_IT) >= needed
        && (!segment.hasSpare()
            || count(Knows.NEVER_HAD_IT) + count(Knows.MAY_HAVE_LOST_IT) >= quorum);
  }

  synchronized long count(Knows knows) {
    return answers.values().stream().filter(answer -> answer.knows() == knows).count();
  }

  /** The members that lack it and know of no damage, or none if any has produced it by now. */
  synchronized List<String> deniers() {
    return count(Knows.HAS_IT) > 0
        ? List.of()
        : answers.entrySet().stream()
            .filter(answer -> answer.getValue().knows() != Knows.DAMAGED)
            .map(Map.Entry::getKey)
            .toList();
  }

  synchronized List<String> silent() {
    return segment.members().stream().filter(node -> !answers.containsKey(node)).toList();
  }

  private long versions() {
    return votes().stream().map(LedgerEntry::checksum).distinct().count();
  }

  private List<LedgerEntry> votes() {
    return answers.entrySet().stream()
        .filter(answer -> segment.hasVote(answer.getKey()))
        .map(answer -> answer.getValue().entry())
        .filter(Objects::nonNull)
        .toList();
  }
}
