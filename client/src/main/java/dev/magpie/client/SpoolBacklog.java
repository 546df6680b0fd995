package dev.magpie.client;

import static dev.magpie.client.SpoolCounts.NOT_OURS;
import static java.util.Objects.requireNonNull;

import dev.magpie.client.DiskCopy.State;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Receipt;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link Spool} whose events are not in memory. Those that were never sent go in a
 * session of their own, and the others keep their names. Belongs to the spool's thread.
 */
final class SpoolBacklog {
  /**
   * @param position that of its batch, if this client has recorded its events
   */
  record Entry(SpoolName name, long position) {}

  /**
   * A batch whose name is synced.
   *
   * @param batch has its events, in a form that needs no list
   * @param frame what is sent
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Next(Entry entry, SentBatch batch, byte[] frame) {}

  /**
   * Those that were sent come first, since the cluster remembers them only for a day. Then a flush
   * may wait for this client's own.
   */
  private static final Comparator<Entry> IN_ORDER_OF_SENDING =
      Comparator.comparing((Entry entry) -> entry.name.sent() == null)
          .thenComparingLong(Entry::position)
          .thenComparing(entry -> entry.name.key());

  private final String source;
  private final SpoolFolder folder;
  private final Outbox outbox;
  private final SpoolCounts counts;
  private final NavigableSet<Entry> files = new TreeSet<>(IN_ORDER_OF_SENDING);
  // They get another turn after all others.
  private final List<Entry> unreadable = new ArrayList<>();
  // How many of all those have each position.
  private final TreeMap<Long, Integer> positions = new TreeMap<>();
  private String session = newSession();
  private long nextSequence;
  private boolean couldNotSettle;

  SpoolBacklog(String source, SpoolFolder folder, Outbox outbox, SpoolCounts counts) {
    this.source = source;
    this.folder = folder;
    this.outbox = outbox;
    this.counts = counts;
  }

  private static String newSession() {
    return BatchId.SPOOLING + MagpieClient.randomName();
  }

  void adopt(SpoolName name) {
    if (add(new Entry(name, NOT_OURS))) {
      counts.noteAdopted(name.events());
    }
  }

  private boolean add(Entry entry) {
    boolean isNew = files.add(entry);
    if (isNew) {
      count(entry, 1);
    }
    return isNew;
  }

  private void remove(Entry entry) {
    files.remove(entry);
    count(entry, -1);
  }

  private void count(Entry entry, int more) {
    positions.merge(entry.position, more, (held, added) -> held + added == 0 ? null : held + added);
    counts.noteFirstInBacklog(positions.isEmpty() ? NOT_OURS : positions.firstKey());
  }

  /** Takes the files that memory has let go of. None of them has been sent. */
  void takeEvicted() throws IOException {
    for (DiskCopy copy : counts.evicted()) {
      SpoolName name = copy.name;
      try {
        if (name != null) {
          // If it has got a number, that has become a gap.
          add(new Entry(name.sent() == null ? name : folder.makeNew(name), copy.position));
        } else if (copy.is(State.NONE) && copy.draft != null) {
          outbox.takeBack(copy.draft);
        } else {
          lose(copy.events, copy.is(State.NONE), "their file is gone");
        }
      } catch (NoSuchFileException gone) {
        lose(copy.events, false, "their file is gone");
      }
      counts.noteHandedOver(copy);
    }
  }

  private void lose(int events, boolean neverSent, String reason) {
    counts.noteLost(neverSent ? events : 0, neverSent ? 0 : events);
    Warnings.UNSAVED.warn("{}: {}", events + " spooled events of " + source, reason);
  }

  private void noteGone(SpoolName name, int events) {
    if (name.leftIn() != null) {
      counts.noteAdopted(-events);
    } else {
      lose(events, false, "something else has removed their file");
    }
    leaveSession();
  }

  /** For a file that may have a number, which a later batch of this session would call settled. */
  private void leaveSession() {
    session = newSession();
    nextSequence = 0;
  }

