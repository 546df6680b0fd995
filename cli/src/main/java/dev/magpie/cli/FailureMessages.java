package dev.magpie.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.magpie.cli.logging.LogEncoder;
import dev.magpie.cli.terminal.Terminal;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** What a user is told when a command fails: why, what to do next, and no stack trace. */
final class FailureMessages {
  private FailureMessages() {}

  static int ofUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    if (command.getParent() == null
        && command.getParseResult() != null
        && command.getParseResult().originalArgs().isEmpty()) {
      command.usage(err, Terminal.ERR.hasColour() ? Ansi.ON : Ansi.OFF);
    } else {
      say(command, String.valueOf(mistake.getMessage()));
      UnmatchedArgumentException.printSuggestions(mistake, err);
      err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return ExitCode.USAGE;
  }

  static int ofRun(Throwable thrown, CommandLine command) {
    LoggerFactory.getLogger(FailureMessages.class).debug("The command failed", thrown);
    Throwable failure = unwrap(thrown);
    boolean badInput =
        failure instanceof IllegalArgumentException
            || (failure instanceof Refusal refusal && refusal.status() == Refusal.INVALID);
    if (!badInput && command.getCommand() instanceof NodeCommand && LogEncoder.writesJson()) {
      LoggerFactory.getLogger(NodeCommand.class).error("Stopping: {}", reasonOf(failure));
    } else if (!"Broken pipe".equals(failure.getMessage())) {
      // A reader that has seen enough, like head, needs no telling.
      say(command, reasonOf(failure));
    }
    return badInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static void say(CommandLine command, String reason) {
    String name = command.getCommandSpec().qualifiedName() + ":";
    String lines =
        Credentials.withoutTokens(reason)
            .lines()
            .map(TextTable::printable)
            .collect(Collectors.joining("\n"));
    command.getErr().println(Terminal.ERR.paint(Terminal.Style.BAD, name) + " " + lines);
  }

  private static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof ExecutionException
            || failure instanceof CompletionException
            || failure instanceof UncheckedIOException;
    return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  private static String reasonOf(Throwable failure) {
    String message = failure.getMessage();
    // The JDK's message for the first three is the path alone.
    if (failure instanceof AccessDeniedException) {
      return message + ": permission denied";
    } else if (failure instanceof NoSuchFileException) {
      return message + ": no such file or folder";
    } else if (failure instanceof FileAlreadyExistsException) {
      return message + ": a file of that name is in the way";
    } else if (failure instanceof OutOfMemoryError) {
      return "out of memory. Give it more, as with MAGPIE_JAVA_OPTS=-Xmx8g.";
    } else if (failure instanceof JsonProcessingException json) {
      return "that is not what Magpie writes; check the address or file: "
          + json.getOriginalMessage();
    } else if (message == null
        || failure instanceof NullPointerException
        || failure instanceof Error) {
      return failure + "\nThis is a bug in Magpie. MAGPIE_LOG=debug shows where.";
    } else if (failure instanceof IOException && message.startsWith("no answer from")) {
      return message
          + "\nName a node that is up with --url, or start some: magpie cluster start --dir DIR";
    }
    return message;
  }
}
