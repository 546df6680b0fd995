package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code /v1/changes}.
 *
 * @param window of the latest result, or null before the first
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Changes(@Nullable Long window, List<Change> changes) {
  public static final Changes BEFORE_FIRST_RESULT = new Changes(null, List.of());
}
