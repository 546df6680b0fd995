package dev.magpie.server.history.rollup;

import dev.magpie.summary.view.View;
import java.util.Collection;

/** Views are folded and stored in two lanes, so that those of the first wait for no wide view. */
public enum ViewLane {
  /**
   * The objectives and the built-in view. It also has the declared views of the windows before the
   * other lane's first.
   */
  PROMPT,

  DECLARED;

  /** The last lane that any of these views needs. */
  public static ViewLane of(Collection<View> views) {
    return views.stream().anyMatch(View::isDeclared) ? DECLARED : PROMPT;
  }
}
