package dev.magpie.client.http;

import dev.magpie.client.MagpieClient;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Pem;
import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The credentials with which this process calls clusters. Like a browser's, they are looked up by
 * address, since most URLs are learnt from the cluster and not given by the user. Thread-safe.
 */
public final class Keyring {
  private static final Map<String, Credentials> BY_ADDRESS = new ConcurrentHashMap<>();
  // One factory for each set of authorities, or neither connections nor sessions would be reused.
  private static final Map<List<X509Certificate>, SSLSocketFactory> SOCKETS =
      new ConcurrentHashMap<>();
  private static Credentials usual = Credentials.fromEnvironment();

  private Keyring() {}

  /** Changes the credentials for every node that has none of its own. */
  public static synchronized void change(UnaryOperator<Credentials> change) {
    usual = change.apply(usual);
  }

  public static void put(URI node, Credentials credentials) {
    BY_ADDRESS.put(node.getAuthority(), credentials);
  }

  public static synchronized Credentials forUrl(URI url) {
    return BY_ADDRESS.getOrDefault(url.getAuthority(), usual);
  }

  /** Starts a client that has the credentials for these nodes. */
  public static MagpieClient.Builder client(String source, List<String> urls) {
    return MagpieClient.builder(source, urls).credentials(forUrl(URI.create(urls.get(0))));
  }

  static void present(HttpsURLConnection connection, URI url) {
    Credentials credentials = forUrl(url);
    try {
      connection.setSSLSocketFactory(socketsTrusting(credentials.ca()));
      String token = credentials.currentToken();
      if (token != null) {
        connection.setRequestProperty("Authorization", "Bearer " + token);
      }
    } catch (NoSuchFileException e) {
      // Not an IOException, which would be taken for a silent node and tried again.
      throw new IllegalArgumentException(e.getMessage() + ": no such file", e);
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("the credentials cannot be read: " + e.getMessage(), e);
    }
  }

  private static SSLSocketFactory socketsTrusting(@Nullable Path ca)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> authorities = Pem.currentAuthorities(ca);
    SSLSocketFactory sockets = SOCKETS.get(authorities);
    if (sockets == null) {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, Pem.trusting(authorities).getTrustManagers(), null);
      sockets = new ClosableSockets(context.getSocketFactory());
      SOCKETS.put(authorities, sockets);
    }
    return sockets;
  }
}
