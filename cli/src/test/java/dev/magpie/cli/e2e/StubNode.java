package dev.magpie.cli.e2e;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a client the answers that a real cluster gives only by chance. It turns connections away
 * until it has a script, so all that was recorded before then comes in one batch.
 */
final class StubNode implements AutoCloseable {
  static final long WINDOW_MS = 1000;

  interface Script {
    /** Null is silence, and an exception hangs up. */
    @Nullable Reply answer(Batch batch) throws IOException;
  }

  private record Role(Supplier<Reply.Greeting> greeting, Script script) {}

  final List<Batch> received = new CopyOnWriteArrayList<>();
  final AtomicInteger turnedAway = new AtomicInteger();
  // By id, those that batches may use.
  final Map<Long, NameList> lists = new ConcurrentHashMap<>();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Map<BatchId, List<Event>> saved = new ConcurrentHashMap<>();
  private volatile @Nullable Role role;

  StubNode() throws IOException {
    new Thread(this::accept).start();
  }

  static Reply.Greeting greeting(String cluster, long generation, String... nodes) {
    return new Reply.Greeting(
        WINDOW_MS, List.of(nodes), System.currentTimeMillis(), cluster, generation);
  }

  static Reply refuse(Batch batch, int status, @Nullable String field) {
    return new Reply.Refused(
        batch.id().sequence(), new Refusal(status, field, "the test says so"), null);
  }

  String url() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void serve(Script script) throws IOException {
    serve(() -> greeting("ours", 0), script);
  }

  /** Ends the connections that follow an earlier script. */
  synchronized void serve(Supplier<Reply.Greeting> greeting, Script script) throws IOException {
    hangUp();
    role = new Role(greeting, script);
  }

  synchronized void turnAway() throws IOException {
    hangUp();
    role = null;
  }

  Reply.Saved save(Batch batch) {
    return new Reply.Saved(batch.id().sequence(), save(batch, batch.events()), null);
  }

  /** As in a cluster, a retry changes nothing. */
  Receipt save(Batch batch, List<Event> part) {
    saved.putIfAbsent(batch.id(), part);
    return new Receipt(part.size(), List.of());
  }

  List<Event> saved() {
    return saved.values().stream().flatMap(List::stream).toList();
  }

  private void accept() {
    try {
      while (true) {
        admit(listener.accept());
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private synchronized void admit(Socket socket) throws IOException {
    Role now = role;
    if (now == null) {
      turnedAway.incrementAndGet();
      socket.close();
    } else {
      sockets.add(socket);
      new Thread(() -> talk(socket, now)).start();
    }
  }

  private void talk(Socket socket, Role as) {
    try (socket) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      byte[] opening = new byte[Frames.OPENING_BYTES];
      in.readFully(opening);
      Frames.checkOpening(opening);
      write(socket, as.greeting.get());
      while (true) {
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        Batch sent = Batch.parse(frame);
        Batch batch = sent.withList(lists.getOrDefault(sent.listId(), NameList.NONE));
        received.add(batch);
        Reply reply = as.script.answer(batch);
        if (reply != null) {
          write(socket, reply);
        }
      }
    } catch (IOException ended) {
      // The client connects again if it wants to.
    }
  }

  private static void write(Socket socket, Reply reply) throws IOException {
    byte[] payload = reply.toBytes();
    ByteBuffer frame = ByteBuffer.allocate(Frames.LENGTH_BYTES + payload.length);
    socket.getOutputStream().write(frame.putInt(payload.length).put(payload).array());
  }

  private void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    listener.close();
    hangUp();
  }
}
