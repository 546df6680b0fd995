// Holds each event until its fate is known, and counts the fates.
import { WITHDRAWN_LIST } from "./wire.js";

/** @import { Stats } from "./index.js" */
/** @import { Settings } from "./settings.js" */
/** @import { Answer, Event } from "./wire.js" */

/**
 * @typedef {object} Batch
 * @property {Event[]} events
 * @property {number} offsetMs
 * @property {number} position how many events were recorded before the first that it may hold
 * @property {number} [partOf] the number under which its events were first sent, and refused
 * @property {number} [droppedBefore] how many events were dropped just before its first
 */
/** @typedef {Batch & {frame: Buffer, listId: string, attempts: number, sentAtMs: number, inFlight: boolean}} SentBatch */

// With so few, no names can take a batch over the limits on bytes and regions.
const BATCH_EVENTS = 4000;
// Long labels make batches smaller. Beside its labels and its unit, an event takes at most the second.
const BATCH_BYTES = 2_000_000;
const EVENT_BYTES = 290;

/** Events go from `buffer` to `ready` to `sent`. */
export class Outbox {
  /** @type {Event[]} */
  buffer = [];
  /** @type {Batch[]} */
  ready = [];
  /** @type {Map<number, SentBatch>} */
  sent = new Map();
  closed = false;
  accepted = 0;
  #seen = 0;
  /** @type {Map<number, number>} how many events were dropped at each place that no batch has passed. A place is the number accepted before */
  #drops = new Map();
  #settings;
  #counts = { saved: 0, pending: 0, dropped: 0, invalid: 0, refused: 0, unknown: 0, redated: 0, ignored: 0 };

  /** @param {Settings} settings */
  constructor(settings) {
    this.#settings = settings;
    this.batchEvents = Math.min(BATCH_EVENTS, Math.ceil(settings.maxPending / 2));
  }

  /** @param {Event} event */
  add(event) {
    if (this.closed || this.#counts.pending >= this.#settings.maxPending) {
      this.#counts.dropped++;
      if (!this.closed) this.#drops.set(this.accepted, (this.#drops.get(this.accepted) ?? 0) + 1);
      this.#settings.warn("drops events", this.closed ? "it is closed" : "its buffer is full");
      return false;
    }
    if (event.details) {
      const bytes = EVENT_BYTES + event.details.tuple.length + 3 * (event.details.unit?.length ?? 0);
      this.batchEvents = Math.min(this.batchEvents, Math.floor(BATCH_BYTES / bytes));
    }
    this.buffer.push(event);
    this.accepted++;
    this.#counts.pending++;
    return true;
  }

  /** @param {string} fault */
  countInvalid(fault) {
    this.#counts.invalid++;
    this.#settings.warn("drops an event", fault);
  }

  /**
   * @param {number} fields how many labels and amounts are left out
   * @param {string} reason
   */
  ignore(fields, reason) {
    this.#counts.ignored += fields;
    this.#settings.warn("sends events without a label or an amount", reason);
  }

  /**
   * For a batch that went in rows, which have no place for labels and amounts.
   * @param {Batch} batch
   * @param {string} reason
   */
  stripDetails({ events }, reason) {
    let fields = 0;
    for (const event of events) {
      if (event.details) fields += event.details.tuple.charCodeAt(0) + (event.details.unit === undefined ? 0 : 1);
      event.details = undefined;
    }
    if (fields > 0) this.ignore(fields, reason);
  }

  /** Whether events were dropped just after the last batch. */
  isAtDrop() {
    return this.#drops.has(this.accepted - this.buffer.length);
  }

