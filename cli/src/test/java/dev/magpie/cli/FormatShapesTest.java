package dev.magpie.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.TypeToken;
import com.tngtech.archunit.core.domain.JavaClass;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.storage.fleet.Addressee;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The names of requests and of records' fields are part of what nodes send and store, so a mere
 * rename can break a running cluster. No other test would notice, since each runs one build.
 */
class FormatShapesTest {
  /** The records that lie as JSON in the metadata, on a disk or in a storage node's answer. */
  private static final Set<String> STORED =
      Set.of(
          "Attendance$Notes",
          "Charter",
          "Fleet$Report",
          "Guidance",
          "History",
          "Inventory$Item",
          "LedgerIds$Counter",
          "Manifest",
          "Manifests$Paging",
          "Member",
          "Pages$Content",
          "Presence$Run",
          "Retirement",
          "Seat",
          "StoredRegions$Regions",
          "VoterRun",
          "WriteOffs$Listing");

  @Test
  void whatNodesSendAndStoreChangesOnlyWithTheFormat() throws IOException {
    List<String> shapes = new ArrayList<>();
    for (JavaClass each : ServerLayoutTest.SERVER) {
      String name = each.getName().substring(each.getPackageName().length() + 1);
      if (STORED.contains(name)) {
        shapes.add(name + " is stored as " + shapeOf(each.reflect()));
      } else if (each.isAssignableTo(Peers.Request.class) && !each.isInterface()) {
        Type reply =
            TypeToken.of(each.reflect())
                .resolveType(Peers.Request.class.getTypeParameters()[0])
                .getType();
        shapes.add(name + " asks " + shapeOf(each.reflect()) + " for " + shapeOf(reply));
      }
    }
    shapes.add(layoutOfAnAppendsKey());
    shapes.sort(null);
    String file = "format-8.txt";
    Path found = Files.write(Path.of("target", file), shapes);

    assertThat(found)
        .as("Add a format, unless released nodes can bear the change. Then keep %s", found)
        .hasSameTextualContentAs(Path.of("src/test/resources", file));
  }

  /** Storage nodes read the key by position, so each field is shown by the bytes that it takes. */
  private static String layoutOfAnAppendsKey() {
    byte[] key = new Addressee("cluster", "node").key(1);
    byte[] positions = new byte[key.length];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = (byte) i;
    }
    return "Addressee makes the key %s, with the roll-overs at %08x and the run at %016x"
        .formatted(
            HexFormat.of().formatHex(key),
            Addressee.rollOversIn(positions),
            Addressee.runIn(positions));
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
