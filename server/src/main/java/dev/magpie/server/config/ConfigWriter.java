package dev.magpie.server.config;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.LabelAttributes;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.log.StorageEngine;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Writes a file that {@link ConfigReader} reads back as the same configuration. */
final class ConfigWriter {
  private final StringBuilder toml = new StringBuilder();

  private ConfigWriter() {}

  static String write(NodeConfig config) {
    ConfigWriter out = new ConfigWriter();
    out.line("# A Magpie node. docs/reference/configuration.md explains each key.");
    out.endpoint(config.self());
    out.text("machine", config.machine());
    out.text("zone", config.zone());
    out.text("failure_timeout", Durations.format(config.failover().timeoutMs()));
    out.text("standby", config.failover().readiness().name().toLowerCase(Locale.ROOT));
    out.bare("roles", config.roles().stream().sorted().map(role -> quote(role.label())).toList());
    out.bare("small", config.small());
    out.text("data_dir", config.dataDir().toString());
    out.text("listen", config.listen());
    out.bare("insecure", config.insecure());
    if (config.security() != null) {
      out.security(config.security());
    }
    out.storage(config);
    out.cluster(config);
    out.otlp(config.otlp(), config.spanGraceMs());
    for (Endpoint voter : config.voters()) {
      out.line("\n[[voters]]");
      out.endpoint(voter);
    }
    return out.toml.toString();
  }

  private void security(SecurityFiles files) {
    line("\n[security]");
    text("ca", files.ca().toString());
    text("certificate", files.certificate().toString());
    text("key", files.key().toString());
    text("tokens", files.tokens().toString());
    if (!files.apiCertificate().equals(files.certificate())) {
      text("api_certificate", files.apiCertificate().toString());
      text("api_key", files.apiKey().toString());
    }
  }

  private void storage(NodeConfig config) {
    line("\n[storage]");
    if (config.copies() == Copies.AUTO) {
      text("copies", Copies.format(config.copies()));
    } else {
      bare("copies", config.copies());
    }
    text("replace_after", Durations.format(config.replaceAfterMs()));
    if (config.engine() != StorageEngine.DIRECT) {
      text("engine", config.engine().name().toLowerCase(Locale.ROOT));
    }
    if (config.maxStoredBytes() != NodeConfig.NO_CAP) {
      text("max_bytes", config.maxStoredBytes() + "B");
    }
  }

  private void cluster(NodeConfig config) {
    ClusterSettings settings = config.settings();
    line("\n[cluster]\n# Fixed for the cluster's life.");
    text("window", Durations.format(settings.layout().windowMs()));
    bare("shards", settings.layout().shards());
    bare("spread", settings.layout().spread());
    bare("groups", settings.layout().groups());
    text("counter_tree", settings.counterTree());
    text("latency_tree", settings.latencyTree());
    bare("histogram_only", settings.histogramOnly());
    line("# These may change, one node after another.");
    bare("second_round", settings.secondRound());
    text("grace", Durations.format(settings.graceMs()));
    text("partial_after", Durations.format(settings.partialAfterMs()));
    text("max_wait", Durations.format(settings.maxWaitMs()));
    text("retention", Durations.format(settings.retentionMs()));
    text("results_retention", Durations.format(config.resultsRetentionMs()));
    bare("region_limit", config.regionLimit());
    settings.slowMs().forEach((region, ms) -> text("slow." + quote(region), Durations.format(ms)));
  }

  private void otlp(SpanAttributes keys, long graceMs) {
    line("\n[otlp]");
    text("merchant_attribute", keys.merchant());
    text("region_attribute", keys.region());
    text("source_attribute", keys.source());
    if (!keys.labels().equals(LabelAttributes.DEFAULT)) {
      text("labels", keys.labels().labelsAsText());
      text("amount_attribute", keys.labels().amount());
      text("unit_attribute", keys.labels().unit());
    }
    if (graceMs != NodeConfig.DEFAULT_SPAN_GRACE_MS) {
      text("grace", Durations.format(graceMs));
    }
  }

  private void endpoint(Endpoint endpoint) {
    text("id", endpoint.id());
    text("host", endpoint.host());
    bare("port", endpoint.ports().client());
    bare("peer_port", endpoint.ports().peer());
    bare("storage_port", endpoint.ports().storage());
    bare("metadata_port", endpoint.ports().metadata());
    bare("quorum_port", endpoint.ports().quorum());
    bare("election_port", endpoint.ports().election());
  }

  private void text(String key, @Nullable String value) {
    if (value != null) {
      bare(key, quote(value));
    }
  }

  private void bare(String key, Object value) {
    line(key + " = " + value);
  }

  private void line(String line) {
    toml.append(line).append('\n');
  }

  /** JSON's escapes are TOML's too. */
  private static String quote(String text) {
    return TextNode.valueOf(text).toString();
  }
}
