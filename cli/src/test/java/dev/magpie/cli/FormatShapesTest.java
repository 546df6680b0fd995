package dev.magpie.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.reflect.TypeToken;
import com.tngtech.archunit.core.domain.JavaClass;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.net.MessageSamples;
import dev.magpie.server.engine.storage.fleet.BookieFrames;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.manifest.History;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The names of records' fields are part of what nodes send and store, so a mere rename can break a
 * running cluster. No other test would notice, since each runs one build.
 */
class FormatShapesTest {
  /** The records that lie as JSON in the metadata, on a disk or in a storage node's answer. */
  private static final Set<String> STORED =
      Set.of(
          "Arrears",
          "Attendance$Notes",
          "Bookies$Extent",
          "ClusterDefinition",
          "EpochHistory",
          "Feeds$Stored",
          "Guidance",
          "ExaminedWindows$Stored",
          "Handovers$Leaver",
          "History",
          "Inventory$Item",
          "LedgerIds$Counter",
          "Manifest",
          "Manifests$Paging",
          "Member",
          "Pages$Content",
          "Presence$Run",
          "Reservation$Stored",
          "Retirement",
          "Revisions$Stored",
          "Seat",
          "StoredDefinitions",
          "StoredRegions$Regions",
          "TimeFloor$Level",
          "VoterRun",
          "WriteOffs$Listing");

  /** The names under which renamed records are listed. A name itself is not stored. */
  private static final Map<String, String> RECORDED_AS = Map.of("EpochHistory", "History");

  /** Requests that the last release has, but that no serving node sends in its newest format. */
  private static final Set<String> NEVER_SENT = Set.of("placement.weigh");

  private static final Pattern TOKEN = Pattern.compile("[\\w.$-]+(:|\\[])?|[{}<>\\[\\],]");

  private static final String RECORD =
      "mvn -q -Dquick test -pl cli -am -Dtest=FormatShapesTest"
          + " -Dsurefire.failIfNoSpecifiedTests=false -Drecord-format";

  @Test
  void whatNodesSendAndStoreChangesOnlyWithTheFormat() throws IOException {
    assertIsRecorded(".txt", shapes());
  }

  @Test
  void theSampleMessagesOfTheFormatAreStillWrittenAndRead() throws Exception {
    List<String> samples = new ArrayList<>();
    for (Map.Entry<String, Class<?>> request : requests().entrySet()) {
      samples.add(request.getKey() + " asks " + MessageSamples.bytesOf(request.getValue()));
      samples.add(
          request.getKey() + " gets " + MessageSamples.bytesOf(replyTo(request.getValue())));
    }

    assertIsRecorded("-messages.txt", samples);
  }

  /** Fields and constants may be added, but none may go or change its type. */
  @Test
  void allThatTheLastReleaseSendsOrReadsIsKept() throws IOException {
    Set<String> kept = new HashSet<>();
    shapes().forEach(shape -> kept.addAll(partsOf(shape)));

    assertThat(ofLastRelease(".txt").stream().flatMap(shape -> partsOf(shape).stream()))
        .isNotEmpty()
        .filteredOn(part -> !kept.contains(part))
        .as("what the last release needs for as long as it may run beside this one")
        .isEmpty();
  }

  @Test
  void theSampleMessagesOfTheLastReleaseAreStillRead() throws IOException {
    Map<String, Class<?>> requests = requests();
    for (String sample : ofLastRelease("-messages.txt")) {
      String[] words = sample.split(" ", 3);
      Class<?> request = requireNonNull(requests.get(words[0]), words[0]);
      Type type = words[1].equals("asks") ? request : replyTo(request);
      assertThatCode(() -> MessageSamples.read(type, words[2]))
          .as(sample)
          .doesNotThrowAnyException();
    }
  }

  private static List<String> ofLastRelease(String ending) throws IOException {
    Path file = Path.of("src/test/resources", "format-" + Version.RELEASE.oldestFormat() + ending);
    return Files.readAllLines(file).stream()
        .filter(line -> !NEVER_SENT.contains(line.substring(0, line.indexOf(' '))))
        .toList();
  }

