package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.RandomHistory.DAY;
import static dev.magpie.cli.backup.RandomHistory.TARGET;
import static dev.magpie.cli.backup.RandomHistory.WINDOW_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.backup.RandomHistory.Trouble;
import dev.magpie.cli.read.BreakdownCommand;
import dev.magpie.cli.read.SloCommand;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Asks a history's node as a user does, and holds the answers against the saved requests. */
final class AnswerJudge {
  /** With only these, every answer's doubt is known to the event. */
  private static final Set<Trouble> COUNTED =
      Set.of(Trouble.LATE, Trouble.LATE_CROWD, Trouble.FLOOD);

  /** Both ends are included. */
  record Span(long from, long to) {
    static Span of(JsonNode answer) {
      return new Span(answer.get("from").asLong(), answer.get("to").asLong());
    }

    boolean has(long window) {
      return from <= window && window <= to;
    }

    String parameters() {
      return "from=" + from + "&to=" + to;
    }
  }

  private final RandomHistory history;

  /** How often each verdict was given. */
  final Map<String, Integer> verdicts = new HashMap<>();

  AnswerJudge(RandomHistory history) {
    this.history = history;
  }

  private JsonNode get(String path) throws IOException {
    return Json.MAPPER.readTree(history.cluster.api.get(path));
  }

  /** Whether {@code complete_only} lets it pass. That must be just where it lists nothing. */
  private boolean passes(String path, JsonNode answer) throws IOException {
    boolean passes = true;
    try {
      history.cluster.api.get(path + "&complete_only=true");
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isEqualTo(409);
      passes = false;
    }
    assertThat(passes).as("%s: %s", path, answer).isEqualTo(listsNothing(answer));
    return passes;
  }

  private static boolean listsNothing(JsonNode answer) {
    return Stream.of("missing", "cut_short", "late_hidden_in")
        .allMatch(field -> answer.path(field).isEmpty());
  }

  /**
   * A partial window hides early events, and those over a day late, only until it has been
   * examined, which no node does here.
   */
  private List<SavedRequest> events(Predicate<SavedRequest> which) {
    long recent = history.latest() - DAY;
    return history.saved.stream()
        .filter(
            one ->
                one.isShown()
                    || (one.own() <= one.window() && one.window() - one.own() <= DAY)
                    || one.window() > recent)
        .filter(which)
        .toList();
  }

  /** The events that count in the span, outside the answer's gaps. */
  private List<SavedRequest> counted(JsonNode answer, Span span, Predicate<SavedRequest> which) {
    List<Span> gaps = new ArrayList<>();
    answer.path("missing").forEach(run -> gaps.add(Span.of(run)));
    return events(
        which.and(
            one ->
                one.isShown()
                    && span.has(one.window())
                    && gaps.stream().noneMatch(gap -> gap.has(one.window()))));
  }

  private List<SavedRequest> lateAfter(Span span, Predicate<SavedRequest> which) {
    return events(which.and(one -> span.has(one.own()) && one.window() > span.to));
  }

  private static List<SavedRequest> requests(List<SavedRequest> events) {
    return events.stream().filter(one -> !one.isRepeat()).toList();
  }

  private static void assertWithin(JsonNode bounds, long truth, Object about) {
    assertThat(truth)
        .as("%s in %s", bounds, about)
        .isBetween(bounds.get("lower").asLong(), bounds.get("upper").asLong());
  }

  private static boolean reaches(long good, long bad) {
    return BigDecimal.valueOf(good).compareTo(TARGET.multiply(BigDecimal.valueOf(good + bad))) >= 0;
  }

  private boolean isBad(SavedRequest one) {
    return one.failed() || one.latencyUs() > history.underUs;
  }

  /** The merchant may be empty. */
  void objective(Span span, String step, String merchant) throws IOException {
    String path = "/v1/slos/pay?step=" + step + "&" + span.parameters();
    objective(path + (merchant.isEmpty() ? "" : "&merchant=" + merchant), merchant);
  }

