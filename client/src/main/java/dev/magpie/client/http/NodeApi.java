package dev.magpie.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.NodeUrls;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus;
import dev.magpie.protocol.WindowResult;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * One node's HTTP API. Calls block, but give up on a silent node. An answer other than 2xx is
 * thrown as a {@link Refusal}, and no answer as an {@link IOException}. Thread-safe.
 *
 * @param silenceMs how long the node may send nothing, before or within an answer
 * @param pin shared by the nodes that must be of one cluster
 */
public record NodeApi(URI url, int silenceMs, ClusterPin pin) {
  private static final int CONNECT_MS = 2_000;
  private static final int LONG_SILENCE_MS = 30_000;
  private static final Map<String, String> JSON_BODY = Map.of("Content-Type", "application/json");
  private static final String PROBLEM = "application/problem+json";

  /** With these a proxy says that it got no answer, so the node may have acted or not. */
  private static final Set<Integer> PROXY_FAILURES = Set.of(408, 500, 502, 504);

  public NodeApi {
    NodeUrls.check(url);
  }

  public NodeApi(URI url, int silenceMs) {
    this(url, silenceMs, new ClusterPin());
  }

  public NodeApi(URI url) {
    this(url, LONG_SILENCE_MS);
  }

  /** The same node of the same cluster, for an answer that is too long to start again. */
  public NodeApi patient() {
    return new NodeApi(url, LONG_SILENCE_MS, pin);
  }

  public ClusterStatus status() throws IOException {
    return Json.read(get("/v1/status"), ClusterStatus.class);
  }

  /** A status that has the settings. Until the node has joined, it refuses as unavailable. */
  public ClusterStatus joinedStatus() throws IOException {
    ClusterStatus status = status();
    if (status.settings() == null) {
      throw Refusal.unavailable(
          status.node() + " has not joined yet: " + String.join("; ", status.waitingFor()));
    }
    return status;
  }

  public ClusterSettings settings() throws IOException {
    return Objects.requireNonNull(joinedStatus().settings());
  }

  /** The cluster's time, by a route that every sender's token and proxy let through. */
  public long timeMs() throws IOException {
    HttpURLConnection connection = connect("/v1/withdrawals?time_only=true", JSON_BODY);
    connection.setRequestMethod("POST");
    wholeAnswer(connection, new byte[0]);
    long timeMs = connection.getHeaderFieldLong(Headers.TIME, -1);
    if (timeMs < 0) {
      throw new IOException(url + " does not tell the cluster's time");
    }
    return timeMs;
  }

  /** Empty before the first result. */
  public Optional<WindowResult> latest() throws IOException {
    return find("/v1/windows/latest");
  }

  /** Empty until the window is published. */
  public Optional<WindowResult> result(long window) throws IOException {
    return find("/v1/windows/" + window);
  }

  public Rollup rollup(long from, long to) throws IOException {
    return Json.read(get("/v1/rollup?from=" + from + "&to=" + to), Rollup.class);
  }

  public BreakdownAnswer breakdown(long from, long to, BreakdownQuestion question)
      throws IOException {
    String path = "/v1/breakdown?from=" + from + "&to=" + to + question.toParameters();
    return Json.read(patient().get(path), BreakdownAnswer.class);
  }

  public Slo.All slos() throws IOException {
    return Json.read(get("/v1/slos"), Slo.All.class);
  }

  /** Defines it, or changes it, and gives them all. */
  public Slo.All setSlo(String name, Slo slo) throws IOException {
    return Json.read(send("PUT", sloPath(name), Json.toBytes(slo)), Slo.All.class);
  }

  public Slo.All removeSlo(String name) throws IOException {
    return Json.read(send("DELETE", sloPath(name), null), Slo.All.class);
  }

  /**
   * How an objective stands.
   *
   * @param merchant null for all traffic
   * @param query further parameters, such as {@code from=-1d&to=now&step=1h}; or empty
   */
  public SloStatus slo(String name, @Nullable String merchant, String query) throws IOException {
    String whose = merchant == null ? "" : "&merchant=" + URLEncoder.encode(merchant, UTF_8);
    return Json.read(patient().get(sloPath(name) + "?" + query + whose), SloStatus.class);
  }

  private static String sloPath(String name) {
    return "/v1/slos/" + URLEncoder.encode(name, UTF_8).replace(".", "%2E");
  }

  /**
   * Gives one group's saved batches of these windows, in the log's order. They may also hold events
   * of other windows. Returns only if the replay was whole.
   */
  public void replay(int group, long from, long to, Consumer<SavedBatch> sink) throws IOException {
    replay(group, from, to, EventFilter.ALL, sink);
  }

  /** The same, with only the events that pass a filter. */
  public void replay(int group, long from, long to, EventFilter filter, Consumer<SavedBatch> sink)
      throws IOException {
    replay(group, from, to, filter.toParameters(), sink);
  }

