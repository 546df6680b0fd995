package dev.magpie.server.storage.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Json;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.log.LogException;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.ResumeGuard;
import dev.magpie.server.runtime.Threads;
import dev.magpie.server.storage.fleet.Fleet.Report;
import dev.magpie.server.storage.manifest.LedgerIds;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.UnaryOperator;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.common.util.OrderedExecutor;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.BookieSocketAddress;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieClientImpl;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.PerChannelBookieClientPool;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.ByteBufList;
import org.apache.bookkeeper.util.EventLoopUtil;

/**
 * Reaches bookies through BookKeeper's client. One thread serves the sockets and the client's
 * callbacks. The writers run on it too, so an append and its answers wake no other.
 */
public final class BookieConnections implements Bookies {
  public static final int MAX_FRAME_BYTES = LogStore.MAX_ENTRY_BYTES + (1 << 20);

  private static final int READ_BYTES = 2 << 20;
  private static final int TIMEOUT_SECONDS = 4;
  private static final long RESTORE_RETRY_FOR_MS = 400;
  private static final long RESTORE_PAUSE_MS = 50;

  private record Target(BookieId id, byte[] key) {}

  private final Function<String, byte[]> keyOf;
  private final ToLongBiFunction<String, Long> aliasOf;
  private final UnaryOperator<String> bookieOf;
  private final Map<String, BookieId> ids = new ConcurrentHashMap<>();
  private final EventLoopGroup sockets;
  // What a reader does with its entries must not hold up appends.
  private final ExecutorService readers =
      Executors.newFixedThreadPool(socketThreads(), new DefaultThreadFactory("log-reads", true));
  private final ScheduledExecutorService timeouts;
  private final BookieClientImpl client;
  // Answers to adds are matched by entry alone. On a shared connection, a fenced writer could be
  // given the answer to the restoring of the same entry.
  private final BookieClientImpl restorer;

  /** The client keeps one connection for each name that {@code bookieOf} gives a node. */
  BookieConnections(
      EventLoopGroup sockets,
      BookieAddressResolver resolver,
      UnaryOperator<String> bookieOf,
      Function<String, byte[]> keyOf,
      ToLongBiFunction<String, Long> aliasOf) {
    this.sockets = sockets;
    this.bookieOf = bookieOf;
    this.keyOf = keyOf;
    this.aliasOf = aliasOf;
    ClientConfiguration conf = configuration();
    // The client leaks a batch that comes after its own timeout, so we time reads ourselves.
    conf.setReadEntryTimeout(600);
    timeouts = Threads.scheduler("log-timeouts");
    client = connect(conf, resolver);
    restorer = connect(conf, resolver);
  }

  /** A group of one thread. The caller ends it, after it has closed the connections. */
  public static EventLoopGroup newSockets() {
    EventLoopGroup sockets =
        EventLoopUtil.getClientEventLoopGroup(
            configuration(), new DefaultThreadFactory("log", true));
    Threads.watch(sockets);
    return sockets;
  }

  /** For the cluster's own storage nodes. */
  public static BookieConnections toMembers(
      EventLoopGroup sockets, String clusterId, Directory directory, LedgerIds ids) {
    Map<String, Addressee> addressees = new ConcurrentHashMap<>();
    Function<String, Addressee> addresseeOf =
        node -> addressees.computeIfAbsent(node, unused -> new Addressee(clusterId, node));
    return new BookieConnections(
        sockets,
        id -> resolve(directory, id),
        node -> bookieOf(directory, node),
        node -> addresseeOf.apply(node).key(ids.runOf(node)),
        (node, ledger) -> addresseeOf.apply(node).aliasOf(ledger));
  }

  /** Few, since entries come in bursts, and a thread that takes a whole burst wakes only once. */
  public static int socketThreads() {
    return Math.min(4, (Runtime.getRuntime().availableProcessors() + 3) / 4);
  }

  static ClientConfiguration configuration() {
    ClientConfiguration conf = new ClientConfiguration();
    conf.setUseV2WireProtocol(true);
    conf.setNettyMaxFrameSizeBytes(MAX_FRAME_BYTES);
    conf.setNumIOThreads(1);
    conf.setAddEntryTimeout(TIMEOUT_SECONDS);
    conf.setReadEntryTimeout(TIMEOUT_SECONDS);
    conf.setTimeoutMonitorIntervalSec(1);
    conf.setClientConnectTimeoutMillis(1000);
    // After a partition, a new connection works sooner than the old one's next retransmission.
    conf.setTcpUserTimeoutMillis(TIMEOUT_SECONDS * 1000);
    // Appends fail at once above this mark, which bounds what a paused bookie costs in memory.
    conf.setClientWriteBufferLowWaterMark(24 << 20);
    conf.setClientWriteBufferHighWaterMark(32 << 20);
    return conf;
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry) {
    return add(client, targetOf(node), entry, BookieProtocol.FLAG_NONE);
  }

