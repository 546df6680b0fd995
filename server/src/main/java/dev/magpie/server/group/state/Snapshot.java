package dev.magpie.server.group.state;

import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.window.WindowRecorder;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An owner's {@link GroupState} at a durable index of its log, without the sealed windows. With the
 * entries from there on, it gives what a whole replay gives. It is never stored, and only saves
 * time: a node that has none replays the log.
 *
 * @param mark that of the writer whose entries it sums up
 */
@SuppressWarnings("ArrayRecordComponent")
public record Snapshot(DurableMark mark, byte[] bytes) {
  /**
   * Asks an owner for one. Since format 11.
   *
   * @param roomBytes what the asking node has for loading it. A node of 0.6 does not say
   */
  @Peers.Named("shard.snapshot-query")
  public record Query(int group, @Nullable Long roomBytes)
      implements Peers.BulkyRequest<Snapshot> {}

  static final long TIMEOUT_MS = 2000;

  /** Of its bytes, while it is loaded. A table may have room for four times its keys. */
  static final long LOAD_FACTOR = 5;

  /** Less than a message may have. */
  private static final int MAX_BYTES = 30 << 20;

  private static final Envelope ENVELOPE = new Envelope('G', 1);

  /** Completes once all that the state has run ahead with is durable. Call on the term's loop. */
  public static CompletableFuture<Snapshot> take(
      Query query, GroupState state, OwnerTerm term, GroupMemory memory) {
    long room = Objects.requireNonNullElse(query.roomBytes, Long.MAX_VALUE);
    GroupMemory.Lease lease = memory.newLease();
    // The message has a copy.
    IntPredicate fits =
        size -> size <= MAX_BYTES && LOAD_FACTOR * size <= room && lease.tryResize(2L * size);
    long index = term.nextIndex();
    byte[] bytes = write(state, index, fits).orElse(null);
    if (bytes == null) {
      lease.close();
      return CompletableFuture.failedFuture(Refusal.unavailable("the log must be replayed"));
    }

    CompletableFuture<DurableMark> durable = new CompletableFuture<>();
    term.afterAppends(() -> durable.complete(term.mark()));
    return Futures.doneOrAfter(durable, term.loop(), TIMEOUT_MS)
        .thenApply(
            waited -> {
              lease.close();
              if (!durable.isDone()) {
                throw Refusal.unavailable("the log's last entries are not durable yet");
              }
              // The writer tells of a durable entry before it moves its mark.
              DurableMark mark = durable.join();
              long end = Math.max(index, mark.end());
              return new Snapshot(new DurableMark(mark.writer(), end, mark.segment()), bytes);
            });
  }

  /** Of a state that has taken all entries below this index, and no more. */
  static Optional<byte[]> write(GroupState state, long index, IntPredicate fits) {
    if (!state.isWorthASnapshot()) {
      return Optional.empty();
    }
    List<byte[]> sessions = state.saved().checkpoint();
    byte[] sinceSeal = state.senders().sinceSeal();
    Map<Long, NameList> lists = new TreeMap<>();
    state.lists().all().forEach(live -> lists.put(live.list().id(), live.list()));
    for (WindowRecorder recorder : state.openRecorders()) {
      recorder.lists().forEach(list -> lists.put(list.id(), list));
    }
    List<byte[]> listBytes = lists.values().stream().map(NameList::toBytes).toList();

    return ENVELOPE.wrapIf(
        fits,
        out -> {
          out.writeVarint(index);
          writeAll(sessions, out::writeSized, out);
          state.writeTo(out);
          out.writeSized(sinceSeal);
          writeAll(listBytes, out::writeSized, out);
          writeAll(
              state.lists().all(),
              live -> {
                out.writeString(live.audience());
                out.writeSignedVarint(live.list().id());
              },
              out);
          writeAll(
              state.openRecorders(),
              recorder -> {
                out.writeSignedVarint(recorder.window());
                recorder.writeTo(out);
              },
              out);
        });
  }

  private static <T> void writeAll(Collection<T> items, Consumer<T> writer, WireWriter out) {
    out.writeVarint(items.size());
    items.forEach(writer);
  }

  /**
   * Fills an empty state, and returns what takes the following entries. Throws if it is damaged.
   */
  Replayer loadInto(GroupState state, long published) {
    return ENVELOPE.unwrap(bytes, in -> load(in, state, published));
  }

  private static Replayer load(WireReader in, GroupState state, long published) {
    long index = in.readVarint();
    List<byte[]> sessions = new ArrayList<>();
    repeat(in, () -> sessions.add(in.readSized()));
    state.load(in, sessions, published);
    state.senders().loadSinceSeal(in.readSized());

    Map<Long, NameList> lists = new HashMap<>();
    repeat(
        in,
        () -> {
          NameList list = NameList.parse(in.readSized());
          lists.put(list.id(), list);
        });
    LongFunction<NameList> listOf = id -> Objects.requireNonNull(lists.get(id));
    List<LiveList> live = new ArrayList<>();
    repeat(in, () -> live.add(new LiveList(in.readString(), listOf.apply(in.readSignedVarint()))));
    state.followLists(new LiveLists(live), 0);

    repeat(in, () -> state.recorderOf(in.readSignedVarint()).load(in, listOf));
    // Some may have been published without this group.
    state.dropRecordersBelow(state.recordedFrom());
    return Replayer.continuing(state, index);
  }

  private static void repeat(WireReader in, Runnable readItem) {
    for (int left = in.readCount("the number of items", 1); left > 0; left--) {
      readItem.run();
    }
  }
}
