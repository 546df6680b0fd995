package dev.magpie.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Reply;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.security.Secrets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client's links with BoringSSL, which is not on the class path of its own module. */
class BoringSslTest implements Host.Guest {
  private final CompletableFuture<String> reason = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource({"127.0.0.1, other", "127.0.0.2, own"})
  void aWrongAuthorityOrNameIsCalledThat(String certified, String trusted, @TempDir Path folder)
      throws Exception {
    OpenSsl.ensureAvailability();
    Secrets.open(folder.resolve("own")).certify("n1", List.of(certified));
    SecurityFiles files = SecurityFiles.in(folder.resolve("own"), "n1");
    SslContext tls =
        SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile()).build();
    Credentials credentials = Credentials.NONE.withCa(Secrets.open(folder.resolve(trusted)).ca());
    EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    EventLoop loop = EventLoop.start("test");
    try {
      Channel node =
          new ServerBootstrap()
              .group(threads)
              .channel(NioServerSocketChannel.class)
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                      SslHandler handler = tls.newHandler(caller.alloc());
                      handler.setHandshakeTimeoutMillis(0);
                      caller.pipeline().addLast(handler);
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel();
      String url = "https://127.0.0.1:" + ((InetSocketAddress) node.localAddress()).getPort();
      SocketHost host =
          new SocketHost(loop, new Dialer(List.of(url), credentials), InstantSource.system());
      loop.offer(() -> host.connect(url, this));

      assertThat(reason.get(120, SECONDS)).contains("certificate is not trusted");
    } finally {
      loop.close();
      threads.shutdownGracefully(0, 0, SECONDS).sync();
    }
  }

  @Override
  public void wake() {}

  @Override
  public void replied(Host.Link link, Reply reply) {}

  @Override
  public void broke(Host.Link link, String why) {
    reason.complete(why);
  }
}
