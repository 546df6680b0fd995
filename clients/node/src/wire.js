// The bytes of the binary protocol, as docs/design/binary-protocol.md specifies them.
import { FrameWriter, Reader } from "./bytes.js";
import { readPiece } from "./list.js";

/** @import { Piece } from "./list.js" */

export const MAX_NAME_BYTES = 128;
export const LATENCY_LIMIT_US = 2 ** 40;
export const NO_SEQUENCE = -1;
export const NO_WATERMARK = -Infinity;
/** In place of a watermark: the batch comes from the backlog, and says nothing of its sender. It stands for -2^63 + 1. */
export const FROM_SPOOL = -(2 ** 63);
export const LAST_WATERMARK = Infinity;
export const ROWS_FORM = 3;
export const CODED_FORM = 6;
export const FAILED = 2;
export const NO_LABELS = "\0";
export const WITHDRAWN_LIST = "withdrawn_list";
export const SESSION = "stamped:raw:";
/** The cluster remembers such a session's unsettled batches for a day. */
export const SPOOL_SESSION = "stamped:raw:spool:";

const MAX_REPLY_BYTES = 1 << 20;

/**
 * @typedef {object} Event
 * @property {number} recordedMs by the monotonic clock
 * @property {number} systemMs the same moment by the system's clock
 * @property {number | undefined} timeMs if the caller gave one
 * @property {string} merchant
 * @property {string} region
 * @property {number} latencyUs
 * @property {boolean} failed
 * @property {Details | undefined} details
 */

/** @typedef {{tuple: string, amount: number, unit: string | undefined}} Details the labels as `spell` gives them. Without an amount there is no unit */

/** @typedef {{windowMs: number, timeMs: number, cluster: string, nodes: string[], generation: number, takesCoded: boolean}} Greeting */
/** @typedef {{source: string, session: string, sequence: number, settledBelow: number, stampMs: number, watermarkMs: number}} Head */

/**
 * A receipt, which has the status 200, or a refusal. A refusal that lists withdrawn events has a receipt for the others.
 * @typedef {{sequence: number, status: number, field: string, detail: string, betterNode: string,
 *   withdrawn: number[], saved: number, redated: number, timeMs?: number, barredRegions?: Set<string>,
 *   intervalMs?: number, pieces?: Piece[], quietMs?: number}} Answer
 */

/** @param {string | undefined} token */
export function opening(token) {
  const start = Buffer.from(token === undefined ? "\x89MGP\x02" : "\x89MGT\x02\0\0\0\0" + token, "latin1");
  if (token !== undefined) start.writeUInt32BE(token.length, 5);
  return start;
}

/**
 * Writes a batch up to its watermark.
 * @param {number} form
 * @param {Head} head
 * @param {number} expectedBytes
 */
export function startBatch(form, head, expectedBytes) {
  const out = new FrameWriter(expectedBytes);
  out.unsigned(form).text(head.source).text(head.session).unsigned(head.sequence).unsigned(head.settledBelow).signed(head.stampMs);
  const { watermarkMs } = head;
  if (watermarkMs === FROM_SPOOL) return out.large(1n - 2n ** 63n);
  return Number.isFinite(watermarkMs) ? out.signed(watermarkMs) : out.large(watermarkMs === LAST_WATERMARK ? 2n ** 63n - 1n : -(2n ** 63n));
}

/**
 * @param {Head} head
 * @param {Event[]} events
 * @param {number} offsetMs turns the monotonic clock into the cluster's time
 */
export function encodeRows(head, events, offsetMs) {
  /** @type {Map<string, number>} */
  const regions = new Map();
  for (const { region } of events) {
    if (!regions.has(region)) regions.set(region, regions.size);
  }
  const out = startBatch(ROWS_FORM, head, 1024 + 24 * events.length).unsigned(regions.size);
  for (const region of regions.keys()) out.text(region);
  out.unsigned(events.length);
  let previousMs = 0;
  for (const event of events) {
    const timeMs = event.timeMs ?? event.recordedMs + offsetMs;
    out.text(event.merchant).unsigned(regions.get(event.region) ?? 0).signed(timeMs, previousMs).unsigned(event.latencyUs);
    previousMs = timeMs;
  }
  if (events.some((event) => event.failed)) {
    out.unsigned(events.length);
    for (const event of events) out.unsigned(event.failed ? FAILED : 0);
  }
  return out.frame();
}

/**
 * The same batch with another head, and no backlog.
 * @param {Head} head
 * @param {Buffer} frame
 */
export function withHead(head, frame) {
  const reader = new Reader(frame.subarray(4));
  const [form] = [reader.unsigned(), reader.sized(), reader.sized()];
  reader.list(() => reader.unsigned(), form === CODED_FORM ? 5 : 4);
  const out = startBatch(form, head, frame.length + 16);
  return (form === CODED_FORM ? out.unsigned(0) : out).raw(reader.rest().toString("latin1"), "latin1").frame();
}

/** Turns a connection's bytes into replies. */
export class ReplyReader {
  #received = Buffer.alloc(0);

  /**
   * @param {Buffer} data
   * @returns {Generator<Greeting | Answer>}
   */
  *read(data) {
    this.#received = Buffer.concat([this.#received, data]);
    while (this.#received.length >= 4) {
      const length = this.#received.readUInt32BE();
      if (length > MAX_REPLY_BYTES) throw new Error("it does not answer in Magpie's binary protocol");
      if (this.#received.length < 4 + length) return;
      const payload = this.#received.subarray(4, 4 + length);
      this.#received = this.#received.subarray(4 + length);
      yield readReply(new Reader(payload));
    }
  }
}

/**
 * @param {Reader} reader
 * @returns {Greeting | Answer}
 */
function readReply(reader) {
  const kind = reader.unsigned();
  if (kind === 0) {
    const [windowMs, , timeMs, cluster] = [reader.unsigned(), reader.unsigned(), reader.signed(), reader.text()];
    const [nodes, generation] = [reader.list(() => reader.text()), reader.unsigned()];
    return { windowMs, timeMs, cluster, nodes, generation, takesCoded: reader.optionalUnsigned() >= CODED_FORM };
  }
  const [sequence] = [reader.signed(), reader.unsigned()];
  if (kind === 1) {
    const saved = { sequence, status: 200, field: "", detail: "", withdrawn: [], ...readReceipt(reader), betterNode: reader.optionalText() };
    const [timeMs, intervalMs] = [reader.optionalUnsigned(), reader.optionalUnsigned()];
    const pieces = reader.list(() => readPiece(reader), reader.optionalUnsigned());
    return { ...saved, timeMs, intervalMs, pieces, quietMs: reader.optionalUnsigned() };
  }
  if (kind !== 2) throw new Error("it sent an unknown kind of reply");
  const refusal = { sequence, status: reader.unsigned(), field: reader.text(), detail: reader.text(), betterNode: reader.optionalText() };
  if (!reader.hasMore()) return { ...refusal, withdrawn: [], saved: 0, redated: 0 };
  const answer = { ...refusal, withdrawn: reader.list(() => reader.unsigned()), ...readReceipt(reader) };
  return reader.hasMore() ? { ...answer, barredRegions: new Set(reader.list(() => reader.text())) } : answer;
}

/** @param {Reader} reader */
function readReceipt(reader) {
  return { saved: reader.unsigned(), redated: reader.list(() => [reader.unsigned(), reader.signed()]).length };
}
