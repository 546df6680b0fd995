package dev.magpie.lab.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Consecutive free TCP ports on loopback. It holds the UDP ports of the same numbers, so that no
 * other range, in any process, takes a port whose node happens to be down.
 */
public final class PortRange implements AutoCloseable {
  private static final int LOWEST = 10_000;
  // From here on the kernel hands ports to outgoing connections.
  private static final int EPHEMERAL = 32_768;
  private static final int ATTEMPTS = 200;

  private final int first;
  private final List<DatagramSocket> markers = new ArrayList<>();

  private PortRange(int first) {
    this.first = first;
  }

  public static PortRange reserve(int count) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      PortRange range =
          new PortRange(ThreadLocalRandom.current().nextInt(LOWEST, EPHEMERAL - count));
      if (range.mark(count)) {
        return range;
      }
      range.close();
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  /** The probe must not listen: a child that another thread starts holds a copy for a moment. */
  static boolean isFree(int port) {
    try (Socket probe = new Socket()) {
      probe.setReuseAddress(true);
      probe.bind(loopback(port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  public int first() {
    return first;
  }

  @Override
  public void close() {
    markers.forEach(DatagramSocket::close);
  }

  private boolean mark(int count) {
    for (int port = first; port < first + count; port++) {
      try {
        markers.add(new DatagramSocket(loopback(port)));
      } catch (IOException taken) {
        return false;
      }
      if (!isFree(port)) {
        return false;
      }
    }
    return true;
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