  void period() throws IOException {
    JsonNode answer = objective("/v1/slos/pay?step=1d", "");
    long since = history.firstSet.getOrDefault(history.underUs, Long.MAX_VALUE);
    long from = Math.max(since, history.latest() - (history.periodMs - 1) / WINDOW_MS);
    assertThat(Span.of(answer).to).isEqualTo(Math.max(since, history.latest()));
    assertThat(Span.of(answer).from)
        .as("the period of %s", answer)
        .isBetween(from - RandomHistory.HOUR + 1, from);
    if (history.troubles.isEmpty()) {
      assertThat(answer.get("verdict").asText()).as("%s", answer).isNotEqualTo("unproven");
    }

    List<String> lines = printed(SloCommand.class, "show", "pay");
    assertThat(lines).contains("pay: " + answer.get("verdict").asText());
    if (isBounded(answer)) {
      List<SavedRequest> own = requests(events(one -> Span.of(answer).has(one.own())));
      double bad = (double) own.stream().filter(this::isBad).count() / Math.max(1, own.size());
      String all = String.join(" ", lines);
      assertPrinted(all.replaceAll(".* good of (\\S+) requests.*", "$1"), own.size(), 0, lines);
      assertPrinted(
          all.replaceAll(".* burn rate of (\\S+),.*", "$1"),
          bad / (1 - TARGET.doubleValue()),
          0.006,
          lines);
    }
  }

  private static boolean isBounded(JsonNode verdict) {
    return listsNothing(verdict) && verdict.get("sampled_events").asLong() == 0;
  }

  private JsonNode objective(String path, String merchant) throws IOException {
    JsonNode answer = get(path);
    passes(path, answer);
    verdict(answer, merchant);
    answer.get("points").forEach(point -> verdict(point, merchant));
    return answer;
  }

  private void verdict(JsonNode answer, String merchant) {
    Span span = Span.of(answer);
    Predicate<SavedRequest> whose = one -> merchant.isEmpty() || one.merchant().equals(merchant);
    List<SavedRequest> own = requests(events(whose.and(one -> span.has(one.own()))));
    long bad = own.stream().filter(this::isBad).count();
    String verdict = answer.get("verdict").asText();
    verdicts.merge(verdict, 1, Integer::sum);
    if (isBounded(answer)) {
      assertThat(history.sampledWindows).noneMatch(span::has);
      assertWithin(answer.get("events"), own.size(), answer);
      assertWithin(answer.get("bad_events"), bad, answer);
      assertThat(verdict)
          .as("%s", answer)
          .isIn("unproven", reaches(own.size() - bad, bad) ? "met" : "missed");
    } else {
      assertThat(verdict).as("%s", answer).isEqualTo("unproven");
    }

    // Only what crosses its edges may leave it open. Before the first set, a shared hour may widen
    // it.
    if (COUNTED.containsAll(history.troubles)
        && answer.get("missing").isEmpty()
        && span.from % RandomHistory.HOUR == 0) {
      List<SavedRequest> here = counted(answer, span, whose);
      long in = counted(answer, span, one -> !span.has(one.own())).size();
      long out = lateAfter(span, any -> true).size();
      long badHere = here.stream().filter(this::isBad).count();
      long goodHere = here.size() - badHere;
      assertThat(answer.at("/events/lower").asLong())
          .as("%s", answer)
          .isGreaterThanOrEqualTo(here.size() - in);
      assertThat(answer.at("/events/upper").asLong())
          .as("%s", answer)
          .isLessThanOrEqualTo(here.size() + out);
      if (reaches(Math.max(0, goodHere - in), badHere + out)
          || !reaches(goodHere + out, Math.max(0, badHere - in))) {
        assertThat(verdict).as("%s", answer).isNotEqualTo("unproven");
      }
    }
  }

  void rollupAndSeries(Span span, String step) throws IOException {
    for (String path : List.of("/v1/rollup?", "/v1/series?step=" + step + "&")) {
      JsonNode answer = get(path + span.parameters());
      for (JsonNode part : answer.has("points") ? answer.get("points") : List.of(answer)) {
        assertThat(part.get("events").asLong())
            .isEqualTo(counted(answer, Span.of(part), any -> true).size());
      }
      lateEvents(answer, any -> true);
      if (passes(path + span.parameters(), answer)) {
        lateAfter(span, any -> true).stream()
            .collect(groupingBy(SavedRequest::own))
            .forEach(
                (own, late) ->
                    assertThat(100L * late.size())
                        .as("late for %d in %s", own, answer)
                        .isLessThanOrEqualTo(events(one -> one.own() == own).size()));
      }
    }
  }

  private void lateEvents(JsonNode answer, Predicate<SavedRequest> which) {
    long late =
        events(which.and(one -> Span.of(answer).has(one.own()) && one.window() > one.own())).size();
    long said = answer.get("late_events").asLong();
    assertThat(late)
        .as("late in %s", answer)
        .isBetween(said, answer.get("late_events_exact").asBoolean() ? said : Long.MAX_VALUE);
  }

