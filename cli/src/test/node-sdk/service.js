// node service.js URL json|protobuf|grpc SOURCE < EVENTS
// Each line of input is a JSON array of events, and becomes one export.
import { createInterface } from "node:readline";
import { SpanKind } from "@opentelemetry/api";
import { OTLPTraceExporter as GrpcExporter } from "@opentelemetry/exporter-trace-otlp-grpc";
import { OTLPTraceExporter as JsonExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { OTLPTraceExporter as ProtobufExporter } from "@opentelemetry/exporter-trace-otlp-proto";
import { resourceFromAttributes } from "@opentelemetry/resources";
import { BasicTracerProvider, BatchSpanProcessor } from "@opentelemetry/sdk-trace-base";

const [url, encoding, source] = process.argv.slice(2);
const patience = 90_000;
const Exporter = { json: JsonExporter, protobuf: ProtobufExporter, grpc: GrpcExporter }[encoding];
const compression = encoding === "json" ? "none" : "gzip";
const exporter = new Exporter({ url, timeoutMillis: patience, compression });
// So that a second run with the same input is a retry.
let ids = 0;
const nextId = (digits) => (++ids).toString(16).padStart(digits, "0");
const provider = new BasicTracerProvider({
  idGenerator: { generateTraceId: () => nextId(32), generateSpanId: () => nextId(16) },
  resource: resourceFromAttributes({ "service.instance.id": source }),
  spanProcessors: [new BatchSpanProcessor(exporter, { exportTimeoutMillis: patience })],
  forceFlushTimeoutMillis: patience,
});
const tracer = provider.getTracer("checkout");
const hrTime = (us) => [Math.floor(us / 1e6), (us % 1e6) * 1000];

for await (const line of createInterface({ input: process.stdin })) {
  for (const event of JSON.parse(line)) {
    const endUs = event.time_ms * 1000;
    const attributes = { "payment.account": event.merchant, "cloud.region": event.region };
    const startTime = hrTime(endUs - event.latency_us);
    tracer.startSpan("charge", { kind: SpanKind.SERVER, attributes, startTime }).end(hrTime(endUs));
    tracer.startSpan("query", { kind: SpanKind.CLIENT, attributes }).end();
  }
  await provider.forceFlush();
}
await provider.shutdown();
