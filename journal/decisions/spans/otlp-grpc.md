# OTLP over gRPC

Status: in force. By Netty's HTTP/2 on the same port, translated to the HTTP route.

## The problem

The Collector's `otlp` exporter and several SDKs speak gRPC by default. Magpie took only OTLP over HTTP.

## Options

| Option | Verdict |
|---|---|
| grpc-java on a port of its own | A second copy of every guard: TLS, tokens, budgets for bodies, slow callers. And one more port to open. |
| All of the API over HTTP/2 | Streams of results and replays would need their backpressure written again, and browsers would change protocol. |
| **Netty's HTTP/2 codec on the same port, for this one call** | Chosen. `Grpc` translates the call to `POST /v1/traces` and the answer back, so there is one route. |

## What was not obvious

- **ALPN.** Browsers and `curl` offer both protocols, and must get HTTP/1.1. Clients of gRPC offer only `h2`, except the Java SDK, whose OkHttp offers both. So the node prefers HTTP/1.1, and takes the call over that too, with its status in a header.
- **429 becomes `UNAVAILABLE`.** OTLP retries `RESOURCE_EXHAUSTED` only if it carries a `RetryInfo`.
- **A cancelled call keeps its place** until its work ends. Otherwise one connection could start any number of saves.
- **The token is checked twice,** at a call's head and at its end, since the calls of one connection may have different tokens.

`GrpcTest` uses a bare client of HTTP/2, and `OpenTelemetryIT` the SDKs for Java and Node. The rate over gRPC was not measured. It copies a body once more than HTTP does.
