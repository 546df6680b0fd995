package dev.magpie.server.engine.metadata;

import dev.magpie.protocol.Release;
import dev.magpie.protocol.Version;

/** This node must not be in this cluster. Trying again will not help; the message says why. */
public final class JoinRefused extends Exception {
  JoinRefused(String reason) {
    super(reason);
  }

  static void unlessKnownFormat(Object holder, int format) throws JoinRefused {
    Release ours = Version.RELEASE;
    if (!ours.knows(format) && !FullStopUpgrade.appliesTo(format)) {
      throw new JoinRefused(
          "%s has format %d, of %s, but Magpie %s needs %s. See Upgrading in docs/guide/operations.md"
              .formatted(
                  holder,
                  format,
                  format < ours.oldestFormat() ? "an earlier release" : "a later release",
                  ours.number(),
                  ours.formats()));
    }
  }
}
