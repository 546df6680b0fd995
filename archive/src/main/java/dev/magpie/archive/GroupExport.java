package dev.magpie.archive;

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

  GroupExport(Archive archive, Source source, int group, long everyMs) throws IOException {
    this.archive = archive;
    this.group = group;
    this.everyMs = everyMs;
    layout = archive.origin().layout();
    files = new FileMaker(source, layout, group);
    next = archive.resumeAt(group);
  }

  int group() {
    return group;
  }

  /** The first window that is not known to be in the archive. */
  long next() {
    return next;
  }

  /**
   * Lists one more file, unless its last window has yet to be published.
   *
   * @param last the last window that is wanted
   */
  Optional<Manifest> step(long latest, long last) throws IOException, InterruptedException {
    long to = Math.min(last, Math.min(endOfPeriod(everyMs), endOfPeriod(HOUR_MS)));
    if (next > to || to > latest) {
      return Optional.empty();
    }
    Manifest manifest = archive.append(group, next, files.make(next, to, Math.min(latest, last)));
    next = manifest.contents().to() + 1;
    return Optional.of(manifest);
  }

  /** The last window that begins in the same period as the next one. */
  private long endOfPeriod(long periodMs) {
    return layout.windowOf((Math.floorDiv(layout.startOf(next), periodMs) + 1) * periodMs - 1);
  }
}
