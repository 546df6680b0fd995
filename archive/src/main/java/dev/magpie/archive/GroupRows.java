package dev.magpie.archive;

import dev.magpie.archive.store.Scratch;
import dev.magpie.protocol.Layout;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a group's files window by window, and reports where they differ from their manifests. */
final class GroupRows implements Closeable {
  private final Archive archive;
  private final Layout layout;
  private final int group;
  private final Queue<Manifest> manifests;
  private final Consumer<String> faults;
  private final Scratch bytes = new Scratch();
  private @Nullable Manifest current;
  // Null if the current file is of no use, which has been reported.
  private @Nullable EventRows rows;
  private @Nullable Row ahead;

  GroupRows(Archive archive, int group, List<Manifest> manifests, Consumer<String> faults)
      throws IOException {
    this.archive = archive;
    this.group = group;
    this.manifests = new ArrayDeque<>(manifests);
    this.faults = faults;
    layout = archive.origin().layout();
  }

  /**
   * Gives the rows of a window, which must be later than the last that was asked for. It throws if
   * the store fails, since that says nothing about the archive.
   *
   * @return false if the archive lacks the window, or its file is faulty
   */
  boolean read(long window, Consumer<Row> sink) throws IOException {
    while (!manifests.isEmpty() && manifests.element().contents().from() <= window) {
      open(manifests.remove());
    }
    Manifest manifest = current;
    if (manifest == null || rows == null || manifest.contents().to() < window) {
      return false;
    }
    try {
      read(rows, manifest.contents(), window, sink);
      return manifest.contents().missing().isEmpty();
    } catch (IOException | RuntimeException wrong) {
      giveUp(manifest, wrong);
      return false;
    }
  }

  /** How many events a manifest states for the window that was last read, if one covers it. */
  OptionalLong stated(long window) {
    Contents contents = current == null ? null : current.contents();
    return contents == null || contents.to() < window || !contents.missing().isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(contents.eventsIn(window));
  }

  private void open(Manifest manifest) throws IOException {
    current = manifest;
    rows = null;
    if (!manifest.file().equals(archive.fileName(group, manifest.contents().from()))) {
      faults.accept(manifest.file() + " is listed in the place of another file");
    } else if (!archive.download(manifest.file(), bytes)) {
      faults.accept("the archive lacks " + manifest.file());
    } else if (!manifest.describes(bytes)) {
      faults.accept(manifest.file() + " is not as its manifest says");
    } else {
      try {
        rows = new EventRows(bytes);
        ahead = rows.next();
        if (ahead != null && ahead.window() < manifest.contents().from()) {
          throw new IllegalArgumentException("one is of window " + ahead.window());
        }
      } catch (IOException | RuntimeException wrong) {
        giveUp(manifest, wrong);
      }
    }
  }

  private void read(EventRows file, Contents contents, long window, Consumer<Row> sink)
      throws IOException {
    long count = 0;
    while (ahead != null && ahead.window() <= window) {
      Row row = ahead;
      ahead = file.next();
      if (ahead != null && ahead.window() < row.window()) {
        throw new IllegalArgumentException("one of window " + ahead.window() + " is out of order");
      }
      if (layout.groupOf(layout.shardOf(row.source(), row.event().merchant())) != group) {
        throw new IllegalArgumentException("one is of another group");
      }
      if (row.window() == window) {
        count++;
        sink.accept(row);
      }
    }
    if (count != contents.eventsIn(window)) {
      throw new IllegalArgumentException(
          "window %s has %s, and not %s".formatted(window, count, contents.eventsIn(window)));
    }
    if (ahead != null && ahead.window() > contents.to()) {
      throw new IllegalArgumentException("one is of window " + ahead.window());
    }
  }

  private void giveUp(Manifest manifest, Exception wrong) {
    faults.accept(manifest.file() + " has wrong rows: " + wrong.getMessage());
    rows = null;
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }
}
