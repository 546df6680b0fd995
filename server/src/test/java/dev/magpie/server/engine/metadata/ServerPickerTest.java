package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ServerPickerTest {
  @Test
  void aServerThatPassesProbesButLeftTheSessionWithoutAnswersIsAskedLast() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Threads.daemon("near", () -> answerProbes(listener)).start();
      String host = listener.getInetAddress().getHostAddress();
      InetSocketAddress near = InetSocketAddress.createUnresolved(host, listener.getLocalPort());
      InetSocketAddress unreachable = InetSocketAddress.createUnresolved(host, 0);
      AtomicLong nowMs = new AtomicLong();
      ServerPicker picker =
          new ServerPicker(() -> 1, () -> List.of(near, unreachable), null, nowMs::get);
      connect(picker, near);

      // A connection that ends while answers still come, as at an election, is no stall.
      nowMs.addAndGet(10_000);
      picker.noteAnswer();
      connect(picker, near);
      assertThat(picker.firstProbeAfterMs(near)).isZero();

      // It is still picked if no other serves.
      nowMs.addAndGet(4000);
      connect(picker, near);
      assertThat(picker.firstProbeAfterMs(near))
          .isGreaterThan(picker.firstProbeAfterMs(unreachable) + 400);

      nowMs.addAndGet(60_000);
      assertThat(picker.firstProbeAfterMs(near)).isZero();
    }
  }

  private static void connect(ServerPicker picker, InetSocketAddress server) throws Exception {
    FutureTask<InetSocketAddress> pick;
    do {
      pick = new FutureTask<>(() -> picker.next(0));
      new SendThread(pick).start();
    } while (pick.get().getPort() != server.getPort());
    picker.onConnected();
  }

  private static void answerProbes(ServerSocket listener) {
    while (!listener.isClosed()) {
      try (Socket probe = listener.accept()) {
        probe.getInputStream().readNBytes(4);
        probe.getOutputStream().write("Mode: follower".getBytes(US_ASCII));
      } catch (IOException e) {
        // The picker asks again.
      }
    }
  }

  /** Like that of ZooKeeper's client, whose field the picker sets. */
  static final class SendThread extends Thread {
    boolean isFirstConnect;

    SendThread(Runnable task) {
      super(task);
      setDaemon(true);
    }
  }
}
