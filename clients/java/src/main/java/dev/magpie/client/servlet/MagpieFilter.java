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
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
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
 *
 * <p>Each event has the labels {@code status} and {@code endpoint}. The endpoint is the route that
 * Spring MVC has matched, or else the servlet's pattern, and never the path, which may hold ids.
 */
public final class MagpieFilter extends HttpFilter {
  /** The merchant of a request that has none, or none with a valid name. */
  public static final String NO_MERCHANT = "(none)";

  /** A handler may set this attribute to a map of further labels, which win over the filter's. */
  public static final String LABELS = "magpie.labels";

  /** A handler may set these attributes to a whole number, and to its unit. */
  public static final String AMOUNT = "magpie.amount";

  public static final String UNIT = "magpie.unit";

  private static final String SPRING_ROUTE =
      "org.springframework.web.servlet.HandlerMapping.bestMatchingPattern";

  private static final String SPRING_EXCEPTION =
      "org.springframework.web.servlet.DispatcherServlet.EXCEPTION";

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

  private static Map<String, Object> labelsOf(HttpServletRequest request, int status) {
    Map<String, Object> labels = new HashMap<>();
    labels.put("status", status);
    if (request.getAttribute(SPRING_ROUTE) instanceof String route) {
      labels.put("endpoint", route.isEmpty() ? "/" : route);
    } else if (request.getHttpServletMapping() != null) {
      String pattern = request.getHttpServletMapping().getPattern();
      labels.put("endpoint", pattern == null || pattern.isEmpty() ? "/" : pattern);
    }
    if (request.getAttribute(LABELS) instanceof Map<?, ?> more) {
      more.forEach((key, value) -> labels.put(String.valueOf(key), value));
    }
    return labels;
  }

  private void record(HttpServletRequest request, long latencyUs, int status) {
    Map<String, Object> labels = Map.of("status", status);
    Object amount = null;
    Object unit = null;
    try {
      labels = labelsOf(request, status);
      amount = request.getAttribute(AMOUNT);
      unit = request.getAttribute(UNIT);
    } catch (RuntimeException recycled) {
      // A container may take a request back once it has failed. It counts all the same.
    }
    if (amount == null) {
      client.record(merchantOf(request), region, latencyUs, status >= 500, labels);
    } else {
      client.record(
          merchantOf(request),
          region,
          latencyUs,
          status >= 500,
          labels,
          wholeNumberOf(amount),
          Objects.toString(unit, ""));
    }
  }

  /** What is no whole number is given as one that is out of range, so that it is counted. */
  private static long wholeNumberOf(Object amount) {
    try {
      // A float, or a decimal with places, is mostly of dollars and not of cents.
      boolean isWhole = amount instanceof Number && amount.toString().indexOf('.') < 0;
      return isWhole ? new BigDecimal(amount.toString()).longValueExact() : -1;
    } catch (NumberFormatException | ArithmeticException notWhole) {
      return -1;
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
        record(isBrokenOff(in));
      }
    }

    /** Spring MVC swallows an exception that comes too late to change the status. */
    private boolean isBrokenOff(HttpServletRequest in) {
      return response.getStatus() < 300 && in.getAttribute(SPRING_EXCEPTION) != null;
    }

    /** A container may tell of a request's end in several ways, and the first counts. */
    void record(boolean threw) {
      if (!completed.getAndSet(true)) {
        long latencyUs = (System.nanoTime() - startNanos) / 1000;
        // The container sets the status for an exception only later.
        int status = response.getStatus();
        MagpieFilter.this.record(request, latencyUs, threw && status < 500 ? 500 : status);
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
