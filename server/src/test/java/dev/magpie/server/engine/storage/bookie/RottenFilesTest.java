package dev.magpie.server.engine.storage.bookie;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever rots in a store, it opens, and serves each entry or says that it is damaged. */
@Tag("slow")
class RottenFilesTest {
  private static final long LEDGER = 100_000;
  private static final int ENTRIES = 3;
  private static final int SIZE = 8;

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path folder;

  private StorageEngine engine = StorageEngine.DIRECT;

  @ParameterizedTest
  @CsvSource({
    ".txn, 8",
    ".entries, 8",
    ".index, 8",
    ".data, 5000",
    ".entries, 5000",
    ".index, 5000"
  })
  void aFlippedBitInAnyFieldIsHarmlessOrKnown(String ending, int size) throws Exception {
    byte[] bytes = write(ending, size);
    int damaged = 0;
    for (int i = 0;
        i < (ending.equals(".data") ? bytes.length : Math.min(bytes.length - 1, 4096));
        i++) {
      int at = i;
      if (ending.equals(".data")
          ? at % 997 == 0 || isInLaterHeader(bytes, at)
          : isNearData(bytes, at)) {
        List<Knows> answers = answersAfter(ending, size, flip(at));
        assertThat(answers).as("byte %d", at).isSubsetOf(Knows.HAS_IT, Knows.DAMAGED);
        assertThat(answers).as("byte %d", at).filteredOn(Knows.DAMAGED::equals).hasSizeLessThan(2);
        damaged += answers.contains(Knows.DAMAGED) ? 1 : 0;
      }
    }
    assertThat(damaged).isGreaterThan(40);
  }

  @ParameterizedTest
  @ValueSource(ints = {SIZE, 5000})
  void anIndexThatIsZeroedOrCutShortIsKnown(int size) throws Exception {
    write(".index", size);
    assertThat(answersAfter(".index", size, bytes -> new byte[bytes.length]))
        .containsOnly(Knows.DAMAGED);
    assertThat(answersAfter(".index", size, bytes -> Arrays.copyOf(bytes, 32)))
        .containsExactly(Knows.HAS_IT, Knows.HAS_IT, Knows.DAMAGED);
  }

  /** It would read well only for as long as it is the last in its file. */
  @Test
  void anEntryWhoseSlotHasGrownBeyondTheFileIsKnown() throws Exception {
    byte[] index = write(".index", SIZE);

    assertThat(answersAfter(".index", SIZE, flip(index.length - 2)))
        .containsExactly(Knows.HAS_IT, Knows.HAS_IT, Knows.DAMAGED);
  }

  @ParameterizedTest
  @CsvSource({".txn, 2000", ".data, 2000", ".data, 5000"})
  void aLostBlockInTheJournalIsKnownAndHidesNothingAfterIt(String ending, int size)
      throws Exception {
    int at = startOf(1, write(ending, size), size) / 512 * 512;
    assertThat(answersAfter(ending, size, zero(at, at + 512)))
        .containsExactly(Knows.HAS_IT, Knows.DAMAGED, Knows.HAS_IT);
  }

  /** A power cut does this to every machine at once, so it must not hold recovery up. */
  @ParameterizedTest
  @CsvSource({".txn, 2000", ".data, 2000", ".data, 5000"})
  void aTornEndIsNotDamage(String ending, int size) throws Exception {
    byte[] journal = write(ending, size);
    int last = startOf(2, journal, size);
    for (int at = last / 512 * 512; at < last + size; at += 512) {
      int cut = at;
      for (UnaryOperator<byte[]> tear :
          List.<UnaryOperator<byte[]>>of(
              zero(cut, cut + 512),
              zero(cut + 30, journal.length),
              bytes -> Arrays.copyOf(bytes, cut))) {
        assertThat(answersAfter(ending, size, tear))
            .containsExactly(Knows.HAS_IT, Knows.HAS_IT, Knows.MAY_HAVE_LOST_IT);
      }
    }
  }

