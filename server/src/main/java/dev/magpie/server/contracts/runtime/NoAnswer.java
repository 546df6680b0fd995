package dev.magpie.server.contracts.runtime;

/** A request between nodes ended with neither a reply nor a refusal. It may have been acted on. */
public final class NoAnswer extends RuntimeException {
  private final boolean portClosed;

  public NoAnswer(String address, String reason) {
    this(address, reason, false);
  }

  /** {@code portClosed} says that the machine is up, and no process listens at the port. */
  public NoAnswer(String address, String reason, boolean portClosed) {
    // While a node is down these come by the thousand, and their stacks say nothing.
    super("no answer from " + address + ": " + reason, null, false, false);
    this.portClosed = portClosed;
  }

  public boolean portClosed() {
    return portClosed;
  }

  /**
   * Whether a node runs there, and has said that it does not know the request or its format. Every
   * release says so in these words.
   */
  public boolean notUnderstood() {
    String message = String.valueOf(getMessage());
    return message.contains("speaks only format") || message.contains("it does not serve");
  }
}
