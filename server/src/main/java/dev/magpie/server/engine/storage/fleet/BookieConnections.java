package dev.magpie.server.engine.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.net.DirectShares;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Operation;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Reply;
import dev.magpie.server.engine.storage.fleet.BookieFrames.Request;
import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the cluster's bookies, each over one {@link BookieLink}. One thread serves them all. The
 * writers run on it too, so an append and its answers wake no other.
 */
public final class BookieConnections implements Bookies {
  /** Comes before each connection. A copy of the cluster must send the real bookies nothing. */
  public interface Gate {
    /** Completes within a second or so. If it fails, the node's bookie seems down. */
    CompletableFuture<?> pass(Member node);
  }

  private static final int MAX_READ_ENTRIES = 10_000;
  private static final long MAX_QUEUED_READ_BYTES = DirectShares.ofThisProcess().reads();
  private static final long RESTORE_RETRY_FOR_MS = 400;
  private static final long RESTORE_PAUSE_MS = 50;
  private static final LedgerEntry PADDING =
      LedgerEntry.of(0, 0, -1, 0, new byte[BookieFrames.PROBE_BYTES]);
  private static final Added[] ADDED = Added.values();
  private static final Knows[] KNOWS = Knows.values();

  private final EventLoop loop;
  private final String clusterId;
  private final Directory directory;
  private final LedgerIds ids;
  private final Gate gate;
  private final AtomicLong queuedReadBytes = new AtomicLong();
  private final Map<String, BookieIncarnation> incarnations = new ConcurrentHashMap<>();
  private final Map<String, LocalBookie> local = new ConcurrentHashMap<>();
  // What a reader does with its entries must not hold up appends, and neither must a name server.
  private final ExecutorService readers =
      Executors.newFixedThreadPool(socketThreads(), new DefaultThreadFactory("log-reads", true));
  private final ExecutorService lookups =
      Executors.newCachedThreadPool(new DefaultThreadFactory("log-lookup", true));

  // These belong to the loop.
  private final Map<String, BookieLink> links = new HashMap<>();
  // An entry goes to its members one right after another, and they share its bytes.
  private @Nullable LedgerEntry lastEntry;
  private ByteBuf lastBytes = Unpooled.EMPTY_BUFFER;
  private boolean closed;

  /** The caller ends the loop, after it has closed the connections. */
  public BookieConnections(
      EventLoop loop, String clusterId, Directory directory, LedgerIds ids, Gate gate) {
    this.loop = loop;
    this.clusterId = clusterId;
    this.directory = directory;
    this.ids = ids;
    this.gate = gate;
  }

  /** Few, since entries come in bursts, and a thread that takes a whole burst wakes only once. */
  public static int socketThreads() {
    return Math.min(4, (Runtime.getRuntime().availableProcessors() + 3) / 4);
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry) {
    return append(node, entry, 0);
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry, int rollOvers) {
    return add(node, Operation.APPEND, entry, rollOvers);
  }

  @Override
  public CompletableFuture<Added> restore(String node, LedgerEntry entry) {
    return writeBack(node, Operation.RESTORE, entry, System.nanoTime());
  }

  @Override
  public CompletableFuture<Added> offer(String node, LedgerEntry entry) {
    return writeBack(node, Operation.OFFER, entry, System.nanoTime());
  }

  /**
   * The connection may lead to a machine that has lost power, so a quick failure is tried again.
   */
  private CompletableFuture<Added> writeBack(
      String node, Operation operation, LedgerEntry entry, long began) {
    return add(node, operation, entry, 0)
        .thenCompose(
            added ->
                added == Added.FAILED && Futures.millisSince(began) < RESTORE_RETRY_FOR_MS
                    ? Futures.after(RESTORE_PAUSE_MS)
                        .thenCompose(unused -> writeBack(node, operation, entry, began))
                    : completedFuture(added));
  }

