// The bytes of the binary protocol, as docs/design/binary-protocol.md specifies them.

export const MAX_NAME_BYTES = 128;
export const LATENCY_LIMIT_US = 2 ** 40;
export const NO_SEQUENCE = -1;
export const NO_WATERMARK = -Infinity;
export const LAST_WATERMARK = Infinity;

const MAX_REPLY_BYTES = 1 << 20;
const ROWS_WITH_WATERMARK = 3;
const FAILED = 2;

/**
 * @typedef {object} Event
 * @property {number} recordedMs by the monotonic clock
 * @property {number} systemMs the same moment by the system's clock
 * @property {number | undefined} timeMs if the caller gave one
 * @property {string} merchant
 * @property {string} region
 * @property {number} latencyUs
 * @property {boolean} failed
 */

/** @typedef {{windowMs: number, timeMs: number, cluster: string, nodes: string[], generation: number}} Greeting */

/**
 * A receipt, which has the status 200, or a refusal. A refusal that lists withdrawn events has a receipt for the others.
 * @typedef {{sequence: number, status: number, field: string, detail: string, betterNode: string,
 *   withdrawn: number[], saved: number, redated: number, timeMs?: number, barredRegions?: Set<string>}} Answer
 */

/** @param {string | undefined} token */
export function opening(token) {
  const start = Buffer.from(token === undefined ? "\x89MGP\x02" : "\x89MGT\x02\0\0\0\0" + token, "latin1");
  if (token !== undefined) start.writeUInt32BE(token.length, 5);
  return start;
}

/**
 * @param {{source: string, session: string, sequence: number, settledBelow: number, stampMs: number, watermarkMs: number}} head
 * @param {Event[]} events
 * @param {number} offsetMs turns the monotonic clock into the cluster's time
 */
export function encodeBatch(head, events, offsetMs) {
  /** @type {Map<string, number>} */
  const regions = new Map();
  for (const { region } of events) {
    if (!regions.has(region)) regions.set(region, regions.size);
  }
  const out = new FrameWriter(1024 + 24 * events.length);
  out.unsigned(ROWS_WITH_WATERMARK).text(head.source).text(head.session).unsigned(head.sequence).unsigned(head.settledBelow);
  out.signed(head.stampMs).watermark(head.watermarkMs).unsigned(regions.size);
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

class FrameWriter {
  #bytes;
  #at = 4;

  /** @param {number} expectedBytes */
  constructor(expectedBytes) {
    this.#bytes = Buffer.allocUnsafe(expectedBytes);
  }

  /** @param {number} value */
  unsigned(value) {
    if (this.#bytes.length - this.#at < 10 + MAX_NAME_BYTES) this.#bytes = Buffer.concat([this.#bytes], 2 * this.#bytes.length);
    for (; value > 0x7f; value = Math.floor(value / 0x80)) this.#bytes[this.#at++] = value | 0x80;
    this.#bytes[this.#at++] = value;
    return this;
  }

  /**
   * Writes a difference, which may be too large for a number to hold exactly.
   * @param {number} value
   */
  signed(value, minus = 0) {
    const step = value - minus;
    return Math.abs(step) < 2 ** 52 ? this.unsigned(step < 0 ? -2 * step - 1 : 2 * step) : this.#large(BigInt(value) - BigInt(minus));
  }

  /** @param {number} timeMs */
  watermark(timeMs) {
    return Number.isFinite(timeMs) ? this.signed(timeMs) : this.#large(timeMs === LAST_WATERMARK ? 2n ** 63n - 1n : -(2n ** 63n));
  }

  /** @param {string} name for which writing its length makes room */
  text(name) {
    this.unsigned(Buffer.byteLength(name));
    this.#at += this.#bytes.write(name, this.#at);
    return this;
  }

  frame() {
    this.#bytes.writeUInt32BE(this.#at - 4);
    return this.#bytes.subarray(0, this.#at);
  }

  /** @param {bigint} value at least 2^52 from zero */
  #large(value) {
    const bits = (value << 1n) ^ (value >> 63n);
    // The lowest 28 bits, with a fifth byte that only makes the fourth say that more follow.
    this.unsigned(Number(BigInt.asUintN(28, bits)) + 2 ** 28);
    this.#at--;
    return this.unsigned(Number(bits >> 28n));
  }
}

/** Turns a connection's bytes into replies. */
export class ReplyReader {
  #received = Buffer.alloc(0);
  #payload = Buffer.alloc(0);
  #at = 0;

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
      this.#payload = this.#received.subarray(4, 4 + length);
      this.#received = this.#received.subarray(4 + length);
      this.#at = 0;
      yield this.#reply();
    }
  }

  /** @returns {Greeting | Answer} */
  #reply() {
    const kind = this.#unsigned();
    if (kind === 0) {
      const [windowMs] = [this.#unsigned(), this.#unsigned()];
      return { windowMs, timeMs: this.#signed(), cluster: this.#text(), nodes: this.#list(() => this.#text()), generation: this.#unsigned() };
    }
    const [sequence] = [this.#signed(), this.#unsigned()];
    if (kind === 1) {
      const saved = { sequence, status: 200, field: "", detail: "", withdrawn: [], ...this.#receipt(), betterNode: this.#optionalText() };
      return { ...saved, timeMs: this.#at === this.#payload.length ? 0 : this.#unsigned() };
    }
    if (kind !== 2) throw new Error("it sent an unknown kind of reply");
    const refusal = { sequence, status: this.#unsigned(), field: this.#text(), detail: this.#text(), betterNode: this.#optionalText() };
    if (this.#at === this.#payload.length) return { ...refusal, withdrawn: [], saved: 0, redated: 0 };
    const answer = { ...refusal, withdrawn: this.#list(() => this.#unsigned()), ...this.#receipt() };
    return this.#at === this.#payload.length ? answer : { ...answer, barredRegions: new Set(this.#list(() => this.#text())) };
  }

  #receipt() {
    return { saved: this.#unsigned(), redated: this.#list(() => [this.#unsigned(), this.#signed()]).length };
  }

  /**
   * @template T
   * @param {() => T} item
   */
  #list(item) {
    return Array.from({ length: this.#unsigned() }, item);
  }

  /** @param {number} count */
  #skip(count) {
    this.#at += count;
    if (this.#at > this.#payload.length) throw new Error("it sent a reply that ends too soon");
    return this.#at - count;
  }

  #unsigned() {
    for (let value = 0, weight = 1; weight < 2 ** 64; weight *= 0x80) {
      const byte = this.#payload.readUInt8(this.#skip(1));
      value += (byte & 0x7f) * weight;
      if (byte < 0x80) return value;
    }
    throw new Error("it sent a number of over 64 bits");
  }

  #signed() {
    const value = this.#unsigned();
    return value % 2 ? -(value + 1) / 2 : value / 2;
  }

  #text() {
    return this.#payload.toString("utf8", this.#skip(this.#unsigned()), this.#at);
  }

  #optionalText() {
    return this.#at < this.#payload.length ? this.#text() : "";
  }
}
