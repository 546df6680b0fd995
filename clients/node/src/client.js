// The public client, which index.d.ts documents, and its end at the process's exit.
import { nowMs } from "./clock.js";
import { Outbox } from "./outbox.js";
import { Sender } from "./sender.js";
import { checkName, checkNumber, settingsOf } from "./settings.js";
import { LATENCY_LIMIT_US } from "./wire.js";

/** @import { MagpieClient as Declared, Options } from "./index.js" */

const TIMEOUT_MS = 10_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** @implements {Declared} */
export class MagpieClient {
  /** @type {Set<MagpieClient>} */
  static #open = new Set();

  static {
    // In the next turn, so that the application's own listeners can still record.
    process.on("beforeExit", () => this.#open.forEach((client) => setImmediate(() => client.close())));
    process.on("exit", () => this.#open.forEach((client) => client.#stop()));
  }

  #outbox;
  #sender;
  /** @type {Set<() => void>} */
  #waiters = new Set();

  /** @param {Options} options */
  constructor(options) {
    const settings = settingsOf(options);
    this.#outbox = new Outbox(settings);
    this.#sender = new Sender(settings, this.#outbox, () => this.#checkWaiters());
    MagpieClient.#open.add(this);
  }

  /** @type {Declared["record"]} */
  record(merchant, region, latencyUs, failed = false, timeMs = undefined) {
    const outbox = this.#outbox;
    let event;
    try {
      event = {
        recordedMs: nowMs(),
        systemMs: Date.now(),
        timeMs: timeMs === undefined ? undefined : checkNumber("timeMs", timeMs, Number.MIN_SAFE_INTEGER, 2 ** 53),
        merchant: checkName("merchant", merchant),
        region: checkName("region", region),
        latencyUs: checkNumber("latencyUs", latencyUs, 0, LATENCY_LIMIT_US),
        failed: Boolean(failed),
      };
    } catch (fault) {
      outbox.countInvalid(String(fault));
      return false;
    }
    if (!outbox.add(event)) return false;
    if (outbox.accepted === 1 || outbox.buffer.length === outbox.batchEvents) this.#sender.wake();
    return true;
  }

  async flush(timeoutMs = TIMEOUT_MS) {
    const { accepted } = this.#outbox;
    this.#sender.sendNow();
    await this.#until(() => this.#outbox.settled() >= accepted, timeoutMs);
    return this.stats();
  }

  stats() {
    return this.#outbox.stats();
  }

  async close(timeoutMs = TIMEOUT_MS) {
    this.#outbox.closed = true;
    this.#sender.sendNow();
    // As a signal's listener, it is passed the signal's name.
    await this.#until(() => this.#sender.isDone() || !MagpieClient.#open.has(this), isNaN(timeoutMs) ? TIMEOUT_MS : timeoutMs);
    this.#stop();
    return this.stats();
  }

  #stop() {
    MagpieClient.#open.delete(this);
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
        this.#waiters.delete(check);
        resolve();
      };
      const check = () => isOver() && end();
      const timer = setTimeout(end, Math.min(timeoutMs, LONGEST_TIMER_MS));
      this.#waiters.add(check);
      check();
    });
  }
}
