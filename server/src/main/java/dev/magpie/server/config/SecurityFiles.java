package dev.magpie.server.config;

import java.nio.file.Path;

/**
 * The files of a secured node. docs/guide/security.md describes each.
 *
 * @param ca whoever holds a certificate from it is a node of this cluster
 * @param apiCertificate shown to clients and readers; by default the node's own
 */
public record SecurityFiles(
    Path ca, Path certificate, Path key, Path tokens, Path apiCertificate, Path apiKey) {
  public static final String CA = "ca.pem";
  public static final String TOKENS = "tokens.toml";

  /** By the names that {@code magpie secrets} gives them. */
  public static SecurityFiles in(Path dir, String nodeId) {
    NodeConfig.require(
        !nodeId.equalsIgnoreCase("ca"), "no node can be called ca, like the authority's files");
    Path certificate = dir.resolve(nodeId + ".pem");
    Path key = dir.resolve(nodeId + ".key");
    return new SecurityFiles(
        dir.resolve(CA), certificate, key, dir.resolve(TOKENS), certificate, key);
  }
}
