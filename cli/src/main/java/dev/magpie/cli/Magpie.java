package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Version;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. Exit status: 0 done, 1 a check or an operation failed, 2 bad usage or input. */
@Command(
    name = "magpie",
    version = "magpie " + Version.NUMBER,
    description = "Top merchants and latency percentiles, with bounds that always hold.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      SetupCommand.class,
      SecretsCommand.class,
      TokenCommand.class,
      StatusCommand.class,
      TopCommand.class,
      RollupCommand.class,
      ReplayCommand.class,
      VerifyCommand.class,
      RegionsCommand.class,
      DrainCommand.class,
      RemoveCommand.class,
      ReplaceVoterCommand.class,
      GiveUpCommand.class,
      BridgeCommand.class,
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
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setErr(new PrintWriter(System.err, true, UTF_8))
        .setExecutionExceptionHandler(Magpie::report);
  }

  private static int report(Exception failure, CommandLine command, ParseResult parsed) {
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + reasonOf(failure));
    return failure instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static String reasonOf(Exception failure) {
    // The JDK's message for these is the path alone.
    if (failure instanceof AccessDeniedException) {
      return failure.getMessage() + ": permission denied";
    } else if (failure instanceof NoSuchFileException) {
      return failure.getMessage() + ": no such file or folder";
    } else if (failure instanceof FileAlreadyExistsException) {
      return failure.getMessage() + ": a file of that name is in the way";
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
