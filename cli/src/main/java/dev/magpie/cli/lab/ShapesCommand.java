package dev.magpie.cli.lab;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.csv.FileProgress;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.shapes.Measurement;
import dev.magpie.lab.shapes.Sample;
import dev.magpie.lab.shapes.ShapePlot;
import dev.magpie.lab.shapes.ShapeStudy;
import dev.magpie.lab.shapes.ShapeTable;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.tree.TreeShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "shapes",
    sortOptions = false,
    description = {
      "Compares merge trees for each summary type, beside exact counting.",
      "The events, from a file or generated, are held in memory and taken as one window."
    },
    footer = {"  magpie shapes", "  magpie shapes events.csv --trees chain,balanced --svg plots"})
public final class ShapesCommand implements Callable<Integer> {
  private static final int GENERATED_EVENTS = 3_000_000;
  private static final int FILE_EVENTS = 30_000_000;

  @Mixin private JsonOption json = new JsonOption();

  @Parameters(arity = "0..1", paramLabel = "FILE.csv", description = "Events; - for stdin.")
  private @Nullable Path file;

  @Option(
      names = "--events",
      paramLabel = "N",
      converter = Count.class,
      description = "How many to generate (3M), or the most to read from the file (30M).")
  private @Nullable Integer events;

  @Option(names = "--shards", paramLabel = "N", description = "The number of shards (256).")
  private int shards = 256;

  @Option(
      names = {"--spread", "--spreads"},
      split = ",",
      paramLabel = "N",
      description = "The spreads to compare (1, 16 and the number of shards).")
  private @Nullable List<Integer> spreads;

  @Option(
      names = "--trees",
      split = ",",
      paramLabel = "SHAPE",
      description = "Any of " + TreeShape.NAMES + ".")
  private List<String> trees =
      List.of(
          "chain", "heaviest-first", "chain/16/chain", "balanced", "huffman", "kary:16", "flat");

  @Option(
      names = "--summaries",
      split = ",",
      paramLabel = "NAME",
      description =
          "Any of these (all): ${DEFAULT-VALUE}. docs/design/error-bounds.md explains them.")
  private List<String> summaries = ShapeStudy.SUMMARIES;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "The keys that a shard's counter table holds (${DEFAULT-VALUE}).")
  private int capacity = CounterTable.DEFAULT_CAPACITY;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "The keys that a shard ships (${DEFAULT-VALUE}).")
  private int keep = CounterTable.DEFAULT_KEEP;

  @Option(
      names = "--merge-keep",
      paramLabel = "N",
      description = "The keys that a merge keeps (${DEFAULT-VALUE}).")
  private int mergeKeep = Contribution.MERGE_KEEP;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      converter = Count.class,
      description = "Generated: the merchants that follow Zipf's law (1M).")
  private int merchants = Mix.REFERENCE.merchants();

  @Option(names = "--zipf", paramLabel = "S", description = "Generated: its exponent (1.1).")
  private double zipf = Mix.REFERENCE.exponent();

  @Option(names = "--hot", paramLabel = "SHARE", description = "Generated: one merchant's (0.2).")
  private double hot = Mix.REFERENCE.hotShare();

  @Option(
      names = "--new-keys",
      paramLabel = "SHARE",
      description = "Generated: of merchants seen only once (0).")
  private double newKeys = Mix.REFERENCE.newKeyShare();

  @Option(names = "--seed", paramLabel = "S", description = "Generated: the seed (a new one).")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--svg", paramLabel = "DIR", description = "Plot to counts.svg and latency.svg.")
  private @Nullable Path svgFolder;

  @Override
  public Integer call() throws IOException {
    ShapeStudy study =
        new ShapeStudy(
            layouts(),
            trees.stream().map(TreeShape::parse).toList(),
            summaries,
            capacity,
            keep,
            mergeKeep);
    if (svgFolder != null) {
      Files.createDirectories(svgFolder);
    }
    Sample sample = file == null ? generate() : read(file);
    List<Measurement> rows = study.run(sample, ShapesCommand::note);
    String text =
        String.format(
            Locale.ROOT,
            "%,d events of %,d merchants in %,d regions, %s, over %d shards%n%s",
            sample.size(),
            sample.merchants(),
            sample.regions(),
            file == null ? "from seed " + seed : "from " + file,
            shards,
            ShapeTable.render(rows));
    json.print(Map.of("events", sample.size(), "seed", seed, "measurements", rows), text);
    if (svgFolder != null) {
      plot(rows, svgFolder);
    }
    return rows.stream().allMatch(row -> row.accuracy().holds()) ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<Layout> layouts() {
    Stream<Integer> chosen =
        spreads == null ? Stream.of(1, Layout.defaultSpread(shards), shards) : spreads.stream();
    return chosen.distinct().map(spread -> Layout.of(10_000, shards, spread)).toList();
  }

  private Sample generate() {
    Mix mix = Mix.REFERENCE.withMerchants(merchants, zipf).withShares(hot, newKeys);
    note("generating events");
    return Sample.generate(new Traffic(mix, seed), events == null ? GENERATED_EVENTS : events);
  }

  private Sample read(Path csv) throws IOException {
    try (EventCsv.Reader rows =
        new EventCsv.Reader(new FileProgress(ShapesCommand::note).open(csv), ShapesCommand::note)) {
      Sample sample = Sample.read(rows, events == null ? FILE_EVENTS : events);
      if (rows.next() != null) {
        note("using only the first " + sample.size() + " events; --events sets the limit");
      }
      return sample;
    }
  }

  private static void plot(List<Measurement> all, Path folder) throws IOException {
    for (Measurement.Family family : Measurement.Family.values()) {
      List<Measurement> rows = all.stream().filter(row -> row.family() == family).toList();
      if (!rows.isEmpty()) {
        Path svg = folder.resolve(family.title() + ".svg");
        note("wrote " + Files.writeString(svg, ShapePlot.render(rows)));
      }
    }
  }

  private static void note(String text) {
    System.err.println("magpie shapes: " + text);
  }

  /** Reads {@code 30000}, {@code 30k} or {@code 1.5M}. */
  static final class Count implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      try {
        return Math.toIntExact(LoadPlan.parseRate(text));
      } catch (IllegalArgumentException | ArithmeticException bad) {
        throw new TypeConversionException("'" + text + "' is not a count like 30000, 30k or 3M");
      }
    }
  }
}
