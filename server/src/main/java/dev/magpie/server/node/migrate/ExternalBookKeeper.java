package dev.magpie.server.node.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.security.InnerPorts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.EventLoopUtil;
import org.apache.zookeeper.KeeperException;

/**
 * Reads the ledgers that Magpie 0.3 wrote to an external BookKeeper. It fences the open ones, and
 * changes nothing else there.
 *
 * <p>It asks each bookie itself. BookKeeper's own recovery would end a ledger on the word of two
 * members, one of which may have an old disk.
 */
final class ExternalBookKeeper implements Source, AutoCloseable {
  private static final byte[] PASSWORD = "magpie".getBytes(UTF_8);
  private static final String OWNER = "magpie-log";
  private static final String ENTERED_AGAIN = "magpie-found";
  private static final int ENTRIES_AT_ONCE = 16;

  /** A bookie's answer. Without an entry it either lacks that, or has not answered. */
  private record Answer(Optional<Entry> entry, boolean heard) {}

  /** A signpost lies behind the end of a closed segment, and names the next one. */
  private record Entry(long lastConfirmed, boolean isSignpost, byte[] payload) {}

  private final String clusterId;
  private final EventLoopGroup sockets;
  private final BookKeeper client;
  private final byte[] key;
  private final String cookies;
  private final Map<Long, LedgerMetadata> ledgers = new ConcurrentHashMap<>();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  ExternalBookKeeper(String uri, String clusterId) throws IOException, InterruptedException {
    this.clusterId = clusterId;
    ClientConfiguration conf = new ClientConfiguration();
    conf.setMetadataServiceUri(uri);
    conf.setNettyMaxFrameSizeBytes(2 * LogStore.MAX_ENTRY_BYTES);
    conf.setReadEntryTimeout(30);
    cookies = ZKMetadataDriverBase.resolveZkLedgersRootPath(conf) + "/cookies/";
    sockets = EventLoopUtil.getClientEventLoopGroup(conf, new DefaultThreadFactory("source", true));
    InnerPorts.leavePlain(sockets);
    try {
      key = DigestManager.generateMasterKey(PASSWORD);
      client = BookKeeper.forConfig(conf).eventLoopGroup(sockets).build();
    } catch (BKException | NoSuchAlgorithmException | IOException e) {
      throw new IOException("cannot use the BookKeeper at " + uri + ": " + e.getMessage(), e);
    }
  }

  @Override
  public List<Stretch> recover(String log, Manifest manifest) throws IOException {
    List<Stretch> stretches = new ArrayList<>();
    List<Segment> listed = manifest.segments();
    for (int place = 0; place < listed.size() - 1; place++) {
      stretches.add(new Stretch(listed.get(place), manifest.endOf(place)));
    }
    // More follow the last one only if the metadata had gone back in time.
    for (Segment open = listed.get(listed.size() - 1); ; ) {
      List<String> holders = holdersOfOpen(log, open);
      List<Entry> lasts = askAll(log, open, holders, BookieProtocol.LAST_ADD_CONFIRMED);
      Optional<Segment> next =
          lasts.stream()
              .filter(Entry::isSignpost)
              .map(signpost -> Json.read(signpost.payload(), Segment.class))
              .max(Comparator.comparingLong(Segment::ledger));
      if (next.isEmpty()) {
        stretches.add(new Stretch(open, endOf(log, open, holders, lasts)));
        return stretches;
      }
      long end = Math.max(open.first(), next.get().first() - next.get().lostBefore());
      stretches.add(new Stretch(open, end));
      open = next.get();
    }
  }

  /**
   * An acknowledged entry is on two members, and one of those may have a bad disk. So all must be
   * heard, but for one that an operator has decommissioned.
   */
  private List<String> holdersOfOpen(String log, Segment open) throws IOException {
    LedgerMetadata ledger = metadataOf(log, open);
    List<String> kept = new ArrayList<>();
    for (String bookie : holdersOf(open, ledger)) {
      if (!isDecommissioned(bookie)) {
        kept.add(bookie);
      }
    }
    long gone = open.members().stream().filter(member -> !kept.contains(member)).count();
    if (gone >= Math.min(2, open.members().size())
        || ledger.getCustomMetadata().containsKey(ENTERED_AGAIN)) {
      throw new IOException(
          "log %s: the bookies may have lost the end of ledger %d".formatted(log, open.ledger()));
    }
    return kept;
  }

