package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Cell;
import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the replay holds every acknowledged event once, in its receipt's window, every other
 * sent event at most once, and nothing else.
 *
 * <p>Each cell has an account, with receipts on one side and the replay on the other. One that
 * balances is forgotten, so a long run needs little memory. What is left at the end must be
 * explained, to the last bit of its fingerprint, by batches that got no answer.
 */
final class EventCheck {
  private record Key(long window, int group, String session) {}

  private record GroupWindow(long window, int group) {}

  private record Sent(String session, long sequence) {}

  private record Piece(Sent batch, int group) {}

  private record Doubtful(Batch batch, BitSet found) {}

  private static final class Account {
    final List<Cell> acknowledged = new ArrayList<>();
    final List<Cell> replayed = new ArrayList<>();
    // The replay's, less the receipts'.
    long events;
    long fingerprint;
  }

  private final Layout layout;
  private final long retentionMs;
  private final Findings findings;
  private final Map<Key, Account> accounts = new HashMap<>();
  private final Map<GroupWindow, Long> replayFingerprints = new HashMap<>();
  private final Map<String, BitSet> acknowledgedSequences = new HashMap<>();
  private final Set<Sent> refused = new HashSet<>();
  private final Map<Sent, Doubtful> doubtful = new HashMap<>();
  private final Map<GroupWindow, Long> expiredMs = new HashMap<>();
  // By window, the last time at which a reader asked for the latest result and was given this one.
  private final NavigableMap<Long, Long> stillLatestMs = new TreeMap<>();

  EventCheck(ClusterSettings settings, Findings findings) {
    this.layout = settings.layout();
    this.retentionMs = settings.retentionMs();
    this.findings = findings;
  }

  void add(Fact.Acknowledged fact) {
    for (Cell cell : fact.cells()) {
      BitSet sequences = acknowledgedSequences.computeIfAbsent(cell.session(), s -> new BitSet());
      cell.sequences().forEach(sequence -> sequences.set(Math.toIntExact(sequence)));
      findings.checked(Promise.NONE_LOST, cell.events());
      enter(fact.window(), cell, -1);
    }
  }

  void add(Fact.Replayed fact) {
    long fingerprint = fact.cells().stream().mapToLong(Cell::fingerprint).sum();
    GroupWindow place = new GroupWindow(fact.window(), fact.group());
    Long earlier = replayFingerprints.putIfAbsent(place, fingerprint);
    if (earlier == null) {
      for (Cell cell : fact.cells()) {
        findings.checked(Promise.NOTHING_ELSE, cell.events());
        enter(fact.window(), cell, 1);
      }
    } else if (earlier != fingerprint) {
      findings.broken(Promise.NONE_LOST, "two replays of " + place + " differ");
    }
  }

  void add(Fact.Expired fact) {
    expiredMs.merge(new GroupWindow(fact.window(), fact.group()), fact.atMs(), Math::min);
  }

  void add(Fact.Read fact) {
    if (fact.way() == Fact.Way.LATEST && fact.shown() != null) {
      stillLatestMs.merge(fact.shown().window(), fact.askedMs(), Math::max);
    }
  }

  /** The retention begins when a window is published, and "latest" is never stale. */
  private void checkAge(GroupWindow place, long atMs) {
    Map.Entry<Long, Long> before = stillLatestMs.lowerEntry(place.window());
    long unpublishedMs =
        Math.max(layout.endOf(place.window()), before == null ? 0 : before.getValue());
    if (atMs - unpublishedMs < retentionMs) {
      findings.broken(
          Promise.NONE_LOST,
          place + " expired early, within " + (atMs - unpublishedMs) + " ms of its result");
    }
  }

  void add(Fact.Refused fact) {
    refused.add(new Sent(Cell.sessionOf(fact.id()), fact.id().sequence()));
  }

  void add(Fact.Unanswered fact) {
    Batch batch = Batch.parse(Base64.getDecoder().decode(fact.batch()));
    Sent sent = new Sent(Cell.sessionOf(batch.id()), batch.id().sequence());
    doubtful.put(sent, new Doubtful(batch, new BitSet()));
  }

  long expiredWindows() {
    return expiredMs.keySet().stream().map(GroupWindow::window).distinct().count();
  }

  int unansweredBatches() {
    return doubtful.size();
  }

