package dev.magpie.client;

import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.NodeUrls;
import dev.magpie.protocol.Pem;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** How a client reaches nodes: all in the clear, or all by TLS and with its token. */
final class Dialer {
  private static final Map<String, Integer> PORTS = Map.of("http", 80, "https", 443);

  // Clients that trust the same authorities share a context, and with it their resumable sessions.
  private static final Map<List<X509Certificate>, SslContext> CONTEXTS = new ConcurrentHashMap<>();

  private final String scheme;
  private final Credentials credentials;
  private final boolean secured;

  /** Throws {@link IllegalArgumentException} if the URLs or the credentials cannot be used. */
  Dialer(List<String> urls, Credentials credentials) {
    scheme = parse(urls.get(0)).getScheme();
    secured = scheme.equals("https");
    this.credentials = credentials;
    urls.forEach(this::addressOf);
    try {
      if (secured) {
        contextFor(credentials.ca());
      }
      opening();
    } catch (IOException e) {
      throw new IllegalArgumentException("the credentials cannot be read: " + e, e);
    }
  }

  static URI parse(String url) {
    return NodeUrls.check(URI.create(url));
  }

  /** Refuses the other scheme, so that no node can lead a client into the clear. */
  InetSocketAddress addressOf(String url) {
    URI uri = parse(url);
    if (!uri.getScheme().equals(scheme)) {
      throw new IllegalArgumentException("'" + url + "' is not " + scheme + " like the first URL");
    }
    return InetSocketAddress.createUnresolved(
        uri.getHost(), uri.getPort() < 0 ? PORTS.getOrDefault(scheme, 0) : uri.getPort());
  }

  /** One that demands the node's name of its certificate, or none for a link in the clear. */
  @Nullable SSLEngine engineFor(InetSocketAddress node) throws IOException {
    if (!secured) {
      return null;
    }
    String host = node.getHostString().replaceAll("[\\[\\]]", "");
    SSLEngine engine =
        contextFor(credentials.ca())
            .newEngine(UnpooledByteBufAllocator.DEFAULT, host, node.getPort());
    // Not on Netty's builder, which lacks this setting in the versions that many applications have.
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  /** BoringSSL's engines hold memory outside the heap. */
  static void release(SSLEngine engine) {
    ReferenceCountUtil.release(engine);
  }

  byte[] opening() throws IOException {
    String token = secured ? credentials.currentToken() : null;
    return token == null ? Frames.opening() : Frames.opening(token);
  }

  private static SslContext contextFor(@Nullable Path ca) throws IOException {
    List<X509Certificate> authorities = Pem.currentAuthorities(ca);
    SslContext context = CONTEXTS.get(authorities);
    if (context == null) {
      // Netty takes BoringSSL if it is on the class path, and else the JDK's engine.
      context = SslContextBuilder.forClient().trustManager(Pem.trusting(authorities)).build();
      CONTEXTS.put(authorities, context);
    }
    return context;
  }
}
