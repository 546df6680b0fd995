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
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A daemon thread with sockets, timers and tasks. Only {@link #offer}, {@link #isCurrent} and
 * {@link #close} may be called from other threads.
 */
final class EventLoop {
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

  /** The task will run, unless this returns false because the loop has been closed. */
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

  /** Tasks that were offered still run, and timers do not. */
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
    for (boolean last = false; !last; ) {
      runSafely(this::serveSockets);
      List<Runnable> taken;
      synchronized (this) {
        taken = tasks;
        tasks = new ArrayList<>();
        last = closed;
      }
      taken.forEach(EventLoop::runSafely);
      for (long nowMs = nowMs(); !timers.isEmpty() && timers.firstKey() <= nowMs; ) {
        timers.pollFirstEntry().getValue().forEach(EventLoop::runSafely);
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

  /** Returns when a socket has been served, a task has come, or a timer is due. */
  private void serveSockets() {
    // A listener may have set the flag, with which the thread could never sleep again.
    Thread.interrupted();
    long waitMs = timers.isEmpty() ? Integer.MAX_VALUE : timers.firstKey() - nowMs();
    try {
      if (waitMs > DOZE_MS) {
        selector.select(EventLoop::serve, waitMs);
      } else {
        LockSupport.parkNanos(ORIGIN_NANOS + timers.firstKey() * NANOS_PER_MS - System.nanoTime());
        selector.selectNow(EventLoop::serve);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void serve(SelectionKey key) {
    runSafely((Runnable) key.attachment());
  }

  /** Other clients may depend on this thread, so not even an error may end it. */
  private static void runSafely(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      LOG.warn("A task of the client failed", failure);
    }
  }
}