  void merchant(Span span, String step, String name) throws IOException {
    String path = "/v1/merchants/" + name + "?step=" + step + "&" + span.parameters();
    JsonNode answer = get(path);
    Predicate<SavedRequest> whose = one -> one.merchant().equals(name);
    boolean passes = passes(path, answer);
    lateEvents(answer, whose);
    count(answer, span, whose, answer, passes);
    answer.get("points").forEach(point -> count(answer, Span.of(point), whose, point, passes));
    foreign(answer, counted(answer, span, whose));
  }

  /** If it is called whole, its upper bound has the late events too, and those are within 1%. */
  private void count(
      JsonNode answer, Span span, Predicate<SavedRequest> whose, JsonNode bounds, boolean isWhole) {
    long here = requests(counted(answer, span, whose)).size();
    assertWithin(bounds, here, answer);
    if (isWhole) {
      long late = lateAfter(span, whose).size();
      assertWithin(bounds, here + late, answer);
      assertThat(100 * late)
          .as("late in %s of %s", span, answer)
          .isLessThanOrEqualTo(events(whose.and(one -> span.has(one.own()))).size());
    }
  }

  private static void foreign(JsonNode answer, List<SavedRequest> counted) {
    assertThat(counted.stream().filter(one -> !Span.of(answer).has(one.own())).count())
        .as("foreign in %s", answer)
        .isLessThanOrEqualTo(answer.path("foreign_events").asLong());
  }

  void report(Span span) throws IOException {
    String path = "/v1/report?top=3&step=6h&" + span.parameters();
    JsonNode answer = get(path + "&format=json");
    passes(path, answer);
    for (String line : new String(history.cluster.api.get(path), UTF_8).lines().skip(1).toList()) {
      String[] cells = line.split(",", -1);
      Span step = new Span(windowAt(cells[0]), windowAt(cells[1]) - 1);
      Predicate<SavedRequest> whose = one -> one.merchant().equals(cells[2]);
      if (!cells[2].isEmpty()) {
        JsonNode bounds =
            Json.MAPPER.createObjectNode().put("lower", cells[3]).put("upper", cells[4]);
        count(answer, step, whose, bounds, cells[5].equals("complete"));
        List<SavedRequest> here = counted(answer, step, whose);
        long foreign = here.stream().filter(one -> !step.has(one.own())).count();
        assertThat(cells[5].equals("complete") && 100 * foreign > here.size()).as(line).isFalse();
      }
    }
  }

  private static long windowAt(String time) {
    return Instant.parse(time).toEpochMilli() / WINDOW_MS;
  }

  /** The view may be empty. The question is by endpoint, and perhaps by region. */
  JsonNode breakdown(Span span, List<String> by, String view) throws IOException {
    String path =
        "/v1/breakdown?by="
            + String.join(",", by)
            + "&"
            + span.parameters()
            + (view.isEmpty() ? "" : "&view=" + view);
    JsonNode answer = get(path);
    boolean passes = passes(path, answer);
    Predicate<SavedRequest> taken =
        one -> !view.equals("listed") || RandomHistory.LISTED.contains(one.merchant());
    foreign(answer, counted(answer, span, taken));
    if (passes) {
      assertThat(99L * lateAfter(span, taken).size())
          .as("late in %s", answer)
          .isLessThanOrEqualTo(counted(answer, span, taken).size());
    }
    for (JsonNode row : answer.get("rows")) {
      Predicate<SavedRequest> inRow =
          taken.and(
              one ->
                  by.stream()
                      .allMatch(key -> one.valueOf(key).equals(row.at("/labels/" + key).asText())));
      List<SavedRequest> here = requests(counted(answer, span, inRow));
      row.get("percentiles")
          .forEach(
              one ->
                  assertThat(
                          here.isEmpty()
                              ? one.get("lower_us").asLong()
                              : percentileOf(here, one.get("q").decimalValue()))
                      .as("%s", answer)
                      .isBetween(one.get("lower_us").asLong(), one.get("upper_us").asLong()));
      for (List<SavedRequest> late :
          List.of(
              List.<SavedRequest>of(), passes ? lateAfter(span, inRow) : List.<SavedRequest>of())) {
        List<SavedRequest> all = Stream.concat(here.stream(), late.stream()).toList();
        assertWithin(row.get("events"), all.size(), answer);
        assertWithin(
            row.get("failed_events"), all.stream().filter(SavedRequest::failed).count(), answer);
        assertWithin(
            row.at("/amounts/0/sum"), all.stream().mapToLong(SavedRequest::amount).sum(), answer);
      }
    }
    return answer;
  }

