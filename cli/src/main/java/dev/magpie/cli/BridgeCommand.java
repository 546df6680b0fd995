package dev.magpie.cli;

import dev.magpie.bridge.BridgeSettings;
import dev.magpie.bridge.BridgeSettings.InDoubt;
import dev.magpie.bridge.Counts;
import dev.magpie.bridge.EventFormat;
import dev.magpie.bridge.KafkaBridge;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bridge",
    description = "Feeds events in from another system.",
    subcommands = BridgeCommand.Kafka.class,
    footer = {"  magpie bridge kafka --bootstrap-server k1:9092 --topic requests --since now"})
final class BridgeCommand {
  @Command(
      name = "kafka",
      description = {
        "Feeds a Kafka topic of JSON events in, exactly once.",
        "Run several with one group to share the partitions. Prints the group's counts as JSON"
            + " whenever they have changed, at most every 10 s."
      },
      footer = {
        "  magpie bridge kafka --bootstrap-server k1:9092 --topic requests --since now",
        "  magpie bridge kafka --bootstrap-server k1:9092 --topic requests --counts"
      })
  @SuppressWarnings("NullAway.Init")
  static final class Kafka implements Callable<Integer> {
    private static final long STOP_LIMIT_S = 25;

    @Spec private CommandSpec spec;

    @Mixin private UrlOption cluster;

    @Option(names = "--bootstrap-server", paramLabel = "HOST:PORT", description = "Any brokers.")
    private @Nullable String brokers;

    @Option(names = "--topic", required = true, paramLabel = "T", description = "What to read.")
    private String topic;

    @Option(
        names = "--group",
        paramLabel = "G",
        description = "The consumer group, which holds the bridge's state (magpie-T).")
    private @Nullable String group;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        description =
            "Where a new group begins: now, earliest, or a time like 2030-01-31T09:00:00Z. It is"
                + " required at a group's first start, unless the topic has no history.")
    private @Nullable String since;

    @Option(
        names = "--field",
        paramLabel = "NAME=PATH",
        description =
            "Where a field lies in a record, as in merchant=/payment/account or label.network=/card/brand.")
    private Map<String, String> fields = new HashMap<>();

    // Keeps bad records so that they can be mended and sent again; its cost was not measured. Off,
    // since it needs a topic that the bridge may write. Turn it on if a count and a line in the log
    // are not enough. journal/decisions/clients/kafka-bridge.md has the design, but does not weigh
    // this.
    @Option(
        names = "--dead-letter-topic",
        paramLabel = "T",
        description =
            "Gets a copy of each bad record. Without it, they are only counted and logged.")
    private @Nullable String deadLetterTopic;

    // With skip or resend the bridge goes on where it would stop; how often that happens was not
    // measured. Off, since skip may lose up to 5,000 records a batch and resend may count them
    // twice. Turn one on for a partition whose replay you have examined, or for all if you prefer a
    // small error to a stop. See journal/bugs/0.4/clients/bridge-doubt.md.
    @Option(
        names = "--in-doubt",
        paramLabel = "[P=]ACTION",
        description =
            "If the cluster cannot tell whether a batch is saved: stop, skip or resend (stop)."
                + " With P, for that partition alone.")
    private List<String> inDoubt = new ArrayList<>();

    @Option(
        names = "--properties",
        paramLabel = "FILE",
        description = "Properties for Kafka's client, such as those of TLS and SASL.")
    private @Nullable Path propertiesFile;

    @Option(names = "--property", paramLabel = "KEY=VALUE", description = "One such property.")
    private Map<String, String> properties = new HashMap<>();

    // For a look at a group without joining it. Off, since nothing is then fed in. It only chooses
    // what the command does, so it has no figures and no journal entry.
    @Option(names = "--counts", description = "Only prints the group's counts.")
    private boolean onlyCounts;

    private @Nullable Counts printed;

    @Override
    public Integer call() throws IOException, InterruptedException {
      InDoubt otherwise = InDoubt.STOP;
      Map<Integer, InDoubt> byPartition = new HashMap<>();
      for (String decision : inDoubt) {
        if (decision.matches("\\d{1,9}=.*")) {
          String[] parts = decision.split("=", 2);
          byPartition.put(Integer.parseInt(parts[0]), parseAction(parts[1]));
        } else {
          otherwise = parseAction(decision);
        }
      }
      KafkaBridge bridge =
          new KafkaBridge(
              new BridgeSettings(
                  topic,
                  group == null ? "magpie-" + topic : group,
                  since == null ? null : parseTimeMs(since),
                  "now".equals(since),
                  deadLetterTopic,
                  otherwise,
                  byPartition,
                  new EventFormat(fields),
                  kafkaProperties()));
      if (onlyCounts) {
        print(bridge.counts());
        return 0;
      }
      // Each partition uses a connection, and the JDK would keep only five of them open.
      System.getProperties().putIfAbsent("http.maxConnections", "256");
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      Runnable stop =
          () -> {
            bridge.stop();
            ended.completeOnTimeout(false, STOP_LIMIT_S, TimeUnit.SECONDS).join();
          };
      Runtime.getRuntime().addShutdownHook(new Thread(stop));
      try {
        bridge.run(cluster::discoverIngest, this::print);
      } finally {
        ended.complete(true);
      }
      return 0;
    }

    private void print(Counts counts) {
      if (!counts.equals(printed)) {
        printed = counts;
        spec.commandLine().getOut().println(Json.MAPPER.valueToTree(counts).toString());
      }
    }

    private Map<String, String> kafkaProperties() throws IOException {
      Map<String, String> all = new HashMap<>();
      if (propertiesFile != null) {
        Properties file = new Properties();
        file.load(new StringReader(TextFiles.read(propertiesFile)));
        file.forEach((key, value) -> all.put(key.toString(), value.toString()));
      }
      all.putAll(properties);
      if (brokers != null) {
        all.put("bootstrap.servers", brokers);
      }
      return all;
    }

    private static long parseTimeMs(String text) {
      try {
        return switch (text) {
          case "now" -> System.currentTimeMillis();
          case "earliest" -> 0;
          default -> Instant.parse(text).toEpochMilli();
        };
      } catch (DateTimeParseException e) {
        throw new IllegalArgumentException(
            "--since takes now, earliest, or a time like 2030-01-31T09:00:00Z", e);
      }
    }

    private static InDoubt parseAction(String text) {
      try {
        return InDoubt.valueOf(text.toUpperCase(Locale.ROOT));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "--in-doubt takes stop, skip or resend, or for one partition such as 3=skip", e);
      }
    }
  }
}
