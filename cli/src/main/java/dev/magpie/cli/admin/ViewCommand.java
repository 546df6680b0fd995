package dev.magpie.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.MerchantsFile;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.ViewDefinition;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "view",
    description =
        "Lists, adds or removes views, which keep a breakdown for as long as the history.",
    footer = {
      "  magpie view add declines --by network,status --where endpoint=/charges",
      "  magpie view list",
      "  magpie view remove declines"
    })
@SuppressWarnings("NullAway.Init")
public final class ViewCommand implements Callable<Integer> {
  private static final String PATH = "/v1/views";

  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ACTION",
      description = {
        "list: prints the views (the default). Single labels need none.",
        "add: keeps a view from this window on, in the place of any with that name.",
        "remove: stops keeping it. The same definition finds its history again."
      })
  private String action = "list";

  @Parameters(index = "1", arity = "0..1", paramLabel = "NAME", description = "For add and remove.")
  private String name = "";

  @Option(
      names = "--by",
      split = ",",
      paramLabel = "KEYS",
      description = "Up to three of the labels, region, merchant and source.")
  private List<String> by = List.of();

  @Option(
      names = "--where",
      paramLabel = "K=V",
      description = "Takes only such events. A key that is repeated may have any of its values.")
  private List<String> where = List.of();

  @Option(
      names = "--merchants",
      paramLabel = "FILE",
      description = "Takes only the events of these merchants, one a line.")
  private @Nullable Path merchants;

  @Override
  public Integer call() throws IOException {
    boolean defines = !by.isEmpty() || !where.isEmpty() || merchants != null;
    byte[] answer =
        switch (action) {
          case "list" -> {
            require(name.isEmpty() && !defines, "list takes no name or definition");
            yield url.named().readOnce(node -> node.get(PATH));
          }
          case "add" -> {
            require(!name.isEmpty() && !by.isEmpty(), "add takes a name and --by");
            yield send("PUT", Json.toBytes(definition()));
          }
          case "remove" -> {
            require(!name.isEmpty() && !defines, "remove takes only a name");
            yield send("DELETE", null);
          }
          default ->
              throw new IllegalArgumentException("'" + action + "' is not list, add or remove");
        };
    List<ViewDefinition> views =
        Json.read(answer, ViewDefinition.All.class).views().stream()
            .filter(view -> view.objective() == null)
            .toList();
    json.print(
        new ViewDefinition.All(views),
        views.isEmpty()
            ? "No view is defined. Each single label is kept without one."
            : views.stream().map(ViewCommand::describe).collect(joining("\n")));
    return 0;
  }

  private byte[] send(String method, byte @Nullable [] body) throws IOException {
    String step = URLEncoder.encode(name, UTF_8).replace(".", "%2E");
    return url.named().readOnce(node -> node.send(method, PATH + "/" + step, body));
  }

  private ViewDefinition definition() throws IOException {
    Map<String, List<String>> conditions = new TreeMap<>();
    Conditions.parse(where).forEach((key, values) -> conditions.put(key, List.copyOf(values)));
    List<String> listed = merchants == null ? List.of() : MerchantsFile.read(merchants);
    return new ViewDefinition(name, by, conditions, listed, null, 0);
  }

  private static String describe(ViewDefinition view) {
    StringBuilder line = new StringBuilder(view.name() + ": by " + String.join(",", view.by()));
    view.where()
        .forEach((key, values) -> line.append(", where " + key + "=" + String.join("|", values)));
    if (!view.merchants().isEmpty()) {
      line.append(", for %,d merchants".formatted(view.merchants().size()));
    }
    return TextTable.printable(line + ", since window " + view.fromWindow());
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }
}
