package dev.magpie.client;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Receipt;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link Spool} whose events are not in memory. Those that were never sent go in a
 * session of their own, and the others keep their names. Belongs to the spool's thread.
 */
final class SpoolBacklog {
  /**
   * A batch whose name is synced.
   *
   * @param batch has its events, in a form that needs no list
   * @param frame what is sent
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Next(SpoolName name, SentBatch batch, byte[] frame) {}

  private final String source;
  private final String session = BatchId.SPOOLING + MagpieClient.randomName();
  private final SpoolFolder folder;
  private final SpoolCounts counts;
  private final NavigableSet<SpoolName> files = new TreeSet<>(SpoolName.IN_ORDER_OF_SENDING);
  // They get another turn after all others.
  private final List<SpoolName> unreadable = new ArrayList<>();
  private long nextSequence;

  SpoolBacklog(String source, SpoolFolder folder, SpoolCounts counts) {
    this.source = source;
    this.folder = folder;
    this.counts = counts;
  }

  void adopt(SpoolName name) {
    if (files.add(name)) {
      counts.noteAdopted(name.events());
    }
  }

  /** Takes the files that memory has let go of. None of them has been sent. */
  void takeEvicted() {
    for (DiskCopy copy : counts.takeEvicted()) {
      SpoolName name = copy.name;
      // Work that was asked for earlier may have yet to run, and must not rename the file.
      copy.name = null;
      if (name == null) {
        lose(copy.events, copy.failed, "their file is gone or could not be written");
        continue;
      }
      try {
        if (files.contains(name) || unreadable.contains(name)) {
          throw new IOException("their file has been with another process");
        }
        if (name.sent() != null) {
          // Its number has become a gap.
          folder.rename(name, name.as(null));
        }
        files.add(name.as(null));
      } catch (IOException failure) {
        lose(copy.events, false, failure);
      }
    }
  }

  private void lose(int events, boolean neverSent, Object reason) {
    counts.noteLost(neverSent ? events : 0, neverSent ? 0 : events);
    Warnings.UNSAVED.warn("{}: {}", events + " spooled events of " + source, reason.toString());
  }

  /** The first file, which stays first until it is settled. Null if none can be read. */
  @Nullable Next next(long stampMs, int form) throws IOException {
    if (files.isEmpty()) {
      files.addAll(unreadable);
      unreadable.clear();
    }
    while (!files.isEmpty()) {
      SpoolName name = files.first();
      Next next;
      try {
        next = open(name, stampMs, SpoolName.formFor(form));
      } catch (NoSuchFileException gone) {
        files.remove(name);
        lose(name.events(), false, "their file is gone, perhaps to another process");
        continue;
      } catch (IOException | RuntimeException failure) {
        files.remove(name);
        unreadable.add(name);
        Warnings.SPOOL.warn("{} cannot read from its spool: {}", source, failure.toString());
        continue;
      }
      if (next != null) {
        folder.sync();
        return next;
      }
    }
    return null;
  }

  /** Null if the file was damaged. */
  private @Nullable Next open(SpoolName name, long stampMs, int form) throws IOException {
    SpoolFile file = folder.read(name);
    if (file == null) {
      folder.delete(name);
      files.remove(name);
      lose(name.events(), name.sent() == null, "their file is damaged");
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
    if (name.sent() == null) {
      nextSequence++;
      folder.rename(name, name.as(sent));
      files.remove(name);
      files.add(name.as(sent));
    } else {
      batch.attempts = 1;
    }
    return new Next(name.as(sent), batch, frame);
  }

  void settle(Next sent, Outcome outcome) throws IOException {
    SentBatch batch = sent.batch;
    List<Draft> parts = Draft.toSendAgain(batch, outcome);
    List<DiskCopy> copies = parts.stream().map(part -> new DiskCopy(part.events.size())).toList();
    Receipt receipt = Outbox.receiptIn(outcome);
    if (!files.remove(sent.name)) {
      return;
    }
    long saved = receipt == null ? 0 : receipt.saved();
    long redated = receipt == null ? 0 : receipt.redated().size();
    long refused = outcome instanceof Outcome.Refused ? batch.size() : 0;
    long unknown = outcome instanceof Outcome.Unknown ? batch.size() : 0;
    long ignored = receipt == null ? 0 : batch.leftOut;
    try {
      replace(sent.name, parts, copies);
    } finally {
      counts.noteSettled(
          new ClientStats(saved, redated, 0, 0, 0, refused, unknown, 0, 0, 0, ignored, 0));
      for (DiskCopy copy : copies) {
        if (copy.name != null) {
          files.add(copy.name);
        } else {
          lose(copy.events, copy.failed, "their file is gone or could not be written");
        }
      }
    }
  }

  SpoolFile fileOf(Draft draft) {
    return new SpoolFile(draft.toFrame(new BatchId(source, session, 0)), new byte[0]);
  }

  /**
   * Removes a settled batch's file, and gives each of its parts one. A copy that then has no name
   * and has not failed must never be sent, since another process may have its events.
   */
  void replace(SpoolName name, List<Draft> parts, List<DiskCopy> copies) throws IOException {
    if (parts.isEmpty()) {
      folder.delete(name);
      return;
    }
    if (parts.size() == 1 && copies.get(0).events == name.events()) {
      folder.rename(name, name.as(null));
      copies.get(0).name = name.as(null);
      return;
    }
    String split = MagpieClient.randomName();
    List<@Nullable SpoolName> prepared = new ArrayList<>();
    for (Draft part : parts) {
      prepared.add(prepare(part, split));
    }
    folder.beginSplit(name, split);
    for (int i = 0; i < parts.size(); i++) {
      DiskCopy copy = copies.get(i);
      copy.name = prepared.get(i);
      copy.failed = copy.name == null;
      if (!copy.failed) {
        folder.publish(requireNonNull(copy.name), split);
      }
    }
    folder.endSplit(split);
  }

  /** Null if it cannot be written. A part may exceed the spool's limit. */
  private @Nullable SpoolName prepare(Draft part, String split) {
    byte[] bytes = fileOf(part).toBytes();
    SpoolName name = SpoolName.fresh(part.events.size(), bytes.length);
    try {
      folder.prepare(name, split, bytes);
      return name;
    } catch (IOException failure) {
      Warnings.SPOOL.warn("{} cannot use its spool: {}", source, failure.toString());
      return null;
    }
  }
}
