// Copies to disk what has waited too long for a receipt. Memory keeps it too, so a short outage goes as it would without a spool.
// The sender calls it and never waits for the disk. The methods that end in `Job` run in the keeper's order.
import { Backlog } from "./backlog.js";
import { nowMs } from "./clock.js";
import { FileGone, Folder } from "./folder.js";
import { Keeper } from "./keeper.js";
import { hasCopy, newCopy } from "./outbox.js";
import { STORED_FRAME } from "./spool-file.js";

/** @import { ClusterPin } from "./nodes.js" */
/** @import { Batch, Copy, Outbox, SentBatch } from "./outbox.js" */
/** @import { Settings } from "./settings.js" */
/** @import { BatchName, Content } from "./spool-file.js" */

/** @typedef {{sequence: number, batch: SentBatch, untilMs: number, isDone: boolean}} Naming a batch that waits until its file has its name */

const WRITE_AFTER_MS = 2_000;
const RETRY_MS = 2_000;
const TICK_MS = 200;
const NAMING_TIMEOUT_MS = 1_000;
// While a live batch has waited for so long, the backlog waits too.
const SLOW_MS = 1_000;
// Each is a file, so a slow sender would gather one every two seconds.
const MOST_READY = 256;
// Of a close's timeout, so much is kept for the disk.
const LAST_WRITE_MS = 500;

export class Spool {
  #session;
  #outbox;
  #wake;
  #maxPending;
  #folder;
  #backlog;
  #keeper;
  /** @type {Naming | undefined} */
  #naming;
  #isWriting = false;
  #retryAtMs = 0;
  #writeAllAtMs = Infinity;

