package dev.magpie.server.config;

/** Where a node is reached. */
public record Endpoint(String id, String host, Ports ports) {
  public Endpoint {
    NodeConfig.require(
        id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}"),
        "id '"
            + id
            + "' must be 1 to 63 letters, digits, '.', '_' or '-', and not start with a sign");
    NodeConfig.require(
        host.matches("[A-Za-z0-9._-]+|[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,}"),
        "host '" + host + "' must be a host name or an IP address, without a port");
    NodeConfig.require(
        !host.equals("0.0.0.0") && !host.equals("::"),
        "host must be an address that others can reach; " + host + " belongs in listen");
  }

  public String peerAddress() {
    return address(ports.peer());
  }

  public String storageAddress() {
    return address(ports.storage());
  }

  /** As {@code host:port}. */
  public String address(int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
