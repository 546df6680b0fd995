package dev.magpie.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.Keyring;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class HelpTest {
  static Stream<CommandSpec> commands() {
    return withDescendants(Magpie.commandLine().getCommandSpec());
  }

  private static Stream<CommandSpec> withDescendants(CommandSpec command) {
    return Stream.concat(
        Stream.of(command),
        command.subcommands().values().stream()
            .map(CommandLine::getCommandSpec)
            .filter(each -> !each.helpCommand())
            .flatMap(HelpTest::withDescendants));
  }

  @AfterAll
  static void forgetTheExamplesCredentials() {
    Keyring.change(credentials -> Credentials.fromEnvironment());
  }

  @ParameterizedTest
  @MethodSource("commands")
  void eachCommandExplainsItsOptionsAndHasExamplesThatParse(CommandSpec command) {
    String name = command.qualifiedName();
    assertThat(command.args()).as(name).allMatch(option -> option.description().length > 0);
    assertThat(command.commandLine().getUsageMessage()).contains("Examples:");
    List<String> examples = List.of(command.usageMessage().footer());
    assertThat(examples).as(name).isNotEmpty().allMatch(example -> example.contains(name));
    for (String example : examples) {
      assertThat(example).as("fits on a line").hasSizeLessThan(80);
      String arguments = example.replaceFirst(".*?magpie ", "").replaceFirst("( [|>&]|\\)).*", "");
      Magpie.commandLine().parseArgs(arguments.split(" "));
    }
  }

  @Test
  void anAddressWithoutItsSchemeIsAnsweredWithAnExample() {
    assertThatThrownBy(() -> Magpie.commandLine().parseArgs("status", "--url", "10.0.0.1:7401"))
        .hasMessageEndingWith("'10.0.0.1:7401' is not a URL like http://127.0.0.1:7401");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup --url http://127.0.0.1:1 --to gs://bucket/magpie",
        "restore --url http://127.0.0.1:1 --from gs://bucket/magpie",
        "cluster start --dir file:///tmp/magpie",
        "setup machines.toml --out S3://bucket/fleet",
        "fold https://files.example/events.csv",
        "node --config hdfs://name/node.toml",
        "status --url http://127.0.0.1:1 --ca https://files.example/ca.pem"
      })
  void aUrlIsRefusedWhereAPathIsExpected(String arguments) {
    assertThatThrownBy(() -> Magpie.commandLine().parseArgs(arguments.split(" ")))
        .isInstanceOf(CommandLine.ParameterException.class)
        .hasMessageEndingWith("is a URL, but this must be a path on this machine");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backups/2027-01-08T09:30", "./s3://kept", "a:b", "-"})
  void aPathMayHaveAColon(String path) {
    CommandLine.ParseResult parsed = Magpie.commandLine().parseArgs("fold", path);
    assertThat(parsed.subcommand().matchedPositionalValue(0, Path.of(""))).isEqualTo(Path.of(path));
  }

  @Test
  void theVersionIsTheBuilds() throws IOException {
    assertThat(Files.readString(Path.of("pom.xml")))
        .containsIgnoringWhitespaces("<version>" + Version.NUMBER + "</version></parent>");
  }
}
