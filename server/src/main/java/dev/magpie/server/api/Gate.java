package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.security.ApiSecurity;
import dev.magpie.server.security.Lobby;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Tokens;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** Decides what one connection may do. Without tokens to check, that is everything. */
final class Gate {
  private final @Nullable Tokens tokens;
  private final Runnable leaveLobby;
  private Tokens.@Nullable Pass pass;

  private Gate(@Nullable Tokens tokens, Runnable leaveLobby) {
    this.tokens = tokens;
    this.leaveLobby = leaveLobby;
  }

  /** If the port is secured, also puts TLS at the head of the channel's pipeline. */
  static Gate of(Channel channel, @Nullable ApiSecurity security, Lobby lobby) {
    if (security == null) {
      return new Gate(null, () -> {});
    }
    channel.pipeline().addFirst(new TlsOnly(security.tls()));
    return new Gate(security.tokens(), lobby.enter(channel));
  }

  /** Throws a {@link Refusal} unless the token has the scope. */
  void admit(@Nullable String token, Scope scope) {
    if (tokens != null) {
      pass = tokens.check(token, scope);
      leaveLobby.run();
    }
  }

  void admit(HttpHeaders headers, Scope scope) {
    if (tokens != null) {
      String[] words = headers.get("Authorization", "").split(" +", 2);
      admit(words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1] : null, scope);
    }
  }

  /** Whether the token by which the caller last got in no longer allows that. */
  boolean isRevoked() {
    return pass != null && !pass.isValid();
  }

  /** Gives way to TLS, and tells a caller that tries plain HTTP what is wrong. */
  private static final class TlsOnly extends ChannelInboundHandlerAdapter {
    private static final byte HANDSHAKE = 22;
    private static final byte[] ADVICE =
        "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 26\r\n\r\nthis port takes only https"
            .getBytes(UTF_8);

    private final SslContext tls;

    TlsOnly(SslContext tls) {
      this.tls = tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf first = (ByteBuf) message;
      if (first.getByte(first.readerIndex()) == HANDSHAKE) {
        context.pipeline().replace(this, "tls", tls.newHandler(context.alloc()));
        context.fireChannelRead(first);
      } else {
        first.release();
        context.writeAndFlush(Unpooled.wrappedBuffer(ADVICE));
        context.close();
      }
    }
  }
}
