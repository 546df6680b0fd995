// Sends the spooled batches that are not in memory: one at a time, paced, and only while live events flow. It keeps no process alive.
import { randomInt } from "node:crypto";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "./clock.js";
import { encodeCoded } from "./coded.js";
import { FileGone } from "./folder.js";
import { connect } from "./link.js";
import { Nodes } from "./nodes.js";
import { detailCount, remainder } from "./outbox.js";
import { DamagedFile, randomToken, STORED_FRAME } from "./spool-file.js";
import { CODED_FORM, encodeRows, FROM_SPOOL, isCoded, NO_SEQUENCE, ROWS_FORM, SPOOL_SESSION, withHead } from "./wire.js";

/** @import { Folder } from "./folder.js" */
/** @import { Link } from "./link.js" */
/** @import { ClusterPin } from "./nodes.js" */
/** @import { Outbox } from "./outbox.js" */
/** @import { Settings } from "./settings.js" */
/** @import { BatchName, Content, SpoolFile } from "./spool-file.js" */
/** @import { Answer } from "./wire.js" */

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
  #settings;
  #folder;
  #outbox;
  #nodes;
  /** @type {SpoolFile[]} */
  #files = [];
  #running = false;
  #stopped = false;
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
   * @param {Outbox} outbox
   */
  constructor(settings, pin, folder, outbox) {
    this.#settings = settings;
    this.#folder = folder;
    this.#outbox = outbox;
    this.#nodes = new Nodes(settings, pin);
  }

  /**
   * One that may have been sent goes first, since the cluster remembers its name only for a time.
   * @param {SpoolFile} file
   */
  add(file) {
    if (file.sentAs) this.#files.unshift(file);
    else this.#files.push(file);
    if (!this.#running) void this.#run();
  }

  stop() {
    this.#stopped = true;
    this.#hangUp(new Error("the client has closed"));
  }

  async #run() {
    this.#running = true;
    let pauseMs = randomInt(MAX_PAUSE_MS);
    for (let file; (await this.#sleep(pauseMs)) && (file = this.#files.shift()); ) pauseMs = await this.#deliver(file);
    this.#hangUp();
    this.#running = false;
  }

  /** @param {number} pauseMs */
  async #sleep(pauseMs) {
    await sleep(pauseMs, undefined, { ref: false });
    return !this.#stopped;
  }

  #rest() {
    this.#hangUp();
    return randomInt(MAX_PAUSE_MS / 2, MAX_PAUSE_MS);
  }

  /**
   * Returns how long to pause.
   * @param {SpoolFile} file
   */
  async #deliver(file) {
    try {
      return await this.#sendUntilAnswered(file, await this.#folder.read(file));
    } catch (failure) {
      if (failure instanceof DamagedFile) {
        await this.#folder.remove(file);
        this.#outbox.settleSpooled(file.events, file.sentAs ? "unknown" : "dropped", failure.message);
      } else if (failure instanceof FileGone) {
        this.#outbox.settleSpooled(file.events, "unknown", failure.message);
        // If it had got a number, a later batch of that session would call it settled.
        [this.#session, this.#sequence] = [randomToken(), 0];
      } else {
        this.#settings.warn("cannot use its spool", String(failure));
        this.#files.push(file);
        return this.#rest();
      }
      return 0;
    }
  }

  /**
   * @param {SpoolFile} file
   * @param {Content} content
   */
  async #sendUntilAnswered(file, content) {
    let attempts = file.sentAs ? 1 : 0;
    for (let pauseMs = 0; await this.#sleep(pauseMs); pauseMs = this.#rest()) {
      if (this.mustWait) continue;
      try {
        const { link, takesCoded } = await this.#connectFor(file.sentAs?.session ?? this.#session);
        if (!(await this.#sleep(quietForMs(nowMs() + link.clock.offsetMs, link.windowMs)))) break;
        const sentAs = file.sentAs ?? { session: this.#session, sequence: this.#sequence, stampMs: nowMs() + link.clock.offsetMs, form: takesCoded ? CODED_FORM : ROWS_FORM };
        const frame = this.#frame(sentAs, content);
        if (!file.sentAs) {
          file = await this.#folder.rename(file, sentAs);
          this.#sequence++;
          if (!isCoded(frame)) this.#outbox.ignore(detailCount(content.events), takesCoded ? "a time in their batch is absurd" : "the cluster's upgrade is not finalized");
        }
        await this.#folder.sync();
        if (link.socket.destroyed) continue;
        attempts++;
        const sentAtMs = nowMs();
        link.socket.write(frame);
        const answer = /** @type {Answer} */ (await this.#reply(sentAs.sequence));
        const tookMs = nowMs() - sentAtMs;
        await this.#settle(file, content, attempts, answer);
        return Math.max(MIN_PAUSE_MS, 2 * tookMs, file.events / EVENTS_PER_MS, answer.intervalMs ?? 0);
      } catch (failure) {
        if (failure instanceof FileGone) throw failure;
        this.#nodes.failed();
        if (!this.#stopped) this.#settings.warn("holds its spooled events and keeps trying", String(failure instanceof AggregateError ? failure.errors : failure));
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
   * @param {SpoolFile} file
   * @param {Content} content
   * @param {number} attempts
   * @param {Answer} answer
   */
  async #settle(file, { events }, attempts, answer) {
    const [parts, fate] = remainder({ events, attempts }, answer);
    const leftOver = parts.flat().length;
    try {
      const files = await this.#folder.replace(file, parts.map((part) => ({ events: part, offsetMs: 0 })));
      files.forEach((part, index) => (part ? this.#files.unshift(part) : this.#outbox.settleSpooled(parts[index]?.length ?? 0, "dropped", "a part of their batch cannot be written")));
    } catch (failure) {
      this.#outbox.settleSpooled(leftOver, "unknown", String(failure));
    }
    this.#outbox.settleSpooled(file.events - answer.saved - leftOver, fate, answer.detail);
    this.#outbox.saveSpooled(answer);
    if (answer.field === "stamp") this.#hangUp();
  }
}
