package dev.magpie.server.shard.session;

import static dev.magpie.protocol.Fingerprint.BYTES;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.shard.entry.GroupEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The fingerprints of the batches that a group saved lately. There is one for every export, so they
 * are kept as bare sorted bytes, which a checkpoint only has to copy. Not thread-safe.
 */
public final class Fingerprints {
  static final int MAX = 1 << 20;

  /** An OpenTelemetry Collector gives an export up after five minutes, and the SDKs sooner. */
  public static final long REMEMBERED_MS = 6 * 60_000;

  /** No part of the sessions begins so, since it would be a source with an empty name. */
  private static final byte PART_MARK = 0;

  private static final int MAX_RUN = 1 << 15;

  /** Fingerprints that were added between the same two seals, end to end. */
  private record Run(long seal, byte[] sorted) {
    boolean contains(byte[] fingerprint) {
      int low = 0;
      int high = sorted.length / BYTES;
      while (low < high) {
        int middle = (low + high) >>> 1;
        int at = middle * BYTES;
        int order = Arrays.compare(sorted, at, at + BYTES, fingerprint, 0, BYTES);
        if (order == 0) {
          return true;
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return false;
    }
  }

  private final long forgetAfterSeals;
  private final List<Run> runs = new ArrayList<>();
  private final NavigableSet<byte[]> newest = new TreeSet<>(Arrays::compare);
  private long seals;
  private int size;

  Fingerprints(long windowMs) {
    // The first seal may come at once, and be so late that the second does too.
    forgetAfterSeals = (REMEMBERED_MS + windowMs - 1) / windowMs + 2;
  }

  boolean contains(byte[] fingerprint) {
    return newest.contains(fingerprint) || runs.stream().anyMatch(run -> run.contains(fingerprint));
  }

  void checkRoom() {
    if (size >= MAX) {
      throw Refusal.overloaded("too many exports; send fewer and larger ones");
    }
  }

  /** Notes one that is not contained. */
  void add(byte[] fingerprint) {
    newest.add(fingerprint);
    size++;
    if (newest.size() == MAX_RUN) {
      closeRun();
    }
  }

  /** To be called at each seal. */
  void age() {
    closeRun();
    seals++;
    runs.removeIf(run -> seals - run.seal >= forgetAfterSeals);
    size = runs.stream().mapToInt(run -> run.sorted.length / BYTES).sum();
  }

  /** The whole table, in parts that each fit an entry; none if it is empty. */
  List<byte[]> checkpoint() {
    closeRun();
    List<byte[]> parts = new ArrayList<>();
    for (int next = 0; next < runs.size(); ) {
      ByteSink part = new ByteSink(1024).unsigned(PART_MARK);
      while (next < runs.size() && part.size() < GroupEntry.FULL_BYTES) {
        Run run = runs.get(next++);
        part.unsigned(seals - run.seal).sized(run.sorted);
      }
      parts.add(part.toBytes());
    }
    return parts;
  }

  static boolean isPart(byte[] part) {
    return part.length > 0 && part[0] == PART_MARK;
  }

  void load(byte[] part) {
    ByteSource in = new ByteSource(part);
    in.unsigned();
    while (in.hasMore()) {
      Run run = new Run(seals - in.unsigned(), in.sized());
      runs.add(run);
      size += run.sorted.length / BYTES;
    }
  }

  private void closeRun() {
    if (!newest.isEmpty()) {
      ByteSink sorted = new ByteSink(newest.size() * BYTES);
      newest.forEach(fingerprint -> sorted.raw(fingerprint, 0, BYTES));
      runs.add(new Run(seals, sorted.toBytes()));
      newest.clear();
    }
  }
}
