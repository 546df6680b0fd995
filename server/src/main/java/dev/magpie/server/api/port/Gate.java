package dev.magpie.server.api.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.Quota;
import dev.magpie.server.api.Quota.Caller;
import dev.magpie.server.security.ApiSecurity;
import dev.magpie.server.security.Grant;
import dev.magpie.server.security.HandshakeLimiter;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.Tokens;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Decides what one connection may do. Without tokens to check, that is everything. */
final class Gate implements HeldBytes.Holder {
  /** What the gates of one listener share. */
  static final class Port {
    private final InetSocketAddress address;
    private final @Nullable ApiSecurity security;
    private final HandshakeLimiter strangers;
    // No scope gets every connection, so that readers cannot shut out senders, nor either an admin.
    // Nor does one token get all of a scope's.
    private final Map<Scope, Quota> shares = new EnumMap<>(Scope.class);
    // Nor does a token with several scopes get all of the port's.
    private final Quota ofAllScopes;
    // Without tokens there are no shares. But a save waits for as long as an outage lasts, and
    // senders that give up and call again must not use up the slots.
    private final AtomicInteger abandonedSends = new AtomicInteger();
    private final int mostAbandonedSends;
    // The latest that was found to be local. Most requests repeat it.
    private volatile String localAuthority = "";

    Port(InetSocketAddress address, @Nullable ApiSecurity security, Limits limits) {
      this.address = address;
      this.security = security;
      int quarter = limits.connections() / 4;
      ofAllScopes = Quota.perToken(limits.connections(), 4);
      strangers = new HandshakeLimiter(quarter);
      mostAbandonedSends = Math.max(1, limits.connections() / 2);
      for (Scope scope : Scope.values()) {
        shares.put(scope, Quota.perHost(limits.connections() - quarter, 31));
      }
    }
  }

  /** A name without dots, an address, or a name under localhost: none is anyone's to register. */
  private static final Pattern LOCAL_HOST =
      Pattern.compile("[^.]*|[0-9.]+|\\[.*]|.*\\.localhost", Pattern.CASE_INSENSITIVE);

  private final Channel channel;
  private final CompletableFuture<Void> ended;
  private final Port port;
  private final @Nullable Tokens tokens;
  private final Runnable leaveLimiter;
  private HeldBytes.Holder undecoded = () -> 0;
  private final Set<Scope> used = EnumSet.noneOf(Scope.class);
  private Tokens.@Nullable Pass pass;
  private boolean refused;

  /** If the port is secured, also puts TLS at the head of the channel's pipeline. */
  Gate(Channel channel, CompletableFuture<Void> ended, Port port, Handshakes handshakes) {
    this.ended = ended;
    this.channel = channel;
    this.port = port;
    if (port.security == null) {
      tokens = null;
      leaveLimiter = () -> {};
    } else {
      TlsOnly first = new TlsOnly(port.security.tls(), handshakes);
      undecoded = first;
      channel.pipeline().addFirst(first);
      tokens = port.security.tokens();
      leaveLimiter = port.strangers.enter(channel);
    }
  }

  /** Throws a {@link Refusal} unless the token has the scope, and the scope has room. */
  void admit(@Nullable String token, Scope scope) {
    if (tokens != null) {
      refused = true;
      Tokens.Pass checked = tokens.check(token, scope);
      takeShare(scope, Caller.of(checked.grant().token(), channel.remoteAddress()));
      if (pass == null) {
        takeShareOfPort(checked.grant().token());
      }
      pass = checked;
      refused = false;
      leaveLimiter.run();
    }
  }

