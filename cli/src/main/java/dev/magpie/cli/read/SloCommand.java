package dev.magpie.cli.read;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.MerchantsFile;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "slo",
    description = "Defines objectives, and shows whether they are met.",
    subcommands = {
      SloCommand.Define.class,
      SloCommand.ListAll.class,
      SloCommand.Show.class,
      SloCommand.Remove.class
    },
    footer = {
      "  magpie slo set pay --where endpoint=/charges --under 300ms --target 99.9%%",
      "  magpie slo show pay"
    })
@SuppressWarnings("NullAway.Init")
public final class SloCommand {
  private SloCommand() {}

  @Command(
      name = "set",
      description = {
        "Defines or changes an objective. It counts from the present window on.",
        "A request is bad if it failed, or took longer than --under."
      },
      footer = "  magpie slo set contracts --merchants big.txt --under 1s --target 99.95%%")
  static final class Define implements Callable<Integer> {
    @Mixin private JsonOption json;
    @Mixin private UrlOption url;

    @Parameters(paramLabel = "NAME", description = "Letters, digits, and . _ or -.")
    private String name;

    @Option(
        names = "--where",
        paramLabel = "KEY=VALUE",
        description = "Only requests with this label, region or source. It may be repeated.")
    private List<String> where = List.of();

    @Option(
        names = "--merchants",
        paramLabel = "FILE",
        description = "Also judges each of these by itself: up to 10,000, one a line.")
    private @Nullable Path merchants;

    @Option(
        names = "--under",
        paramLabel = "D",
        required = true,
        description = "The longest time of a good request, such as 300ms.")
    private String under;

    @Option(
        names = "--target",
        paramLabel = "SHARE",
        required = true,
        description = "The share that must be good, such as 99.9%%.")
    private String target;

    @Option(names = "--period", paramLabel = "D", description = "The time that is judged (30d).")
    private String period = "30d";

    @Override
    public Integer call() throws IOException {
      Slo slo =
          new Slo(
              Conditions.parse(where),
              listed(),
              Durations.parseUs(under),
              share(),
              Durations.parseMs(period));
      Slo.All all = url.named().readOnce(node -> node.setSlo(name, slo));
      json.print(all, SloView.render(all));
      return 0;
    }

    private Set<String> listed() throws IOException {
      return merchants == null ? Set.of() : Set.copyOf(MerchantsFile.read(merchants));
    }

    private BigDecimal share() {
      if (!target.matches("\\d{0,3}\\.?\\d{1,9}%?")) {
        throw new IllegalArgumentException("--target must be a share, such as 0.999 or 99.9%");
      }
      return target.endsWith("%")
          ? new BigDecimal(target.replace("%", "")).movePointLeft(2)
          : new BigDecimal(target);
    }
  }

  @Command(name = "list", description = "Lists the objectives.", footer = "  magpie slo list")
  static final class ListAll implements Callable<Integer> {
    @Mixin private JsonOption json;
    @Mixin private UrlOption url;

    @Override
    public Integer call() throws IOException {
      Slo.All all = url.named().readOnce(NodeApi::slos);
      json.print(all, SloView.render(all));
      return 0;
    }
  }

  @Command(
      name = "show",
      description = {
        "Shows how an objective stands: met, missed or unproven.",
        "Without a range, it is about the objective's period.",
        WindowOptions.HELP
      },
      footer = "  magpie slo show contracts --merchant acct_5d8b --month 2027-01")
  static final class Show implements Callable<Integer> {
    @Mixin private JsonOption json;
    @Mixin private UrlOption url;
    @Mixin private RangeOptions range;

    @Parameters(paramLabel = "NAME", description = "The objective.")
    private String name;

    @Option(names = "--merchant", paramLabel = "NAME", description = "One that it lists.")
    private @Nullable String merchant;

    @Option(
        names = "--month",
        paramLabel = "YYYY-MM",
        description = "A whole UTC month as the range.")
    private @Nullable YearMonth month;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (month != null) {
        range.setMonth(month);
      }
      range.check();
      ClusterApi cluster = url.discover();
      String query = range.ofObjective(cluster, name);
      SloStatus status = cluster.read(node -> node.slo(name, merchant, query));
      json.print(status, SloView.render(status));
      return 0;
    }
  }

  @Command(
      name = "remove",
      description = "Stops counting an objective.",
      footer = "  magpie slo remove pay")
  static final class Remove implements Callable<Integer> {
    @Mixin private JsonOption json;
    @Mixin private UrlOption url;

    @Parameters(paramLabel = "NAME", description = "The objective.")
    private String name;

    @Override
    public Integer call() throws IOException {
      Slo.All all = url.named().readOnce(node -> node.removeSlo(name));
      json.print(all, SloView.render(all));
      return 0;
    }
  }
}
