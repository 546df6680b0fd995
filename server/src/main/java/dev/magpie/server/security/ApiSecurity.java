package dev.magpie.server.security;

import dev.magpie.protocol.Pem;
import dev.magpie.server.config.SecurityFiles;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.X509TrustManager;

/** What guards the port for clients and readers: TLS proves the node, and tokens its callers. */
public record ApiSecurity(SslContext tls, Tokens tokens, AuditLog audit) implements AutoCloseable {
  // For TLS 1.2, only those with forward secrecy and authenticated encryption.
  private static final List<String> CIPHERS =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384");

  /** HTTP/2 serves only gRPC, so it is chosen only for a caller that offers nothing else. */
  private static final ApplicationProtocolConfig PROTOCOLS =
      new ApplicationProtocolConfig(
          Protocol.ALPN,
          SelectorFailureBehavior.NO_ADVERTISE,
          SelectedListenerFailureBehavior.ACCEPT,
          ApplicationProtocolNames.HTTP_1_1,
          ApplicationProtocolNames.HTTP_2);

  public static ApiSecurity open(SecurityFiles files) throws IOException {
    CertifiedKey shown = CertifiedKey.read(files.apiCertificate(), files.apiKey());
    if (!shown.chain().get(0).equals(Pem.certificates(files.certificate()).get(0))) {
      requireNoNode(shown, files);
    }
    SslContextBuilder server = shown.asServer().applicationProtocolConfig(PROTOCOLS);
    SslContext tls =
        CertifiedKey.resumable(server.protocols("TLSv1.3", "TLSv1.2").ciphers(CIPHERS));
    AuditLog audit = new AuditLog();
    return new ApiSecurity(tls, new Tokens(files.tokens(), audit), audit);
  }

  /** Its key is often shared with balancers, and its authority signs for other servers too. */
  private static void requireNoNode(CertifiedKey shown, SecurityFiles files) throws IOException {
    X509TrustManager nodes = (X509TrustManager) Pem.trust(files.ca()).getTrustManagers()[0];
    try {
      nodes.checkServerTrusted(shown.chain().toArray(X509Certificate[]::new), "UNKNOWN");
    } catch (CertificateException fromAnotherAuthority) {
      return;
    }
    throw new IllegalArgumentException(
        files.ca()
            + " vouches for "
            + files.apiCertificate()
            + ", whose holders could then pass for a node; give the nodes an authority of their own");
  }

  @Override
  public void close() {
    tokens.close();
  }
}
