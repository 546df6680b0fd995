package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;

/**
 * The dashboard's files. The page names the others by a checksum of them all, so a browser keeps
 * them for good and still sees an upgrade at once. They hold no data.
 */
final class Dashboard {
  // The page may read from any node, and cannot name them here since anyone may fetch it.
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src *;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";
  private static final String PAGE = "index.html";
  private static final String OWN_FILES =
      """
      index.html icon.svg frame.css views.css alerts.js api.js app.js chart.js controls.js detail.js
      dom.js format.js history.js link.js live.js merchants.js nodes.js overview.js regions.js
      scene.js late.js trees.js overview.css controls.css episodes.js incidents.js incidents.css
      breakdown.js labels.js labels.css objectives.js rows.js split.js\
      """;
  private static final String CHARTS = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final List<String> CHART_FILES = List.of("uPlot.iife.min.js", "uPlot.min.css");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  private final Map<String, byte[]> plain = new LinkedHashMap<>();
  private final Map<String, byte[]> gzipped = new LinkedHashMap<>();
  private final String version;

  Dashboard() {
    Pattern.compile("\\s")
        .splitAsStream(OWN_FILES)
        .forEach(name -> plain.put(name, read("/dev/magpie/server/api/dashboard/" + name)));
    CHART_FILES.forEach(name -> plain.put(name, read(CHARTS + name)));
    CRC32 checksum = new CRC32();
    plain.values().forEach(checksum::update);
    version = Long.toHexString(checksum.getValue());
    plain.computeIfPresent(
        PAGE, (name, page) -> new String(page, UTF_8).replace("VERSION", version).getBytes(UTF_8));
    plain.forEach((name, bytes) -> gzipped.put(name, gzip(bytes)));
  }

  /** Not kept by browsers, as is the API's default. */
  Response page(Request request) {
    return file(PAGE, request);
  }

  /**
   * Answers {@code /assets/VERSION/NAME}. During an upgrade a balancer may send another version's
   * request here. It gets this version's file, which must not be kept under that name.
   */
  Response asset(Request request, String askedVersion) {
    Response file = file(request.path().substring(request.path().lastIndexOf('/') + 1), request);
    return askedVersion.equals(version)
        ? file.with("Cache-Control", "public, max-age=31536000, immutable")
        : file;
  }

  private Response file(String name, Request request) {
    boolean packed = request.headers().containsValue("Accept-Encoding", "gzip", true);
    byte[] bytes = (packed ? gzipped : plain).get(name);
    if (bytes == null) {
      throw new Refusal(Refusal.NOT_FOUND, null, "there is nothing at " + request.path());
    }
    String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    Response file =
        Response.of(200, type + "; charset=utf-8", bytes)
            .with("Content-Security-Policy", POLICY)
            .with("Referrer-Policy", "no-referrer")
            .with("Vary", "Accept-Encoding");
    return packed ? file.with("Content-Encoding", "gzip") : file;
  }

  static byte[] read(String resource) {
    try {
      return Resources.toByteArray(Resources.getResource(Dashboard.class, resource));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] gzip(byte[] bytes) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}
