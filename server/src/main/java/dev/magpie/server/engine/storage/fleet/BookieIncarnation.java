package dev.magpie.server.engine.storage.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Says which node of which cluster a request is for. A connection may lead to another, which must
 * not answer in the addressee's place.
 */
public record BookieIncarnation(long name) {
  public BookieIncarnation(String clusterId, String node) {
    this(Hashing.sha256().hashString(clusterId + "/" + node, UTF_8).asLong());
  }
}