  private CompletableFuture<Added> add(
      String node, Operation operation, LedgerEntry entry, int rollOvers) {
    CompletableFuture<Added> added = new CompletableFuture<>();
    send(
        node,
        requestTo(node, operation, entry.ledger(), entry.id(), rollOvers, entry.checksum()),
        entry,
        (outcome, body) ->
            added.complete(
                switch (outcome) {
                  case Reply.FAILED -> Added.FAILED;
                  case Reply.MISADDRESSED -> Added.REFUSED;
                  default -> ADDED[outcome];
                }));
    return added;
  }

  @Override
  public CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    send(
        node,
        requestTo(node, Operation.FENCE_AND_READ, ledger, entryId, 0, 0),
        null,
        (outcome, body) -> answer.complete(answerOf(outcome, ledger, entryId, body)));
    return answer;
  }

  private static Answer answerOf(int outcome, long ledger, long entryId, ByteBuf body) {
    Knows knows = outcome < 0 ? Knows.NO_ANSWER : KNOWS[outcome];
    if (knows != Knows.HAS_IT) {
      return new Answer(knows, null);
    }
    LedgerEntry entry = nextEntry(body);
    // A bookie checks what it reads from its disk, so any damage happened on the way.
    return entry != null
            && entry.ledger() == ledger
            && (entry.id() == entryId || entryId == LAST_ENTRY)
        ? new Answer(Knows.HAS_IT, entry)
        : new Answer(Knows.NO_ANSWER, null);
  }

  @Override
  public CompletableFuture<Optional<List<LedgerEntry>>> tryRead(
      String node, long ledger, long from, long to) {
    int count = (int) Math.min(to - from, MAX_READ_ENTRIES);
    Request request = requestTo(node, Operation.READ, ledger, from, count, 0);
    CompletableFuture<Optional<ByteBuf>> answer = new CompletableFuture<>();
    CompletableFuture<Optional<List<LedgerEntry>>> entries =
        answer.thenApplyAsync(its -> its.map(body -> rowIn(unqueued(body), ledger, from)), readers);
    send(
        node,
        request,
        null,
        (outcome, body) ->
            answer.complete(outcome == Reply.DONE ? queued(body) : Optional.empty()));
    return entries.exceptionally(closedMeanwhile -> Optional.empty());
  }

  /** A node that was paused answers all its reads at once. Too many count as not answered. */
  private Optional<ByteBuf> queued(ByteBuf body) {
    if (queuedReadBytes.get() > MAX_QUEUED_READ_BYTES) {
      return Optional.empty();
    }
    queuedReadBytes.addAndGet(body.readableBytes());
    return Optional.of(body.retain());
  }

  private ByteBuf unqueued(ByteBuf body) {
    queuedReadBytes.addAndGet(-body.readableBytes());
    return body;
  }

  /** Releases the body. */
  private static List<LedgerEntry> rowIn(ByteBuf body, long ledger, long from) {
    try {
      List<LedgerEntry> row = new ArrayList<>();
      for (LedgerEntry entry = nextEntry(body);
          entry != null && entry.ledger() == ledger && entry.id() == from + row.size();
          entry = nextEntry(body)) {
        row.add(entry);
      }
      return row;
    } finally {
      body.release();
    }
  }

  /** Null if there is none, or it is damaged. */
  private static @Nullable LedgerEntry nextEntry(ByteBuf body) {
    int size = body.isReadable(Integer.BYTES) ? body.readInt() : 0;
    return size > 0 && body.isReadable(size) ? LedgerEntry.parse(body.readSlice(size)) : null;
  }

  @Override
  public CompletableFuture<Report> probe(String node) {
    return ask(node, requestTo(node, Operation.PROBE, 0, 0, 0, PADDING.checksum()), PADDING)
        .thenApply(Report::parse);
  }

  @Override
  public CompletableFuture<Extent> extent(String node, String log, long ledger) {
    Request request = requestTo(node, Operation.EXTENT, ledger, ManifestTail.keyOf(log), 0, 0);
    return ask(node, request, null).thenApply(json -> Json.read(json, Extent.class));
  }

  /** Gives the payload of an entry that the bookie makes up. */
  private CompletableFuture<byte[]> ask(
      String node, Request request, @Nullable LedgerEntry padding) {
    CompletableFuture<@Nullable LedgerEntry> answer = new CompletableFuture<>();
    send(node, request, padding, (outcome, body) -> answer.complete(nextEntry(body)));
    return answer.thenCompose(
        entry ->
            entry == null
                ? LogException.failed(node + " does not answer")
                : completedFuture(entry.payload()));
  }

  private Request requestTo(
      String node, Operation operation, long ledger, long entryId, int argument, int checksum) {
    BookieIncarnation to =
        incarnations.computeIfAbsent(node, unused -> new BookieIncarnation(clusterId, node));
    return new Request(operation, to, ids.runOf(node), ledger, entryId, argument, checksum);
  }

  private void send(
      String node, Request request, @Nullable LedgerEntry entry, Responder responder) {
    if (loop.inEventLoop()) {
      BookieLink link = linkTo(node);
      ByteBuf body = entry == null ? Unpooled.EMPTY_BUFFER : bytesOf(entry);
      if (link != null && body != null) {
        link.send(request, body, responder);
        return;
      }
    } else if (onLoop(() -> send(node, request, entry, responder))) {
      return;
    }
    responder.reply(Reply.FAILED, Unpooled.EMPTY_BUFFER);
  }

  /** Null while direct memory is used up. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable ByteBuf bytesOf(LedgerEntry entry) {
    if (entry != lastEntry) {
      ByteBuf bytes;
      try {
        bytes = entry.writeTo(AppendBuffers.POOL.directBuffer(entry.size()));
      } catch (OutOfMemoryError e) {
        return null;
      }
      lastBytes.release();
      lastBytes = bytes;
      lastEntry = entry;
    }
    return lastBytes;
  }

  /** A new address gets a new link, or the one to a silent old process would stay in use. */
  private @Nullable BookieLink linkTo(String node) {
    Member member = directory.view().members().get(node);
    if (closed || member == null || !member.has(Role.STORAGE)) {
      return null;
    }
    String address = member.storageAddress();
    BookieLink old = links.get(node);
    if (old != null && !old.isBroken() && old.address.equals(address)) {
      return old;
    }
    LocalBookie bookie = local.get(node);
    BookieLink link = bookie == null ? dial(member) : new LocalLink(address, loop, bookie);
    links.put(node, link);
    if (old != null) {
      onLoop(old::breakOff);
    }
    return link;
  }

  private SocketBookieLink dial(Member node) {
    SocketBookieLink link = new SocketBookieLink(node.storageAddress(), loop);
    gate.pass(node)
        .thenApplyAsync(passed -> resolve(link.address), lookups)
        .whenCompleteAsync(
            (remote, refused) -> {
              if (refused == null) {
                link.dial(remote);
              } else {
                link.breakOff();
              }
            },
            loop);
    return link;
  }

  private static InetSocketAddress resolve(String address) {
    int colon = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  @Override
  public void setLocal(String node, @Nullable LocalBookie bookie) {
    onLoop(() -> local.compute(node, (same, old) -> bookie));
    hangUp(node);
  }

  @Override
  public void hangUp(String node) {
    onLoop(
        () -> {
          BookieLink link = links.remove(node);
          if (link != null) {
            link.breakOff();
          }
        });
  }

  @Override
  public void close() {
    onLoop(
        () -> {
          closed = true;
          links.values().forEach(BookieLink::breakOff);
          lastBytes.release();
          lastBytes = Unpooled.EMPTY_BUFFER;
          lookups.shutdown();
          readers.shutdown();
        });
  }

  /** False if the loop has ended. */
  private boolean onLoop(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException ended) {
      return false;
    }
  }
}
