package dev.magpie.cli.lab;

import dev.magpie.cli.options.AccessOptions;
import dev.magpie.lab.load.Target;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster to send to. It has no default, lest generated events mix with real ones. */
@SuppressWarnings("NullAway.Init")
final class TargetOption {
  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "U",
      description = "Any node; may be repeated. The others are found through it.")
  private List<URI> urls;

  @Mixin AccessOptions access = new AccessOptions();

  Target discover() throws IOException, InterruptedException {
    return Target.discover(urls);
  }
}
