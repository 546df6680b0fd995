package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The command as a person meets it, on a real pseudo-terminal, and as a script does. */
@EndToEnd(cores = 3)
@EnabledIf("hasTerminal")
class TerminalIT {
  private static final String ESCAPE = "\033";

  static boolean hasTerminal() {
    return Cli.isInstalled("script");
  }

  static boolean hasZsh() {
    return Cli.isInstalled("zsh");
  }

  @Test
  void aPersonGetsColourAndProgressAndAScriptGetsJson(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
      rig.awaitPublished(rig.now());
      String url = " --url " + rig.node(1).url();

      assertThat(onTerminal("magpie status" + url)).contains("\033[32mready\033[0m", "\033[1mNODE");
      assertThat(onTerminal("magpie --help")).contains(ESCAPE, "Examples:");
      for (String plain :
          List.of(
              "export NO_COLOR=1; magpie status" + url + "; magpie --help; magpie oops",
              "export TERM=dumb; magpie status" + url,
              "magpie status" + url + " | cat; magpie --help | cat")) {
        assertThat(onTerminal(plain)).contains("ready, as n1").doesNotContain(ESCAPE);
      }
      assertThat(onTerminal("magpie oops >/dev/null")).startsWith("\033[31mmagpie:");
      assertThat(onTerminal("magpie oops 2>&1 | cat")).doesNotContain(ESCAPE);

      long sent = rig.now();
      rig.save(
          rig.node(1),
          new BatchId("api", "s", 0),
          List.of(new Event(System.currentTimeMillis(), "\033[31mred", "eu\u009b\u202e", 1)));
      long last = rig.now() + 1;
      rig.awaitPublished(last);
      String replay = "replay --from " + sent + " --to " + last + url;
      assertThat(onTerminal("magpie " + replay)).contains(",?[31mred,").doesNotContain(ESCAPE);
      assertThat(onTerminal("magpie " + replay + " --json")).contains("eu\\u009b\\u202e");
      assertThat(Cli.ok((Object[]) (replay + " --spreadsheet").split(" ")).out())
          .contains(",'\033[31mred,");

      Path hosts =
          Files.writeString(
              dir.resolve("hosts.toml"),
              "[[machines]]\nhosts = ['a', 'b', 'c']\nroles = ['voter', 'storage', 'shard', 'ingest', 'api']");
      String tokens = " --file " + dir.resolve("tokens.toml");
      Cli.ok("secrets", "--dir", dir, "n1=a");
      Map<String, String> fields =
          Map.ofEntries(
              Map.entry("status" + url, "/nodes/0/up"),
              Map.entry("top --once" + url, "/unlisted_upper"),
              Map.entry("rollup --merchant @pom.xml" + url, "/points"),
              Map.entry("verify" + url, "/ok"),
              Map.entry("verify --rollup" + url, "/ok"),
              Map.entry("regions" + url, "/limit"),
              Map.entry("drain n1 --cancel" + url, "/draining"),
              Map.entry("cluster start --dir " + rig.cluster.dir(), "/nodes/0/pid"),
              Map.entry("secrets n2=b --dir " + dir, "/files/3"),
              Map.entry("token add grafana read" + tokens, "/token"),
              Map.entry("token list" + tokens, "/scopes/0"),
              Map.entry("setup " + hosts + " --out " + dir.resolve("fleet"), "/nodes/2/url"),
              Map.entry("shapes --events 2k --shards 4", "/measurements/0/tree"));
      for (Map.Entry<String, String> command : fields.entrySet()) {
        List<JsonNode> lines =
            jsonLines(onTerminal("magpie " + command.getKey() + " --json 2>/dev/null"));
        assertThat(lines.get(lines.size() - 1).at(command.getValue()).isMissingNode())
            .as("%s: %s", command, lines)
            .isFalse();
      }

      // The node stays paused until the command has said that it waits.
      Path screen = dir.resolve("screen");
      rig.node(1).pause();
      Process remove = terminal("magpie remove n9" + url).redirectOutput(screen.toFile()).start();
      try {
        Eventually.eventually(
            () ->
                assertThat(screen)
                    .content(UTF_8)
                    .containsPattern("\r\033\\[KWaiting until n9 .*\\(\\d+s\\)"));
        rig.node(1).resume();
        assertThat(remove.waitFor()).isOne();
        assertThat(screen).content(UTF_8).contains("\r\033[K\033[31mmagpie remove:", "no node n9");
      } finally {
        remove.destroyForcibly();
      }
    }
  }

  @Test
  void aMistakeGetsAdviceAndNoStackTrace() throws Exception {
    HttpServer other =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    other.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("<html>".getBytes(UTF_8));
          exchange.close();
        });
    other.start();
    try {
      assertFails(
          1, "check the address", "status --url http://127.0.0.1:" + other.getAddress().getPort());
    } finally {
      other.stop(0);
    }
    assertFails(2, "Did you mean: magpie status", "staus");
    assertFails(2, "See 'magpie replay --help'", "replay --from 1");
    assertFails(2, "like http://127.0.0.1:7401", "top --url localhost:7401");
    assertFails(2, "cannot read absent.toml", "setup absent.toml --out none");
    assertFails(1, "Name a node that is up with --url", "status --url http://127.0.0.1:1");
    assertThat(Cli.run()).matches(run -> run.exit() == 2 && run.err().contains("Commands:"));
    assertThat(Cli.finish(Cli.command(List.of("-Xmx24m"), "shapes")))
        .matches(
            run -> run.exit() == 1 && run.err().contains("-Xmx") && !run.err().contains("\tat"));
  }

  @Test
  void bashCompletesCommandsAndOptions(@TempDir Path dir) throws Exception {
    completesIn("bash --norc -i", dir);
  }

  @Test
  @EnabledIf("hasZsh")
  void zshCompletesCommandsAndOptions(@TempDir Path dir) throws Exception {
    completesIn("zsh -f -i", dir);
  }

  private static void completesIn(String shell, Path dir) throws Exception {
    Path script = Files.writeString(dir.resolve("script"), Cli.ok("completion").out());
    Path screen = dir.resolve("screen");
    ProcessBuilder builder = terminal(shell).redirectOutput(screen.toFile());
    builder.environment().put("HOME", dir.toString());
    // A shell that is hung up on writes its history, perhaps while the folder is being deleted.
    builder.environment().put("HISTFILE", "/dev/null");
    Process process = builder.start();
    try {
      String setUp = "source " + script + "; magpie() { echo \"got: $*.\"; }; PS1=ready$((1+1))\n";
      typeAndAwait(process, setUp, screen, "ready2");
      typeAndAwait(
          process, "magpie clu\tsta\t--ret\t\n", screen, "got: cluster start --retention.");
    } finally {
      process.destroyForcibly();
    }
  }

  private static void typeAndAwait(Process shell, String keys, Path screen, String text)
      throws Exception {
    shell.getOutputStream().write(keys.getBytes(UTF_8));
    shell.getOutputStream().flush();
    Eventually.eventually(() -> assertThat(screen).content(UTF_8).contains(text));
  }

  private static void assertFails(int exit, String advice, String arguments) throws Exception {
    Cli run = Cli.run((Object[]) arguments.split(" "));
    assertThat(run.exit()).as(run.err()).isEqualTo(exit);
    assertThat(run.out()).isEmpty();
    assertThat(run.err()).contains(advice).doesNotContain("\tat ", "Exception", ESCAPE);
  }

  private static List<JsonNode> jsonLines(String text) throws IOException {
    List<JsonNode> values = new ArrayList<>();
    for (String line : text.lines().toList()) {
      assertThat(line).startsWith("{").endsWith("}");
      values.add(Json.MAPPER.readTree(line));
    }
    return values;
  }

  /** All that appears on the screen. */
  private static String onTerminal(String shellCommand) throws Exception {
    return Cli.finish(terminal(shellCommand)).out();
  }

  private static ProcessBuilder terminal(String shellCommand) throws IOException {
    String magpie =
        Cli.command(List.of("-XX:TieredStopAtLevel=1")).command().stream()
            .collect(joining("' '", "'", "'"));
    String whole = "magpie() { " + magpie + " \"$@\"; }; " + shellCommand;
    ProcessBuilder script = new ProcessBuilder("script", "-qefc", whole, "/dev/null");
    script.environment().putAll(Map.of("TERM", "xterm", "SHELL", "/bin/sh"));
    script.environment().remove("NO_COLOR");
    return script;
  }
}