  /** Each type and constant in a shape, with the fields that lead to it. */
  private static List<String> partsOf(String shape) {
    // Storage knows its constants by number, so each counts together with those before it.
    boolean ordered = shape.startsWith("Storage ");
    Deque<String> path = new ArrayDeque<>(List.of(shape.substring(0, shape.indexOf(' ')) + ":"));
    List<String> parts = new ArrayList<>();
    String here = "";
    for (String token : TOKEN.matcher(shape).results().map(MatchResult::group).toList()) {
      if ("{<[".contains(token)) {
        path.addLast(here + " " + token);
        here = "";
      } else if ("}>]".contains(token)) {
        path.removeLast();
        here = "";
      } else if (token.equals(",")) {
        here = ordered ? here : "";
      } else {
        here += " " + token;
        parts.add(String.join("", path) + here);
      }
    }
    return parts;
  }

  private static List<String> shapes() {
    List<String> shapes = new ArrayList<>();
    for (JavaClass each : ServerLayoutTest.SERVER) {
      String name = each.getName().substring(each.getPackageName().length() + 1);
      if (STORED.contains(name)) {
        shapes.add(
            RECORDED_AS.getOrDefault(name, name) + " is stored as " + shapeOf(each.reflect()));
      }
    }
    requests()
        .forEach(
            (name, type) ->
                shapes.add(name + " asks " + shapeOf(type) + " for " + shapeOf(replyTo(type))));
    shapes.addAll(framesOfStorage());
    shapes.sort(null);
    return shapes;
  }

  private static void assertIsRecorded(String ending, List<String> lines) throws IOException {
    String file = "format-" + Version.RELEASE.newestFormat() + ending;
    Path kept = Path.of("src/test/resources", file);
    if (System.getProperty("record-format") != null) {
      Files.write(kept, lines);
    }
    assertThat(Files.write(Path.of("target", file), lines))
        .as(
            "If this format has been released, the change may need a new one: see"
                + " docs/design/extending.md. Then record it with: %s",
            RECORD)
        .hasSameTextualContentAs(kept);
  }

  /** By their names on the wire. */
  private static SortedMap<String, Class<?>> requests() {
    SortedMap<String, Class<?>> byName = new TreeMap<>();
    for (JavaClass each : ServerLayoutTest.SERVER) {
      if (each.isAssignableTo(Peers.Request.class) && !each.isInterface()) {
        String name = each.getAnnotationOfType(Peers.Named.class).value();
        assertThat(byName.put(name, each.reflect())).as("another request named %s", name).isNull();
      }
    }
    return byName;
  }

  private static Type replyTo(Class<?> request) {
    return TypeToken.of(request).resolveType(Peers.Request.class.getTypeParameters()[0]).getType();
  }

  /** Storage nodes read their frames by position, and know operations and outcomes by number. */
  private static List<String> framesOfStorage() {
    ByteBuf request = Unpooled.buffer();
    ByteBuf reply = Unpooled.buffer();
    BookieIncarnation to = new BookieIncarnation("cluster", "node");
    BookieFrames.Ticket ticket =
        new BookieFrames.Request(BookieFrames.Operation.RESTORE, to, 2, 3, 4, 5, 6)
            .writeTo(request, 7, 0);
    new BookieFrames.Reply(ticket, 8).writeTo(reply, 0);
    byte[] report = new Fleet.Report(1, true, false, 2, new History.Mark(3, 4, 5)).toBytes();
    return List.of(
        "Storage is asked %s as %s"
            .formatted(shapeOf(BookieFrames.Operation.class), ByteBufUtil.hexDump(request)),
        "Storage replies %s or %s as %s"
            .formatted(
                shapeOf(Bookies.Added.class),
                shapeOf(Bookies.Knows.class),
                ByteBufUtil.hexDump(reply)),
        "Storage reports " + ByteBufUtil.hexDump(report).replaceAll("(00)+$", ""));
  }

  private static String shapeOf(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Stream.of(generic.getActualTypeArguments())
          .map(FormatShapesTest::shapeOf)
          .collect(joining(", ", shapeOf(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = TypeToken.of(type).getRawType();
    if (plain.isRecord()) {
      return Stream.of(plain.getRecordComponents())
          .map(field -> field.getName() + ": " + shapeOf(field.getGenericType()))
          .collect(joining(", ", "{", "}"));
    }
    return plain.isEnum() ? Arrays.toString(plain.getEnumConstants()) : plain.getSimpleName();
  }
}