  /**
   * Judges what has not balanced.
   *
   * @param first up to this window, the replay may hold what others sent before the run
   * @param whole whether the records hold all that was sent
   */
  void finish(long first, long last, boolean whole) {
    expiredMs.forEach(this::checkAge);
    for (long window = first; window <= last; window++) {
      for (int group = 0; group < layout.groups(); group++) {
        if (!replayFingerprints.containsKey(new GroupWindow(window, group))) {
          findings.cannotTell(Promise.NOTHING_ELSE, notReplayed(window, group));
        }
      }
    }
    Map<Piece, Long> absent = new LinkedHashMap<>();
    Map<Piece, Long> surplus = new LinkedHashMap<>();
    List<Key> keys = new ArrayList<>(accounts.keySet());
    keys.sort(
        Comparator.comparing(Key::window).thenComparing(Key::group).thenComparing(Key::session));
    for (Key key : keys) {
      Account account = Objects.requireNonNull(accounts.get(key));
      if (!replayFingerprints.containsKey(new GroupWindow(key.window, key.group))) {
        findings.cannotTell(Promise.NONE_LOST, notReplayed(key.window, key.group));
      } else if (key.window > first || acknowledgedSequences.containsKey(key.session)) {
        settle(key, account, absent, surplus, whole);
      }
    }
    absent.forEach(
        (piece, window) -> {
          Long other = surplus.remove(piece);
          String fate = other == null ? "is lost" : "is in the wrong window, " + other;
          findings.broken(
              Promise.NONE_LOST,
              nameOf(piece) + ", acknowledged for window " + window + ", " + fate);
        });
    surplus.forEach((piece, window) -> blame(piece, window, whole));
  }

  private void enter(long window, Cell cell, int sign) {
    Key key = new Key(window, cell.group(), cell.session());
    Account account = accounts.computeIfAbsent(key, first -> new Account());
    (sign > 0 ? account.replayed : account.acknowledged).add(cell);
    account.events += sign * cell.events();
    account.fingerprint += sign * cell.fingerprint();
    if (account.events == 0 && account.fingerprint == 0) {
      accounts.remove(key);
    }
  }

  private void settle(
      Key key, Account account, Map<Piece, Long> absent, Map<Piece, Long> surplus, boolean whole) {
    Set<Long> awaited = new TreeSet<>();
    account.acknowledged.forEach(cell -> cell.sequences().forEach(awaited::add));
    Set<Long> seen = new HashSet<>();
    boolean explained = false;
    for (Cell cell : account.replayed) {
      for (long sequence : cell.sequences().toArray()) {
        Piece piece = new Piece(new Sent(key.session, sequence), key.group);
        Doubtful unanswered = doubtful.get(piece.batch);
        if (!seen.add(sequence)) {
          findings.broken(Promise.NOTHING_ELSE, nameOf(piece) + " is doubled in " + key.window);
          explained = true;
        } else if (unanswered != null) {
          credit(key, account, unanswered, cell.redatedBy(), piece);
        } else if (!awaited.remove(sequence)) {
          explained = true;
          if (whole || refused.contains(piece.batch)) {
            surplus.put(piece, key.window);
          }
        }
      }
    }
    awaited.forEach(s -> absent.put(new Piece(new Sent(key.session, s), key.group), key.window));
    if (!explained && awaited.isEmpty() && (account.events != 0 || account.fingerprint != 0)) {
      findings.broken(
          account.events > 0 ? Promise.NOTHING_ELSE : Promise.NONE_LOST,
          String.format(
              Locale.ROOT,
              "the replay of %s has the right batches but other events (%+d)",
              key,
              account.events));
    }
  }

  /** Enters what an unanswered batch must have put into this cell, given that it is there. */
  private void credit(
      Key key, Account account, Doubtful unanswered, @Nullable OpenWindows redatedBy, Piece piece) {
    Batch batch = unanswered.batch;
    OpenWindows open = redatedBy == null ? OpenWindows.ALL : redatedBy;
    boolean doubled = false;
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (layout.groupOf(layout.shardOf(batch.id().source(), event.merchant())) == key.group
          && open.place(layout.windowOf(event.timeMs())) == key.window) {
        account.events--;
        account.fingerprint -= CellSums.hashOf(batch, event);
        doubled |= unanswered.found.get(event.index());
        unanswered.found.set(event.index());
      }
    }
    if (doubled) {
      findings.broken(Promise.NOTHING_ELSE, nameOf(piece) + " is doubled in " + key.window);
    }
  }

  private void blame(Piece piece, long window, boolean whole) {
    BitSet sequences = acknowledgedSequences.getOrDefault(piece.batch.session, new BitSet());
    long sequence = piece.batch.sequence;
    String fault =
        refused.contains(piece.batch)
            ? " was refused, yet is saved in "
            : whole && sequence < sequences.length() && sequences.get((int) sequence)
                ? " is doubled in "
                : " was never sent, yet is saved in ";
    findings.broken(Promise.NOTHING_ELSE, nameOf(piece) + fault + window);
  }

  private static String nameOf(Piece piece) {
    return "batch "
        + piece.batch.sequence
        + " of "
        + piece.batch.session
        + " in group "
        + piece.group;
  }

  private String notReplayed(long window, int group) {
    String why = expiredMs.containsKey(new GroupWindow(window, group)) ? " before it expired" : "";
    return "group " + group + " of window " + window + " was not replayed" + why;
  }
}
