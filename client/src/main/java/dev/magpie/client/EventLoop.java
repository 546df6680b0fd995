package dev.magpie.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A daemon thread with sockets, timers and tasks. Only {@link #offer}, {@link #join}, {@link
 * #leave}, {@link #isCurrent} and {@link #close} may be called from other threads.
 *
 * <p>No error ends the thread. It ends the turn, whose remaining tasks and timers are lost, and
 * nothing more runs until every client has restarted. So a frame that was half written is never
 * followed by another.
 */
final class EventLoop {
  /** Both methods are called again if they throw. */
  interface Client {
    /** Closes its connections, and sets its timer anew. */
    void restart();

    /** The loop is ending. */
    void stop();
  }

  /** Gives the application time to free memory. */
  private static final long RESTART_PAUSE_NANOS = 20_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
  private static final long ORIGIN_NANOS = System.nanoTime();
  private static final long NANOS_PER_MS = 1_000_000;

  /**
   * Waking costs more than reading a receipt. So if a timer is due this soon, as it always is on a
   * thread with many clients, the sockets wait for it.
   */
  private static final long DOZE_MS = 5;

  /** Room for a whole TLS record, after the part of one that the last read left over. */
  private static final int BUFFER_BYTES = 40 << 10;

  // All connections use these in turn, so they stay in the processor's cache.
  final ByteBuffer wireIn = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuffer plainIn = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuffer plainOut = ByteBuffer.allocateDirect(BUFFER_BYTES);
  final ByteBuffer wireOut = ByteBuffer.allocateDirect(BUFFER_BYTES);

  private final Selector selector;
  private final Thread thread;
  private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
  private final Set<Client> clients = ConcurrentHashMap.newKeySet();
  // Guarded by this.
  private List<Runnable> tasks = new ArrayList<>();
  private boolean closed;

  private EventLoop(String name) throws IOException {
    selector = Selector.open();
    thread = new Thread(this::run, name);
    thread.setDaemon(true);
  }

  static EventLoop start(String name) {
    try {
      EventLoop loop = new EventLoop(name);
      loop.thread.start();
      return loop;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Monotonic, and never negative. */
  static long nowMs() {
    return (System.nanoTime() - ORIGIN_NANOS) / NANOS_PER_MS;
  }

  boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  /** False if the loop has been closed. */
  synchronized boolean join(Client client) {
    return !closed && clients.add(client);
  }

  void leave(Client client) {
    clients.remove(client);
  }

  /** False if the loop has been closed. Otherwise the task runs, or all clients are restarted. */
  synchronized boolean offer(Runnable task) {
    if (closed) {
      return false;
    }
    tasks.add(task);
    if (tasks.size() == 1) {
      wake();
    }
    return true;
  }

  void runAt(long timeMs, Runnable task) {
    timers.computeIfAbsent(timeMs, first -> new ArrayList<>()).add(task);
  }

  SelectionKey watch(SocketChannel channel, int operations, Runnable whenReady)
      throws ClosedChannelException {
    return channel.register(selector, operations, whenReady);
  }

  /** Tasks that were offered still run, and timers do not. Then the clients are stopped. */
  synchronized void close() {
    if (!closed) {
      closed = true;
      wake();
    }
  }

  private void wake() {
    selector.wakeup();
    LockSupport.unpark(thread);
  }

  private void run() {
    @Nullable Throwable failure = null;
    for (boolean open = true; open; ) {
      try {
        if (failure != null) {
          restartClients(failure);
          failure = null;
        }
        open = turn();
      } catch (Throwable thrown) {
        failure = thrown;
      }
    }
    try (selector) {
      for (SelectionKey key : selector.keys()) {
        key.channel().close();
      }
    } catch (IOException e) {
      LOG.debug("A socket did not close", e);
    }
  }

  private void restartClients(Throwable failure) {
    Thread.interrupted();
    LockSupport.parkNanos(RESTART_PAUSE_NANOS);
    for (Client client : clients) {
      client.restart();
    }
    Warnings.RESTARTED.warn("{} failed, and its clients connect again", thread.getName(), failure);
  }

  /** Returns false after the last. */
  private boolean turn() throws IOException {
    if (isIdle()) {
      serveSockets();
    } else {
      selector.selectNow(EventLoop::serve);
    }
    List<Runnable> taken;
    boolean last;
    synchronized (this) {
      taken = tasks;
      tasks = new ArrayList<>();
      last = closed;
    }
    taken.forEach(Runnable::run);
    if (last) {
      clients.forEach(Client::stop);
      return false;
    }
    for (long nowMs = nowMs(); !timers.isEmpty() && timers.firstKey() <= nowMs; ) {
      timers.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    return true;
  }

  /** A turn that failed may have used up the wake-up, and left its reason. */
  private synchronized boolean isIdle() {
    return tasks.isEmpty() && !closed;
  }

  /** Returns when a socket has been served, a task has come, or a timer is due. */
  private void serveSockets() throws IOException {
    // A listener may have set the flag, with which the thread could never sleep again.
    Thread.interrupted();
    long waitMs = timers.isEmpty() ? Integer.MAX_VALUE : timers.firstKey() - nowMs();
    if (waitMs > DOZE_MS) {
      selector.select(EventLoop::serve, waitMs);
    } else {
      LockSupport.parkNanos(ORIGIN_NANOS + timers.firstKey() * NANOS_PER_MS - System.nanoTime());
      selector.selectNow(EventLoop::serve);
    }
  }

  private static void serve(SelectionKey key) {
    ((Runnable) key.attachment()).run();
  }
}
