// Sends the spooled batches that are not in memory: one at a time, paced, and only while live events flow. It keeps no process alive.
import { randomInt } from "node:crypto";
import { setImmediate as nextTurn } from "node:timers/promises";
import { correctDates, nowMs } from "./clock.js";
import { encodeCoded } from "./coded.js";
import { FileGone } from "./folder.js";
import { connect } from "./link.js";
import { Nodes } from "./nodes.js";
import { detailCount, remainder } from "./outbox.js";
import { DamagedFile, randomToken, STORED_FRAME } from "./spool-file.js";
import { CODED_FORM, encodeRows, FROM_SPOOL, NO_SEQUENCE, ROWS_FORM, SPOOL_SESSION, withHead } from "./wire.js";

/** @import { Dating } from "./clock.js" */
/** @import { Folder } from "./folder.js" */
/** @import { Keeper } from "./keeper.js" */
/** @import { Link } from "./link.js" */
/** @import { ClusterPin } from "./nodes.js" */
/** @import { Outbox } from "./outbox.js" */
/** @import { Settings } from "./settings.js" */
/** @import { BatchName, Content, SpoolFile } from "./spool-file.js" */
/** @import { Answer } from "./wire.js" */

/** @typedef {{file: SpoolFile, position?: number | undefined, dating?: Dating | undefined}} Entry it has its batch's position if this process has recorded its events */

const STUCK_MS = 20_000;
const MIN_PAUSE_MS = 20;
const EVENTS_PER_MS = 20;
// A fleet that returns together begins spread over this time.
const MAX_PAUSE_MS = 2_000;
const MAX_QUIET_MS = 1_000;

/**
 * The backlog pauses around a window's end, while the cluster makes its result. Senders resume at different times.
 * @param {number} timeMs
 * @param {number} windowMs
 */
export function quietForMs(timeMs, windowMs) {
  const quietMs = Math.min(MAX_QUIET_MS, Math.floor(windowMs / 10));
  const leftMs = 2 * quietMs - ((timeMs + quietMs) % windowMs);
  return leftMs > 0 ? leftMs + randomInt(quietMs + 1) : 0;
}

export class Backlog {
  mustWait = false;
  /** @type {string | undefined} */
  liveNode;
  // When the last try failed, and when the next is due after the last answer.
  failedAtMs = -Infinity;
  dueAtMs = -Infinity;
  #settings;
  #pin;
  #folder;
  #keeper;
  #outbox;
  #wakeSender;
  #nodes;
  /**
   * Those that may have been sent go first, since the cluster remembers their names only for a time. Then a flush may wait for its own.
   * @type {[Entry[], Entry[], Entry[]]}
   */
  #queues = [[], [], []];
  #isRunning = false;
  #isSending = false;
  #isHurried = false;
  #stopped = false;
  #endSleep = () => {};
  #session = randomToken();
  #sequence = 0;
  /** @type {{link: Link, session: string, takesCoded: boolean} | undefined} */
  #connection;
  /** @type {(() => void) | undefined} */
  #closeSocket;
  /** @type {{sequence?: number, resolve: (answer?: Answer) => void, reject: (failure: unknown) => void} | undefined} without a sequence it is for the greeting */
  #waiter;

  /**
   * @param {Settings} settings
   * @param {ClusterPin} pin
   * @param {Folder} folder
   * @param {Keeper} keeper
   * @param {Outbox} outbox
   * @param {() => void} wakeSender
   */
  constructor(settings, pin, folder, keeper, outbox, wakeSender) {
    this.#settings = settings;
    this.#pin = pin;
    this.#folder = folder;
    this.#keeper = keeper;
    this.#outbox = outbox;
    this.#wakeSender = wakeSender;
    this.#nodes = new Nodes(settings, pin);
  }

  /** @param {Entry[]} entries */
  add(entries) {
    for (const entry of entries) this.#queueOf(entry).push(entry);
    if (!this.#isRunning && this.hasWork()) void this.#run();
  }

  /** @param {Entry} entry */
  #queueOf({ file, position }) {
    return this.#queues[file.sentAs ? 0 : position === undefined ? 2 : 1];
  }

  hasWork() {
    return this.#queues.some((queue) => queue.length > 0) || this.#isSending || this.#keeper.leftovers.needCluster;
  }

  /**
   * A process that is closing cannot wait for a better moment.
   * @param {boolean} isHurried
   */
  hurry(isHurried) {
    this.#isHurried = isHurried;
    if (isHurried) this.#endSleep();
  }

  stop() {
    this.#stopped = true;
    this.#hangUp(new Error("the client has closed"));
  }

