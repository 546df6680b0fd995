package dev.magpie.server.engine.metadata.voter;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The fault lies in a voter's files, not in the disk or the network. */
final class Damaged extends IOException {
  Damaged(String what, @Nullable Throwable cause) {
    super(what, cause);
  }
}
