package dev.magpie.protocol;

import java.net.URI;

/** What a node's URL may hold: a scheme, a host and a port. */
public final class NodeUrls {
  private NodeUrls() {}

  /**
   * Refuses whatever else it has. Without its path, a proxy's URL may lead to another cluster, and
   * the path cannot be kept, since the binary protocol has none.
   */
  public static URI check(URI url) {
    if (url.getHost() == null && String.valueOf(url.getRawAuthority()).matches("[^@]*_[^@]*")) {
      throw new IllegalArgumentException(
          "the host of '" + url + "' has an underscore. Give its address, or a name without one");
    }
    if (url.getHost() == null
        || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
      throw new IllegalArgumentException(
          "'"
              + Credentials.withoutTokens(url.toString())
              + "' is not a URL like http://127.0.0.1:7401");
    }
    if (url.getRawUserInfo() != null) {
      throw new IllegalArgumentException(
          "the URL of " + url.getHost() + " has a user's name, but nodes take only tokens");
    }
    if (!url.getRawPath().matches("/*")
        || url.getRawQuery() != null
        || url.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "'%s' has a path, a query or a fragment. A node's URL ends with its host or port, so a proxy must give each cluster its own"
              .formatted(url));
    }
    return url;
  }
}
