// Holds each event until its fate is known, and counts the fates.
import { nowMs } from "./clock.js";
import { WITHDRAWN_LIST } from "./wire.js";

/** @import { Dating } from "./clock.js" */
/** @import { Stats } from "./index.js" */
/** @import { Settings } from "./settings.js" */
/** @import { SpoolFile } from "./spool-file.js" */
/** @import { Answer, Event } from "./wire.js" */

/**
 * A batch's place in the spool. With none of the first three set, it is still being written.
 * @typedef {object} Copy
 * @property {SpoolFile | undefined} file
 * @property {boolean} hasFailed there is certainly no file
 * @property {boolean} isTaken there may be one, which is not this process's
 * @property {boolean} isDraft no file has its name yet, so the sender may still do without one
 * @property {number} madeAtMs
 */
/**
 * @typedef {object} Batch
 * @property {Event[]} events
 * @property {number} offsetMs
 * @property {number} position how many events were recorded before the first that it may hold
 * @property {number} [partOf] the number under which its events were first sent, and refused
 * @property {number} [droppedBefore] how many events were dropped just before its first
 * @property {Copy | undefined} [copy]
 * @property {boolean[] | undefined} [undated] as in its content
 * @property {Dating | undefined} [dating]
 */
/** @typedef {Batch & {frame: Buffer, listId: string, stampMs: number, attempts: number, sentAtMs: number, inFlight: boolean, parts?: Batch[]}} SentBatch */

// With so few, no names can take a batch over the limits on bytes and regions.
const BATCH_EVENTS = 4000;
// Long labels make batches smaller. Beside its labels and its unit, an event takes at most the second.
const BATCH_BYTES = 2_000_000;
const EVENT_BYTES = 290;
// Events that were spooled longer ago belong to windows that have closed.
const RECENT_MS = 10_000;

/** @type {(isDraft: boolean) => Copy} */
export const newCopy = (isDraft) => ({ file: undefined, hasFailed: false, isTaken: false, isDraft, madeAtMs: nowMs() });

/** @type {(batch: Batch) => boolean} whether a file may hold its events */
export const hasCopy = ({ copy }) => copy !== undefined && !copy.hasFailed;

/**
 * Gives up its copy, unless the file may have its name.
 * @param {Batch} batch
 */
export function doWithoutDraft({ copy }) {
  if (copy?.isDraft) copy.hasFailed = true;
}

/** @param {Copy} copy */
export const isRecent = (copy) => nowMs() - copy.madeAtMs < RECENT_MS;

/** @param {Batch[]} batches */
const eventsIn = (batches) => batches.reduce((sum, batch) => sum + batch.events.length, 0);

/** Events go from `buffer` to `ready` to `sent`. A spool may evict them from `ready`. */
export class Outbox {
  /** @type {Event[]} */
  buffer = [];
  /** @type {Batch[]} */
  ready = [];
  /** @type {Map<number, SentBatch>} */
  sent = new Map();
  closed = false;
  abandoned = false;
  accepted = 0;
  #seen = 0;
  /** @type {Map<number, number>} how many events were dropped at each place that no batch has passed. A place is the number accepted before */
  #drops = new Map();
  /** @type {Set<Batch>} those that have been evicted, until the keeper has handed them to the backlog */
  #evicting = new Set();
  /** @type {{copy: Copy, events: number}[]} those that were evicted since the last batch was numbered */
  #evicted = [];
  /** @type {Map<number, number>} by their batches' positions, how many of this process's own events are in the backlog */
  #inBacklog = new Map();
  #settings;
  /** Here `pending` is all that is in memory, and `spooled` only what is not. */
  #counts = { saved: 0, pending: 0, dropped: 0, invalid: 0, refused: 0, unknown: 0, redated: 0, ignored: 0, spooled: 0 };

  /** @param {Settings} settings */
  constructor(settings) {
    this.#settings = settings;
    this.batchEvents = Math.min(BATCH_EVENTS, Math.ceil(settings.maxPending / 2));
  }