  /** Only an operator's command deletes a bookie's cookie. */
  private boolean isDecommissioned(String bookie) throws IOException {
    try {
      return ((ZKMetadataDriverBase) client.getMetadataClientDriver())
              .getZk()
              .exists(cookies + bookie, false)
          == null;
    } catch (KeeperException e) {
      throw new IOException("cannot read BookKeeper's metadata: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  /** The log ends before the first entry that no member has. The writer confirmed none after it. */
  private long endOf(String log, Segment open, List<String> holders, List<Entry> lasts)
      throws IOException {
    long entry = lasts.stream().mapToLong(Entry::lastConfirmed).max().orElse(-1) + 1;
    while (!askAll(log, open, holders, entry).isEmpty()) {
      entry++;
    }
    // The marker, entry 0, was durable before the segment was listed.
    if (entry == 0 || entry <= metadataOf(log, open).getLastEntryId()) {
      throw lost(log, open, Math.max(open.first(), open.indexOf(entry)), holders);
    }
    return open.indexOf(entry);
  }

  private List<Entry> askAll(String log, Segment open, List<String> holders, long entry)
      throws IOException {
    List<Entry> found = new ArrayList<>();
    for (String bookie : holders) {
      Answer answer = ask(bookie, open.ledger(), entry, BookieProtocol.FLAG_DO_FENCING).join();
      if (!answer.heard()) {
        throw new IOException(
            ("log %s: bookie %s does not answer, and may hold acknowledged entries. Start it, or"
                    + " decommission it if it is gone for good")
                .formatted(log, bookie));
      }
      answer.entry().ifPresent(found::add);
    }
    return found;
  }

  @Override
  public List<byte[]> read(String log, Stretch stretch, long from) throws IOException {
    Segment segment = stretch.segment();
    List<String> holders = new ArrayList<>(holdersOf(segment, metadataOf(log, segment)));
    Set<String> last = Set.copyOf(silent);
    holders.sort(Comparator.comparing(last::contains));
    for (String bookie : holders) {
      List<CompletableFuture<Answer>> asked =
          LongStream.range(from, Math.min(stretch.end(), from + ENTRIES_AT_ONCE))
              .mapToObj(
                  i -> ask(bookie, segment.ledger(), segment.entryOf(i), BookieProtocol.FLAG_NONE))
              .toList();
      List<byte[]> read =
          asked.stream()
              .map(answer -> answer.join().entry().filter(entry -> !entry.isSignpost()))
              .takeWhile(Optional::isPresent)
              .map(entry -> entry.orElseThrow().payload())
              .toList();
      if (!read.isEmpty()) {
        return read;
      }
    }
    throw lost(log, segment, from, holders);
  }

  private static IOException lost(String log, Segment segment, long index, List<String> holders) {
    return new IOException(
        "log %s: none of the bookies %s gives entry %d, which lies in ledger %d"
            .formatted(log, String.join(", ", holders), index, segment.ledger()));
  }

  /** Auto-recovery moves copies, and records that in BookKeeper's metadata alone. */
  private static List<String> holdersOf(Segment segment, LedgerMetadata ledger) {
    Stream<String> present =
        ledger.getAllEnsembles().values().stream().flatMap(List::stream).map(BookieId::getId);
    return Stream.concat(present, segment.members().stream()).distinct().toList();
  }

  private LedgerMetadata metadataOf(String log, Segment segment) throws IOException {
    LedgerMetadata ledger = ledgers.get(segment.ledger());
    try {
      ledger = ledger == null ? client.getLedgerMetadata(segment.ledger()).join() : ledger;
    } catch (CompletionException e) {
      throw new IOException(
          "log %s: cannot find ledger %d in this BookKeeper (%s)"
              .formatted(log, segment.ledger(), e.getCause()),
          e);
    }
    String owner = new String(ledger.getCustomMetadata().getOrDefault(OWNER, new byte[0]), UTF_8);
    if (!owner.equals(clusterId + "/" + log)) {
      throw new IOException(
          "log %s: ledger %d of this BookKeeper is another's".formatted(log, segment.ledger()));
    }
    ledgers.put(segment.ledger(), ledger);
    return ledger;
  }

  private CompletableFuture<Answer> ask(String bookie, long ledger, long entry, int flags) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    client
        .getClientCtx()
        .getBookieClient()
        .readEntry(
            BookieId.parse(bookie),
            ledger,
            entry,
            (code, l, e, bytes, context) -> answer.complete(answerOf(code, ledger, entry, bytes)),
            null,
            flags,
            key);
    return answer.thenApply(
        its -> {
          if (!its.heard()) {
            silent.add(bookie);
          }
          return its;
        });
  }

  /** A damaged entry is no answer: it may have been acknowledged. */
  private static Answer answerOf(int code, long ledger, long id, ByteBuf bytes) {
    if (code != BKException.Code.OK
        || !LedgerEntry.isIntact(bytes)
        || LedgerEntry.ledgerOf(bytes) != ledger
        || (LedgerEntry.idOf(bytes) != id && id != BookieProtocol.LAST_ADD_CONFIRMED)) {
      return new Answer(
          Optional.empty(),
          code == BKException.Code.NoSuchEntryException
              || code == BKException.Code.NoSuchLedgerExistsException);
    }
    long lastConfirmed = bytes.getLong(bytes.readerIndex() + 2 * Long.BYTES);
    return new Answer(
        Optional.of(
            new Entry(lastConfirmed, LedgerEntry.isTombstone(bytes), LedgerEntry.payloadOf(bytes))),
        true);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() throws IOException {
    try {
      client.close();
    } catch (BKException e) {
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      sockets.shutdownGracefully();
    }
  }
}
