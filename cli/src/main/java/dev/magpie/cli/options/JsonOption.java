package dev.magpie.cli.options;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Json;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints what a command has found or done, for a person or for a program. */
@SuppressWarnings("NullAway.Init")
public final class JsonOption {
  /** The order of {@code Map.of} differs in each run, so two outputs could not be compared. */
  private static final ObjectMapper SORTING =
      Json.MAPPER.copy().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  // For scripts. Off, since a person reads text more easily. It only chooses what the command does,
  // so it has no figures and no journal entry.
  @Option(names = "--json", description = "Prints JSON, one value a line, in place of text.")
  private boolean wanted;

  public boolean isWanted() {
    return wanted;
  }

  /** The text is ended with a line break unless it has one, or is empty. */
  public void print(Object data, String text) {
    PrintWriter out = spec.commandLine().getOut();
    String shown = wanted ? TextTable.printableJson(SORTING.valueToTree(data).toString()) : text;
    out.print(shown.isEmpty() || shown.endsWith("\n") ? shown : shown + "\n");
    out.flush();
  }
}
