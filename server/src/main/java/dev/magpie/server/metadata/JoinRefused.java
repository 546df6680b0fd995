package dev.magpie.server.metadata;

import dev.magpie.protocol.Version;

/** This node must not be in this cluster. Trying again will not help; the message says why. */
public final class JoinRefused extends Exception {
  JoinRefused(String reason) {
    super(reason);
  }

  static void unlessOurFormat(Object holder, int format) throws JoinRefused {
    if (format != Version.FORMAT) {
      throw new JoinRefused(
          "%s has format %d, of %s, but Magpie %s needs format %d. See Upgrading in docs/operations.md"
              .formatted(
                  holder,
                  format,
                  format < Version.FORMAT ? "an earlier release" : "a later release",
                  Version.NUMBER,
                  Version.FORMAT));
    }
  }
}
