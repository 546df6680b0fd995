// The public client, which index.d.ts documents.
import { nowMs } from "./clock.js";
import { leavers, TIMEOUT_MS } from "./exit.js";
import { faultOfAmount, LabelCache } from "./labels.js";
import { ownCopy } from "./names.js";
import { Outbox } from "./outbox.js";
import { Sender } from "./sender.js";
import { checkName, checkNumber, settingsOf } from "./settings.js";
import { LATENCY_LIMIT_US, NO_LABELS } from "./wire.js";

/** @import { Leaver } from "./exit.js" */
/** @import { MagpieClient as Declared, More, Options } from "./index.js" */
/** @import { Details } from "./wire.js" */

export { Labels } from "./labels.js";

const LONGEST_TIMER_MS = 2 ** 31 - 1;
// A close waits so long for the disk, however short its timeout.
const DISK_MS = 1_000;
// The backlog does not tell of its progress.
const POLL_MS = 20;
const MORE = new Set(["labels", "amount", "unit", "timeMs"]);

/** @param {number | null} timeoutMs a signal's listener is passed the signal's name, and a callback null */
const orDefault = (timeoutMs) => (timeoutMs === null || isNaN(timeoutMs) ? TIMEOUT_MS : Math.min(timeoutMs, LONGEST_TIMER_MS));

/** @implements {Declared} */
export class MagpieClient {
  #outbox;
  #sender;
  #labels;
  #hasLabels;
  /** @type {Set<() => void>} */
  #waiters = new Set();
  /** How many events were settled when a wait before the exit last ran out. */
  #stuckAt = -1;
  /** @type {Leaver} */
  #leaver = {
    accepted: () => this.#outbox.accepted,
    settled: () => this.#outbox.settled(true),
    leave: (timeoutMs) => this.#leave(timeoutMs),
    stay: () => this.#sender.stay(),
    stop: () => this.#stop(),
  };

  /** @param {Options} options */
  constructor(options) {
    const settings = settingsOf(options);
    this.#labels = new LabelCache(settings.labels);
    this.#hasLabels = this.#labels.common.tuple !== NO_LABELS || this.#labels.common.faults.length > 0;
    this.#outbox = new Outbox(settings);
    this.#sender = new Sender(settings, this.#outbox, () => this.#checkWaiters());
    leavers.add(this.#leaver);
  }

  /** @type {Declared["record"]} */
  record(merchant, region, latencyUs, failed = false, fifth = undefined) {
    const outbox = this.#outbox;
    let event;
    try {
      const isMore = typeof failed === "object" && failed !== null && !(failed instanceof Error);
      if (isMore && (fifth !== undefined || !Object.keys(failed).every((key) => MORE.has(key)))) throw new TypeError("failed must be true or false");
      const last = isMore ? failed : fifth;
      const hasMore = typeof last === "object" && last !== null && !(last instanceof Date);
      const timeMs = hasMore ? last.timeMs : /** @type {number | undefined} */ (last);
      event = {
        recordedMs: nowMs(),
        systemMs: Date.now(),
        timeMs: timeMs === undefined ? undefined : checkNumber("timeMs", timeMs, Number.MIN_SAFE_INTEGER, 2 ** 53),
        merchant: ownCopy(checkName("merchant", merchant)),
        region: ownCopy(checkName("region", region)),
        latencyUs: checkNumber("latencyUs", latencyUs, 0, LATENCY_LIMIT_US),
        failed: !isMore && Boolean(failed),
        details: hasMore || this.#hasLabels ? this.#detailsOf(hasMore ? last : {}) : undefined,
      };
    } catch (fault) {
      outbox.countInvalid(String(fault));
      return false;
    }
    if (!outbox.add(event)) return false;
    if (outbox.accepted === 1 || outbox.buffer.length === outbox.batchEvents) this.#sender.wake();
    return true;
  }

  /**
   * @param {More} more
   * @returns {Details}
   */
  #detailsOf({ labels, amount, unit }) {
    let checked = this.#labels.common;
    try {
      checked = labels === undefined || labels === null ? checked : this.#labels.check(labels);
    } catch {
      this.#outbox.ignore(1, "the labels cannot be read");
    }
    const { tuple, faults } = checked;
    if (faults.length > 0) this.#outbox.ignore(faults.length, faults[0] ?? "");
    if ((amount !== undefined && amount !== null) || unit) {
      const fault = faultOfAmount(amount, unit ?? "");
      if (fault === undefined) return { tuple, amount: Number(amount), unit: ownCopy(unit ?? "") };
      this.#outbox.ignore(1, fault);
    }
    return { tuple, amount: 0, unit: undefined };
  }

  async flush(timeoutMs = TIMEOUT_MS) {
    const { accepted } = this.#outbox;
    if (this.#outbox.settled() < accepted) this.#sender.sendNow();
    await this.#until(() => this.#outbox.settled() >= accepted, orDefault(timeoutMs));
    return this.stats();
  }

  stats() {
    return this.#outbox.stats();
  }

  async close(timeoutMs = TIMEOUT_MS) {
    this.#outbox.closed = true;
    const { spool } = this.#sender;
    this.#sender.leave(orDefault(timeoutMs));
    await this.#until(() => this.#sender.isDone() || !leavers.has(this.#leaver), Math.max(orDefault(timeoutMs), spool ? DISK_MS : 0));
    this.#stop();
    let isReleased = !spool;
    void spool?.stop().then(() => (isReleased = true));
    await this.#until(() => isReleased, DISK_MS);
    return this.stats();
  }

  /**
   * Events that come meanwhile do not prolong the wait. A cluster that let one run out gets no other until it answers.
   * @param {number} timeoutMs
   */
  #leave(timeoutMs) {
    const outbox = this.#outbox;
    const { accepted } = outbox;
    const isOver = () => this.#sender.isDone() || !leavers.has(this.#leaver) || (outbox.accepted > accepted && outbox.settled(true) >= accepted);
    if (isOver() || outbox.settled() === this.#stuckAt) return undefined;
    this.#sender.leave(timeoutMs);
    return this.#until(isOver, timeoutMs).then(() => {
      // A wait that had only the rest of the time proves little.
      if (!isOver() && timeoutMs > TIMEOUT_MS / 2) this.#stuckAt = outbox.settled();
    });
  }

  #stop() {
    leavers.delete(this.#leaver);
    this.#sender.stop();
    this.#outbox.abandon();
    this.#checkWaiters();
  }

  #checkWaiters() {
    this.#waiters.forEach((check) => check());
  }

  /**
   * Its timer keeps the process alive.
   * @param {() => boolean} isOver
   * @param {number} timeoutMs
   * @returns {Promise<void>}
   */
  #until(isOver, timeoutMs) {
    return new Promise((resolve) => {
      const end = () => {
        clearTimeout(timer);
        clearInterval(poll);
        this.#waiters.delete(check);
        resolve();
      };
      const check = () => isOver() && end();
      const timer = setTimeout(end, timeoutMs);
      const poll = this.#sender.spool && setInterval(check, POLL_MS);
      this.#waiters.add(check);
      check();
    });
  }
}
