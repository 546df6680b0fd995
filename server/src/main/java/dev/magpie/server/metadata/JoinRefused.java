package dev.magpie.server.metadata;

/** This node must not be in this cluster. Trying again will not help; the message says why. */
public final class JoinRefused extends Exception {
  JoinRefused(String reason) {
    super(reason);
  }
}
