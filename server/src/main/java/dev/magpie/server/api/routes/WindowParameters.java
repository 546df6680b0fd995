package dev.magpie.server.api.routes;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowName;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import java.util.OptionalLong;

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

  private final Backend backend;
  private final Layout layout;
  private OptionalLong confirmedMs = OptionalLong.empty();

  WindowParameters(Backend backend) {
    this.backend = backend;
    layout = backend.layout();
  }

  long window(WindowName name) {
    return name.resolve(layout, timeFor(name));
  }

  /** Other names than a time ago need it only to see that they are not years ahead. */
  private long timeFor(WindowName name) {
    if (name.form() == WindowName.Form.AGO && confirmedMs.isEmpty()) {
      confirmedMs = OptionalLong.of(backend.timeMs());
    }
    // A node whose time lags must still give every result that it has.
    return Math.max(
        confirmedMs.orElseGet(backend.clock()::timeMs), layout.endOf(backend.known().latest()));
  }

  Range range(Request request) {
    return new Range(window(required(request, "from")), window(required(request, "to")));
  }

  /** For a list that is cut to what is published, so that it need have no end. */
  Range openRange(Request request) {
    long from = window(required(request, "from"));
    WindowName to = required(request, "to");
    return new Range(from, to.resolveAsLimit(layout, timeFor(to)));
  }

  /** The plus of a time zone's offset arrives as a space, unless its caller has escaped it. */
  static WindowName required(Request request, String field) {
    String text = request.parameter(field);
    if (text == null) {
      throw Refusal.invalid(field, "is missing: give a window's number, or a time such as -5m");
    }
    return WindowName.parse(field, text.replaceFirst("(:[\\d.]+) (\\d\\d(:?\\d\\d)?)$", "$1+$2"));
  }
}