  async #run() {
    this.#isRunning = true;
    for (let pauseMs = this.#isHurried ? 0 : randomInt(MAX_PAUSE_MS); (await this.#sleep(pauseMs)) && this.hasWork(); ) {
      const entry = this.#queues.find((queue) => queue.length > 0)?.shift();
      this.#isSending = entry !== undefined;
      pauseMs = await (entry ? this.#deliver(entry) : this.#learnCluster());
      this.#isSending = false;
    }
    this.#hangUp();
    this.#isRunning = false;
  }

  /** @param {number} pauseMs */
  async #sleep(pauseMs) {
    await new Promise((resolve) => {
      this.#endSleep = () => resolve(undefined);
      setTimeout(resolve, pauseMs).unref();
    });
    return !this.#stopped;
  }

  /** Returns how long to pause. */
  #rest() {
    this.#hangUp();
    return randomInt(MAX_PAUSE_MS / 2, MAX_PAUSE_MS);
  }

  /**
   * @param {string} kind
   * @param {unknown} failure
   */
  #fail(kind, failure) {
    this.failedAtMs = nowMs();
    if (!this.#stopped) this.#settings.warn(kind, String(failure instanceof AggregateError ? failure.errors : failure));
    return this.#rest();
  }

  /** A process that records nothing has no other link. */
  async #learnCluster() {
    try {
      if (!this.#pin.cluster) await this.#connectFor(this.#session);
      this.#keeper.lookIn(1);
      return MIN_PAUSE_MS;
    } catch (failure) {
      this.#nodes.failed();
      return this.#fail("finds spooled events, and no node that says whether they are for its cluster", failure);
    }
  }

  /**
   * Returns how long to pause.
   * @param {Entry} entry
   */
  async #deliver(entry) {
    const { file, position } = entry;
    try {
      return await this.#sendUntilAnswered(entry, await this.#keeper.call(() => this.#folder.read(file)));
    } catch (failure) {
      if (failure instanceof DamagedFile) {
        await this.#keeper.submit(() => this.#folder.remove(file));
        this.#outbox.settleSpooled(position, file.events, file.sentAs ? "unknown" : "dropped", failure.message);
      } else if (failure instanceof FileGone) {
        this.#noteGone(entry, file.events, failure);
      } else {
        this.#queues[2].push(entry);
        return this.#fail("cannot use its spool", failure);
      }
      return 0;
    }
  }

  /**
   * @param {Entry} entry
   * @param {number} events
   * @param {FileGone} reason
   */
  #noteGone({ file, position }, events, reason) {
    if (file.leftIn) this.#outbox.adopt(-events);
    else this.#outbox.settleSpooled(position, events, "unknown", reason.message);
    // If it had got a number, a later batch of this session would call it settled.
    [this.#session, this.#sequence] = [randomToken(), 0];
  }

  /**
   * @param {Entry} entry
   * @param {Content} content
   */
  async #sendUntilAnswered(entry, content) {
    const [folder, keeper] = [this.#folder, this.#keeper];
    let { file } = entry;
    let attempts = file.sentAs ? 1 : 0;
    for (let pauseMs = 0; await this.#sleep(pauseMs); ) {
      if (this.mustWait) {
        pauseMs = this.#isHurried ? MIN_PAUSE_MS : this.#rest();
        continue;
      }
      try {
        const { link, takesCoded } = await this.#connectFor(file.sentAs?.session ?? this.#session);
        if ((pauseMs = this.#isHurried ? 0 : quietForMs(nowMs() + link.clock.offsetMs, link.windowMs))) continue;
        const corrected = file.sentAs ? undefined : correctDates(content, entry.dating);
        if (corrected) {
          this.#requeue(entry, [corrected], await keeper.call(() => folder.replace(file, [corrected])));
          return 0;
        }
        if (file.leftIn) file = await keeper.call(() => folder.take(file));
        const sentAs = file.sentAs ?? { session: this.#session, sequence: this.#sequence, stampMs: nowMs() + link.clock.offsetMs, form: takesCoded ? CODED_FORM : ROWS_FORM };
        if (!file.sentAs) {
          file = await keeper.call(() => folder.rename(file, sentAs));
          this.#sequence++;
          if (!takesCoded) this.#outbox.ignore(detailCount(content.events), "the cluster's upgrade is not finalized");
        }
        await keeper.call(() => folder.sync());
        if (link.socket.destroyed) throw new Error("it closed the connection");
        attempts++;
        const sentAtMs = nowMs();
        link.socket.write(this.#frame(sentAs, content));
        const answer = /** @type {Answer} */ (await this.#reply(sentAs.sequence));
        pauseMs = Math.max(MIN_PAUSE_MS, 2 * (nowMs() - sentAtMs), file.events / EVENTS_PER_MS, answer.intervalMs ?? 0);
        await this.#settle({ ...entry, file }, content, attempts, answer);
        this.dueAtMs = nowMs() + pauseMs;
        return pauseMs;
      } catch (failure) {
        if (failure instanceof FileGone) throw failure;
        this.#nodes.failed();
        pauseMs = this.#fail("holds its spooled events and keeps trying", failure);
      }
    }
    return 0;
  }

  /**
   * All batches of a connection belong to one session.
   * @param {string} session
   */
  async #connectFor(session) {
    if (this.#connection?.session !== session || this.#connection.link.clock.isStale()) {
      this.#hangUp();
      const picked = this.#nodes.pick();
      this.#closeSocket = connect(this.liveNode ?? picked, this.#settings.credentials?.(), undefined, {
        stepped: () => {},
        greeted: (greeting, link) => {
          this.#nodes.greeted(greeting);
          if (!this.#connection) this.#waiter?.resolve();
          this.#connection ??= { link, session, takesCoded: greeting.takesCoded };
        },
        answered: (answer) => {
          if ([403, 421, 429, 503].includes(answer.status) || (answer.sequence === NO_SEQUENCE && answer.status !== 200)) throw new Error(answer.detail);
          if (answer.sequence === this.#waiter?.sequence) this.#waiter.resolve(answer);
        },
        broke: (failure) => this.#hangUp(failure),
      });
      await this.#reply(undefined);
    }
    if (!this.#connection) throw new Error("it closed the connection");
    return this.#connection;
  }

  /**
   * @param {number | undefined} sequence
   * @returns {Promise<Answer | undefined>}
   */
  #reply(sequence) {
    /** @type {NodeJS.Timeout} */
    let timer;
    return new Promise((resolve, reject) => {
      this.#waiter = { sequence, resolve, reject };
      // The sockets are read first, so that a stall of this process is not held against the node.
      timer = setTimeout(() => nextTurn().then(() => reject(new Error("it gave no answer"))), STUCK_MS).unref();
    }).finally(() => clearTimeout(timer));
  }

  /** @param {unknown} [reason] */
  #hangUp(reason) {
    this.#closeSocket?.();
    this.#waiter?.reject(reason);
    this.#closeSocket = this.#connection = this.#waiter = undefined;
  }

  /**
   * @param {BatchName} sentAs
   * @param {Content} content
   */
  #frame({ session, sequence, stampMs, form }, { events, frame }) {
    const settledBelow = session === this.#session ? sequence : 0;
    const head = { source: this.#settings.source, session: SPOOL_SESSION + session, sequence, settledBelow, stampMs, watermarkMs: FROM_SPOOL };
    if (form === STORED_FRAME && frame) return withHead(head, frame);
    return form === CODED_FORM ? encodeCoded(head, 0, events, 0, undefined) : encodeRows(head, events, 0);
  }

  /**
   * The next batch calls this one settled, so what is left of it must have new files by then.
   * @param {Entry} entry
   * @param {Content} content
   * @param {number} attempts
   * @param {Answer} answer
   */
  async #settle(entry, { events }, attempts, answer) {
    const [leftOver, fate] = remainder({ events, attempts }, answer);
    const [{ file, position }, parts, count] = [entry, leftOver.map((part) => ({ events: part, offsetMs: 0 })), leftOver.flat().length];
    try {
      this.#requeue(entry, parts, await this.#keeper.call(() => this.#folder.settle(file, parts)));
    } catch (failure) {
      if (!(failure instanceof FileGone)) throw failure;
      this.#noteGone(entry, count, failure);
    }
    this.#outbox.settleSpooled(position, file.events - answer.saved - count, fate, answer.detail);
    this.#outbox.saveSpooled(position, answer);
    if (answer.field === "stamp") this.#hangUp();
  }

  /**
   * @param {Entry} entry
   * @param {Content[]} parts
   * @param {(SpoolFile | undefined)[]} files
   */
  #requeue({ position }, parts, files) {
    for (const [index, { events, offsetMs }] of parts.entries()) {
      const file = files[index];
      if (file) this.#queueOf({ file, position }).unshift({ file, position });
      else this.#outbox.unspool(position, { events, offsetMs, position: position ?? 0 });
    }
    if (files.includes(undefined)) this.#wakeSender();
  }
}