  private static long percentileOf(List<SavedRequest> events, BigDecimal q) {
    long rank =
        q.multiply(BigDecimal.valueOf(events.size())).setScale(0, RoundingMode.CEILING).longValue();
    return events.stream()
        .mapToLong(SavedRequest::latencyUs)
        .sorted()
        .skip(rank - 1)
        .findFirst()
        .orElseThrow();
  }

  /** The narrow view has every window of the wide one, and has dropped nothing. */
  void bestSource(Span span, Span part) throws IOException {
    List<String> by = List.of("endpoint", "region");
    JsonNode answer = breakdown(span, by, "");
    if (!history.troubles.contains(Trouble.DOUBTFUL)) {
      assertThat(answer.get("events").asLong())
          .as("%s", answer)
          .isEqualTo(counted(answer, span, any -> true).size());
      assertThat(breakdown(part, by, "").get("events").asLong())
          .isLessThanOrEqualTo(answer.get("events").asLong());
    }
  }

  /** The parameter names a view, or is a condition that every event meets. */
  void filteredSeries(Span span, String step, String parameter) throws IOException {
    JsonNode answer = get("/v1/series?step=" + step + "&" + parameter + "&" + span.parameters());
    for (int i = 0; i < answer.get("points").size(); i++) {
      JsonNode point = answer.get("points").get(i);
      List<SavedRequest> here = counted(answer, Span.of(point), any -> true);
      for (String field : List.of("events", "failed_events")) {
        long said = point.get(field).asLong();
        assertThat(
                requests(here).stream()
                    .filter(one -> field.equals("events") || one.failed())
                    .count())
            .as("%s of %s", field, point)
            .isBetween(said, point.path(field + "_upper").asLong(said));
      }
      for (JsonNode region : point.get("regions")) {
        assertThat(region.path("doubtful_events").asLong())
            .isGreaterThanOrEqualTo(
                here.stream()
                    .filter(
                        one -> one.isRepeat() && one.region().equals(region.get("region").asText()))
                    .count());
      }
      for (JsonNode region : answer.get("region_events")) {
        assertThat(region.get("events").get(i).asLong())
            .isEqualTo(
                here.stream()
                    .filter(one -> one.region().equals(region.get("region").asText()))
                    .count());
      }
    }
  }

  /** Each figure in the command's table is true, alone or as two bounds. */
  void table(Span span) throws IOException {
    JsonNode answer = get("/v1/breakdown?by=merchant,region&" + span.parameters());
    List<String> lines =
        printed(
            new BreakdownCommand(),
            "--by",
            "merchant,region",
            "--from",
            "" + span.from,
            "--to",
            "" + span.to);
    if (!lines.get(0).startsWith("windows " + span.from + " to " + span.to + ",")) {
      // The command has moved an old end out to a whole hour.
      return;
    }
    for (String line : lines.stream().filter(one -> one.matches("m\\d+ +r\\d .*")).toList()) {
      String[] cells = line.split(" +", -1);
      List<SavedRequest> here =
          requests(
              counted(
                  answer,
                  span,
                  one -> one.merchant().equals(cells[0]) && one.region().equals(cells[1])));
      long failed = here.stream().filter(SavedRequest::failed).count();
      assertPrinted(cells[2], here.size(), 0, line);
      assertPrinted(cells[3], (double) failed, 0, line);
      if (!here.isEmpty()) {
        double p99 = percentileOf(here, new BigDecimal("0.99")) / 1000.0;
        assertPrinted(cells[4], 100.0 * failed / here.size(), 0.006, line);
        assertPrinted(cells[6], p99, 0.04 * p99, line);
        assertPrinted(
            cells[8], (double) here.stream().mapToLong(SavedRequest::amount).sum(), 0, line);
      }
    }
  }

  /** One number may be off by the tolerance, and two may not. */
  private static void assertPrinted(String figure, double truth, double tolerance, Object about) {
    String[] ends = figure.replaceAll("[,%]", "").replace("?", "Infinity").split("\\.\\.", -1);
    double slack = ends.length == 1 ? tolerance : 1e-9;
    assertThat(truth)
        .as("%s in %s", figure, about)
        .isBetween(
            Double.parseDouble(ends[0]) - slack, Double.parseDouble(ends[ends.length - 1]) + slack);
  }

  private List<String> printed(Object command, String... words) {
    StringWriter out = new StringWriter();
    Stream<String> url = Stream.of("--url", history.cluster.api.url().toString());
    int status =
        new CommandLine(command)
            .setOut(new PrintWriter(out))
            .execute(Stream.concat(Stream.of(words), url).toArray(String[]::new));
    assertThat(status).isZero();
    return out.toString().lines().toList();
  }
}
