package dev.magpie.cli.options;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a running cluster is reached. */
public final class UrlOption {
  @Option(
      names = "--url",
      split = ",",
      paramLabel = "U",
      defaultValue = "${env:MAGPIE_URL:-http://127.0.0.1:" + Ports.DEFAULT + "}",
      description = "Any node, or several (MAGPIE_URL, or http://127.0.0.1:" + Ports.DEFAULT + ").")
  private List<URI> urls = List.of();

  @Mixin AccessOptions access = new AccessOptions();

  /** Only the nodes that were named. */
  public ClusterApi named() {
    return new ClusterApi(urls);
  }

  /** Also some others that serve readers, so that a long command survives the loss of a node. */
  public ClusterApi discover() throws IOException {
    return ClusterApi.discover(urls, "api");
  }

  /** Likewise, with others that take events. The cluster may be down, or not tell this token. */
  public ClusterApi discoverIngest() {
    return ClusterApi.discoverIfPossible(urls, "ingest");
  }
}
