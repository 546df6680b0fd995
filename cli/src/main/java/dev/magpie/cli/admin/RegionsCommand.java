package dev.magpie.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Json;
import dev.magpie.server.contracts.cluster.RegionRegistry.Listing;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "regions",
    description = "Lists or changes the regions that events may name.",
    footer = {
      "  magpie regions",
      "  magpie regions retire eu-west-9",
      "  magpie regions fix eu-west-1 us-east-1"
    })
@SuppressWarnings("NullAway.Init")
public final class RegionsCommand implements Callable<Integer> {
  private static final String PATH = "/v1/regions";

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ACTION",
      description = {
        "list: prints them, one a line (the default).",
        "retire: frees the named regions' places. Their saved events stay.",
        "fix: refuses all but the named regions, or all but the present ones.",
        "open: registers new regions on first use again."
      })
  private String action = "list";

  @Parameters(index = "1..*", paramLabel = "REGION", description = "For retire and fix.")
  private List<String> names = List.of();

  @Option(names = "--limit", paramLabel = "N", description = "With fix or open: the most regions.")
  private @Nullable Integer limit;

  @Override
  public Integer call() throws IOException {
    switch (action) {
      case "list" -> require(names.isEmpty() && limit == null, "list takes no region or limit");
      case "retire" -> retire();
      case "fix" -> replace(true);
      case "open" -> {
        require(names.isEmpty(), "open takes no region");
        replace(false);
      }
      default -> require(false, "'" + action + "' is not list, retire, fix or open");
    }
    Listing listing = list();
    json.print(
        listing, listing.regions().stream().map(TextTable::printable).collect(joining("\n")));
    spec.commandLine()
        .getErr()
        .println(
            listing.regions().size()
                + " of at most "
                + listing.limit()
                + (listing.fixed() ? "; the list is fixed." : "; new ones register on first use."));
    return 0;
  }

  private Listing list() throws IOException {
    return Json.read(url.named().readOnce(node -> node.get(PATH)), Listing.class);
  }

  private void retire() throws IOException {
    require(!names.isEmpty() && limit == null, "retire takes one or more regions, and no limit");
    for (String name : names) {
      // In a path, '+' is not a space, and a name of dots alone would be a step up.
      String step = URLEncoder.encode(name, UTF_8).replace("+", "%20").replace(".", "%2E");
      url.named().readOnce(node -> node.send("DELETE", PATH + "/" + step, null));
    }
  }

  private void replace(boolean fixed) throws IOException {
    Map<String, Object> wanted = new HashMap<>();
    if (!names.isEmpty()) {
      wanted.put("regions", names);
    }
    wanted.put("fixed", fixed);
    // A limit that is sent takes the place of the configured one for good.
    if (limit != null) {
      wanted.put("limit", limit);
    }
    url.named().readOnce(node -> node.send("PUT", PATH, Json.toBytes(wanted)));
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
