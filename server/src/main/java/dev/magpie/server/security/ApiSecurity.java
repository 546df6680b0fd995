package dev.magpie.server.security;

import dev.magpie.server.config.SecurityFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.util.List;

/** What guards the port for clients and readers: TLS proves the node, and tokens its callers. */
public record ApiSecurity(SslContext tls, Tokens tokens) implements AutoCloseable {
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

  public static ApiSecurity open(SecurityFiles files) throws IOException {
    SslContextBuilder server = Identity.read(files.apiCertificate(), files.apiKey()).asServer();
    SslContext tls = Identity.resumable(server.protocols("TLSv1.3", "TLSv1.2").ciphers(CIPHERS));
    return new ApiSecurity(tls, new Tokens(files.tokens()));
  }

  @Override
  public void close() {
    tokens.close();
  }
}
