package dev.magpie.server.security;

import dev.magpie.server.config.SecurityFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;

/**
 * Prints the TLS engines that a node gets with this class path. Its argument is an empty folder.
 */
public final class TlsEngines {
  private TlsEngines() {}

  public static void main(String[] arguments) throws Exception {
    SecurityFiles files = Secrets.open(Path.of(arguments[0])).certify("n1", List.of("127.0.0.1"));
    NodeTls nodes = new NodeTls(files);
    print("accepting nodes", engineOf(nodes::accept));
    print("calling nodes", engineOf(nodes::dial));
    try (ApiSecurity api = ApiSecurity.open(files)) {
      print("accepting clients", api.tls().newEngine(ByteBufAllocator.DEFAULT));
    }
    System.out.println("library: " + OpenSsl.versionString());
  }

  private static SSLEngine engineOf(Consumer<Channel> secure) {
    Channel channel = new EmbeddedChannel();
    secure.accept(channel);
    return channel.pipeline().get(SslHandler.class).engine();
  }

  private static void print(String use, SSLEngine engine) {
    System.out.println(use + ": " + engine.getClass().getSimpleName());
  }
}
