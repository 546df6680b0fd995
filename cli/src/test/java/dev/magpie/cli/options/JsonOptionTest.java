package dev.magpie.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class JsonOptionTest {
  @CommandLine.Command
  static final class Lister {
    @CommandLine.Mixin JsonOption json = new JsonOption();
  }

  @Test
  void theKeysOfAMapHaveTheSameOrderInEveryRun() {
    Lister lister = new Lister();
    StringWriter out = new StringWriter();
    new CommandLine(lister).setOut(new PrintWriter(out)).parseArgs("--json");

    lister.json.print(
        Map.of("name", "a", "scopes", List.of(), "sources", 3, "limits", Map.of("z", 1, "b", 2)),
        "");

    assertThat(out)
        .hasToString("{\"limits\":{\"b\":2,\"z\":1},\"name\":\"a\",\"scopes\":[],\"sources\":3}\n");
  }
}
