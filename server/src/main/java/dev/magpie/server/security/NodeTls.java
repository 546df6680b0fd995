package dev.magpie.server.security;

import com.google.common.util.concurrent.RateLimiter;
import dev.magpie.protocol.Pem;
import dev.magpie.server.config.SecurityFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS between nodes. A certificate from the cluster's authority is all that makes a node:
 * they trust each other fully, so names would add nothing, and addresses may change.
 */
public final class NodeTls {
  public static final String PROTOCOL = "TLSv1.3";

  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);
  private static final int MAX_STRANGERS = 1024;

  private final SslContext server;
  private final SslContext client;
  private final SSLContext forSockets;
  private final HandshakeLimiter strangers = new HandshakeLimiter(MAX_STRANGERS);
  private final RateLimiter warnings = RateLimiter.create(1.0 / 60);

  public NodeTls(SecurityFiles files) throws IOException {
    CertifiedKey self = CertifiedKey.read(files.certificate(), files.key());
    TrustManagerFactory trust = Pem.trust(files.ca());
    requireNode(self, trust, files);
    server =
        CertifiedKey.resumable(
            self.asServer().trustManager(trust).clientAuth(ClientAuth.REQUIRE).protocols(PROTOCOL));
    SslContextBuilder caller =
        SslContextBuilder.forClient()
            .keyManager(self.key(), self.chain())
            .trustManager(trust)
            .endpointIdentificationAlgorithm(null)
            .protocols(PROTOCOL);
    client = caller.sslProvider(CertifiedKey.ENGINE).build();
    forSockets = ((JdkSslContext) caller.sslProvider(SslProvider.JDK).build()).context();
  }

  /** For blocking sockets, at either end. */
  public SSLContext forSockets() {
    return forSockets;
  }

  void accept(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new Abrupt(server.newEngine(channel.alloc())), new Quiet(strangers.enter(channel)));
  }

  void dial(Channel channel) {
    SslHandler tls = new Abrupt(client.newEngine(channel.alloc()));
    channel.pipeline().addFirst(tls);
    tls.handshakeFuture()
        .addListener(
            done -> {
              // Otherwise a node of another authority would look merely silent.
              if (done.cause() instanceof SSLException e
                  && e.getCause() instanceof CertificateException bad
                  && warnings.tryAcquire()) {
                LOG.warn(
                    "security.ca does not vouch for {}: {}",
                    channel.remoteAddress(),
                    bad.getMessage());
              }
            });
  }

  /** Or the node would start, and every other would hang up on it without saying why. */
  private static void requireNode(
      CertifiedKey self, TrustManagerFactory trust, SecurityFiles files) {
    X509TrustManager judge = (X509TrustManager) trust.getTrustManagers()[0];
    X509Certificate[] chain = self.chain().toArray(X509Certificate[]::new);
    try {
      judge.checkClientTrusted(chain, "UNKNOWN");
      judge.checkServerTrusted(chain, "UNKNOWN");
    } catch (CertificateException bad) {
      throw new IllegalArgumentException(
          files.certificate()
              + " must be signed by "
              + files.ca()
              + ", for both servers and clients: "
              + bad.getMessage(),
          bad);
    }
  }

  /**
   * Closes as a plain socket does. A farewell would wait for a node that may be paused, and every
   * protocol inside has frames, so none can be cut short unnoticed.
   */
  private static final class Abrupt extends SslHandler {
    Abrupt(SSLEngine engine) {
      super(engine);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      context.close(promise);
    }

    @Override
    public void disconnect(ChannelHandlerContext context, ChannelPromise promise) {
      context.close(promise);
    }
  }

  /** Keeps a stranger's errors from the libraries, which would log a stack trace for each. */
  private static final class Quiet extends ChannelInboundHandlerAdapter {
    private final Runnable proved;

    Quiet(Runnable proved) {
      this.proved = proved;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        proved.run();
        context.pipeline().remove(this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOG.debug("Turned away {}: {}", context.channel().remoteAddress(), cause.toString());
      context.close();
    }
  }
}
