// Copies to disk what has waited too long for a receipt. Memory keeps it too, so a short outage goes as it would without a spool.
// The sender calls it and never waits for the disk. The methods that end in `Job` run in the keeper's order.
import { Backlog } from "./backlog.js";
import { correctDates, nowMs } from "./clock.js";
import { Folder, ignoreGone } from "./folder.js";
import { Keeper } from "./keeper.js";
import { doWithoutDraft, hasCopy, newCopy } from "./outbox.js";
import { randomToken, STORED_FRAME } from "./spool-file.js";

/** @import { ClusterPin } from "./nodes.js" */
/** @import { Batch, Copy, Outbox, SentBatch } from "./outbox.js" */
/** @import { Settings } from "./settings.js" */
/** @import { BatchName, Content } from "./spool-file.js" */

/** @typedef {{sequence: number, batch: SentBatch, untilMs: number, isDone: boolean}} Naming a batch that waits until its file has its name */

const WRITE_AFTER_MS = 2_000;
const RETRY_MS = 2_000;
const TICK_MS = 200;
const NAMING_TIMEOUT_MS = 1_000;
// While a live batch has waited for so long, receipts do not flow.
const SLOW_MS = 1_000;
// Each is a file, so a slow sender would gather one every two seconds.
const MOST_READY = 256;
// So few that have a file are sent before a receipt tells whether their windows are still open.
const MOST_SENT_COPIES = 4;
// A group remembers twice as many of a session's numbers.
const MOST_AHEAD = 512;
// A close waits so long for the next receipt. Of its timeout, the second is kept for the disk.
const CLOSING_MS = 2_000;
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
  /** @type {Set<number>} */
  #numbersOnDisk = new Set();
  #isWriting = false;
  #retryAtMs = 0;
  #answeredAtMs = -Infinity;
  #closingSinceMs = Infinity;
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
    this.#folder = new Folder(path, settings, pin);
    this.#keeper = new Keeper(this.#folder, settings.warn, (files) => {
      files.forEach((file) => outbox.adopt(file.events));
      this.#backlog.add(files.map((file) => ({ file })));
    });
    /** @type {Backlog} */
    this.#backlog = new Backlog(settings, pin, this.#folder, this.#keeper, outbox, wake);
  }

  /** @param {number} timeoutMs */
  closeWithin(timeoutMs) {
    this.#closingSinceMs = Math.min(this.#closingSinceMs, nowMs());
    this.#writeAllAtMs = Math.min(this.#writeAllAtMs, nowMs() + Math.min(WRITE_AFTER_MS, timeoutMs - LAST_WRITE_MS));
    this.#retryAtMs = Math.min(this.#retryAtMs, this.#writeAllAtMs);
    this.#backlog.hurry(true);
  }

  stayOpen() {
    this.#closingSinceMs = this.#writeAllAtMs = Infinity;
    this.#backlog.hurry(false);
  }

  /** Whether a close has waited long enough for receipts. */
  isOverdue() {
    return nowMs() >= Math.max(this.#writeAllAtMs, this.#answeredAtMs + CLOSING_MS);
  }

  /** Whether a close stays for the backlog. This process's own files get time while receipts come, and those of others a short turn. */
  awaitsBacklog() {
    const [backlog, sinceMs] = [this.#backlog, this.#closingSinceMs];
    if (backlog.failedAtMs >= sinceMs) return false;
    if (this.#outbox.hasBacklogOfItsOwn()) return nowMs() < Math.max(sinceMs, this.#answeredAtMs, backlog.dueAtMs) + CLOSING_MS;
    return (!this.#keeper.hasLooked || backlog.hasWork()) && nowMs() < sinceMs + CLOSING_MS;
  }

  stop() {
    this.#backlog.stop();
    return this.#keeper.stop();
  }

  /**
   * Does what is due, and returns when to call again.
   * @param {() => void} cutBuffer
   * @param {string | undefined} node
   * @param {boolean} isInTrouble
   */
  advance(cutBuffer, node, isInTrouble) {
    const [outbox, now] = [this.#outbox, nowMs()];
    const isStalled = isInTrouble || [...outbox.sent.values()].some((batch) => batch.events.length > 0 && batch.inFlight && now - batch.sentAtMs > SLOW_MS);
    // While receipts flow, memory is the quickest way to the cluster.
    const crowded = this.#maxPending * (isStalled ? 1 / 2 : 7 / 8);
    this.evictWhile((copy) => copy.file !== undefined && (outbox.inMemory() > crowded || outbox.ready.length > MOST_READY));
    this.#backlog.liveNode = node;
    this.#backlog.mustWait = isStalled || outbox.batches().some(hasCopy);
    // A process that is ending may be killed next.
    const dueMs = this.#writeDueMs(this.#unwritten(), isInTrouble && this.#writeAllAtMs < Infinity, outbox.inMemory() >= crowded);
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
   * @param {boolean} isCrowded
   */
  #writeDueMs(unwritten, isUrgent, isCrowded) {
    const { buffer, batchEvents } = this.#outbox;
    const events = unwritten.reduce((sum, batch) => sum + batch.events.length, buffer.length);
    if (this.#isWriting || events === 0) return Infinity;
    const oldestMs = unwritten.reduce((least, batch) => Math.min(least, batch.events[0]?.recordedMs ?? least), buffer[0]?.recordedMs ?? Infinity);
    const isDue = isUrgent || (isCrowded && events >= Math.min(batchEvents, this.#maxPending >> 2));
    return Math.max(this.#retryAtMs, isDue ? 0 : Math.min(this.#writeAllAtMs, oldestMs + WRITE_AFTER_MS));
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
      return { copy: (batch.copy = newCopy(true)), content: { events: batch.events, offsetMs: batch.offsetMs, undated: batch.undated, frame }, sentAs };
    });
    this.#isWriting = true;
    void this.#keeper.submit(() => this.#writeJob(writes));
  }

  /** @param {{copy: Copy, content: Content, sentAs: BatchName | undefined}[]} writes */
  async #writeJob(writes) {
    try {
      for (const { copy, content, sentAs } of writes) {
        if (!copy.hasFailed) copy.file = await this.#folder.write(content, sentAs, () => ((copy.isDraft = false), !copy.hasFailed));
      }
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

  /** Whether another batch may be numbered. Such a one cannot be evicted. */
  hasRoom() {
    const [[next], sent] = [this.#outbox.ready, [...this.#outbox.sent.values()]];
    if (this.#naming || 4 * sent.reduce((sum, batch) => sum + batch.events.length, 0) > this.#maxPending) return false;
    return !(next && hasCopy(next) && sent.filter(hasCopy).length >= MOST_SENT_COPIES);
  }

  /**
   * For one that is about to be numbered, after which its dates are final.
   * @param {Batch} batch
   */
  correctDates(batch) {
    const [content, whole] = [correctDates(batch, batch.dating), batch.copy];
    Object.assign(batch, content, { undated: undefined, dating: undefined });
    if (!content || !whole || whole.hasFailed) return;
    const copy = (batch.copy = newCopy(false));
    void this.#keeper.submit(() => this.#replaceJob("replace", whole, [{ copy, content }]));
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
      if (copy.file && naming === this.#naming) {
        await this.#folder.rename(copy.file, sentAs).then((file) => ((copy.file = file), this.#folder.sync())).catch((failure) => this.#noteGone(failure, [copy]));
      }
      naming.isDone = !copy.isTaken && naming === this.#naming;
    } finally {
      naming.untilMs = 0;
      this.#wake();
      // It was never sent.
      if (!naming.isDone && copy.file?.sentAs) copy.file = (await this.#folder.makeNew(copy.file).catch(ignoreGone)) ?? copy.file;
    }
  }

  /**
   * Memory still has their events, and sends them unless another process may. Any other failure is thrown.
   * @param {unknown} failure
   * @param {Copy[]} copies
   */
  async #noteGone(failure, copies) {
    ignoreGone(failure);
    const isDeleted = await this.#folder.isUndisturbed();
    for (const copy of copies) [copy.file, copy.hasFailed, copy.isTaken] = [undefined, isDeleted, !isDeleted];
  }

  /** @param {Batch} batch */
  holds(batch) {
    return this.#naming?.batch === batch;
  }

  /** Lets the held batch go once its name is durable. If the disk fails or is slow, returns the number of one that is left to its file. */
  endNaming() {
    const naming = this.#naming;
    if (!naming || (!naming.isDone && nowMs() < naming.untilMs)) return undefined;
    this.#naming = undefined;
    if (naming.isDone) return undefined;
    [naming.batch, ...this.#outbox.ready].forEach(doWithoutDraft);
    if (!hasCopy(naming.batch)) return undefined;
    this.#outbox.unnumber(naming.sequence, naming.batch);
    this.#keepUnsettled(naming.sequence, async () => {}, []);
    this.#evictFirst();
    this.evictWhile(() => true);
    return naming.sequence;
  }

  /**
   * Takes a batch that has its final answer.
   * @param {number} sequence
   * @param {SentBatch} batch
   */
  settled(sequence, { events, copy, parts = [] }) {
    if (events.length > 0) this.#answeredAtMs = nowMs();
    const copies = parts.flatMap((part) => (part.copy ? [{ copy: part.copy, content: { events: part.events, offsetMs: part.offsetMs } }] : []));
    if (copy && !copy.hasFailed) this.#keepUnsettled(sequence, () => this.#replaceJob("settle", copy, copies), copies.map((part) => part.copy));
  }

  /**
   * Until the job has run, and for good if another process has the file.
   * @param {number} sequence
   * @param {() => Promise<void>} job
   * @param {Copy[]} successors
   */
  #keepUnsettled(sequence, job, successors) {
    this.#numbersOnDisk.add(sequence);
    void this.#keeper.submit(async () => {
      await job();
      if (!successors.some((copy) => copy.isTaken)) this.#numbersOnDisk.delete(sequence);
      this.#wake();
    });
  }

  /** The lowest of a finished batch that a file may still have. The cluster must be able to tell the next process its fate. */
  firstNumberOnDisk() {
    return Math.min(...this.#numbersOnDisk);
  }

  /**
   * Whether the disk has kept that number for so long that this session must not go on, or the cluster would forget it.
   * @param {number} sequence
   */
  needsNewSession(sequence) {
    return sequence - this.firstNumberOnDisk() >= MOST_AHEAD;
  }

  /** Its numbers go on from the last one's. */
  beginSession() {
    this.#numbersOnDisk.clear();
    return (this.#session = randomToken());
  }

  /** Whether no retry can come, from this process or the next. */
  mayLeave() {
    return !this.#outbox.holdsEvents() && this.#numbersOnDisk.size === 0;
  }

  /**
   * @param {"settle" | "replace"} how
   * @param {Copy} whole
   * @param {{copy: Copy, content: Content}[]} parts
   */
  async #replaceJob(how, whole, parts) {
    try {
      const files = whole.file ? await this.#folder[how](whole.file, parts.map((part) => part.content)) : [];
      parts.forEach(({ copy }, index) => ([copy.file, copy.hasFailed] = [files[index], !files[index]]));
    } catch (failure) {
      await this.#noteGone(failure, parts.map((part) => part.copy));
    } finally {
      for (const { copy } of parts) copy.isTaken = !copy.file && !copy.hasFailed;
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
      if (batch.copy?.file) this.#backlog.add([{ file: batch.copy.file, position: batch.position, dating: batch.dating }]);
      this.#wake();
    });
  }
}