  /**
   * @param {string} path
   * @param {Settings} settings
   * @param {ClusterPin} pin
   * @param {string} session
   * @param {Outbox} outbox
   * @param {() => void} wake
   */
  constructor(path, settings, pin, session, outbox, wake) {
    this.#session = session;
    this.#outbox = outbox;
    this.#wake = wake;
    this.#maxPending = settings.maxPending;
    this.#folder = new Folder(path, settings.source, settings.spoolBytes);
    this.#backlog = new Backlog(settings, pin, this.#folder, outbox);
    this.#keeper = new Keeper(this.#folder, settings.warn, (file) => {
      outbox.adopt(file.events);
      this.#backlog.add(file);
    });
  }

  /** @param {number} timeoutMs */
  closeWithin(timeoutMs) {
    this.#writeAllAtMs = Math.min(this.#writeAllAtMs, nowMs() + Math.min(WRITE_AFTER_MS, timeoutMs - LAST_WRITE_MS));
    this.#retryAtMs = Math.min(this.#retryAtMs, this.#writeAllAtMs);
  }

  stayOpen() {
    this.#writeAllAtMs = Infinity;
  }

  /** Whether a close has waited long enough for receipts. */
  isOverdue() {
    return nowMs() >= this.#writeAllAtMs;
  }

  stop() {
    this.#backlog.stop();
    return this.#keeper.stop();
  }

  stopAtExit() {
    this.#backlog.stop();
    this.#keeper.stopAtExit();
  }

  /**
   * Does what is due, and returns when to call again.
   * @param {() => void} cutBuffer
   * @param {string | undefined} node
   * @param {boolean} isInTrouble
   */
  advance(cutBuffer, node, isInTrouble) {
    const [outbox, now] = [this.#outbox, nowMs()];
    this.evictWhile((copy) => copy.file !== undefined && (2 * outbox.inMemory() > this.#maxPending || outbox.ready.length > MOST_READY));
    const isSlow = [...outbox.sent.values()].some((batch) => batch.events.length > 0 && batch.inFlight && now - batch.sentAtMs > SLOW_MS);
    this.#backlog.liveNode = node;
    this.#backlog.mustWait = isInTrouble || isSlow || outbox.batches().some(hasCopy);
    // A process that is ending may be killed next.
    const dueMs = this.#writeDueMs(this.#unwritten(), isInTrouble && this.#writeAllAtMs < Infinity);
    if (now < dueMs) return Math.min(dueMs, now + TICK_MS);
    // While the disk fails, the buffer stays uncut, as it would without a spool.
    if (!this.#unwritten().some((batch) => batch.copy)) cutBuffer();
    this.#write(this.#unwritten());
    return now + TICK_MS;
  }

  #unwritten() {
    return this.#outbox.batches().filter((batch) => batch.events.length > 0 && !hasCopy(batch) && !this.holds(batch));
  }

  /**
   * @param {Batch[]} unwritten
   * @param {boolean} isUrgent
   */
  #writeDueMs(unwritten, isUrgent) {
    const { buffer, batchEvents } = this.#outbox;
    const events = unwritten.reduce((sum, batch) => sum + batch.events.length, buffer.length);
    if (this.#isWriting || events === 0) return Infinity;
    const oldestMs = unwritten.reduce((least, batch) => Math.min(least, batch.events[0]?.recordedMs ?? least), buffer[0]?.recordedMs ?? Infinity);
    const isCrowded = 2 * this.#outbox.inMemory() >= this.#maxPending && events >= Math.min(batchEvents, this.#maxPending >> 2);
    return Math.max(this.#retryAtMs, isUrgent || isCrowded ? 0 : Math.min(this.#writeAllAtMs, oldestMs + WRITE_AFTER_MS));
  }

  /** @param {Batch[]} batches */
  #write(batches) {
    /** @type {Map<Batch, {sentAs: BatchName, frame: Buffer}>} */
    const numbered = new Map();
    for (const [sequence, batch] of this.#outbox.sent) {
      numbered.set(batch, { sentAs: { session: this.#session, sequence, stampMs: batch.stampMs, form: STORED_FRAME }, frame: batch.frame });
    }
    const writes = batches.map((batch) => {
      const { sentAs, frame } = numbered.get(batch) ?? {};
      return { copy: (batch.copy = newCopy()), content: { events: batch.events, offsetMs: batch.offsetMs, frame }, sentAs };
    });
    this.#isWriting = true;
    void this.#keeper.submit(() => this.#writeJob(writes));
  }

  /** @param {{copy: Copy, content: Content, sentAs: BatchName | undefined}[]} writes */
  async #writeJob(writes) {
    try {
      for (const { copy, content, sentAs } of writes) copy.file = await this.#folder.write(content, sentAs);
      await this.#folder.sync();
    } catch (failure) {
      this.#retryAtMs = nowMs() + RETRY_MS;
      throw failure;
    } finally {
      for (const { copy } of writes) copy.hasFailed = !copy.file;
      this.#isWriting = false;
      this.#wake();
    }
  }

  /**
   * Holds a numbered batch until its file says so. Then no later process can send its events under another name.
   * @param {SentBatch} batch
   * @param {number} sequence
   * @param {number} form
   */
  name(batch, sequence, form) {
    const naming = (this.#naming = { sequence, batch, untilMs: nowMs() + NAMING_TIMEOUT_MS, isDone: false });
    const copy = /** @type {Copy} */ (batch.copy);
    void this.#keeper.submit(() => this.#nameJob(naming, copy, { session: this.#session, sequence, stampMs: batch.stampMs, form }));
  }

  /**
   * @param {Naming} naming
   * @param {Copy} copy
   * @param {BatchName} sentAs
   */
  async #nameJob(naming, copy, sentAs) {
    try {
      if (copy.file) {
        copy.file = await this.#folder.rename(copy.file, sentAs);
        await this.#folder.sync();
      }
      naming.isDone = !copy.isTaken && naming === this.#naming;
    } catch (failure) {
      if (!(failure instanceof FileGone)) throw failure;
      [copy.file, copy.isTaken] = [undefined, true];
    } finally {
      naming.untilMs = 0;
      this.#wake();
      // It was never sent, and its number will be called settled.
      if (!naming.isDone && copy.file?.sentAs) copy.file = await this.#folder.rename(copy.file, undefined).catch(() => copy.file);
    }
  }

  /** @param {Batch} batch */
  holds(batch) {
    return this.#naming?.batch === batch;
  }

  isNaming() {
    return this.#naming !== undefined;
  }

  /** Lets the held batch go once its name is durable. If the disk fails or is slow, evicts it, and returns its number. */
  endNaming() {
    const naming = this.#naming;
    if (!naming || (!naming.isDone && nowMs() < naming.untilMs)) return undefined;
    this.#naming = undefined;
    if (naming.isDone) return undefined;
    this.#outbox.unnumber(naming.sequence, naming.batch);
    this.#evictFirst();
    this.evictWhile(() => true);
    return naming.sequence;
  }

  /**
   * Takes a batch that has its final answer.
   * @param {SentBatch} batch
   */
  settled({ copy, parts = [] }) {
    const copies = parts.flatMap((part) => (part.copy ? [{ copy: part.copy, content: { events: part.events, offsetMs: part.offsetMs } }] : []));
    if (copy) void this.#keeper.submit(() => this.#replaceJob(copy, copies));
  }

  /**
   * @param {Copy} whole
   * @param {{copy: Copy, content: Content}[]} parts
   */
  async #replaceJob(whole, parts) {
    try {
      const files = whole.file ? await this.#folder.replace(whole.file, parts.map((part) => part.content)) : [];
      parts.forEach(({ copy }, index) => ([copy.file, copy.hasFailed] = [files[index], !files[index]]));
    } catch (failure) {
      for (const { copy } of parts) copy.isTaken = true;
      throw failure;
    } finally {
      this.#wake();
    }
  }

  /**
   * Leaves the oldest unnumbered batches to the backlog.
   * @param {(copy: Copy) => boolean} condition
   */
  evictWhile(condition) {
    for (let first; (first = this.#outbox.ready[0])?.copy && hasCopy(first) && condition(first.copy); ) this.#evictFirst();
  }

  #evictFirst() {
    const batch = this.#outbox.evict();
    void this.#keeper.submit(async () => {
      this.#outbox.handOver(batch);
      if (batch.copy?.file) this.#backlog.add(batch.copy.file);
      this.#wake();
    });
  }
}