  @Override
  public CompletableFuture<Added> append(String node, LedgerEntry entry, int rollOvers) {
    Target target = targetOf(node);
    byte[] key = Addressee.withRollOvers(target.key(), rollOvers);
    return add(client, new Target(target.id(), key), entry, BookieProtocol.FLAG_NONE);
  }

  /**
   * This connection is seldom used, so it may lead to a machine that has lost power since; a quick
   * failure is tried again.
   */
  @Override
  public CompletableFuture<Added> restore(String node, LedgerEntry entry) {
    return restore(node, entry, key -> key, System.nanoTime());
  }

  @Override
  public CompletableFuture<Added> offer(String node, LedgerEntry entry) {
    return restore(node, entry, Addressee::asOffer, System.nanoTime());
  }

  private CompletableFuture<Added> restore(
      String node, LedgerEntry entry, UnaryOperator<byte[]> marking, long began) {
    Target target = targetOf(node);
    Target marked = new Target(target.id(), marking.apply(target.key()));
    return add(restorer, marked, entry, BookieProtocol.FLAG_RECOVERY_ADD)
        .whenComplete(
            (added, never) -> {
              // No probe uses this connection, so none would find that it leads to another node.
              if (added == Added.REFUSED) {
                hangUp(restorer, node);
              }
            })
        .thenCompose(
            added ->
                added == Added.FAILED && Futures.millisSince(began) < RESTORE_RETRY_FOR_MS
                    ? Futures.after(RESTORE_PAUSE_MS)
                        .thenCompose(unused -> restore(node, entry, marking, began))
                    : CompletableFuture.completedFuture(added));
  }

