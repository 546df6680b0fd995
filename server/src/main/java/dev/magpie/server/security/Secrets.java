package dev.magpie.server.security;

import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.SecurityFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The folder in which a cluster's authority, certificates and first tokens are made. */
public final class Secrets {
  static final String PRIVATE = "rw-------";
  static final String PUBLIC = "rw-r--r--";

  private final Path dir;

  private Secrets(Path dir) {
    this.dir = dir;
  }

  /** Makes an authority, and a token for each scope, unless the folder has them. */
  public static Secrets open(Path dir) throws IOException {
    Secrets secrets = new Secrets(Files.createDirectories(dir, mode("rwx------")));
    if (!Files.exists(secrets.ca())) {
      try {
        Authority.create(secrets.ca(), secrets.caKey());
      } catch (GeneralSecurityException e) {
        throw new IOException("cannot make an authority: " + e.getMessage(), e);
      }
    }
    if (!Files.exists(secrets.tokens())) {
      // The file appears last, so that a run which is killed leaves the next one all to do.
      Path draft = dir.resolve(SecurityFiles.TOKENS + ".new");
      Files.deleteIfExists(draft);
      for (Scope scope : Scope.values()) {
        Set<Scope> scopes =
            switch (scope) {
              case ADMIN -> EnumSet.allOf(Scope.class);
              // The commands that replay events first ask for the status and the results.
              case REPLAY -> EnumSet.of(Scope.REPLAY, Scope.READ);
              default -> EnumSet.of(scope);
            };
        String token = TokenFile.add(draft, scope.toString(), scopes, Secrets::withAllRegions);
        write(secrets.token(scope), token + "\n", PRIVATE);
      }
      Files.move(draft, secrets.tokens(), StandardCopyOption.ATOMIC_MOVE);
      syncFolderOf(draft);
    }
    return secrets;
  }

  /** The first tokens are a whole fleet's, so they may register as many regions as it may have. */
  private static TokenFile.Entry withAllRegions(TokenFile.Entry token) {
    TokenLimits usual = token.limits();
    return token.scopes().contains(Scope.INGEST)
        ? token.limitedTo(
            token.sources(),
            new TokenLimits(usual.sources(), usual.sessions(), NodeConfig.MAX_REGION_LIMIT))
        : token;
  }

  /** Gives a node a new key and certificate. The hosts are those by which clients reach it. */
  public SecurityFiles certify(String nodeId, List<String> hosts) throws IOException {
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("a node needs a host");
    }
    hosts.forEach(host -> Endpoint.checkCertifiable(nodeId, host));
    SecurityFiles files = SecurityFiles.in(dir, nodeId);
    try {
      new Authority(ca(), caKey()).certify(nodeId, hosts, files);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot certify " + nodeId + ": " + e.getMessage(), e);
    }
    return files;
  }

  public Path ca() {
    return dir.resolve(SecurityFiles.CA);
  }

  public Path tokens() {
    return dir.resolve(SecurityFiles.TOKENS);
  }

  /** The file with the first token of this scope. The admin's has the other two as well. */
  public Path token(Scope scope) {
    return dir.resolve(scope + ".token");
  }

  private Path caKey() {
    return dir.resolve("ca.key");
  }

  /** All at once, and never readable by more users than the permissions say. */
  static void write(Path file, String text, String permissions) throws IOException {
    Path draft =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling(""), ".", ".new", mode(permissions));
    // The umask may have taken away a node's leave to read it.
    Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
    Files.writeString(draft, text, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    syncFolderOf(file);
  }

  /** Until then, a power cut can undo that the file was renamed or deleted. */
  static void syncFolderOf(Path file) throws IOException {
    try (FileChannel folder = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
      folder.force(true);
    }
  }

  private static FileAttribute<?> mode(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
