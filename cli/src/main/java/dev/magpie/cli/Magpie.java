package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. Exit status: 0 done, 1 a check or an operation failed, 2 bad usage or input. */
@Command(
    name = "magpie",
    version = "magpie 0.1.0",
    description = "Top merchants and latency percentiles, with bounds that always hold.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      StatusCommand.class,
      TopCommand.class,
      ReplayCommand.class,
      VerifyCommand.class,
      RegionsCommand.class,
      GiveUpCommand.class,
      LoadCommand.class,
      BenchCommand.class,
      TortureCommand.class,
      FoldCommand.class,
      ShapesCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Magpie {
  private Magpie() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    // Names are UTF-8 whatever the locale, which in a container is often ASCII.
    return new CommandLine(new Magpie())
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .setExecutionExceptionHandler(Magpie::report);
  }

  private static int report(Exception failure, CommandLine command, ParseResult parsed) {
    String reason = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + reason);
    return failure instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
