package dev.magpie.server.security;

import dev.magpie.protocol.Pem;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A certificate, with those that lead from it to an authority, and its key. */
record CertifiedKey(List<X509Certificate> chain, PrivateKey key) {
  /** BoringSSL where its library loads, and else the JDK's own. */
  static final SslProvider ENGINE = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;

  private static final Logger LOG = LoggerFactory.getLogger(CertifiedKey.class);
  private static final Duration NOTICE = Duration.ofDays(30);

  /** Refuses now what would otherwise fail in every handshake, with a far less clear message. */
  static CertifiedKey read(Path certificateFile, Path keyFile) throws IOException {
    CertifiedKey credentials =
        new CertifiedKey(Pem.certificates(certificateFile), PrivateKeys.read(keyFile));
    if (!credentials.keyFits()) {
      throw new IllegalArgumentException(
          keyFile + " is not the ECDSA or RSA key of " + certificateFile);
    }
    Instant end = credentials.end();
    if (end.isBefore(Instant.now())) {
      // Not bad input: a service manager should try again, as the clock may be what is wrong.
      throw new IOException(
          certificateFile + " expired at " + end + ", if this machine's clock is right");
    }
    warnDailyNearTheEnd(certificateFile, end);
    return credentials;
  }

  private static void warnDailyNearTheEnd(Path file, Instant end) {
    if (end.isBefore(Instant.now().plus(NOTICE))) {
      LOG.warn("{} expires at {}; renew it and restart this node", file, end);
    }
    CompletableFuture.delayedExecutor(1, TimeUnit.DAYS)
        .execute(() -> warnDailyNearTheEnd(file, end));
  }

  Instant end() {
    return chain.get(0).getNotAfter().toInstant();
  }

  SslContextBuilder asServer() {
    return SslContextBuilder.forServer(key, chain).sslProvider(ENGINE);
  }

  static SslContext resumable(SslContextBuilder server) throws SSLException {
    SslContext context = server.build();
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      // Turns tickets on, with keys that the library makes and replaces by itself.
      sessions.setTicketKeys(new OpenSslSessionTicketKey[0]);
    }
    return context;
  }

  private boolean keyFits() {
    try {
      Signature signature =
          Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(chain.get(0).getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofAnotherKind) {
      return false;
    }
  }
}
