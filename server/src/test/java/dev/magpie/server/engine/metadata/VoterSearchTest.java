package dev.magpie.server.engine.metadata;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives real voters a random past, and then harms the files of one in random ways, or changes who
 * votes at a bad moment. No committed write may be lost, and all must serve again without an
 * operator. {@code -Dseed} is the first seed, and {@code -Dseeds} their number. A seed fixes the
 * steps, but not the timing.
 */
@Timeout(600)
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class VoterSearchTest {
  private static final int ROUNDS = 3;
  // The bad voter and the one that lags get this long to do harm before the good copy is back.
  private static final long HEAD_START_MS = 1500;

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void oneBadDiskLosesNoCommittedWrite(long seed, @TempDir Path dir) throws Exception {
    tell(
        seed,
        dir,
        story -> {
          for (int round = 0; round < ROUNDS; round++) {
            story.live();
            story.live();
            story.loseADisk();
          }
        });
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noChangeOfAVoterLosesACommittedWrite(long seed, @TempDir Path dir) throws Exception {
    tell(
        seed,
        dir,
        story -> {
          for (int round = 0; round < ROUNDS; round++) {
            story.changeAVoter();
          }
        });
  }

  private interface Plot {
    void unfold(Story story) throws Exception;
  }

  private enum HandoverStep {
    ASKED,
    SEATED,
    NOTED_BY_THE_HEIR,
    HEARD_BY_THE_LEAVER,
    NOTED_BY_ANOTHER,
    CAUGHT_UP
  }

  private static void tell(long seed, Path dir, Plot plot) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3)) {
      Story story = new Story(cluster.found(), new Random(new SplittableRandom(seed).nextLong()));
      try {
        plot.unfold(story);
      } catch (AssertionError | Exception failure) {
        throw new AssertionError("seed " + seed + ": " + story.told + ": " + failure, failure);
      }
    }
  }

  private static final class Story {
    final List<String> told = new ArrayList<>();
    private final VoterCluster cluster;
    private final Random random;
    private final List<String> voters = new ArrayList<>(List.of("v0", "v1", "v2"));
    private final Map<String, List<Path>> backups = new HashMap<>();
    private String spare = "x";

    Story(VoterCluster cluster, Random random) throws IOException {
      this.cluster = cluster;
      this.random = random;
      backUp();
    }

    /** One thing that may happen to a cluster whose disks are good. All serve before and after. */
    void live() throws Exception {
      Collections.shuffle(voters, random);
      String one = voters.get(0);
      switch (random.nextInt(5)) {
        case 0 -> {
          told.add("all restart");
          cluster.stopAll();
        }
        case 1 -> {
          told.add(one + " is away");
          cluster.stop(one);
          write();
        }
        case 2 -> {
          told.add(one + " gets a new disk as all restart");
          cluster.stopAll();
          Rig.delete(cluster.dataDir(one));
        }
        case 3 -> {
          told.add(one + " is away for so long that it needs a snapshot, and all restart");
          cluster.stop(one);
          cluster.write(voters.get(1), 510);
          cluster.stopAll();
        }
        default -> {
          told.add(spare + " replaces " + one);
          if (random.nextBoolean()) {
            stopAllDuringHandoverOf(one);
          }
          cluster.handOver(one, spare);
          voters.set(0, spare);
          spare = one;
        }
      }
      startAll();
      write();
      backUp();
    }

    private void stopAllDuringHandoverOf(String leaver) throws Exception {
      int afterMs = random.nextInt(400);
      told.add("all stop " + afterMs + " ms after that was asked for");
      cluster.start(spare);
      cluster.node(spare).join();
      cluster.node(spare).askToReplace(leaver);
      Thread.sleep(afterMs);
      cluster.stopAll();
      cluster.start(voters.toArray(String[]::new));
    }

    /** All serve before and after. */
    void changeAVoter() throws Exception {
      Collections.shuffle(voters, random);
      switch (random.nextInt(4)) {
        case 0 -> handOverBesideALaggard();
        case 1 -> startATwin();
        default -> interruptAHandover();
      }
      startAll();
      write();
    }

    /** If the seat passes on, then the one current copy is on the disk that is lost next. */
    private void handOverBesideALaggard() throws Exception {
      String leaver = voters.get(0);
      String lagging = voters.get(1);
      String current = voters.get(2);
      told.add(lagging + " is cut off, and " + spare + " is asked to replace " + leaver);
      cluster.start(spare);
      cluster.node(spare).join();
      cluster.stop(lagging);
      cluster.startCutOff(lagging);
      write();
      if (cluster.node(spare).askToReplace(leaver).handle((now, no) -> no == null).get()) {
        told.add("it does");
        cluster.awaitNoted(spare, spare);
        cluster.awaitNoted(leaver, spare);
        voters.set(0, spare);
        spare = leaver;
      }
      told.add(current + " gets a new disk as all restart");
      cluster.stopAll();
      Rig.delete(cluster.dataDir(current));
    }

    /** The old process may then form a quorum with one voter, and its twin with the other. */
    private void startATwin() throws Exception {
      String id = voters.get(0);
      Path disk = random.nextBoolean() ? cluster.backUp(id) : null;
      told.add(id + " gets a live twin with " + (disk == null ? "no data" : "a copy of its disk"));
      write();
      try (VoterCluster.Node old = cluster.disown(id)) {
        if (disk != null) {
          Rig.copy(disk, cluster.dataDir(id));
        }
        cluster.start(id);
        // A copy of a voter that answers is refused.
        if (random.nextBoolean() && disk == null) {
          told.add("the twin serves");
          cluster.awaitServing(id);
        }
        told.add(voters.get(1) + " stops, and both processes are offered a write");
        cluster.stop(voters.get(1));
        cluster.tryToWrite(old);
        cluster.tryToWrite(cluster.node(id));
        cluster.stop(voters.get(2));
      }
    }

    private void interruptAHandover() throws Exception {
      String leaver = voters.get(0);
      String other = voters.get(1);
      HandoverStep step = pick(List.of(HandoverStep.values()));
      List<String> victims = new ArrayList<>(List.of(spare, leaver, other, voters.get(2)));
      Collections.shuffle(victims, random);
      victims = victims.subList(0, 1 + random.nextInt(victims.size()));
      told.add(spare + " replaces " + leaver + ", and " + victims + " stop at the step " + step);

      cluster.start(spare);
      VoterCluster.Node heir = cluster.node(spare);
      heir.join();
      heir.askToReplace(leaver);
      if (step != HandoverStep.ASKED) {
        Rig.await(
            "the heir has the seat",
            () ->
                heir.hasSeat() || heir.askToReplace(leaver).handle((now, no) -> no == null).get());
      }
      switch (step) {
        case ASKED, SEATED -> {}
        case NOTED_BY_THE_HEIR -> cluster.awaitNoted(spare, spare);
        case HEARD_BY_THE_LEAVER -> Rig.await("it knows", () -> !cluster.node(leaver).hasSeat());
        case NOTED_BY_ANOTHER -> cluster.awaitNoted(other, spare);
        case CAUGHT_UP -> cluster.awaitServing(spare);
      }
      cluster.stop(victims.toArray(String[]::new));
      cluster.start(voters.toArray(String[]::new));
      cluster.handOver(leaver, spare);
      voters.set(0, spare);
      spare = leaver;
    }

    void loseADisk() throws Exception {
      Collections.shuffle(voters, random);
      String lagging = voters.get(0);
      String bad = voters.get(1);
      boolean newEpoch = random.nextInt(4) == 0;
      if (!newEpoch && random.nextInt(4) > 0) {
        told.add(lagging + " lags");
        cluster.stop(lagging);
      }
      write();
      cluster.stopAll();
      if (newEpoch) {
        recordAnEpochOnlyOn(bad);
      }
      for (int harms = 1 + random.nextInt(3); harms > 0; harms--) {
        harm(bad);
      }
      cluster.start(lagging, bad);
      pauseUnlessServing(lagging);
      List<Endpoint> seated = voters.stream().map(cluster::endpoint).toList();
      if (random.nextBoolean()
          && !newEpoch
          && !VoterRequests.hasDatabase(cluster.endpoint(bad), cluster.node(lagging).peers).get()) {
        told.add(bad + " is given up");
        VoterRequests.goOnWithout(bad, seated, cluster.node(lagging).peers).get();
        pauseUnlessServing(lagging);
      }
      startAll();
    }

    /**
     * Stands in for a crash of all at that moment. This voter has in fact served in that epoch, so
     * the others must not be told to go on without it.
     */
    private void recordAnEpochOnlyOn(String voter) throws Exception {
      told.add("all crash when only " + voter + " has recorded a new epoch");
      Map<String, Path> before = new HashMap<>();
      for (String other : voters) {
        before.put(other, cluster.backUp(other));
      }
      before.remove(voter);
      cluster.restart(voters.toArray(String[]::new));
      cluster.stopAll();
      for (Map.Entry<String, Path> other : before.entrySet()) {
        Rig.copy(other.getValue(), cluster.dataDir(other.getKey()));
      }
      cluster.forgetAttendance(voter);
    }

    private void harm(String voter) throws IOException {
      List<Path> earlier = backups.getOrDefault(voter, List.of());
      Path backup = earlier.get(random.nextInt(earlier.size()));
      Path home = cluster.dataDir(voter);
      String kind = pick(List.of("", "", "snapshot.", "log.", "current", "accepted", "history"));
      List<Path> files =
          cluster.files(voter, kind).stream()
              .filter(file -> !file.toString().contains("damaged"))
              .toList();
      // The draws do not depend on the files, whose number and size vary with the timing.
      double which = Math.sqrt(Math.sqrt(random.nextDouble()));
      double where = random.nextDouble();
      int bit = random.nextInt(8);
      int how = random.nextInt(8);
      if (files.isEmpty()) {
        return;
      }
      Path file = files.get((int) (which * files.size()));
      byte[] bytes = Files.readAllBytes(file);
      int at = (int) (where * withoutPadding(bytes));
      String name = voter + "/" + home.relativize(file);
      switch (how) {
        case 0, 1, 2 -> {
          told.add("bit " + bit + " of byte " + at + " flips in " + name);
          if (at < bytes.length) {
            bytes[at] ^= (byte) (1 << bit);
          }
          Files.write(file, bytes);
        }
        case 3 -> {
          told.add(name + " has zeros from " + at);
          Arrays.fill(bytes, at, bytes.length, (byte) 0);
          Files.write(file, bytes);
        }
        case 4 -> {
          told.add(name + " is lost");
          Files.delete(file);
        }
        case 5 -> {
          told.add(name + " goes back to " + backup.getFileName());
          putBack(file, backup.resolve(home.relativize(file)));
        }
        case 6 -> {
          told.add("the files " + kind + "* of " + voter + " go back to " + backup.getFileName());
          for (Path each : files) {
            putBack(each, backup.resolve(home.relativize(each)));
          }
        }
        default -> {
          told.add("the disk of " + voter + " goes back to " + backup.getFileName());
          Rig.copy(backup, home);
        }
      }
    }

    private static void putBack(Path file, Path earlier) throws IOException {
      if (Files.exists(earlier)) {
        Files.copy(earlier, file, StandardCopyOption.REPLACE_EXISTING);
      } else {
        Files.delete(file);
      }
    }

    private static int withoutPadding(byte[] bytes) {
      int length = bytes.length;
      while (length > 0 && bytes[length - 1] == 0) {
        length--;
      }
      return length;
    }

    private void startAll() throws Exception {
      String[] all = voters.toArray(String[]::new);
      cluster.start(all);
      cluster.start(spare);
      cluster.assertNothingLost(all);
    }

    private void write() throws Exception {
      cluster.write(voters.get(2), 1 + random.nextInt(20));
    }

    private void backUp() throws IOException {
      for (String voter : voters) {
        backups.computeIfAbsent(voter, none -> new ArrayList<>()).add(cluster.backUp(voter));
      }
    }

    private void pauseUnlessServing(String voter) throws InterruptedException {
      for (long ms = 0; ms < HEAD_START_MS && !cluster.node(voter).serves(); ms += 20) {
        Thread.sleep(20);
      }
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
