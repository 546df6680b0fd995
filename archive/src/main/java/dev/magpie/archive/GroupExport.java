package dev.magpie.archive;

import dev.magpie.archive.store.Scratch;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Extends one group's chain of files. One step at a time, and any step may be tried again. */
final class GroupExport {
  private static final long HOUR_MS = TimeUnit.HOURS.toMillis(1);

  private final Archive archive;
  private final Layout layout;
  private final FileMaker files;
  private final int group;
  private final long everyMs;
  private volatile long next;
  private boolean resumed;

  GroupExport(Archive archive, Source source, int group, long everyMs) {
    this.archive = archive;
    this.group = group;
    this.everyMs = everyMs;
    layout = archive.origin().layout();
    files = new FileMaker(source, layout, group);
    next = archive.origin().firstWindow();
  }

  /** Finds where the chain ends. False if that was known. */
  boolean resume() throws IOException {
    if (resumed) {
      return false;
    }
    next = archive.resumeAt(group);
    resumed = true;
    return true;
  }

  int group() {
    return group;
  }

  /** The first window that is not known to be in the archive. */
  long next() {
    return next;
  }

  /**
   * Lists one more file, unless its last window has yet to be published. After {@link #resume}.
   *
   * @param last the last window that is wanted
   */
  Optional<Manifest> step(long latest, long last) throws IOException, InterruptedException {
    long to = Math.min(last, Math.min(endOfPeriod(everyMs), endOfPeriod(HOUR_MS)));
    if (next > to || to > latest) {
      return Optional.empty();
    }
    try (Scratch file = new Scratch()) {
      files.make(next, to, Math.min(latest, last), file);
      Manifest manifest = archive.append(group, next, file);
      next = manifest.contents().to() + 1;
      return Optional.of(manifest);
    }
  }

  /** The last window that begins in the same period as the next one. */
  private long endOfPeriod(long periodMs) {
    return layout.windowOf((Math.floorDiv(layout.startOf(next), periodMs) + 1) * periodMs - 1);
  }
}
