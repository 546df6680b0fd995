package dev.magpie.server.sim;

/** A failure that the simulated world caused on purpose. */
final class Outage extends RuntimeException {
  Outage(String what) {
    super(what, null, false, false);
  }
}
