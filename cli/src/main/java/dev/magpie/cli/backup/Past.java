package dev.magpie.cli.backup;

import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Rollup.Windows;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster knows from its own restore, and no result or summary says. It travels with that
 * cluster's backup, and so along any chain of clusters.
 *
 * @param lostFrom where the lost windows before its oldest result begin, if there are any
 * @param cutShort the windows that lack events which only a forebear counted
 */
record Past(@Nullable Long lostFrom, List<Windows> cutShort) {
  static Optional<Past> of(Restore restore) {
    return Optional.ofNullable(restore.done() ? restore.plan() : null)
        .map(plan -> new Past(plan.lostFrom(), plan.cutShort()));
  }
}