  /** The same, and the events have their labels and amounts. A node of 0.5 refuses that. */
  public void replayWithLabels(
      int group, long from, long to, EventFilter filter, Consumer<SavedBatch> sink)
      throws IOException {
    replay(group, from, to, filter.toParameters() + "&labels=" + LabelColumns.ALL, sink);
  }

  private void replay(int group, long from, long to, String parameters, Consumer<SavedBatch> sink)
      throws IOException {
    String path =
        "/v1/replay?format=binary&group=" + group + "&from=" + from + "&to=" + to + parameters;
    try (DataInputStream in = new DataInputStream(new BufferedInputStream(open(path), 1 << 16))) {
      for (int length = in.readInt(); length != 0; length = in.readInt()) {
        if (length < 0 || length > 2 * Batch.MAX_BYTES) {
          throw new IOException(url + " sent a damaged replay");
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        sink.accept(SavedBatch.parse(bytes));
      }
    } catch (EOFException e) {
      throw new IOException(url + " broke off the replay of group " + group, e);
    }
  }

  public byte[] get(String path) throws IOException {
    return wholeAnswer(connect(path, Map.of()), null);
  }

  public InputStream open(String path) throws IOException {
    return exchange(connect(path, Map.of()), null);
  }

  /** Sends a request with a JSON body or none, and returns the answer's body. */
  public byte[] send(String method, String path, byte @Nullable [] json) throws IOException {
    HttpURLConnection connection = connect(path, JSON_BODY);
    connection.setRequestMethod(method);
    return wholeAnswer(connection, json);
  }

  private byte[] wholeAnswer(HttpURLConnection connection, byte @Nullable [] json)
      throws IOException {
    try (InputStream in = exchange(connection, json)) {
      byte[] body = in.readAllBytes();
      // The JDK takes a connection that closes early for the body's end.
      if (body.length < connection.getContentLengthLong()) {
        throw new IOException(url + " broke off its answer");
      }
      return body;
    }
  }

  // Not java.net.http, which has no limit on silence within a body, and starts slowly.
  HttpURLConnection connect(String path, Map<String, String> headers) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secured) {
      Keyring.present(secured, url);
    }
    // No node redirects. The JDK would repeat a POST as a GET, and give that answer for its own.
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_MS);
    connection.setReadTimeout(silenceMs);
    connection.setRequestProperty("Accept", "*/*");
    headers.forEach(connection::setRequestProperty);
    pin.nameIn(connection);
    return connection;
  }

  InputStream exchange(HttpURLConnection connection, byte @Nullable [] json) throws IOException {
    try {
      if (json != null) {
        Upload.send(connection, json, silenceMs);
      }
      if (connection.getResponseCode() / 100 == 3) {
        connection.disconnect();
        throw new IOException("something on the way redirects the request, which no node does");
      }
      if (PROXY_FAILURES.contains(connection.getResponseCode())) {
        throw new IOException(refusalOf(connection).detail());
      }
      if (connection.getResponseCode() / 100 != 2) {
        throw refusalOf(connection);
      }
      pin.check(connection);
      return connection.getInputStream();
    } catch (IOException e) {
      if (e.getCause() instanceof CertificateException bad) {
        throw new IOException(
            url
                + " has a certificate that is not trusted; name the cluster's ca.pem with --ca or MAGPIE_CA, and use a host that the certificate names ("
                + bad.getMessage()
                + ")",
            e);
      }
      String reason = e instanceof UnknownHostException ? "unknown host" : e.getMessage();
      throw new IOException("no answer from " + url + ": " + reason, e);
    }
  }

  private Optional<WindowResult> find(String path) throws IOException {
    try {
      return Optional.of(Json.read(get(path), WindowResult.class));
    } catch (Refusal refusal) {
      if (refusal.status() == Refusal.NOT_FOUND) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  private static Refusal refusalOf(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    try (InputStream in = connection.getErrorStream()) {
      byte[] body = in == null ? new byte[0] : in.readNBytes(1 << 16);
      if (!String.valueOf(connection.getContentType()).contains("json")) {
        return new Refusal(status, null, "HTTP " + status + " " + new String(body, UTF_8).strip());
      }
      JsonNode problem = Json.MAPPER.readTree(body);
      if (status == Refusal.EXPIRED
          && !problem.has("field")
          && PROBLEM.equals(connection.getContentType())) {
        return Refusal.gone(
            Gone.ofCode(problem.path("gone").asText()), problem.path("detail").asText());
      }
      String advice =
          status == Refusal.UNAUTHORIZED ? "; give one with --token-file or MAGPIE_TOKEN" : "";
      List<String> barred =
          problem.path("barred_regions").valueStream().map(JsonNode::asText).toList();
      return new Refusal(
              status,
              problem.path("field").textValue(),
              problem.path("detail").asText("HTTP " + status) + advice)
          .barring(barred);
    }
  }
}
