package dev.magpie.server;

import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * With {@code -Drepetitions=N}, runs only the first N repetitions of each repeated test. A scenario
 * takes its seed from the repetition, so this is how the quick run gets by with fewer seeds.
 */
public final class RepetitionLimit implements ExecutionCondition {
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext test) {
    String id = test.getUniqueId();
    int mark = id.lastIndexOf(":#");
    boolean isRepetition =
        mark >= 0 && test.getRequiredTestMethod().isAnnotationPresent(RepeatedTest.class);
    int limit = Integer.getInteger("repetitions", Integer.MAX_VALUE);
    return isRepetition && Integer.parseInt(id.substring(mark + 2, id.length() - 1)) > limit
        ? ConditionEvaluationResult.disabled("only the full run has this seed")
        : ConditionEvaluationResult.enabled("within the limit");
  }
}