  void admit(HttpHeaders headers, Scope scope) {
    if (tokens != null) {
      String[] words = headers.get("Authorization", "").split(" +", 2);
      admit(words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1] : null, scope);
      return;
    }
    if (port.address.getAddress().isLoopbackAddress()
        && !headers.contains(HttpHeaderNames.HOST, port.localAuthority, false)) {
      String authority = headers.get(HttpHeaderNames.HOST, "");
      requireLocal(authority);
      port.localAuthority = authority;
    }
    if (scope == Scope.INGEST) {
      admitSend();
    }
  }

  private void admitSend() {
    if (port.abandonedSends.get() >= port.mostAbandonedSends) {
      throw Refusal.overloaded("this node has too much to save for callers that have hung up");
    }
    if (used.add(Scope.INGEST)) {
      channel.closeFuture().addListener(gone -> port.abandonedSends.incrementAndGet());
      ended.thenRun(port.abandonedSends::decrementAndGet);
    }
  }

  private void takeShare(Scope scope, Caller caller) {
    if (!used.contains(scope)) {
      Quota share = Objects.requireNonNull(port.shares.get(scope));
      if (!share.tryTake(caller, 1)) {
        throw Refusal.overloaded("this node has too many connections with the scope " + scope);
      }
      used.add(scope);
      ended.thenRun(() -> share.giveBack(caller, 1));
    }
  }

  private void takeShareOfPort(String token) {
    if (!port.ofAllScopes.tryTake(Caller.of(token), 1)) {
      throw Refusal.overloaded("this node has too many connections with this token");
    }
    ended.thenRun(() -> port.ofAllScopes.giveBack(Caller.of(token), 1));
  }

  /** A web page can point its own name at loopback, and is then no other site to the browser. */
  private void requireLocal(String authority) {
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    if (!LOCAL_HOST.matcher(host).matches()
        && !host.equalsIgnoreCase(port.address.getHostString())) {
      throw new Refusal(
          Refusal.FORBIDDEN,
          "Host",
          "without [security], a node on loopback must be called by its address or as localhost");
    }
  }

  /** That of the token with which the caller last got in. */
  Grant grant() {
    return pass == null ? Grant.ANYONE : pass.grant();
  }

  Caller caller() {
    return Caller.of(grant().token(), channel.remoteAddress());
  }

  /** The name of the token that the caller last showed, if it was accepted. */
  String tokenName() {
    return refused ? RetryInfo.NO_TOKEN : grant().token();
  }

  boolean isSecured() {
    return tokens != null;
  }

  /** Whether the caller has yet to show the token that this port asks for. */
  boolean isStranger() {
    return tokens != null && pass == null;
  }

  /** Whether the token by which the caller last got in no longer allows that. */
  boolean isRevoked() {
    return pass != null && !pass.isValid();
  }

  /** For each request, since a connection learns of a revocation only at its next tick. */
  void checkNotRevoked() {
    if (isRevoked()) {
      throw revoked();
    }
  }

  static Refusal revoked() {
    return new Refusal(Refusal.UNAUTHORIZED, null, "the token has been revoked");
  }

  @Override
  public int heldBytes() {
    return undecoded.heldBytes();
  }

  private static final class Tls extends SslHandler implements HeldBytes.Holder {
    Tls(SSLEngine engine) {
      super(engine);
    }

    @Override
    public int heldBytes() {
      return HeldBytes.of(internalBuffer());
    }
  }

  /** Gives way to TLS in its turn, and tells a caller that tries plain HTTP what is wrong. */
  private final class TlsOnly extends ByteToMessageDecoder implements HeldBytes.Holder {
    private static final byte HANDSHAKE = 22;
    private static final byte[] ADVICE =
        "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: 26\r\n\r\nthis port takes only https"
            .getBytes(UTF_8);

    private final SslContext settings;
    private final Handshakes handshakes;
    private boolean queued;

    TlsOnly(SslContext settings, Handshakes handshakes) {
      this.settings = settings;
      this.handshakes = handshakes;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> none) {
      if (in.getByte(in.readerIndex()) != HANDSHAKE) {
        in.skipBytes(in.readableBytes());
        context.writeAndFlush(Unpooled.wrappedBuffer(ADVICE));
        context.close();
      } else if (in.readableBytes() > Connection.MAX_BACKLOG_BYTES) {
        in.skipBytes(in.readableBytes());
        context.close();
      } else if (!queued) {
        queued = true;
        handshakes.enqueue(channel, this::giveWay);
      }
    }

    /** A decoder that is replaced passes on what it has kept. */
    private void giveWay() {
      Tls tls = new Tls(settings.newEngine(channel.alloc()));
      undecoded = tls;
      channel.pipeline().replace(this, "tls", tls);
    }

    @Override
    public int heldBytes() {
      return HeldBytes.of(internalBuffer());
    }
  }
}
