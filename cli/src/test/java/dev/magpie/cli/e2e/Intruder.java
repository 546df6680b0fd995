package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Frames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;

/** Finds a cluster's ports as an attacker on its machine would, and treats them badly. */
final class Intruder implements AutoCloseable {
  private static final String LISTENING = "0A";

  private final Random random;
  private final List<Socket> held = new ArrayList<>();

  Intruder(long seed) {
    random = new Random(seed);
  }

  /** The TCP ports on which the process listens, by the kernel's account. It must use no UDP. */
  static List<Integer> portsOf(ProcessHandle process) throws IOException {
    Path proc = Path.of("/proc/" + process.pid());
    Set<String> open = new HashSet<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(proc.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        try {
          open.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException closedSince) {
          // Then it was no listener.
        }
      }
    }
    Set<Integer> ports = new TreeSet<>();
    for (String table : List.of("tcp", "tcp6", "udp", "udp6")) {
      Path file = proc.resolve("net/" + table);
      for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
        String[] columns = line.strip().split("\\s+", -1);
        if (open.contains("socket:[" + columns[9] + "]")) {
          assertThat(table).as(line).startsWith("tcp");
          if (columns[3].equals(LISTENING)) {
            ports.add(Integer.parseInt(columns[1].substring(columns[1].indexOf(':') + 1), 16));
          }
        }
      }
    }
    return List.copyOf(ports);
  }

  /** All that a port answers to these bytes in the clear. */
  static String plainAnswer(int port, byte[] bytes) throws IOException {
    try (Socket socket = connect(port)) {
      socket.getOutputStream().write(bytes);
      return awaitEnd(socket);
    }
  }

  /** Sends frames with true and false lengths around noise, each on a connection of its own. */
  void fuzz(int port, int connections, SocketFactory sockets) throws IOException {
    for (int i = 0; i < connections; i++) {
      byte[] bytes = new byte[8 + random.nextInt(1 << random.nextInt(16))];
      random.nextBytes(bytes);
      ByteBuffer start = ByteBuffer.wrap(bytes);
      switch (i % 5) {
        case 0 ->
            start
                .putInt(bytes.length - 4)
                .put((byte) random.nextInt(4))
                .put((byte) random.nextInt(8));
        case 1 -> start.putInt(Integer.MAX_VALUE - random.nextInt(2));
        case 2 ->
            start.put(new byte[] {22, 3, 1}).putShort((short) (bytes.length - 5)).put((byte) 1);
        case 3 -> start.put(Frames.opening("x"), 0, Frames.OPENING_BYTES);
        default -> {}
      }
      try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
        socket.setSoTimeout((int) Eventually.LIMIT_MS);
        socket.getOutputStream().write(bytes);
      } catch (SocketException | SSLException hungUp) {
        // As it should.
      }
    }
  }

  /** Opens connections that begin a handshake and never finish it. */
  void crowd(int port, int connections) throws IOException {
    for (int i = 0; i < connections; i++) {
      try {
        Socket socket = connect(port);
        held.add(socket);
        socket.getOutputStream().write(new byte[] {22, 3, 1, 0x3f, 0});
      } catch (SocketException closed) {
        // The port has moved to another voter, or has hung up already.
      }
    }
  }

  /** Drips bytes into the crowd's connections, and returns once each has been hung up on. */
  void dripUntilAllAreClosed() throws Exception {
    List<Socket> open = new ArrayList<>(held);
    eventually(
        () -> {
          open.removeIf(socket -> !takesAByte(socket));
          assertThat(open).isEmpty();
        });
  }

  private static boolean takesAByte(Socket socket) {
    try {
      socket.getOutputStream().write(1);
      return true;
    } catch (IOException closed) {
      return false;
    }
  }

  private static Socket connect(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) Eventually.LIMIT_MS);
    return socket;
  }

  private static String awaitEnd(Socket socket) throws IOException {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(answer);
    } catch (SocketException reset) {
      // An end like any other.
    }
    return answer.toString(ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : held) {
      socket.close();
    }
  }
}
