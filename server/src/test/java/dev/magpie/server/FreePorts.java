package dev.magpie.server;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Ports for tests that run side by side, below the range that outgoing connections use. */
public final class FreePorts {
  // A port is idle until its node starts, and while it is down. Holding the UDP port of the same
  // number keeps the tests in other processes from picking it then.
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();
  // The end-to-end tests need many ports in a row, which they would not find among these claims.
  private static final int END = 26_000;

  private FreePorts() {}

  public static synchronized int freePort() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(10_000, END);
      try {
        CLAIMS.add(new DatagramSocket(port));
        new ServerSocket(port).close();
        return port;
      } catch (IOException taken) {
        // Try another.
      }
    }
  }
}
