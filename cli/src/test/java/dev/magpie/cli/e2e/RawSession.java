package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import dev.magpie.server.contracts.cluster.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One session of the binary protocol. Every try of a batch has the same bytes. */
final class RawSession {
  private final Rig rig;
  private final Map<BatchId, List<Event>> events = new LinkedHashMap<>();
  private final List<byte[]> saved = new ArrayList<>();

  RawSession(Rig rig) {
    this.rig = rig;
  }

  private interface Encoding {
    byte[] of(BatchBuilder builder, BatchId id, long stampMs);
  }

  /** Some events in the middle are late, so that the receipt names their places. */
  private byte[] next(Encoding encoding) {
    long nowMs = System.currentTimeMillis();
    List<Event> batch = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      batch.add(new Event(nowMs - (i % 100 == 7 ? 20_000 : i % 3), "m" + i % 20, "eu", i));
    }
    BatchId id = new BatchId("raw", BatchId.RAW + "s", events.size());
    events.put(id, batch);
    BatchBuilder builder = new BatchBuilder();
    batch.forEach(builder::add);
    return encoding.of(builder, id, nowMs);
  }

  byte[] nextInColumns() {
    return next((builder, id, nowMs) -> builder.toColumns(id, 0, nowMs, Batch.NO_WATERMARK));
  }

  byte[] nextInForm6(NameList list) {
    return next(
        (builder, id, nowMs) ->
            builder.toCoded(id, 0, nowMs, Batch.NO_WATERMARK, list, list.progress()));
  }

  int offeredForm() throws IOException {
    try (BinaryCaller caller = connect()) {
      return ((Reply.Greeting) caller.greeting).form();
    }
  }

  private BinaryCaller connect() throws IOException {
    return new BinaryCaller(rig.awake(Role.INGEST).get(0).url());
  }

  private Reply send(byte[] batch) throws IOException {
    try (BinaryCaller caller = connect()) {
      return caller.send(List.of(batch)).get(0);
    }
  }

  private Reply settle(byte[] batch) throws Exception {
    Reply[] reply = new Reply[1];
    eventually(
        () -> {
          reply[0] = send(batch);
          assertThat(reply[0] instanceof Reply.Refused no && no.refusal().retryable()).isFalse();
        });
    return reply[0];
  }

  Refusal refusalOf(byte[] batch) throws IOException {
    return ((Reply.Refused) send(batch)).refusal();
  }

  Refusal finalRefusalOf(byte[] batch) throws Exception {
    return ((Reply.Refused) settle(batch)).refusal();
  }

  void save(byte[] batch) throws Exception {
    saved.add(batch);
    demandReceipt(batch);
  }

  /** The rig demands the same receipt as for any earlier try. */
  private void demandReceipt(byte[] batch) throws Exception {
    Reply reply = settle(batch);
    assertThat(reply).isInstanceOf(Reply.Saved.class);
    BatchId id = Batch.headOf(batch).id();
    rig.receipts.add(id, Objects.requireNonNull(events.get(id)), ((Reply.Saved) reply).receipt());
  }

  void retryAll() throws Exception {
    for (byte[] batch : saved) {
      demandReceipt(batch);
    }
  }

  /** A connection earns its pieces by what it sends, so this one stays open. */
  NameList awaitList() throws Exception {
    List<ListPiece> pieces = new ArrayList<>();
    try (BinaryCaller caller = connect()) {
      eventually(
          () -> {
            byte[] batch = nextInForm6(NameList.NONE);
            if (caller.send(List.of(batch)).get(0) instanceof Reply.Saved reply) {
              pieces.addAll(reply.pieces());
            }
            save(batch);
            assertThat(pieces).isNotEmpty();
          });
    }
    return NameList.NONE.with(pieces.get(0));
  }
}
