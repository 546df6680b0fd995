package dev.magpie.server.api.routes;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowName;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;

/** Finds the windows that a request names, by one reading of the cluster's time. */
final class WindowParameters {
  /** Windows, both ends included. */
  record Range(long from, long to) {
    Range {
      if (to < from) {
        throw Refusal.invalid("to", "must not be less than from");
      }
    }
  }

  private final Layout layout;
  private final long nowMs;

  WindowParameters(Backend backend) {
    layout = backend.layout();
    // A node whose time lags must still give every result that it has.
    nowMs = Math.max(backend.timeMs(), layout.endOf(backend.known().latest()));
  }

  long window(WindowName name) {
    return name.resolve(layout, nowMs);
  }

  Range range(Request request) {
    return new Range(window(required(request, "from")), window(required(request, "to")));
  }

  /** For a list that is cut to what is published, so that it need have no end. */
  Range openRange(Request request) {
    return new Range(
        window(required(request, "from")), required(request, "to").resolveAsLimit(layout, nowMs));
  }

  /** The plus of a time zone's offset arrives as a space, unless its caller has escaped it. */
  static WindowName required(Request request, String field) {
    String text = request.parameter(field);
    if (text == null) {
      throw Refusal.invalid(field, "is missing: give a window's number, or a time such as -5m");
    }
    return WindowName.parse(field, text.replaceFirst("(:[\\d.]+) (\\d\\d:?\\d\\d)$", "$1+$2"));
  }
}
