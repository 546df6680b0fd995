package dev.magpie.server.storage.fleet;

import dev.magpie.server.storage.fleet.Fleet.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.jspecify.annotations.Nullable;

/**
 * Requests to single bookies. Thread-safe. Each future completes within a few seconds, and only a
 * probe's can fail.
 */
public interface Bookies extends AutoCloseable {
  long LAST_ENTRY = BookieProtocol.LAST_ADD_CONFIRMED;

  /** What became of an append. */
  enum Added {
    SYNCED,
    /** The ledger is being taken over. */
    FENCED,
    /** This bookie will take no more of this ledger. */
    REFUSED,
    /** It may be tried again. */
    FAILED
  }

  /** What a fenced bookie knows of an entry. */
  enum Knows {
    HAS_IT,
    NEVER_HAD_IT,
    /** It does not have it, and will not take it, but may have had it once. */
    MAY_HAVE_LOST_IT,
    /** The same, from a bookie that knows of damage where the entry is or may have been. */
    DAMAGED,
    NO_ANSWER
  }

  record Answer(Knows knows, @Nullable LedgerEntry entry) {}

  CompletableFuture<Added> append(String node, LedgerEntry entry);

  /** Stores an entry that was read from another copy, in spite of fences. */
  CompletableFuture<Added> restore(String node, LedgerEntry entry);

  /** Once the bookie has answered, it takes no more appends to the ledger. */
  CompletableFuture<Answer> fenceAndRead(String node, long ledger, long entryId);

  /** As many intact entries of {@code [from, to)} as the bookie gives in a row, maybe none. */
  CompletableFuture<List<LedgerEntry>> read(String node, long ledger, long from, long to);

  /** Only the cluster's own bookies answer this. */
  CompletableFuture<Report> probe(String node);

  /** Whatever is under way fails, and the next request connects again. */
  void hangUp(String node);

  @Override
<<<<<<< HEAD
  public void close() {
    client.close();
    restorer.close();
    timeouts.shutdownNow();
    sockets
        .shutdownGracefully(100, 1000, MILLISECONDS)
        .addListener(stopped -> callbacks.shutdown());
  }

  private BookieClientImpl connect(ClientConfiguration conf, BookieAddressResolver resolver) {
    try {
      return new BookieClientImpl(
          conf,
          sockets,
          PooledByteBufAllocator.DEFAULT,
          callbacks,
          timeouts,
          NullStatsLogger.INSTANCE,
          resolver);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CompletableFuture<Added> add(
      BookieClient through, String node, LedgerEntry entry, short flags) {
    Target target = targetOf(node);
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
=======
  void close();
>>>>>>> d9c1f8e (Give the storage protocol its time, threads and chance from outside)
}
