package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.magpie.server.contracts.runtime.Futures;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a {@link SharedJournal} has written, and how much of each the ledgers still use. A
 * file is deleted once no replay needs it and no {@link Pointer} leads to it.
 *
 * <p>The counts are not stored. Each run takes them from the ledgers' files, and deletes no earlier
 * file until it has read all of those. A count may be too high, and is never too low. Thread-safe,
 * but only the thread that makes checkpoints may call what reads or deletes files.
 */
final class SharedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);
  private static final String DATA = ".data";
  private static final String MARKER = ".needed";

  /** One file. It has arrays, since a large disk holds millions of pairs of a file and a ledger. */
  private static final class Usage {
    final long file;
    long size;
    long used;
    long[] ledgers = {};
    long[] bytes = {};

    Usage(long file) {
      this.file = file;
    }

    void add(long ledger, int entryBytes) {
      int place = Longs.indexOf(ledgers, ledger);
      if (place < 0) {
        place = ledgers.length;
        ledgers = Longs.concat(ledgers, new long[] {ledger});
        bytes = Arrays.copyOf(bytes, ledgers.length);
      }
      bytes[place] += entryBytes;
      used += entryBytes;
    }

    void forget(long ledger) {
      int place = Longs.indexOf(ledgers, ledger);
      if (place >= 0) {
        used -= bytes[place];
        bytes[place] = 0;
      }
    }

    List<Part> parts() {
      return IntStream.range(0, ledgers.length)
          .filter(place -> bytes[place] > 0)
          .mapToObj(place -> new Part(file, ledgers[place]))
          .toList();
    }
  }

  /** The entries of one ledger in one file. */
  record Part(long file, long ledger) {}

  private final Path ledgers;
  private final long firstOfThisRun;
  // The ledgers whose pointers into earlier files have not been read yet.
  private final Deque<Long> uncounted = new ArrayDeque<>();

  // Guarded by this, which is never held over I/O.
  private final NavigableMap<Long, Usage> files = new TreeMap<>();
  private long journalFrom;

  SharedFiles(Path ledgers) throws IOException {
    this.ledgers = ledgers;
    for (long file : allBeside(ledgers)) {
      files.computeIfAbsent(file, Usage::new).size = Files.size(pathOf(file));
    }
    firstOfThisRun = files.isEmpty() ? 1 : files.lastKey() + 1;
    journalFrom = firstOfThisRun;
    if (!files.isEmpty()) {
      uncounted.addAll(LedgerFiles.ledgersIn(ledgers));
    }
  }

  static Path folderBeside(Path ledgers) {
    return ledgers.resolveSibling("shared");
  }

  static Path pathOf(Path ledgers, long file) {
    return folderBeside(ledgers).resolve(nameOf(file) + DATA);
  }

  /** The empty file by which a journal's folder says that its replay needs this one. */
  static Path markerOf(Path journal, long file) {
    return journal.resolve(nameOf(file) + MARKER);
  }

  static boolean isMarker(Path path) {
    return path.toString().endsWith(MARKER);
  }

  /** That of a shared file, or of its marker. */
  static long numberOf(Path path) {
    return HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, 2 * Long.BYTES);
  }

  static Set<Long> allBeside(Path ledgers) throws IOException {
    return numbersIn(folderBeside(ledgers), DATA);
  }

  static Set<Long> neededBy(Path journals) throws IOException {
    Set<Long> needed = new HashSet<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(journals, OldJournals.NAME)) {
      for (Path journal : all) {
        needed.addAll(numbersIn(journal, MARKER));
      }
    }
    return needed;
  }

  /** Gives back the space of discarded ledgers. Only while no store is open on the disk. */
  static void deleteUnusedOn(Disk disk) throws IOException {
    SharedFiles shared = new SharedFiles(disk.ledgers());
    shared.files.keySet().removeAll(neededBy(disk.journals()));
    shared.countEarlierLedgers(Long.MAX_VALUE);
    shared.deleteUnused();
  }

  Path pathOf(long file) {
    return pathOf(ledgers, file);
  }

  long firstOfThisRun() {
    return firstOfThisRun;
  }

  /** Call it for each pointer that goes into a ledger's file. */
  synchronized void count(long ledger, Pointer pointer) {
    verify(pointer.file() >= journalFrom, "the journal let go of a file before its checkpoint");
    files.computeIfAbsent(pointer.file(), Usage::new).add(ledger, pointer.size());
  }

  /** No replay needs this file, which is the journal's oldest, and all its pointers are counted. */
  void takeFromJournal(long file) {
    long size = pathOf(file).toFile().length();
    synchronized (this) {
      verify(file == journalFrom++, "the journal let go of its files out of order");
      files.computeIfAbsent(file, Usage::new).size = size;
    }
  }

  /** The ledger has been deleted. */
  synchronized void forget(long ledger) {
    files.values().forEach(usage -> usage.forget(ledger));
  }

  /** A checkpoint has replaced all of the part's pointers. */
  synchronized void forget(Part part) {
    requireNonNull(files.get(part.file())).forget(part.ledger());
  }

  void deleteUnused() throws IOException {
    List<Usage> unused;
    synchronized (this) {
      unused = counted().stream().filter(usage -> usage.used == 0).toList();
      unused.forEach(usage -> files.remove(usage.file));
    }
    for (Usage usage : unused) {
      Files.deleteIfExists(pathOf(usage.file));
    }
  }

  /**
   * What is left in files that are half empty, emptiest first. While the logs are trimmed evenly,
   * such files are few and will soon go by themselves. So it gives none until a third of all files'
   * space is wasted.
   */
  synchronized List<Part> worthMoving() {
    long size = counted().stream().mapToLong(usage -> usage.size).sum();
    long used = counted().stream().mapToLong(usage -> usage.used).sum();
    if (3 * used >= 2 * size) {
      return List.of();
    }
    return counted().stream()
        .filter(usage -> 2 * usage.used <= usage.size)
        .sorted(Comparator.comparingDouble(usage -> (double) usage.used / usage.size))
        .flatMap(usage -> usage.parts().stream())
        .toList();
  }

  /** One that the journal has let go of, and that somebody else has deleted. */
  Optional<Path> deletedFile() {
    try {
      Set<Long> present = allBeside(ledgers);
      synchronized (this) {
        return Sets.difference(files.headMap(journalFrom).keySet(), present).stream()
            .findFirst()
            .map(this::pathOf);
      }
    } catch (IOException provesNothing) {
      return Optional.empty();
    }
  }

  private Collection<Usage> counted() {
    return files.subMap(uncounted.isEmpty() ? 0 : firstOfThisRun, journalFrom).values();
  }

  /**
   * Goes on for about so long, and says whether it got any further. A ledger that cannot be read is
   * tried again, until repair or a trim has dealt with it.
   */
  boolean countEarlierLedgers(long forMs) {
    long began = System.nanoTime();
    int before = uncounted.size();
    for (int left = before; left > 0 && Futures.millisSince(began) < forMs; left--) {
      long ledger = uncounted.remove();
      try {
        countEarlier(ledger, new LedgerFiles(ledgers, ledger).pointers().values());
      } catch (IOException e) {
        LOG.debug("Could not read the pointers of ledger {}", ledger, e);
        uncounted.add(ledger);
      }
    }
    return uncounted.size() < before;
  }

  private synchronized void countEarlier(long ledger, Collection<Pointer> pointers) {
    for (Pointer pointer : pointers) {
      Usage usage = files.get(pointer.file());
      // A damaged pointer must not lower the count of a file that others use.
      if (usage != null && usage.file < firstOfThisRun && pointer.size() > 0) {
        usage.add(ledger, pointer.size());
      }
    }
  }

  private static String nameOf(long file) {
    return HexFormat.of().toHexDigits(file);
  }

  private static Set<Long> numbersIn(Path folder, String ending) throws IOException {
    Set<Long> numbers = new HashSet<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(folder, OldJournals.NAME + ending)) {
      paths.forEach(path -> numbers.add(numberOf(path)));
    }
    return numbers;
  }
}
