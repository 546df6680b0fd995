// One batch on disk. The file's name says whether, and as which batch, it may have been sent.
// It holds JSON inside gzip, which has a checksum. The calls of zlib that do not block would queue behind the application's.
import { randomBytes } from "node:crypto";
import { gunzipSync, gzipSync } from "node:zlib";
import { datesOf } from "./clock.js";

/** @import { Event } from "./wire.js" */
/** @typedef {{session: string, sequence: number, stampMs: number, form: number}} BatchName what the cluster knows a batch by, and how its events are encoded */
/** @typedef {{id: string, events: number, size: number, sentAs: BatchName | undefined, leftIn?: string | undefined}} SpoolFile `leftIn` is another process's folder, while it is still there */
/** @typedef {{events: Event[], offsetMs: number, frame?: Buffer | undefined, undated?: boolean[] | undefined}} Content `undated` marks the events whose dates a greeting may yet correct */

/** In place of a form: the file holds the frame that was sent. */
export const STORED_FRAME = 0;

const VERSION = 1;
const BLOCK_BYTES = 4096;
const FILE_NAME = /^(\d{13}-[0-9a-f]{16}-(\d+)-(\d+))\.(?:new|([0-9a-f]{16})\.(\d+)\.(-?\d+)\.([036])\.sent)$/;

/** Its bytes are not those that were written. */
export class DamagedFile extends Error {}

export const randomToken = () => randomBytes(8).toString("hex");

/**
 * @param {Buffer} data
 * @param {number} events
 * @param {BatchName | undefined} sentAs
 * @returns {SpoolFile}
 */
export function fileFor(data, events, sentAs) {
  const writtenMs = String(Math.max(0, Math.floor(Date.now()))).padStart(13, "0");
  return { id: `${writtenMs}-${randomToken()}-${events}-${data.length}`, events, size: data.length, sentAs };
}

/**
 * @param {string} name
 * @returns {SpoolFile | undefined}
 */
export function parseName(name) {
  const [, id, events, size, session, sequence, stampMs, form] = FILE_NAME.exec(name) ?? [];
  const sentAs = session ? { session, sequence: Number(sequence), stampMs: Number(stampMs), form: Number(form) } : undefined;
  return id ? { id, events: Number(events), size: Number(size), sentAs } : undefined;
}

/** @param {SpoolFile} file */
export function nameOf({ id, sentAs }) {
  return sentAs ? [id, sentAs.session, sentAs.sequence, sentAs.stampMs, sentAs.form, "sent"].join(".") : `${id}.new`;
}

/** @param {SpoolFile} file */
export function diskBytes(file) {
  return Math.ceil(file.size / BLOCK_BYTES) * BLOCK_BYTES;
}

/** @param {Content} content */
export function encodeContent({ events, offsetMs, frame, undated }) {
  const times = datesOf(events, offsetMs);
  /** @type {unknown[][]} */
  const columns = [
    times,
    events.map((event) => event.merchant),
    events.map((event) => event.region),
    events.map((event) => event.latencyUs),
    events.map((event) => Number(event.failed)),
    events.map((event) => event.details?.tuple ?? null),
    events.map((event) => event.details?.amount ?? 0),
    events.map((event) => event.details?.unit ?? null),
  ];
  // Both of the host's clocks, as differences that take next to no room.
  for (const clock of undated ? /** @type {const} */ (["recordedMs", "systemMs"]) : []) {
    columns.push(events.map((event, at) => (undated?.[at] ? event[clock] - (times[at] ?? 0) : null)));
  }
  return gzipSync(JSON.stringify([VERSION, frame?.toString("base64") ?? "", ...columns]), { level: 3 });
}

/**
 * @param {Buffer} data
 * @param {SpoolFile} file
 * @returns {Content}
 */
export function decodeContent(data, file) {
  try {
    const [version, frame, times, merchants, regions, latencies, failed, tuples, amounts, units, recorded, system] = JSON.parse(gunzipSync(data).toString());
    if (version !== VERSION || times.length !== file.events) throw new Error("it does not hold what its name says");
    const events = Array.from({ length: file.events }, (_, at) => ({
      recordedMs: times[at] + (recorded?.[at] ?? 0),
      systemMs: times[at] + (system?.[at] ?? 0),
      timeMs: times[at],
      merchant: merchants[at],
      region: regions[at],
      latencyUs: latencies[at],
      failed: failed[at] === 1,
      details: tuples[at] === null ? undefined : { tuple: tuples[at], amount: amounts[at], unit: units[at] ?? undefined },
    }));
    return { events, offsetMs: 0, frame: Buffer.from(frame, "base64"), undated: recorded?.map(Number.isFinite) };
  } catch (cause) {
    throw new DamagedFile(`${nameOf(file)} is damaged: ${cause}`, { cause });
  }
}
