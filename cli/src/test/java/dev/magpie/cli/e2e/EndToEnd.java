package dev.magpie.cli.e2e;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.concurrent.Semaphore;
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
@ExtendWith(EndToEnd.Turns.class)
@interface EndToEnd {
  final class Turns implements BeforeEachCallback, AfterEachCallback {
    private static final int CORES_PER_CLUSTER = 6;
    private static final Semaphore CLUSTERS =
        new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER));

    @Override
    public void beforeEach(ExtensionContext context) {
      CLUSTERS.acquireUninterruptibly();
    }

    @Override
    public void afterEach(ExtensionContext context) {
      CLUSTERS.release();
    }
  }
}
