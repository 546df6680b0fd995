package dev.magpie.server.runtime;

/** A request between nodes ended with neither a reply nor a refusal. It may have been acted on. */
public final class NoAnswer extends RuntimeException {
  /** The reason where the machine is up, and no process listens at the port. */
  public static final String PORT_CLOSED = "Connection refused";

  private final boolean portClosed;

  public NoAnswer(String address, String reason) {
    // While a node is down these come by the thousand, and their stacks say nothing.
    super("no answer from " + address + ": " + reason, null, false, false);
    portClosed = reason.contains(PORT_CLOSED);
  }

  public boolean portClosed() {
    return portClosed;
  }
}
