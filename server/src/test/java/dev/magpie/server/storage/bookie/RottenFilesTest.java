package dev.magpie.server.storage.bookie;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.Folders;
import dev.magpie.server.storage.fleet.Bookies.Knows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

  @ParameterizedTest
  @ValueSource(strings = {".txn", ".entries", ".index"})
  void aFlippedBitInAnyFieldIsHarmlessOrKnown(String ending) throws Exception {
    byte[] bytes = write(ending, SIZE);
    int damaged = 0;
    for (int i = 0; i < Math.min(bytes.length - 1, 4096); i++) {
      int at = i;
      // Of the long runs of zeros that pad a journal, a few bytes will do.
      if (at < 64
          || at % 97 == 0
          || !isZeros(bytes, Math.max(0, at - 8), Math.min(bytes.length, at + 8))) {
        List<Knows> answers = answersAfter(ending, SIZE, flip(at));
        assertThat(answers).as("byte %d", at).isSubsetOf(Knows.HAS_IT, Knows.DAMAGED);
        assertThat(answers).as("byte %d", at).filteredOn(Knows.DAMAGED::equals).hasSizeLessThan(2);
        damaged += answers.contains(Knows.DAMAGED) ? 1 : 0;
      }
    }
    assertThat(damaged).isGreaterThan(40);
  }

  @Test
  void anIndexThatIsZeroedOrCutShortIsKnown() throws Exception {
    write(".index", SIZE);
    assertThat(answersAfter(".index", SIZE, bytes -> new byte[bytes.length]))
        .containsOnly(Knows.DAMAGED);
    assertThat(answersAfter(".index", SIZE, bytes -> Arrays.copyOf(bytes, 32)))
        .containsExactly(Knows.HAS_IT, Knows.HAS_IT, Knows.DAMAGED);
  }

  /** It would read well only for as long as it is the last in its file. */
  @Test
  void anEntryWhoseSlotHasGrownBeyondTheFileIsKnown() throws Exception {
    byte[] index = write(".index", SIZE);

    assertThat(answersAfter(".index", SIZE, flip(index.length - 2)))
        .containsExactly(Knows.HAS_IT, Knows.HAS_IT, Knows.DAMAGED);
  }

  @Test
  void aLostBlockInTheJournalIsKnownAndHidesNothingAfterIt() throws Exception {
    int at = startOf(1, write(".txn", 2000), 2000) / 512 * 512;
    assertThat(answersAfter(".txn", 2000, zero(at, at + 512)))
        .containsExactly(Knows.HAS_IT, Knows.DAMAGED, Knows.HAS_IT);
  }

  /** A power cut does this to every machine at once, so it must not hold recovery up. */
  @Test
  void aTornEndIsNotDamage() throws Exception {
    byte[] journal = write(".txn", 2000);
    int last = startOf(2, journal, 2000);
    for (int at = last / 512 * 512; at < last + 2000; at += 512) {
      int cut = at;
      for (UnaryOperator<byte[]> tear :
          List.<UnaryOperator<byte[]>>of(
              zero(cut, cut + 512),
              zero(cut + 30, journal.length),
              bytes -> Arrays.copyOf(bytes, cut))) {
        assertThat(answersAfter(".txn", 2000, tear))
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
    try (TestBookie bookie = new TestBookie(good)) {
      for (int id = 0; id < ENTRIES; id++) {
        assertThat(bookie.add(LEDGER, id, size).get()).isTrue();
      }
    }
    if (ending.equals(".txn")) {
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
    Folders.copy(folder.resolve("good"), bad);
    Path file = fileOf(bad, ending);
    Files.write(file, damage.apply(Files.readAllBytes(file)));
    new TestBookie(bad).close();
    try (TestBookie bookie = new TestBookie(bad)) {
      return List.of(
          bookie.ask(LEDGER, 0, size), bookie.ask(LEDGER, 1, size), bookie.ask(LEDGER, 2, size));
    }
  }

  private static Path fileOf(Path store, String ending) {
    return Folders.walk(store).stream()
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

  private static boolean isZeros(byte[] bytes, int from, int to) {
    return Arrays.equals(bytes, from, to, new byte[to - from], 0, to - from);
  }
}
