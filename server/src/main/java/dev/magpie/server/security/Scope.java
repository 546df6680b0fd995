package dev.magpie.server.security;

import java.util.Locale;

/** What a token allows. None includes another. */
public enum Scope {
  INGEST,
  READ,
  ADMIN;

  public static Scope parse(String name) {
    for (Scope scope : values()) {
      if (scope.toString().equals(name)) {
        return scope;
      }
    }
    throw new IllegalArgumentException("'" + name + "' is not ingest, read or admin");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
