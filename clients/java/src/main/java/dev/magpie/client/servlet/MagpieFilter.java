package dev.magpie.client.servlet;

import dev.magpie.client.MagpieClient;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Records each request once, when its response is complete, also if that is made asynchronously. A
 * request has failed if it ends with an exception, or with a status of 500 or more. Put this filter
 * first, or it misses the requests that earlier filters turn away. Register it for the dispatcher
 * types {@code REQUEST} and {@code ASYNC}, since Jetty tells no listener of a stream that throws.
 */
public final class MagpieFilter extends HttpFilter {
  /** The merchant of a request that has none, or none with a valid name. */
  public static final String NO_MERCHANT = "(none)";

  private final MagpieClient client;
  private final String region;
  private final Function<HttpServletRequest, @Nullable String> merchant;
  private final String attribute = MagpieFilter.class.getName() + "." + UUID.randomUUID();
  private final AtomicBoolean warned = new AtomicBoolean();

  /**
   * Throws {@link IllegalArgumentException} if the region is not a valid name.
   *
   * @param merchant called at the request's end, so it can read an attribute that a handler has set
   */
  public MagpieFilter(
      MagpieClient client, String region, Function<HttpServletRequest, @Nullable String> merchant) {
    try {
      this.region = Names.check("region", region);
    } catch (Refusal bad) {
      throw new IllegalArgumentException(bad.detail(), bad);
    }
    this.client = client;
    this.merchant = merchant;
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getDispatcherType() != DispatcherType.REQUEST) {
      if (request.getDispatcherType() == DispatcherType.ASYNC
          && request.getAttribute(attribute) instanceof Exchange begun) {
        begun.dispatch(request, response, chain);
      } else {
        chain.doFilter(request, response);
      }
      return;
    }
    Exchange exchange = new Exchange(request, response);
    exchange.dispatch(request, response, chain);
    if (request.isAsyncStarted()) {
      request.setAttribute(attribute, exchange);
      // The container completes nothing before this dispatch has returned.
      request.getAsyncContext().addListener(exchange);
    }
  }

  private String merchantOf(HttpServletRequest request) {
    try {
      String name = merchant.apply(request);
      return name == null ? NO_MERCHANT : Names.check("merchant", name);
    } catch (RuntimeException failure) {
      if (!warned.getAndSet(true)) {
        LoggerFactory.getLogger(MagpieFilter.class)
            .warn("Requests whose merchant cannot be told count under {}", NO_MERCHANT, failure);
      }
      return NO_MERCHANT;
    }
  }

  private final class Exchange implements AsyncListener {
    private final long startNanos = System.nanoTime();
    private final HttpServletRequest request;
    private final HttpServletResponse response;
    private final AtomicBoolean completed = new AtomicBoolean();

    Exchange(HttpServletRequest request, HttpServletResponse response) {
      this.request = request;
      this.response = response;
    }

    void dispatch(HttpServletRequest in, HttpServletResponse out, FilterChain chain)
        throws IOException, ServletException {
      try {
        chain.doFilter(in, out);
      } catch (Throwable failure) {
        record(true);
        throw failure;
      }
      // Jetty tells no listener of the end if the caller has left before a large answer.
      if (!in.isAsyncStarted()) {
        record(false);
      }
    }

    /** A container may tell of a request's end in several ways, and the first counts. */
    void record(boolean threw) {
      if (!completed.getAndSet(true)) {
        long latencyUs = (System.nanoTime() - startNanos) / 1000;
        client.record(merchantOf(request), region, latencyUs, threw || response.getStatus() >= 500);
      }
    }

    @Override
    public void onComplete(AsyncEvent event) {
      record(false);
    }

    /** Tomcat may say nothing more. */
    @Override
    public void onError(AsyncEvent event) {
      record(true);
    }

    /** The status decides, since a long poll may end like this and succeed. */
    @Override
    public void onTimeout(AsyncEvent event) {}

    /** The container forgets its listeners when a request becomes asynchronous again. */
    @Override
    public void onStartAsync(AsyncEvent event) {
      event.getAsyncContext().addListener(this);
    }
  }
}
