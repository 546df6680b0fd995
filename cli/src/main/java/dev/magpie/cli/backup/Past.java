package dev.magpie.cli.backup;

import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Rollup.Windows;
import java.util.List;
import java.util.Optional;

/**
 * What a cluster knows from its own restore, and no result or summary says. It travels with that
 * cluster's backup, and so along any chain of clusters.
 *
 * @param firstWindow the first of its oldest forebear. Any later one that a backup lacks is lost
 * @param cutShort the windows that lack events which only a forebear counted
 */
record Past(long firstWindow, List<Windows> cutShort) {
  static Optional<Past> of(Restore restore) {
    return Optional.ofNullable(restore.done() ? restore.plan() : null)
        .map(plan -> new Past(plan.from(), plan.cutShort()));
  }
}