  /** The first file, which stays first until it is settled. Null if there is none. */
  @Nullable Next next(long stampMs, int form) throws IOException {
    if (couldNotSettle) {
      couldNotSettle = false;
      throw new IOException("its backlog waits for room");
    }
    if (files.isEmpty()) {
      files.addAll(unreadable);
      unreadable.clear();
    }
    while (!files.isEmpty()) {
      Entry entry = files.first();
      Next next;
      try {
        next = open(entry, stampMs, SpoolName.formFor(form));
      } catch (NoSuchFileException gone) {
        noteGone(entry.name, entry.name.events());
        remove(entry);
        continue;
      } catch (IOException | RuntimeException failure) {
        // It may have been moved here since.
        unreadable.add(requireNonNull(files.pollFirst()));
        Warnings.SPOOL.warn("{} cannot read from its spool: {}", source, failure.toString());
        if (entry.name.sent() != null) {
          leaveSession();
        }
        continue;
      }
      if (next != null) {
        folder.sync();
        return next;
      }
    }
    if (!unreadable.isEmpty()) {
      throw new IOException("none of its files can be read and renamed");
    }
    return null;
  }

  /** Null if the file was damaged. */
  private @Nullable Next open(Entry entry, long stampMs, int form) throws IOException {
    SpoolName name = entry.name;
    SpoolFile file = folder.read(name);
    if (file == null) {
      folder.remove(name);
      lose(name.events(), name.sent() == null, "their file is damaged");
      remove(entry);
      return null;
    }
    SpoolName.Sent sent =
        name.sent() != null
            ? name.sent()
            : new SpoolName.Sent(session, nextSequence, stampMs, form);
    BatchId id = new BatchId(source, sent.session(), sent.sequence());
    long settledBelow = sent.session().equals(session) ? sent.sequence() : 0;
    byte[] events = Batch.fromSpool(file.events, id, settledBelow, sent.stampMs());
    Batch parsed = Batch.parse(events);
    SentBatch batch = SentBatch.of(parsed);
    byte[] frame = events;
    if (sent.form() == SpoolName.AS_STORED) {
      frame = Batch.fromSpool(file.sent, id, settledBelow, sent.stampMs());
    } else if (sent.form() == SpoolName.IN_ROWS) {
      Draft draft = Draft.of(batch);
      frame = draft.events.toRows(id, settledBelow, sent.stampMs(), Batch.FROM_SPOOL);
      batch.leftOut = draft.described;
    }
    Entry named = entry;
    if (name.leftIn() != null) {
      named = replace(named, folder.take(name));
    }
    if (name.sent() == null) {
      named = replace(named, folder.rename(named.name, sent));
      nextSequence++;
    } else {
      batch.attempts = 1;
    }
    return new Next(named, batch, frame);
  }

  private Entry replace(Entry entry, SpoolName name) {
    Entry renamed = new Entry(name, entry.position);
    files.remove(entry);
    files.add(renamed);
    return renamed;
  }

  /** The next batch calls this one settled, so what is left of it must have new files by then. */
  void settle(Next sent, Outcome outcome) throws IOException {
    SentBatch batch = sent.batch;
    Entry entry = sent.entry;
    if (!files.contains(entry)) {
      return;
    }
    List<Draft> parts = Draft.toSendAgain(batch, outcome);
    try {
      List<@Nullable SpoolName> names = folder.settle(entry.name, parts);
      for (int i = 0; i < parts.size(); i++) {
        SpoolName name = names.get(i);
        if (name == null) {
          outbox.takeBack(parts.get(i));
        } else {
          add(new Entry(name, entry.position));
        }
      }
    } catch (NoSuchFileException gone) {
      noteGone(entry.name, parts.stream().mapToInt(part -> part.events.size()).sum());
    } catch (IOException failure) {
      couldNotSettle = true;
      throw failure;
    }
    Receipt receipt = Outbox.receiptIn(outcome);
    long saved = receipt == null ? 0 : receipt.saved();
    long redated = receipt == null ? 0 : receipt.redated().size();
    long refused = outcome instanceof Outcome.Refused ? batch.size() : 0;
    long unknown = outcome instanceof Outcome.Unknown ? batch.size() : 0;
    long ignored = receipt == null ? 0 : batch.leftOut;
    counts.noteSettled(
        new ClientStats(saved, redated, 0, 0, 0, refused, unknown, 0, 0, 0, ignored, 0));
    remove(entry);
  }
}
