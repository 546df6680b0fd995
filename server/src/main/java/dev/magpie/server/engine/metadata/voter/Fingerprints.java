package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checksums of a voter's latest writes, by which voters compare their logs. Thread-safe.
 *
 * <p>ZooKeeper takes two logs that reach the same position for the same. But a leader that is
 * resumed from a snapshot gives its next positions to other writes. One write stands for the log up
 * to it, since it holds its time, its client and ZooKeeper's digest of the whole tree.
 */
final class Fingerprints {
  /** One write's position, and a checksum of it. */
  record Print(long zxid, int checksum) {
    /** Not of its body, which ZooKeeper changes as it applies a failed transaction. */
    static Print of(TxnHeader header, @Nullable TxnDigest treeAfterIt) {
      CRC32C checksum = new CRC32C();
      checksum.update(
          ByteBuffer.allocate(3 * Long.BYTES + 2 * Integer.BYTES)
              .putLong(header.getClientId())
              .putInt(header.getCxid())
              .putLong(header.getTime())
              .putInt(header.getType())
              .putLong(treeAfterIt == null ? 0 : treeAfterIt.getTreeDigest())
              .flip());
      return new Print(header.getZxid(), (int) checksum.getValue());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Fingerprints.class);
  // More than a leader sends without a snapshot (500), or has under way at a time (1,000).
  private static final int KEPT = 4096;

  private final NavigableMap<Long, Integer> byZxid = new TreeMap<>();

  /**
   * Reads them from a voter's files.
   *
   * @param logs the newest first
   * @param sent those that came with the last snapshot from a leader
   * @param end the position that the files reach
   */
  void load(List<Path> logs, List<Print> sent, long end) {
    // That snapshot has replaced what the logs held before it.
    long from = sent.isEmpty() || sent.get(0).zxid() > end ? 0 : sent.get(0).zxid();
    List<Print> logged = new ArrayList<>();
    for (Path log : logs) {
      try {
        if (logged.size() < KEPT) {
          LogFile.visitEntries(
              log, write -> logged.add(Print.of(write.getHeader(), write.getDigest())));
        }
      } catch (IOException e) {
        // The logs that the database needs have been read already.
        LOG.debug("Cannot take the fingerprints of {}", log, e);
      }
    }
    List<Print> all = new ArrayList<>(sent);
    all.addAll(logged);
    all.removeIf(print -> print.zxid() < from || print.zxid() > end);
    replaceWith(all);
  }

  synchronized void replaceWith(List<Print> prints) {
    byZxid.clear();
    prints.forEach(this::add);
  }

  synchronized void add(Print print) {
    byZxid.put(print.zxid(), print.checksum());
    if (byZxid.size() > KEPT) {
      byZxid.pollFirstEntry();
    }
  }

  /** The position of the last write; 0 if none is known. */
  synchronized long last() {
    return byZxid.isEmpty() ? 0 : byZxid.lastKey();
  }

  /** For each of these positions, the last write that is not after it, if that is still known. */
  synchronized List<Print> at(long... positions) {
    return LongStream.of(positions)
        .mapToObj(byZxid::floorEntry)
        .filter(Objects::nonNull)
        .map(Fingerprints::printOf)
        .distinct()
        .toList();
  }

  /** The last writes up to that position, the oldest first. */
  synchronized List<Print> upTo(long position, int most) {
    NavigableMap<Long, Integer> earlier = byZxid.headMap(position, true);
    return earlier.entrySet().stream()
        .skip(Math.max(0, earlier.size() - most))
        .map(Fingerprints::printOf)
        .toList();
  }

  /** The first of their positions at which we have another write. */
  synchronized OptionalLong firstDifference(List<Print> theirs) {
    return theirs.stream()
        .filter(its -> byZxid.getOrDefault(its.zxid(), its.checksum()) != its.checksum())
        .mapToLong(Print::zxid)
        .min();
  }

  private static Print printOf(Map.Entry<Long, Integer> entry) {
    return new Print(entry.getKey(), entry.getValue());
  }
}
