package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The table of interleavings: in each language and each {@link Story}, each {@link Fault} strikes
 * at each of the first worker's steps on the disk. A second worker shares the spool. Whatever was
 * called saved or spooled must count once, and no worker may call anything lost.
 */
@EndToEnd(lengthy = true)
class SpoolInterleavingsIT {
  private static final int EVENTS = 20;
  private static final int REMEMBERED = 1024;
  private static final int RUNS_AT_ONCE = 24;

  /** In both, a batch of two regions is withdrawn, and its parts are saved. */
  enum Story {
    /** The worker spools the batch in an outage, and then sends it from memory. */
    OWN,
    /** The worker finds it in the spool. The second one starts only once the fault has struck. */
    INHERITED
  }

  /** Each lasts until later batches have called settled all that the worker thinks is. */
  enum Fault {
    STALL,
    STALL_AND_KILL,
    FAILURE,
    /** For more batches than a group remembers. That is costly, so it strikes at every 4th step. */
    LONG_STALL_AND_KILL;

    boolean kills() {
      return this == STALL_AND_KILL || this == LONG_STALL_AND_KILL;
    }
  }

  @TempDir(factory = SpoolIT.InMemory.class)
  Path folder;

  @ParameterizedTest
  @EnumSource
  void noEventIsLostOrDoubled(Language language, @TempDir Path build) throws Exception {
    Path library = SteppingDisk.buildIn(build);
    Path left = leaveABatch(language);
    ExecutorService threads = Executors.newFixedThreadPool(RUNS_AT_ONCE);
    try {
      List<Callable<Integer>> runs = new ArrayList<>();
      for (Story story : Story.values()) {
        int steps = new Run(language, library, left, story, Fault.STALL, Integer.MAX_VALUE).call();
        assertThat(steps).isGreaterThan(15);
        for (int step = 1; step <= steps; step++) {
          for (Fault fault : Fault.values()) {
            if (fault != Fault.LONG_STALL_AND_KILL || (story == Story.OWN && step % 4 == 0)) {
              runs.add(new Run(language, library, left, story, fault, step));
            }
          }
        }
      }
      for (Future<Integer> run : threads.invokeAll(runs)) {
        run.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private Path leaveABatch(Language language) throws Exception {
    try (StubNode node = new StubNode();
        ClientProcess client = start(language, node, folder.resolve("left"), Map.of())) {
      client.record(batch());
      client.closeWithin(Eventually.LIMIT_MS);
      assertThat(client.spooled()).isEqualTo(EVENTS);
      client.exit();
    }
    return folder.resolve("left");
  }

  private static List<Event> batch() {
    List<Event> events = new ArrayList<>();
    while (events.size() < EVENTS) {
      events.add(new Event(1000, "acct", events.size() % 2 == 0 ? "eu" : "us", events.size()));
    }
    return events;
  }

  private static ClientProcess start(
      Language language, StubNode node, Path spool, Map<String, String> more) throws IOException {
    ProcessBuilder command =
        ClientProcess.command(language, node.url(), "", ClientProcess.USUAL_BUFFER, 0);
    command.environment().putAll(more);
    command.environment().put("DRIVER_SPOOL", spool.toString());
    return new ClientProcess(command);
  }

  /** It gives the number of steps that the first worker took. */
  private final class Run implements Callable<Integer> {
    private final Language language;
    private final Path library;
    private final Path left;
    private final Story story;
    private final Fault fault;
    private final int step;
    private final List<Event> recorded = batch();
    private final List<ClientProcess> workers = new ArrayList<>();
    // By session, the numbers that have been called settled.
    private final Map<String, Long> floors = new HashMap<>();

    Run(Language language, Path library, Path left, Story story, Fault fault, int step) {
      this.language = language;
      this.library = library;
      this.left = left;
      this.story = story;
      this.fault = fault;
      this.step = step;
    }

    @Override
    public Integer call() throws Exception {
      String name = story + "-" + step + "-" + fault + "-run";
      Path spool = folder.resolve(name);
      int error = fault == Fault.FAILURE ? SteppingDisk.EIO : SteppingDisk.WAITS;
      SteppingDisk disk =
          new SteppingDisk(library, spool, folder.resolve("state-" + name), step, error);
      try (StubNode node = new StubNode()) {
        play(node, spool, disk);
        return disk.steps();
      } catch (AssertionError failure) {
        throw new AssertionError(language + " " + name + ": " + failure.getMessage(), failure);
      } finally {
        for (ClientProcess worker : workers) {
          worker.kill();
        }
      }
    }

    private void play(StubNode node, Path spool, SteppingDisk disk) throws Exception {
      if (story == Story.INHERITED) {
        SpoolFiles.copy(left, spool);
      }
      ClientProcess first = start(language, node, spool, disk.environment());
      workers.add(first);
      if (story == Story.OWN) {
        first.record(recorded);
        startSecond(node, spool);
        eventually(() -> assertThat(disk.hasStruck() || first.spooled() == EVENTS).isTrue());
      }
      boolean wasSpooled = story == Story.INHERITED || first.spooled() == EVENTS;
      node.serve(batch -> answer(node, batch));
      eventually(() -> assertThat(disk.hasStruck() || isDrained(node, spool)).isTrue());
      if (story == Story.INHERITED) {
        startSecond(node, spool);
      }
      for (int later = 0; later < 3 && disk.hasStruck(); later++) {
        Event event = recordOne(first);
        eventually(() -> assertThat(node.saved()).contains(event));
      }
      for (int later = 0; fault == Fault.LONG_STALL_AND_KILL && later < REMEMBERED; later++) {
        long saved = first.stats().saved();
        recordOne(first);
        first.sendNow();
        for (long endMs = System.currentTimeMillis() + Eventually.LIMIT_MS;
            first.stats().saved() == saved; ) {
          assertThat(System.currentTimeMillis()).isLessThan(endMs);
          Thread.sleep(1);
        }
      }
      if (fault.kills()) {
        eventually(() -> assertThat(node.saved()).contains(recorded.get(recorded.size() - 1)));
        first.kill();
        workers.remove(first);
      } else {
        disk.mend();
      }

      if (wasSpooled || !fault.kills()) {
        eventually(() -> assertThat(node.saved()).containsAll(recorded));
      }
      eventually(
          () -> assertThat(node.saved()).containsAll(recorded.subList(EVENTS, recorded.size())));
      eventually(() -> assertThat(SpoolFiles.withEventsIn(spool)).isEmpty());
      for (ClientProcess worker : workers) {
        eventually(() -> assertThat(worker.stats().pending() + worker.spooled()).isZero());
        Counts counts = worker.closeWithin(Eventually.LIMIT_MS);
        assertThat(counts).isEqualTo(Counts.onlySaved(counts.saved()));
        assertThat(worker.spooled()).isZero();
      }
      assertThat(node.saved()).doesNotHaveDuplicates().isSubsetOf(recorded);
    }

    private void startSecond(StubNode node, Path spool) throws IOException {
      workers.add(start(language, node, spool, Map.of()));
      recordOne(workers.get(1));
    }

    private Event recordOne(ClientProcess worker) throws IOException {
      Event event = new Event(1000, "acct", "eu", recorded.size());
      recorded.add(event);
      worker.record(List.of(event));
      return event;
    }

    private boolean isDrained(StubNode node, Path spool) {
      return node.saved().size() >= recorded.size() && SpoolFiles.in(spool).isEmpty();
    }

    /** As a group does, it cannot tell the fate of a number that was called settled, or is old. */
    private synchronized Reply answer(StubNode node, Batch batch) {
      BatchId id = batch.id();
      long floor = Math.max(batch.settledBelow(), id.sequence() - REMEMBERED + 1);
      if (id.sequence() < floors.merge(id.session(), floor, Math::max)) {
        return StubNode.refuse(batch, Refusal.TOO_OLD, "sequence");
      }
      return batch.regions().size() > 1
          ? StubNode.refuse(batch, Refusal.TOO_OLD, Batch.WITHDRAWN)
          : node.save(batch);
    }
  }
}
