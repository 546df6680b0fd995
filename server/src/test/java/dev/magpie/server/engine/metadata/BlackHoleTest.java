package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs.Ids;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two relays to one ZooKeeper stand for two voters, of which the nearer has a fault. */
@Tag("slow")
class BlackHoleTest {
  private static final int PACKET_BYTES = 1400;
  private static final int FAR_MS = 200;

  @Test
  void aSessionLeavesAVoterWhoseLargeAnswersAreLost(@TempDir Path dir) throws Exception {
    try (Rig real = new Rig(dir.resolve("real"), 1);
        Rig rig = new Rig(dir, 3)) {
      real.closeLater(new StockServer(real, 0));
      Endpoint server = real.voters.get(0);
      Endpoint preferred = rig.voters.get(0);
      rig.closeLater(relay(preferred, server, 0, PACKET_BYTES));
      StoreSession session =
          rig.closeLater(new StoreSession(rig.config(preferred), () -> rig.voters));
      await("it has written a large value", () -> writesLargeValue(session));

      rig.closeLater(relay(rig.voters.get(1), server, FAR_MS, Integer.MAX_VALUE));

      await("it has read that value", () -> readsLargeValue(session));
    }
  }

  /** Its connection still answers, so the session has no reason of its own to look for another. */
  @Test
  void aSessionLeavesASuspectedVoterThatAnswersNoProbe(@TempDir Path dir) throws Exception {
    try (Rig real = new Rig(dir.resolve("real"), 1);
        Rig rig = new Rig(dir, 3)) {
      real.closeLater(new StockServer(real, 0));
      Endpoint server = real.voters.get(0);
      Endpoint first = rig.voters.get(0);
      ServerSocket listener = rig.closeLater(relay(first, server, 0, Integer.MAX_VALUE));
      StoreSession session =
          rig.closeLater(new StoreSession(rig.config(rig.voters.get(2)), () -> rig.voters));
      await("it has written a value", () -> writesLargeValue(session));
      rig.closeLater(relay(rig.voters.get(1), server, 0, Integer.MAX_VALUE));
      listener.close();
      AtomicBoolean moved = new AtomicBoolean();
      session.whenConnected(() -> moved.set(true));

      await(
          "it has moved",
          () -> {
            session.suspect(first.id());
            return moved.get();
          });

      await("it has read that value", () -> readsLargeValue(session));
    }
  }

  private static boolean writesLargeValue(StoreSession session) {
    return session
        .<Boolean>call(
            (zk, result) ->
                zk.create(
                    "/large",
                    new byte[10 * PACKET_BYTES],
                    Ids.OPEN_ACL_UNSAFE,
                    CreateMode.PERSISTENT,
                    (code, path, context, name) ->
                        StoreSession.settle(result, code, Code.NODEEXISTS, () -> true),
                    null))
        .exceptionally(failure -> false)
        .join();
  }

  private static boolean readsLargeValue(StoreSession session) {
    return session
        .<Boolean>call(
            (zk, result) ->
                zk.getData(
                    "/large",
                    false,
                    (code, path, context, data, stat) -> result.complete(data != null),
                    null))
        .exceptionally(failure -> false)
        .join();
  }

  private static ServerSocket relay(Endpoint own, Endpoint server, int delayMs, int largestAnswer)
      throws IOException {
    InetAddress host = InetAddress.getByName(own.host());
    ServerSocket listener = new ServerSocket(own.ports().metadata(), 50, host);
    Runnable accept =
        () -> {
          while (!listener.isClosed()) {
            try {
              Socket client = listener.accept();
              Thread.sleep(delayMs);
              Socket onward = new Socket(host, server.ports().metadata());
              Threads.daemon("requests", () -> copy(client, onward, Integer.MAX_VALUE)).start();
              Threads.daemon("answers", () -> copy(onward, client, largestAnswer)).start();
            } catch (IOException | InterruptedException e) {
              // The client dials again.
            }
          }
        };
    Threads.daemon("relay", accept).start();
    return listener;
  }

  /** As with TCP, nothing arrives after the first packet that is too large. */
  private static void copy(Socket from, Socket to, int largest) {
    try (from;
        to) {
      InputStream in = from.getInputStream();
      byte[] buffer = new byte[65_536];
      for (int size = in.read(buffer); size >= 0 && size <= largest; size = in.read(buffer)) {
        to.getOutputStream().write(buffer, 0, size);
      }
      in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      // One side has hung up.
    }
  }
}
