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

  @Test
  void theVersionIsTheBuilds() throws IOException {
    assertThat(Files.readString(Path.of("pom.xml")))
        .containsIgnoringWhitespaces("<version>" + Version.NUMBER + "</version></parent>");
  }
}
