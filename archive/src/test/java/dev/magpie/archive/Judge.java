package dev.magpie.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.archive.MadeUpCluster.Row;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.Stream;

/** Reads an archive as a user would: all its files, with DuckDB, whatever the manifests say. */
final class Judge {
  private Judge() {}

  /** The files have just these events, and the manifests list just these files. */
  static void assertHolds(Path dir, List<Row> expected) throws IOException, SQLException {
    assertThat(rowsIn(dir).stream().map(Row::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Row::toString).sorted().toList());
    List<Manifest> manifests = manifestsIn(dir);
    assertThat(manifests.stream().map(manifest -> dir.resolve(manifest.file())))
        .containsExactlyInAnyOrderElementsOf(filesIn(dir.resolve("events")));
    assertThat(manifests.stream().mapToLong(it -> it.contents().events()).sum())
        .isEqualTo(expected.size());
  }

  static List<Manifest> manifestsIn(Path dir) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (Path file : filesIn(dir.resolve("manifests"))) {
      manifests.add(Json.read(Files.readAllBytes(file), Manifest.class));
    }
    return manifests;
  }

  static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static List<Row> rowsIn(Path dir) throws SQLException {
    Properties offline = new Properties();
    offline.putAll(Map.of("autoinstall_known_extensions", "false", "threads", "1"));
    String all =
        "select * from read_parquet('%s/events/*/*/*.parquet', union_by_name=true, filename=true)"
            .formatted(dir);
    List<Row> rows = new ArrayList<>();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:", offline);
        Statement query = duck.createStatement();
        ResultSet row = query.executeQuery(all)) {
      while (row.next()) {
        long window = row.getLong("window");
        assertThat(Instant.ofEpochMilli(MadeUpCluster.LAYOUT.startOf(window)).toString())
            .startsWith("%sT%02d".formatted(row.getString("date"), row.getInt("hour")));
        String group = row.getString("filename").replaceAll(".*-g|\\.parquet", "");
        rows.add(new Row(Integer.parseInt(group), window, row.getString("source"), eventIn(row)));
      }
      assertStatisticsHold(duck, dir);
    }
    return rows;
  }

  /** A reader skips what they rule out, so false ones would hide events from a query. */
  private static void assertStatisticsHold(Connection duck, Path dir) throws SQLException {
    String differing =
        """
        select file_name, path_in_schema, min(stats_min_value::bigint), max(stats_max_value::bigint)
        from parquet_metadata('%1$s') where type = 'INT64' and stats_min_value is not null group by all
        except
        select filename, name, min(value), max(value)
        from (unpivot (from read_parquet('%1$s', union_by_name=true, filename=true))
              on time_ms, latency_us, "window", amount) group by all"""
            .formatted(dir + "/events/*/*/*.parquet");
    try (Statement query = duck.createStatement();
        ResultSet row = query.executeQuery(differing)) {
      assertThat(row.next()).as("a file's least or greatest number is false").isFalse();
    }
  }

  private static Event eventIn(ResultSet row) throws SQLException {
    Map<String, String> labels = new HashMap<>();
    for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
      String column = row.getMetaData().getColumnName(i);
      if (column.startsWith("label_") && row.getString(i) != null) {
        labels.put(column.substring("label_".length()), row.getString(i));
      }
    }
    if (row.getString("other_labels") != null) {
      labels.putAll(Json.read(row.getString("other_labels").getBytes(UTF_8), Labels.class).asMap());
    }
    String unit = Objects.requireNonNullElse(row.getString("unit"), "");
    return new Event(
            row.getLong("time_ms"),
            row.getString("merchant"),
            row.getString("region"),
            row.getLong("latency_us"),
            row.getBoolean("failed"))
        .describedBy(
            Labels.of(labels),
            row.getObject("amount") == null ? null : new Amount(row.getLong("amount"), unit));
  }
}
