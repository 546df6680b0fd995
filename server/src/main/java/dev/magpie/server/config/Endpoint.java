package dev.magpie.server.config;

import dev.magpie.server.contracts.cluster.Seat;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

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
        fitsAUrl(host),
        "host '"
            + host
            + "' cannot be part of a URL, so no client could call it; a name may hold only letters, digits, '-' and '.'");
    NodeConfig.require(
        !host.equals("0.0.0.0") && !host.equals("::"),
        "host must be an address that others can reach; " + host + " belongs in listen");
  }

  /** Returns the name if it is that of a host, or a wildcard such as {@code *.corp.example}. */
  public static String checkCertifiable(String id, String name) {
    Endpoint unused =
        new Endpoint(id, name.replaceFirst("^\\*\\.(?=.)", "any."), Ports.from(Ports.DEFAULT));
    return name;
  }

  private static boolean fitsAUrl(String host) {
    try {
      return new URI("http", host, null, null).getHost() != null;
    } catch (URISyntaxException refused) {
      return false;
    }
  }

  public static Endpoint of(Seat seat) {
    List<Integer> ports = seat.ports();
    return new Endpoint(
        seat.node(),
        seat.host(),
        new Ports(
            ports.get(0), ports.get(1), ports.get(2), ports.get(3), ports.get(4), ports.get(5)));
  }

  public Seat inSeat(long handover, long moves) {
    return new Seat(
        id,
        host,
        List.of(
            ports.client(),
            ports.peer(),
            ports.storage(),
            ports.metadata(),
            ports.quorum(),
            ports.election()),
        handover,
        moves);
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
