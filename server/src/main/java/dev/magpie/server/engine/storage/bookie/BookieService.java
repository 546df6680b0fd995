package dev.magpie.server.engine.storage.bookie;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.bookie.GuardedBookie.Found;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Operation;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Request;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.fleet.LocalBookie;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.fleet.Responder;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Carries out the requests to a bookie. Those that may read the disk run on threads of their own,
 * so a disk that hangs holds up no probe, and a long replay holds up no takeover. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals go on the wire, and FormatShapesTest holds them fast.
final class BookieService implements LocalBookie, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BookieService.class);
  private static final int READ_BYTES = 2 << 20;
  // A slow disk must answer with a short row before the reader gives up, or no try would succeed.
  private static final long READ_MS = 500;
  private static final int MAX_WAITING_REQUESTS = 100_000;
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private final GuardedBookie bookie;
  private final BookieIncarnation self;
  // They mostly wait for the disk, since direct writes leave nothing in the page cache.
  private final ExecutorService reads = pool("bookie-read", 4);
  private final ExecutorService urgentReads = pool("bookie-fence", 4);
  // One thread, so that a segment which is copied arrives in its order.
  private final ExecutorService rewrites = pool("bookie-rewrite", 1);
  private final AtomicLong waitingBytes = new AtomicLong();

  BookieService(GuardedBookie bookie, BookieIncarnation self) {
    this.bookie = bookie;
    this.self = self;
  }

  /** Called before a request that has come over the network is handled. */
  void noteSender(Request request, LinkSpell spell) {
    if (request.operation() == Operation.APPEND
        && request.to().equals(self)
        && !ManifestTail.isStoredAs(request.ledger())) {
      bookie.guard().hearFromWriter(request.ledger(), spell);
    }
  }

  @Override
  public void handle(Request request, ByteBuf body, Responder responder) {
    if (isMisaddressed(request)) {
      responder.reply(Reply.MISADDRESSED, Unpooled.EMPTY_BUFFER);
      return;
    }
    switch (request.operation()) {
      case PROBE -> carryOut(request, body, responder);
      case APPEND -> {
        if (bookie.isRepeated(request.ledger(), request.entryId())) {
          handOver(rewrites, request, body, responder);
        } else {
          carryOut(request, body, responder);
        }
      }
      case RESTORE, OFFER -> handOver(rewrites, request, body, responder);
      case FENCE_AND_READ, EXTENT -> handOver(urgentReads, request, body, responder);
      case READ -> handOver(reads, request, body, responder);
    }
  }

  private boolean isMisaddressed(Request request) {
    return !request.to().equals(self) || bookie.guard().hearOf(request.run());
  }

  private void handOver(Executor threads, Request request, ByteBuf body, Responder responder) {
    int size = body.retain().readableBytes();
    Runnable letGo =
        () -> {
          waitingBytes.addAndGet(-size);
          body.release();
        };
    try {
      if (waitingBytes.addAndGet(size) > MAX_WAITING_BYTES && size > 0) {
        throw new RejectedExecutionException();
      }
      threads.execute(
          () -> {
            carryOut(request, body, responder);
            letGo.run();
          });
    } catch (RejectedExecutionException busyOrClosed) {
      letGo.run();
      responder.reply(Reply.FAILED, Unpooled.EMPTY_BUFFER);
    }
  }

  private void carryOut(Request request, ByteBuf body, Responder responder) {
    long ledger = request.ledger();
    Consumer<Added> added = outcome -> responder.reply(outcome.ordinal(), Unpooled.EMPTY_BUFFER);
    try {
      switch (request.operation()) {
        case APPEND -> bookie.append(body, request.argument(), added);
        case RESTORE -> bookie.restore(body, added);
        case OFFER -> bookie.offer(body, added);
        case FENCE_AND_READ -> fenceAndRead(ledger, request.entryId(), responder);
        case READ -> reply(responder, Reply.DONE, readRow(request));
        case PROBE -> reply(responder, Reply.DONE, madeUp(0, bookie.report().toBytes()));
        case EXTENT ->
            reply(
                responder,
                Reply.DONE,
                madeUp(0, Json.toBytes(bookie.extent(ledger, request.entryId()))));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.atLevel(e instanceof RuntimeException ? Level.WARN : Level.DEBUG)
          .setCause(e)
          .log("Could not carry out {}", request);
      responder.reply(Reply.FAILED, Unpooled.EMPTY_BUFFER);
    }
  }

  private void fenceAndRead(long ledger, long entryId, Responder responder) throws IOException {
    if (ledger == OwnFleet.TAILS_LEDGER) {
      reply(responder, Knows.HAS_IT.ordinal(), madeUp(entryId, bookie.tail(entryId)));
      return;
    }
    bookie.guard().fence(ledger);
    Found found = bookie.find(ledger, entryId);
    ByteBuf entry = found.entry();
    reply(responder, found.knows().ordinal(), entry == null ? List.of() : List.of(entry));
  }

  private List<ByteBuf> readRow(Request request) {
    List<ByteBuf> row = new ArrayList<>();
    long beganNanos = System.nanoTime();
    try (OpenFiles open = new OpenFiles()) {
      for (long bytes = 0; row.size() < request.argument(); ) {
        ByteBuf entry = bookie.find(request.ledger(), request.entryId() + row.size(), open).entry();
        if (entry == null) {
          break;
        }
        bytes += entry.readableBytes();
        if (bytes > READ_BYTES && !row.isEmpty()) {
          entry.release();
          break;
        }
        row.add(entry);
        if (Futures.millisSince(beganNanos) > READ_MS) {
          break;
        }
      }
    } catch (IOException e) {
      LOG.debug("Could not carry out all of {}", request, e);
    }
    return row;
  }

  private static List<ByteBuf> madeUp(long id, byte[] payload) {
    LedgerEntry entry = LedgerEntry.of(OwnFleet.TAILS_LEDGER, id, -1, 0, payload);
    return List.of(entry.writeTo(PooledByteBufAllocator.DEFAULT.directBuffer(entry.size())));
  }

  /** Releases the entries. */
  private static void reply(Responder responder, int outcome, List<ByteBuf> entries) {
    CompositeByteBuf body = PooledByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
    try {
      for (ByteBuf entry : entries) {
        ByteBuf size = body.alloc().directBuffer(Integer.BYTES).writeInt(entry.readableBytes());
        body.addComponents(true, size, entry);
      }
      responder.reply(outcome, body);
    } finally {
      body.release();
    }
  }

  private static ExecutorService pool(String name, int threads) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(MAX_WAITING_REQUESTS),
        new DefaultThreadFactory(name, true));
  }

  /** The threads are not interrupted, which would make the files that they read seem damaged. */
  @Override
  public void close() {
    List.of(reads, urgentReads, rewrites).forEach(ExecutorService::shutdown);
  }
}
