package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits.Attempt;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The bookies that hold the logs. Thread-safe. */
public interface Fleet extends AutoCloseable {
  /**
   * A bookie.
   *
   * @param local it runs in this process
   * @param leaving it is about to stop
   * @param draining it is to hold nothing
   * @param distance how far it lies outside this node's {@link CopySet}
   */
  record Site(
      String node,
      String machine,
      @Nullable String zone,
      boolean local,
      boolean leaving,
      boolean draining,
      int distance) {}

  /** Whether half of the voters or more lie in this zone, so that the others have no quorum. */
  boolean votersNeed(@Nullable String zone);

  /**
   * What a bookie says of itself.
   *
   * @param trustedFrom it takes no appends to ledgers below this id
   * @param spent all that is left of its reserve must last until something expires
   * @param fittingBytes it may refuse a larger entry, because little of its reserve is left
   * @param mark the last that it has left in the metadata
   */
  record Report(
      long trustedFrom, boolean hasRoom, boolean spent, long fittingBytes, @Nullable Mark mark) {
    public Report(long trustedFrom, boolean hasRoom, long fittingBytes) {
      this(trustedFrom, hasRoom, false, fittingBytes, null);
    }

    public byte[] toBytes() {
      ByteBuf out = Unpooled.wrappedBuffer(new byte[BookieFrames.PROBE_BYTES]).clear();
      out.writeLong(trustedFrom).writeBoolean(hasRoom).writeBoolean(spent).writeLong(fittingBytes);
      if (mark != null) {
        out.writeBoolean(true)
            .writeLong(mark.run())
            .writeLong(mark.token())
            .writeLong(mark.count());
      }
      return out.array();
    }

    static Report parse(byte[] bytes) {
      ByteBuf in = Unpooled.wrappedBuffer(bytes);
      return new Report(
          in.readLong(),
          in.readBoolean(),
          in.readBoolean(),
          in.readLong(),
          in.readBoolean() ? new Mark(in.readLong(), in.readLong(), in.readLong()) : null);
    }
  }

  /**
   * Where a recovered segment ends.
   *
   * @param mayHaveGoneOn any number of entries from this index on may have been acknowledged by
   *     members that an operator has given up
   * @param digest the checksum of the last entry, if the segment has four members and that is known
   * @param unheard the members of such a segment without whom the end was found
   */
  record End(long index, boolean mayHaveGoneOn, @Nullable Integer digest, List<String> unheard) {
    End(long index, boolean mayHaveGoneOn) {
      this(index, mayHaveGoneOn, null, List.of());
    }

    public static End at(long index) {
      return new End(index, false);
    }

    End atLeast(long other) {
      return other <= index ? this : new End(other, mayHaveGoneOn, null, unheard);
    }
  }

  Bookies bookies();

  /** All that are known, up or not. */
  List<Site> sites();

  /**
   * Tells whether some nodes may become members of one of a manifest's segments. Ask for it before
   * they are sent anything: by a later view, a node that was drained and removed may seem well.
   */
  BiPredicate<Manifest, List<String>> admission();

  /** Whether the bookie would go back in time with this process, if their machine did. */
  boolean isOnThisMachine(String node);

  /** In a cluster too large for all to probe all, the nodes that have a session. */
  Optional<Set<String>> presentInCrowd();

  CompletableFuture<Report> probe(String node);

  /**
   * A new ledger, with a higher id than any that was made before the call.
   *
   * @param rollOver it will hold acknowledged entries before a manifest lists it
   */
  CompletableFuture<Long> create(String log, boolean rollOver);

  /** Fails while the bookies dispute the metadata. Ask after reading the manifest. */
  CompletableFuture<Void> checkMetadata();

  /**
   * Stops the open segment's writer, and gives an index at which the segment may be closed: all
   * below it is durable, and the writer will never be told that of an entry from it on. Fails if
   * the bookies know of later segments.
   */
  CompletableFuture<End> recover(
      String log, Manifest manifest, Manifests manifests, Health health, Attempt attempt);

  /**
   * Completes once the open segment's members durably know that it is listed, and the nodes that
   * the manifest has yet to tell. It never fails, and may be cancelled.
   */
  CompletableFuture<Void> deliverTail(String log, Manifest manifest);

  /** The nodes to which a takeover turns if the metadata has no segment of its log. */
  List<String> firstToAsk();

  /** Whether the bookies take {@link LedgerEntry#announcement announcements} of roll-overs. */
  boolean takesAnnouncements();

  /** By member, how many of the writer's appends it has recorded in the metadata as synced. */
  CompletableFuture<Map<String, Long>> recordedProgress(Segment open);

  /** Tells it how far a writer has called its log durable. */
  void hear(DurableMark mark);

  @Override
  void close();
}
