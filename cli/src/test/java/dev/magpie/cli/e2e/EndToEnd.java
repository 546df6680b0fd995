package dev.magpie.cli.e2e;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test runs real processes, and as many run at once as the cores allow. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Execution(ExecutionMode.CONCURRENT)
@ExtendWith({CoreTurns.class, NodeReports.class})
@interface EndToEnd {
  /** Tests that take a minute or more go first, or the run would end with one of them alone. */
  boolean lengthy() default false;

  /**
   * The cores that each test reserves. A cluster and its load use two to three on average, and more
   * while nodes start. So a test that causes faults under load, or asserts a time, keeps five.
   */
  int cores() default 5;
}
