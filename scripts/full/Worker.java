import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.reporting.ReportEntry;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * A JVM that runs test classes for worker.py, and ends when its input does.
 *
 * <p>Each line of input names the classes, or CLASS#METHOD, of one run. The argument names a pipe,
 * which gets a line for each test and then "done". A line's fields are separated by tabs: passed,
 * failed or skipped; the class; the test; its milliseconds; and the reason, in Base64.
 */
public final class Worker implements TestExecutionListener {
  private final PrintStream results;
  private final Map<TestIdentifier, Long> startedNs = new ConcurrentHashMap<>();
  private volatile TestPlan plan;

  private Worker(PrintStream results) {
    this.results = results;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    PrintStream results = new PrintStream(new FileOutputStream(args[0]), true, UTF_8);
    results.println(ProcessHandle.current().pid());
    BlockingQueue<String> runs = readRuns();
    while (true) {
      String[] names = runs.take().split(" ");
      try {
        LauncherDiscoveryRequestBuilder request = LauncherDiscoveryRequestBuilder.request();
        for (String name : names) {
          request.selectors(
              name.contains("#")
                  ? DiscoverySelectors.selectMethod(name)
                  : DiscoverySelectors.selectClass(name));
        }
        LauncherFactory.create().execute(request.build(), new Worker(results));
      } catch (RuntimeException | Error broken) {
        broken.printStackTrace();
        System.exit(1);
      }
      results.println("done");
    }
  }

  private static BlockingQueue<String> readRuns() {
    BlockingQueue<String> runs = new LinkedBlockingQueue<>();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    System.setIn(InputStream.nullInputStream());
    Thread reader =
        new Thread(
            () -> {
              input.lines().forEach(runs::add);
              System.exit(0);
            },
            "read-runs");
    reader.setDaemon(true);
    reader.start();
    return runs;
  }

  @Override
  public void testPlanExecutionStarted(TestPlan started) {
    plan = started;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startedNs.put(test, System.nanoTime());
  }

  /** An end-to-end test says when it has got its cores. The wait for them is not its time. */
  @Override
  public void reportingEntryPublished(TestIdentifier test, ReportEntry entry) {
    if (entry.getKeyValuePairs().containsKey("cores")) {
      executionStarted(test);
    }
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    report("skipped", test, String.valueOf(reason));
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    Throwable cause = result.getThrowable().orElse(null);
    if (result.getStatus() == TestExecutionResult.Status.FAILED) {
      report("failed", test, stackOf(cause));
    } else if (result.getStatus() == TestExecutionResult.Status.ABORTED) {
      report("skipped", test, cause == null ? "" : reasonToSkip(cause));
    } else if (test.isTest()) {
      report("passed", test, "");
    }
  }

  private void report(String outcome, TestIdentifier test, String reason) {
    long nowNs = System.nanoTime();
    results.println(
        String.join(
            "\t",
            outcome,
            classOf(test),
            test.getLegacyReportingName().replaceAll("\\p{Cntrl}", " "),
            Long.toString((nowNs - startedNs.getOrDefault(test, nowNs)) / 1_000_000),
            Base64.getEncoder().encodeToString(reason.getBytes(UTF_8))));
  }

  /** The outermost class around a test. */
  private String classOf(TestIdentifier test) {
    String name = "";
    for (TestIdentifier at = test; at != null; at = plan.getParent(at).orElse(null)) {
      if (at.getSource().orElse(null) instanceof ClassSource source) {
        name = source.getClassName();
      }
    }
    return name;
  }

  /** A failed assumption has no cause. {@code @ExpectedToFail} gives the failure as one. */
  private static String reasonToSkip(Throwable abort) {
    return abort.getCause() == null ? String.valueOf(abort.getMessage()) : "a known issue";
  }

  private static String stackOf(Throwable cause) {
    StringWriter text = new StringWriter();
    if (cause != null) {
      cause.printStackTrace(new PrintWriter(text));
    }
    return text.toString();
  }
}
