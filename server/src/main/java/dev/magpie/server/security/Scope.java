package dev.magpie.server.security;

import java.util.Locale;

/** What a token allows. None includes another. */
public enum Scope {
  INGEST,
  /** Results, status and metrics, which tell of no single request. */
  READ,
  /** The saved events themselves, and queries over them. */
  REPLAY,
  ADMIN;

  public static Scope parse(String name) {
    for (Scope scope : values()) {
      if (scope.toString().equals(name)) {
        return scope;
      }
    }
    throw new IllegalArgumentException("'" + name + "' is not ingest, read, replay or admin");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
