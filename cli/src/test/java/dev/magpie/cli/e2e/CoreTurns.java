package dev.magpie.cli.e2e;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes each end-to-end test wait until the cores that it reserves are free. */
final class CoreTurns implements BeforeEachCallback, AfterEachCallback {
  private static final int MACHINE_CORES = Runtime.getRuntime().availableProcessors();
  private static final long POLL_MS = 500;

  private record Turn(boolean lengthy, int cores, long number) {}

  /** Lengthy tests first, and small ones last, since they fill the gaps at the end. */
  private static final Queue<Turn> WAITING =
      new PriorityQueue<>(
          Comparator.comparing((Turn turn) -> !turn.lengthy())
              .thenComparingInt(turn -> -turn.cores())
              .thenComparingLong(Turn::number));

  private static long turns;
  private static int reserved;

  @Override
  public void beforeEach(ExtensionContext test) throws IOException, InterruptedException {
    EndToEnd needs = test.getRequiredTestClass().getAnnotation(EndToEnd.class);
    int cores = Math.min(needs.cores(), MACHINE_CORES);
    take(needs.lengthy(), cores);
    storeOf(test).put("cores", cores);
    // The full run times the test from here.
    test.publishReportEntry("cores", Integer.toString(cores));
  }

  @Override
  public void afterEach(ExtensionContext test) {
    giveBack(storeOf(test).getOrDefault("cores", Integer.class, 0));
  }

  private static ExtensionContext.Store storeOf(ExtensionContext test) {
    return test.getStore(ExtensionContext.Namespace.create(CoreTurns.class));
  }

  private static synchronized void take(boolean lengthy, int cores)
      throws IOException, InterruptedException {
    Turn turn = new Turn(lengthy, cores, turns++);
    WAITING.add(turn);
    try {
      while (!turn.equals(WAITING.peek()) || reserved + cores > available()) {
        CoreTurns.class.wait(POLL_MS);
      }
      reserved += cores;
    } finally {
      WAITING.remove(turn);
      CoreTurns.class.notifyAll();
    }
  }

  private static synchronized void giveBack(int cores) {
    reserved -= cores;
    CoreTurns.class.notifyAll();
  }

  /** The full run keeps a file with the number of cores that its other tests leave. */
  private static int available() throws IOException {
    String file = System.getProperty("free-cores");
    return file == null ? MACHINE_CORES : Integer.parseInt(Files.readString(Path.of(file)));
  }
}
