package dev.magpie.cli.e2e;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test runs a cluster of real processes, and as many run at once as the cores allow. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Execution(ExecutionMode.CONCURRENT)
@ExtendWith({EndToEnd.Turns.class, NodeReports.class})
@interface EndToEnd {
  /** Tests that take a minute or more go first, or the run would end with one of them alone. */
  boolean lengthy() default false;

  final class Turns implements BeforeEachCallback, AfterEachCallback {
    // A cluster and its load use two to three on average, and more while nodes start.
    private static final int CORES_PER_CLUSTER = 5;

    private static int free =
        Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER);
    private static int lengthyWaiting;

    @Override
    public void beforeEach(ExtensionContext context) throws InterruptedException {
      take(context.getRequiredTestClass().getAnnotation(EndToEnd.class).lengthy());
    }

    @Override
    public void afterEach(ExtensionContext context) {
      giveBack();
    }

    private static synchronized void take(boolean lengthy) throws InterruptedException {
      lengthyWaiting += lengthy ? 1 : 0;
      while (free == 0 || (!lengthy && lengthyWaiting > 0)) {
        Turns.class.wait();
      }
      lengthyWaiting -= lengthy ? 1 : 0;
      free--;
      Turns.class.notifyAll();
    }

    private static synchronized void giveBack() {
      free++;
      Turns.class.notifyAll();
    }
  }
}
