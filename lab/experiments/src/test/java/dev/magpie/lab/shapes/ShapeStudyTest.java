package dev.magpie.lab.shapes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Layout;
import dev.magpie.summary.tree.TreeShape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;

class ShapeStudyTest {
  private static final Layout LAYOUT = Layout.of(10_000, 64, 1);
  private static final ShapeStudy STUDY =
      new ShapeStudy(
          List.of(LAYOUT),
          Stream.of("chain", "balanced", "flat").map(TreeShape::parse).toList(),
          ShapeStudy.SUMMARIES,
          1024,
          256,
          256);
  private static final Sample SAMPLE = Sample.generate(new Traffic(Mix.REFERENCE, 7), 400_000);
  private static final List<Measurement> ROWS = STUDY.run(SAMPLE, note -> {});

  @Test
  void everyBoundHoldsAndCoversTheActualError() {
    assertThat(ROWS).hasSize(3 * ShapeStudy.SUMMARIES.size() + 2);
    assertThat(ROWS.stream().map(Measurement::accuracy))
        .allMatch(accuracy -> accuracy.holds() && accuracy.actual() <= accuracy.stated());
  }

  @Test
  void countersFavourShallowTreesAndLatenciesChains() {
    assertThat(row("misra-gries", "chain").accuracy().actual())
        .isGreaterThan(1.5 * row("misra-gries", "balanced").accuracy().actual());
    assertThat(row("gk", "balanced").rootItems())
        .isGreaterThan(row("gk", "chain").rootItems() * 5 / 4);
    assertThat(row("gk-eager", "balanced").rootItems())
        .isGreaterThan(row("gk", "balanced").rootItems());
    assertThat(row("gk", "flat").peakBytes()).isGreaterThan(2 * row("gk", "chain").peakBytes());
    assertThat(row("histogram", "chain").rootBytes())
        .isEqualTo(row("histogram", "flat").rootBytes());
  }

  @Test
  void theJudgesNoticeLostEvents() {
    int[] half = IntStream.range(0, SAMPLE.size() / 2).toArray();
    Stream.of(new CountSubjects(SAMPLE, 1024, 256, 256).all(), new LatencySubjects(SAMPLE).all())
        .flatMap(List::stream)
        .forEach(subject -> assertThat(holds(subject, half)).as(subject.name()).isFalse());
  }

  @Test
  void aSingleEventCanBeTabulatedAndPlotted() throws Exception {
    List<Measurement> rows = STUDY.run(read("1,s,m,r,0"), note -> {});
    assertThat(ShapeTable.render(rows)).contains("misra-gries").doesNotContain("NO", "NaN");
    for (Measurement.Family family : Measurement.Family.values()) {
      String svg = ShapePlot.render(rows.stream().filter(row -> row.family() == family).toList());
      assertThat(svg).doesNotContain("NaN", "Infinity");
      DocumentBuilderFactory.newInstance()
          .newDocumentBuilder()
          .parse(new ByteArrayInputStream(svg.getBytes(UTF_8)));
    }
  }

  @Test
  void aSampleIsRoutedAsInACluster() throws IOException {
    Layout layout = Layout.of(10_000, 256, 16);
    int[][] shards = read("1,a,m,r,1\n1,b,n,r,2\n1,a,m,r,3").split(layout);
    assertThat(shards[layout.shardOf("a", "m")]).containsExactly(0, 2);
    assertThat(Arrays.stream(shards).mapToInt(events -> events.length).sum()).isEqualTo(3);
  }

  private static <T> boolean holds(Subject<T> subject, int[] events) {
    return subject.judge(subject.record(events, 0, Layout.of(10_000, 1, 1))).holds();
  }

  private static Sample read(String csv) throws IOException {
    return Sample.read(
        new EventCsv.Reader(new ByteArrayInputStream(csv.getBytes(UTF_8)), warning -> {}), 10);
  }

  private static Measurement row(String summary, String tree) {
    return ROWS.stream()
        .filter(row -> row.summary().equals(summary) && row.tree().equals(tree))
        .findAny()
        .orElseThrow();
  }
}
