package dev.magpie.server.api.port;

import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Reply;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a client whose own node is silent: it names the owner of the client's group, and does so
 * again if that changes. See journal/decisions/ingest/staying-with-a-slow-owner.md.
 */
final class OwnerWatch implements Ticker.Listener {
  /** A dead owner's clients wait for this news, and its successor for them. */
  static final long TICK_MS = 10;

  private final Ticker.Subscription ticks;
  private final Consumer<Reply> client;
  private Supplier<@Nullable String> owner = () -> null;
  private @Nullable String told;
  private long ticksLeft;

  OwnerWatch(Ticker ticker, Consumer<Reply> client) {
    this.ticks = ticker.subscribe(this);
    this.client = client;
  }

  void begin(Supplier<@Nullable String> ownerUrl) {
    owner = ownerUrl;
    ticksLeft = Frames.QUESTION_MS / TICK_MS;
    ticks.start();
    tell(owner.get());
  }

  void end() {
    ticksLeft = 0;
  }

  @Override
  public boolean tick() {
    if (ticksLeft-- <= 0) {
      return false;
    }
    String url = owner.get();
    if (!Objects.equals(url, told)) {
      tell(url);
    }
    return true;
  }

  private void tell(@Nullable String url) {
    told = url;
    client.accept(new Reply.Owner(url));
  }
}
