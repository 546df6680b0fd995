package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.ListProgress;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Reply;
import dev.magpie.server.api.port.Intervals;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.net.EventLoops;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node sends while its groups seal a window. */
class ClosingReceiptsTest extends ServedApi {
  private static final long END_MS = 10_000;

  private final EventLoops oneThread = EventLoops.unpaced("port", 1);
  private final AtomicInteger looks = new AtomicInteger();
  private long sequence;

  @BeforeEach
  void serveOnOneThread() {
    server.close();
    server = start(oneThread, backend, ROOMY);
  }

  @AfterEach
  void endThatThread() {
    server.close();
    oneThread.close();
  }

  @Test
  void aNodeThatIsShortOfRoomKeepsAReceiptBackUntilItWouldHaveToSendANotice() throws Exception {
    becomeShortOfRoom();
    Socket socket = open();
    assertThat(save(socket).quietMs()).isGreaterThanOrEqualTo(150);
    backend.closingBefore = timeMs -> timeMs >= END_MS;

    long sentNanos = System.nanoTime();
    assertThat(save(socket).sequence()).isEqualTo(1);

    assertThat(Futures.millisSince(sentNanos)).isGreaterThanOrEqualTo(250);
  }

  @Test
  void itSendsTheReceiptOnceItHasDoneItsPart() throws Exception {
    becomeShortOfRoom();
    Socket socket = open();
    save(socket);
    backend.closingBefore = timeMs -> looks.incrementAndGet() == 1;

    assertThat(save(socket).sequence()).isEqualTo(1);

    assertThat(looks).hasValue(2);
  }

  @Test
  void noReceiptWaitsAtANodeWithRoomOrForASenderThatWasNotToldOfTheSilence() throws Exception {
    backend.closingBefore = timeMs -> looks.incrementAndGet() > 0;
    Socket socket = open();
    save(socket);
    save(socket);
    becomeShortOfRoom();
    save(open());

    assertThat(looks).hasValue(0);
  }

  /** Its window waits for its next batch, which it may send only after this receipt. */
  @Test
  void noReceiptWaitsForABatchWhoseWatermarkIsShortOfTheEnd() throws Exception {
    becomeShortOfRoom();
    Socket socket = open();
    save(socket);
    backend.closingBefore = timeMs -> looks.incrementAndGet() > 0 && timeMs >= END_MS;

    save(socket, END_MS - 1);

    assertThat(looks).hasValue(1);
  }

  private void becomeShortOfRoom() throws Exception {
    for (int i = 0; i < 410; i++) {
      open();
    }
    while (server.intervals().askedMs() == 0) {
      server.intervals().look(new Intervals.Use(1, 0, 1));
    }
  }

  private Socket open() throws IOException {
    Socket socket = BinaryTest.say(connect(), Frames.opening());
    assertThat(BinaryTest.read(socket)).isInstanceOf(Reply.Greeting.class);
    return socket;
  }

  private Reply.Saved save(Socket socket) throws IOException {
    return save(socket, END_MS);
  }

  /** Fails if a notice comes first. */
  private Reply.Saved save(Socket socket, long watermarkMs) throws IOException {
    BatchId id = new BatchId("a", BatchId.RAW, sequence++);
    byte[] batch =
        new BatchBuilder().toCoded(id, 0, END_MS, watermarkMs, NameList.NONE, ListProgress.NONE);
    BinaryTest.say(socket, BinaryTest.frame(batch));
    return (Reply.Saved) BinaryTest.readAny(socket);
  }
}