  /**
   * The events that wait behind the first ready batch, and those that were dropped since the batch before it.
   * @param {Batch} first
   */
  backlog(first) {
    const inReady = this.ready.reduce((sum, batch) => sum + batch.events.length + (batch.droppedBefore ?? 0), 0);
    return [...this.#drops.values()].reduce((sum, count) => sum + count, inReady - first.events.length + this.buffer.length);
  }

  /** The events since the last call, which must come before they are cut. */
  takeUnseen() {
    const events = this.buffer.slice(this.buffer.length - (this.accepted - this.#seen));
    this.#seen = this.accepted;
    return events;
  }

  /**
   * A batch ends where events were dropped, so that each loss lies between two batches.
   * @param {number} offsetMs
   */
  cut(offsetMs, mostEvents = this.batchEvents) {
    const position = this.accepted - this.buffer.length;
    const droppedBefore = this.#drops.get(position) ?? 0;
    this.#drops.delete(position);
    const [nextDrop = Infinity] = this.#drops.keys();
    const events = this.buffer.splice(0, Math.min(mostEvents, nextDrop - position));
    const batch = { position, events, offsetMs, droppedBefore };
    this.ready.push(batch);
    return batch;
  }

  /**
   * Takes a final answer. Returns whether it leaves the fate of some events unknown.
   * @param {SentBatch} batch
   * @param {Answer} answer
   */
  settle(batch, answer) {
    const [parts, fate] = remainder(batch, answer);
    const lost = batch.events.length - answer.saved - parts.flat().length;
    const { offsetMs, position, partOf = answer.sequence } = batch;
    this.ready.push(...parts.map((events) => ({ events, offsetMs, position, partOf })));
    this.sent.delete(answer.sequence);
    this.#counts.saved += answer.saved;
    this.#counts.redated += answer.redated;
    this.#counts[fate] += lost;
    this.#counts.pending -= answer.saved + lost;
    if (lost > 0) this.#settings.warn(`counts events as ${fate}`, `${lost} of them, since ${answer.detail}`);
    return lost > 0 && fate === "unknown";
  }

  /** How many events were accepted before the first that is pending. */
  settled() {
    const open = [...this.ready, ...this.sent.values()].filter((batch) => batch.events.length > 0);
    return open.reduce((least, batch) => Math.min(least, batch.position), this.accepted - this.buffer.length);
  }

  /** Gives up on what is pending. */
  abandon() {
    const { pending } = this.#counts;
    const unanswered = [...this.sent.values()].reduce((sum, batch) => sum + batch.events.length, 0);
    this.#counts.unknown += unanswered;
    this.#counts.dropped += pending - unanswered;
    this.#counts.pending = 0;
    [this.buffer, this.ready, this.sent, this.closed] = [[], [], new Map(), true];
    if (pending > 0) this.#settings.warn("has closed", `${pending} events have no receipt`);
  }

  /** @returns {Stats} */
  stats() {
    const counts = this.#counts;
    return { ...counts, lost: counts.dropped + counts.invalid + counts.refused + counts.unknown };
  }
}

/**
 * The unsaved events that are to go again under new numbers, and the fate of the other unsaved ones.
 * @param {SentBatch} batch
 * @param {Answer} answer
 * @returns {[Event[][], "refused" | "unknown"]}
 */
function remainder({ events, attempts }, answer) {
  if (answer.status === 200 || answer.withdrawn.length > 0) {
    const withdrawn = answer.withdrawn.flatMap((index) => events[index] ?? []);
    if (answer.saved + withdrawn.length !== events.length) throw new Error("it sent a receipt that does not fit its batch");
    return [byRegion(withdrawn), "refused"];
  }
  // A node withdraws a batch before it calls it too large, which settles every attempt.
  if (answer.status === 413 && events.length > 1) return [[events.slice(0, events.length >> 1), events.slice(events.length >> 1)], "refused"];
  if (answer.field === WITHDRAWN_LIST) return [[events], "refused"];
  if (answer.field === "withdrawn") return [byRegion(events), "refused"];
  // Any other refusal speaks for one attempt, and an earlier one may have been saved.
  if (answer.status === 409 || (attempts > 1 && answer.field !== "withdrawn_regions")) return [[], "unknown"];
  if (answer.barredRegions?.size) {
    const others = events.filter((event) => !answer.barredRegions?.has(event.region));
    return [others.length > 0 ? [others] : [], "refused"];
  }
  const regions = byRegion(events);
  return [answer.status === 400 && regions.length > 1 ? regions : [], "refused"];
}

/** @param {Event[]} events */
function byRegion(events) {
  /** @type {Map<string, Event[]>} */
  const regions = new Map(events.map((event) => [event.region, []]));
  for (const event of events) regions.get(event.region)?.push(event);
  return [...regions.values()];
}
