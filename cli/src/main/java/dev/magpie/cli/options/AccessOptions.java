package dev.magpie.cli.options;

import dev.magpie.client.http.Keyring;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** How to get into a secured cluster. Each option overrules its environment variable. */
public final class AccessOptions {
  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "For https: the authority to trust (MAGPIE_CA).")
  void ca(Path file) {
    Keyring.change(credentials -> credentials.withCa(file));
  }

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "For https: holds the token (MAGPIE_TOKEN_FILE).")
  void tokenFile(Path file) {
    Keyring.change(credentials -> credentials.withTokenFile(file));
  }

  @Option(
      names = "--token",
      paramLabel = "T",
      description = "The token itself (MAGPIE_TOKEN). Other users can see a command line.")
  void token(String token) {
    Keyring.change(credentials -> credentials.withToken(token));
  }
}