  /** @param {Event} event */
  add(event) {
    if (this.closed || (this.#counts.pending >= this.#settings.maxPending && !this.#canMakeRoom())) {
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

  /** The sender is about to evict the first ready batches that are on disk. */
  #canMakeRoom() {
    const unwritten = this.ready.findIndex((batch) => !batch.copy?.file);
    return this.#counts.pending - eventsIn(this.ready.slice(0, unwritten < 0 ? undefined : unwritten)) < this.#settings.maxPending;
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
    if (fields > 0) this.#settings.warn("sends events without a label or an amount", reason);
  }

  /**
   * For a batch that went in rows, which have no place for labels and amounts.
   * @param {Batch} batch
   */
  stripDetails({ events }) {
    this.ignore(detailCount(events), "the cluster's upgrade is not finalized");
    for (const event of events) event.details = undefined;
  }

  inMemory() {
    return this.#counts.pending;
  }

  holdsEvents() {
    return this.#counts.pending > 0 || this.#evicting.size > 0;
  }

  hasBacklogOfItsOwn() {
    return this.#evicting.size > 0 || this.#inBacklog.size > 0;
  }

  /** @returns {Batch[]} */
  batches() {
    return [...this.sent.values(), ...this.ready];
  }

  /** Whether a batch was evicted since the last one was numbered. */
  isAtEviction() {
    return this.#evicted.length > 0;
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
    const evicted = this.#evicted.reduce((sum, { copy, events }) => sum + (isRecent(copy) ? events : 0), 0);
    return [...this.#drops.values()].reduce((sum, count) => sum + count, inReady - first.events.length + this.buffer.length + evicted);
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
    /** @type {Batch} */
    const batch = { position, events, offsetMs, droppedBefore };
    this.ready.push(batch);
    return batch;
  }

  /**
   * Moves the first ready batch to `sent`.
   * @param {number} sequence
   * @param {SentBatch} batch
   */
  number(sequence, batch) {
    this.ready.shift();
    this.sent.set(sequence, batch);
    this.#evicted = [];
  }

  /**
   * For a batch that was never sent. Its drops have had their gap.
   * @param {number} sequence
   * @param {SentBatch} batch
   */
  unnumber(sequence, batch) {
    this.sent.delete(sequence);
    this.ready.unshift({ ...batch, droppedBefore: 0 });
  }

  /** Lets go of the first ready batch, which has a copy. */
  evict() {
    const batch = /** @type {Batch & {copy: Copy}} */ (this.ready.shift());
    const { copy, events, droppedBefore = 0 } = batch;
    this.#evicting.add(batch);
    this.#counts.pending -= events.length;
    this.#evicted = [...this.#evicted.filter((earlier) => isRecent(earlier.copy)), { copy, events: events.length }];
    const [next] = this.ready;
    const position = this.accepted - this.buffer.length;
    if (next) next.droppedBefore = (next.droppedBefore ?? 0) + droppedBefore;
    else if (droppedBefore > 0) this.#drops.set(position, (this.#drops.get(position) ?? 0) + droppedBefore);
    return batch;
  }

  /**
   * Counts an evicted batch, once no job is left for its copy. Memory takes it back if it has come to have no file.
   * @param {Batch} batch
   */
  handOver(batch) {
    const { events, offsetMs, position, undated, dating } = batch;
    if (!this.#evicting.delete(batch)) return;
    this.#countSpooled(position, events.length);
    if (!hasCopy(batch)) this.unspool(position, { events, offsetMs, position, undated, dating });
    else if (!batch.copy?.file) this.settleSpooled(position, events.length, "unknown", "another process may have their file");
  }

  /**
   * For events of the backlog that no file has.
   * @param {number | undefined} position
   * @param {Batch} batch
   */
  unspool(position, batch) {
    if (this.abandoned) return;
    this.#countSpooled(position, -batch.events.length);
    this.#counts.pending += batch.events.length;
    this.ready.push(batch);
  }

  /** @param {number} events */
  adopt(events) {
    this.#countSpooled(undefined, events);
  }

  /**
   * @param {number | undefined} position
   * @param {Answer} answer
   */
  saveSpooled(position, { saved, redated }) {
    if (this.abandoned) return;
    this.#countSpooled(position, -saved);
    this.#counts.saved += saved;
    this.#counts.redated += redated;
  }

  /**
   * @param {number | undefined} position
   * @param {number} lost
   * @param {"dropped" | "refused" | "unknown"} fate
   * @param {string} reason
   */
  settleSpooled(position, lost, fate, reason) {
    if (this.abandoned || lost === 0) return;
    this.#countSpooled(position, -lost);
    this.#counts[fate] += lost;
    this.#settings.warn(`counts events as ${fate}`, `${lost} of them, since ${reason}`);
  }

  /**
   * @param {number | undefined} position that of their batch, if this process has recorded them
   * @param {number} events
   */
  #countSpooled(position, events) {
    if (this.abandoned) return;
    this.#counts.spooled += events;
    if (position === undefined) return;
    this.#inBacklog.set(position, (this.#inBacklog.get(position) ?? 0) + events);
    if (this.#inBacklog.get(position) === 0) this.#inBacklog.delete(position);
  }

  /**
   * Takes a final answer. Returns whether it leaves the fate of some events unknown.
   * @param {SentBatch} batch
   * @param {Answer} answer
   */
  settle(batch, answer) {
    const [parts, fate] = remainder(batch, answer);
    doWithoutDraft(batch);
    const lost = batch.events.length - answer.saved - parts.flat().length;
    const { offsetMs, position, partOf = answer.sequence } = batch;
    batch.parts = parts.map((events) => ({ events, offsetMs, position, partOf, copy: hasCopy(batch) ? newCopy(false) : undefined }));
    this.ready.push(...batch.parts);
    this.sent.delete(answer.sequence);
    this.#counts.saved += answer.saved;
    this.#counts.redated += answer.redated;
    this.#counts[fate] += lost;
    this.#counts.pending -= answer.saved + lost;
    if (lost > 0) this.#settings.warn(`counts events as ${fate}`, `${lost} of them, since ${answer.detail}`);
    return lost > 0 && fate === "unknown";
  }

  /** How many events were accepted before the first that has no fate, or with `orSpooled` no file either. */
  settled(orSpooled = false) {
    const open = [...this.batches(), ...this.#evicting].filter((batch) => batch.events.length > 0 && !(orSpooled && batch.copy?.file));
    const positions = [...open.map((batch) => batch.position), ...(orSpooled ? [] : this.#inBacklog.keys())];
    return positions.reduce((least, position) => Math.min(least, position), this.accepted - this.buffer.length);
  }

  /** Gives up on what is pending. */
  abandon() {
    const { pending, spooled } = this.stats();
    const inDoubt = eventsIn([...this.sent.values(), ...[...this.ready, ...this.#evicting].filter(hasCopy)].filter((batch) => !batch.copy?.file));
    this.#counts.unknown += inDoubt;
    this.#counts.dropped += pending - inDoubt;
    [this.#counts.pending, this.#counts.spooled] = [0, spooled];
    [this.buffer, this.ready, this.sent, this.#evicting, this.closed, this.abandoned] = [[], [], new Map(), new Set(), true, true];
    this.#inBacklog.clear();
    if (pending > 0) this.#settings.warn("has closed", `${pending} events have no receipt`);
  }

  /** @returns {Stats} */
  stats() {
    const counts = this.#counts;
    const onDisk = eventsIn([...this.batches(), ...this.#evicting].filter((batch) => batch.copy?.file));
    const pending = counts.pending + eventsIn([...this.#evicting]) - onDisk;
    return { ...counts, pending, spooled: counts.spooled + onDisk, lost: counts.dropped + counts.invalid + counts.refused + counts.unknown };
  }
}

/**
 * How many labels and amounts they have.
 * @param {Event[]} events
 */
export function detailCount(events) {
  return events.reduce((sum, { details }) => sum + (details ? details.tuple.charCodeAt(0) + (details.unit === undefined ? 0 : 1) : 0), 0);
}

/**
 * The unsaved events that are to go again under new numbers, and the fate of the other unsaved ones.
 * @param {{events: Event[], attempts: number}} batch
 * @param {Answer} answer
 * @returns {[Event[][], "refused" | "unknown"]}
 */
export function remainder({ events, attempts }, answer) {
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
