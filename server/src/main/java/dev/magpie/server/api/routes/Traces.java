package dev.magpie.server.api.routes;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Problems;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.otlp.Encoding;
import dev.magpie.server.api.otlp.Export;
import dev.magpie.server.api.otlp.ExportReport;
import dev.magpie.server.api.otlp.MainSource;
import dev.magpie.server.api.otlp.Omission;
import dev.magpie.server.api.otlp.SpanCounts;
import dev.magpie.server.ingest.Rounds;
import dev.magpie.server.ingest.credit.Claim;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** OpenTelemetry's OTLP, for traces: over HTTP, and through {@link Grpc}. */
public record Traces(Backend backend, Parsers parsers, SpanCounts counts) {
  public static final String PATH = "/v1/traces";

  private static final Pattern TARGET = Pattern.compile("(https?://[^/]*)?" + PATH + "(\\?.*)?");

  /**
   * Succeeds only when every batch is durable or refused for good. Otherwise the exporter sends all
   * again, and what was saved the first time is recognised.
   */
  CompletableFuture<Response> export(Request sent) {
    Request request = Grpc.isCall(sent.headers()) ? Grpc.unframed(sent) : sent;
    Encoding encoding = encodingOf(request.headers());
    if (encoding == null) {
      throw new Refusal(
          415, "Content-Type", "Content-Type must be application/x-protobuf or application/json");
    }
    parsers.checkRate(request);
    Grant grant = request.grant();
    SocketAddress caller = request.caller();
    return parsers.withContent(
        request,
        content -> claimOf(grant, encoding, content),
        (content, credit) -> {
          Export export =
              Export.read(encoding, content, backend.proposeAttributes(), backend.spanLabels());
          return saveAll(export, grant, credit)
              .thenApply(saved -> success(encoding, export.report(), caller));
        });
  }

  /** Exports without a source share one place. */
  private Claim claimOf(Grant grant, Encoding encoding, byte[] content) {
    String source =
        requireNonNullElse(MainSource.of(encoding, content, backend.proposeAttributes()), "");
    return new Claim(grant.token(), source, null, content.length, Claim.UNKNOWN_TIME);
  }

  private CompletableFuture<Void> saveAll(Export export, Grant grant, Credit credit) {
    // All are checked first, since 403 says that nothing is saved.
    List<Batch> batches = grant.admitAll(export.takeBatches());
    if (batches.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long latestMs = batches.stream().mapToLong(Batch::latestMs).max().orElseThrow();
    Rounds rounds = new Rounds(backend.layout(), batches, batch -> save(batch, export));
    // A small body can inflate to many batches.
    credit.cover(rounds.heapBytes(), batches.stream().mapToInt(Batch::size).sum());
    return backend
        .confirmAttributes(export.attributes(), latestMs)
        .thenCompose(done -> rounds.run());
  }

  private CompletableFuture<?> save(Batch batch, Export export) {
    return backend
        .save(batch)
        .exceptionally(
            failure -> {
              Refusal refusal = Problems.refusalOf(failure);
              if (refusal.status() != Refusal.INVALID && refusal.status() != Refusal.TOO_OLD) {
                throw refusal;
              }
              int lost = batch.size() - refusal.savedEvents();
              export.report().refuse(Omission.of(refusal), lost, refusal.detail());
              return null;
            });
  }

  private Response success(Encoding encoding, ExportReport report, SocketAddress caller) {
    counts.add(report, caller);
    byte[] body = encoding.success(report.rejected(), report.message());
    return Response.of(200, encoding.contentType(), body);
  }

  /** An exporter is told of any problem in OTLP's form. Other answers stay as they are. */
  public static Response forExporter(HttpRequest head, Response response) {
    boolean isProblem = Problems.TYPE.equals(response.headers().get("Content-Type"));
    if (Grpc.isCall(head.headers())) {
      return isProblem
          ? Grpc.failure(response.status(), detailOf(response))
          : Grpc.success(response.bytes());
    }
    if (!isProblem || !TARGET.matcher(head.uri()).matches()) {
      return response;
    }
    Encoding encoding = requireNonNullElse(encodingOf(head.headers()), Encoding.JSON);
    String detail = detailOf(response);
    // OTLP allows both for an overload, but Python's SDK retries only 503.
    int status = response.status() == 429 ? 503 : response.status();
    return new Response(status, response.headers(), encoding.failure(detail), null)
        .with("Content-Type", encoding.contentType());
  }

  private static String detailOf(Response problem) {
    return Json.read(problem.bytes(), JsonNode.class).path("detail").asText();
  }

  private static @Nullable Encoding encodingOf(HttpHeaders headers) {
    return Encoding.of(headers.get("Content-Type", ""));
  }
}
