package dev.magpie.server.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.runtime.Threads;
import dev.magpie.server.security.InnerPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ServerPickerTest {
  /** Beside an external BookKeeper, only such a channel of a library gets TLS. */
  @Test
  void aVoterThatNoConfigurationListsIsDialledAsANode() throws Exception {
    try (ServerSocket heir = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Threads.daemon("heir", () -> answerProbes(heir)).start();
      InetSocketAddress address = (InetSocketAddress) heir.getLocalSocketAddress();
      ServerPicker picker = new ServerPicker(() -> 1, () -> List.of(address), null);
      FutureTask<Boolean> dial =
          new FutureTask<>(
              () -> {
                InetSocketAddress picked;
                do {
                  picked = picker.next(0);
                } while (!picked.equals(address));
                return InnerPorts.leadsToMetadata(picked);
              });
      new SendThread(dial).start();

      assertThat(dial.get()).isTrue();
    }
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