  /**
   * Every single-entry read that we send fences. The protocol matches answers by entry alone, so
   * the late answer to a read that did not could be taken for the answer to one that did.
   */
  @Override
  public CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId) {
    Target target = targetOf(node);
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    client.readEntry(
        target.id(),
        ledger,
        entryId,
        (code, l, e, bytes, context) -> answer.complete(answerOf(code, ledger, entryId, bytes)),
        null,
        BookieProtocol.FLAG_DO_FENCING,
        target.key());
    return answer.completeOnTimeout(new Answer(Knows.NO_ANSWER, null), TIMEOUT_SECONDS, SECONDS);
  }

  /**
   * Reads an entry that the bookie makes up at once, and hangs up if the time runs out. After heavy
   * loss the bookie's end of a connection can put off sending for minutes. It still acknowledges
   * what we send, so the socket's own timeout never ends it.
   *
   * <p>It also hangs up if the bookie refuses the key, which reads as damage. The connection then
   * leads to another node, which may have been given the IP address of the one that we mean.
   */
  @Override
  public CompletableFuture<Report> probe(String node) {
    long began = System.nanoTime();
    return fenceAndRead(node, OwnFleet.REPORT_LEDGER, 0)
        .thenCompose(
            answer -> {
              if (answer.entry() != null) {
                return CompletableFuture.completedFuture(
                    Json.read(answer.entry().payload(), Report.class));
              }
              if (answer.knows() == Knows.DAMAGED
                  || Futures.millisSince(began) >= SECONDS.toMillis(TIMEOUT_SECONDS)) {
                hangUp(node);
              }
              return LogException.failed(node + " does not answer");
            });
  }

  @Override
  public CompletableFuture<List<LedgerEntry>> read(String node, long ledger, long from, long to) {
    CompletableFuture<List<LedgerEntry>> entries = new CompletableFuture<>();
    client.batchReadEntries(
        targetOf(node).id(),
        aliasOf.applyAsLong(node, ledger),
        from,
        (int) Math.min(to - from, 10_000),
        READ_BYTES,
        (code, l, e, list, context) -> {
          List<LedgerEntry> read =
              code == BKException.Code.OK ? parse(list, ledger, from) : List.of();
          // A batch comes with one more reference than the client releases.
          if (list != null && list.refCnt() > 1) {
            list.release();
          }
          entries.completeAsync(() -> read, readers);
        },
        null,
        BookieProtocol.FLAG_NONE);
    return entries.completeOnTimeout(List.of(), TIMEOUT_SECONDS, SECONDS);
  }

  @Override
  public void hangUp(String node) {
    hangUp(client, node);
    hangUp(restorer, node);
  }

  private void hangUp(BookieClientImpl through, String node) {
    PerChannelBookieClientPool connection = through.lookupClient(targetOf(node).id());
    if (connection != null) {
      connection.disconnect(false);
    }
  }

  @Override
  public void close() {
    client.close();
    restorer.close();
    timeouts.shutdownNow();
    sockets.terminationFuture().addListener(stopped -> readers.shutdown());
  }

  private BookieClientImpl connect(ClientConfiguration conf, BookieAddressResolver resolver) {
    try {
      return new BookieClientImpl(
          conf,
          sockets,
          PooledByteBufAllocator.DEFAULT,
          callbacksOn(sockets),
          timeouts,
          NullStatsLogger.INSTANCE,
          resolver);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Has the client call back on the sockets' thread, and not on a pool of its own. */
  private static OrderedExecutor callbacksOn(EventLoopGroup sockets) {
    return new OrderedExecutor(
        "log", 1, Thread::new, NullStatsLogger.INSTANCE, false, false, 0, -1, false, false) {
      @Override
      protected ExecutorService createSingleThreadExecutor(ThreadFactory unused) {
        return sockets.next();
      }
    };
  }

  private CompletableFuture<Added> add(
      BookieClient through, Target target, LedgerEntry entry, short flags) {
    ResumeGuard.haltIfResumed();
    int length = Integer.BYTES + target.key().length + entry.size();
    ByteBuf frame = PooledByteBufAllocator.DEFAULT.directBuffer(Integer.BYTES + length);
    CompletableFuture<Added> added = new CompletableFuture<>();
    try {
      frame.writeInt(length);
      frame.writeInt(
          BookieProtocol.PacketHeader.toInt(
              BookieProtocol.CURRENT_PROTOCOL_VERSION, BookieProtocol.ADDENTRY, flags));
      entry.writeTo(frame.writeBytes(target.key()));
      through.addEntry(
          target.id(),
          entry.ledger(),
          target.key(),
          entry.id(),
          frame,
          (code, l, e, bookie, context) -> added.complete(addedOf(code)),
          null,
          flags,
          true,
          WriteFlag.NONE);
    } finally {
      frame.release();
    }
    return added;
  }

  private Target targetOf(String node) {
    return new Target(
        ids.computeIfAbsent(bookieOf.apply(node), BookieId::parse), keyOf.apply(node));
  }

  /** Changes with the address, or the connection to a silent old process would stay in use. */
  private static String bookieOf(Directory directory, String node) {
    Member member = directory.view().members().get(node);
    return node
        + ":"
        + (member == null ? "0" : Integer.toHexString(member.storageAddress().hashCode()));
  }

  private static BookieSocketAddress resolve(Directory directory, BookieId id) {
    String node = id.getId().substring(0, id.getId().indexOf(':'));
    Member member = directory.view().members().get(node);
    if (member == null || !member.has(Role.STORAGE)) {
      throw new BookieAddressResolver.BookieIdNotResolvedException(id, null);
    }
    String address = member.storageAddress();
    int colon = address.lastIndexOf(':');
    return new BookieSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }

  private static Added addedOf(int code) {
    return switch (code) {
      case BKException.Code.OK -> Added.SYNCED;
      case BKException.Code.LedgerFencedException -> Added.FENCED;
      case BKException.Code.UnauthorizedAccessException -> Added.REFUSED;
      default -> Added.FAILED;
    };
  }

  private static Answer answerOf(int code, long ledger, long entryId, ByteBuf bytes) {
    LedgerEntry entry = code == BKException.Code.OK ? LedgerEntry.parse(bytes) : null;
    if (entry != null
        && entry.ledger() == ledger
        && (entry.id() == entryId || entryId == LAST_ENTRY)) {
      return new Answer(Knows.HAS_IT, entry);
    }
    // A bookie checks what it reads from its disk, so other damage happened on the way.
    return new Answer(
        switch (code) {
          case BKException.Code.NoSuchEntryException -> Knows.NEVER_HAD_IT;
          case BKException.Code.NoSuchLedgerExistsException -> Knows.MAY_HAVE_LOST_IT;
          // The protocol has no code for damage, and a bookie of ours refuses no read otherwise.
          case BKException.Code.UnauthorizedAccessException -> Knows.DAMAGED;
          default -> Knows.NO_ANSWER;
        },
        null);
  }

  private static List<LedgerEntry> parse(ByteBufList list, long ledger, long from) {
    List<LedgerEntry> entries = new ArrayList<>(list.size());
    for (int i = 0; i < list.size(); i++) {
      LedgerEntry entry = LedgerEntry.parse(list.getBuffer(i));
      if (entry == null || entry.ledger() != ledger || entry.id() != from + i) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }
}