  /** An append can fail on every machine, and the next one succeed. */
  @Test
  void anEntryThatNeverCameIsNotDamage() throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.add(LEDGER, 0, SIZE).get();
      bookie.add(LEDGER, 10_000, SIZE).get();
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.ask(LEDGER, 5000, SIZE)).isEqualTo(Knows.MAY_HAVE_LOST_IT);
      assertThat(bookie.ask(LEDGER, 10_000, SIZE)).isEqualTo(Knows.HAS_IT);
    }
  }

  @Test
  void aZeroedIndexIsKnownThoughTheJournalHasLaterEntries() throws Exception {
    write(".index", SIZE);
    try (TestBookie bookie = new TestBookie(folder.resolve("good"))) {
      bookie.add(LEDGER, ENTRIES, SIZE).get();
    }
    assertThat(answersAfter(".index", SIZE, bytes -> new byte[bytes.length]))
        .containsOnly(Knows.DAMAGED);
  }

  /** The power went while the slots of a gap were written, and only the later ones arrived. */
  @Test
  void aTornGapIsNotDamage() throws Exception {
    Path good = folder.resolve("good");
    try (TestBookie bookie = new TestBookie(good)) {
      bookie.add(LEDGER, 100, SIZE).get();
    }
    byte[] torn = new byte[1024];
    Arrays.fill(torn, 512, 1024, (byte) -1);
    Files.write(good.resolve("cluster-test/store/ledgers/" + LEDGER + ".index"), torn);
    assertThat(answersAfter(".index", SIZE, bytes -> bytes)).containsOnly(Knows.MAY_HAVE_LOST_IT);
  }

  /** Leaves a store in which the entries are only in the journal, or else only outside it. */
  private byte[] write(String ending, int size) throws Exception {
    Path good = folder.resolve("good");
    engine = ending.equals(".txn") ? StorageEngine.BOOKKEEPER : StorageEngine.DIRECT;
    try (TestBookie bookie = new TestBookie(good, engine)) {
      for (int id = 0; id < ENTRIES; id++) {
        assertThat(bookie.add(LEDGER, id, size).get()).isTrue();
      }
    }
    if (ending.equals(TestBookie.journalEnding(engine))) {
      Disk.delete(good.resolve("cluster-test/store/ledgers"));
    } else {
      new TestBookie(good).close();
    }
    return Files.readAllBytes(fileOf(good, ending));
  }

  /** They come from a second start, since what the first has found out must last. */
  private List<Knows> answersAfter(String ending, int size, UnaryOperator<byte[]> damage)
      throws IOException {
    Path bad = folder.resolve("bad");
    Disk.delete(bad);
    LiveFolders.copy(folder.resolve("good"), bad);
    Path file = fileOf(bad, ending);
    Files.write(file, damage.apply(Files.readAllBytes(file)));
    new TestBookie(bad, engine).close();
    try (TestBookie bookie = new TestBookie(bad, engine)) {
      return List.of(
          bookie.ask(LEDGER, 0, size), bookie.ask(LEDGER, 1, size), bookie.ask(LEDGER, 2, size));
    }
  }

  private static Path fileOf(Path store, String ending) {
    return LiveFolders.walk(store).stream()
        .filter(file -> file.toString().endsWith(ending))
        .findAny()
        .orElseThrow();
  }

  private static int startOf(long id, byte[] journal, int size) {
    return new String(journal, ISO_8859_1)
        .indexOf(TestBookie.entryOf(LEDGER, id, size).toString(ISO_8859_1));
  }

  private static UnaryOperator<byte[]> flip(int at) {
    return bytes -> {
      bytes[at] ^= (byte) (0x40 >> (at % 4));
      return bytes;
    };
  }

  private static UnaryOperator<byte[]> zero(int from, int to) {
    return bytes -> {
      Arrays.fill(bytes, from, to, (byte) 0);
      return bytes;
    };
  }

  /** Of the long runs of zeros that pad a journal, a few bytes will do. */
  private static boolean isNearData(byte[] bytes, int at) {
    return at < 64
        || at % 97 == 0
        || !isZeros(bytes, Math.max(0, at - 8), Math.min(bytes.length, at + 8));
  }

  /**
   * The headers of the last record and entry, and of the one before, which that calls synced. Each
   * takes two blocks.
   */
  private static boolean isInLaterHeader(byte[] journal, int at) {
    return IntStream.of(1, 2)
        .map(id -> at - (journal.length - (ENTRIES - id) * 2 * BlockFile.BLOCK_BYTES))
        .anyMatch(within -> within >= 0 && within < JournalRecord.HEADER_BYTES + 36);
  }

  private static boolean isZeros(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, new byte[to - from], 0, to - from);
  }
}
