// The cluster's time, kept by the monotonic clock, so that a wrong system clock misdates nothing.
import { performance } from "node:perf_hooks";

/** @import { Event } from "./wire.js" */

const RENEW_MS = 600_000;
const RENEW_ROUGH_MS = 20_000;
const RENEW_WRONG_MS = 2_000;
const TOLERANCE_MS = 100;

export const nowMs = () => Math.floor(performance.now());

const systemOffsetMs = () => Date.now() - nowMs();

/** @type {(offsetMs: number, leastMs: number, mostMs: number) => boolean} */
const fits = (offsetMs, leastMs, mostMs) => offsetMs >= leastMs - TOLERANCE_MS && offsetMs <= mostMs + TOLERANCE_MS;

export class ClusterClock {
  #systemOffsetMs = systemOffsetMs();
  #heardAtMs;
  #renewAtMs;

  /**
   * A node read `timeMs` between the two other times.
   * The first guess that fits is believed: the former offset, that offset after a suspend, or the system's clock.
   * @param {number} timeMs
   * @param {number} askedAtMs
   * @param {number} heardAtMs
   * @param {ClusterClock | undefined} former
   */
  constructor(timeMs, askedAtMs, heardAtMs, former) {
    const [leastMs, mostMs] = [timeMs - heardAtMs, timeMs - askedAtMs];
    const guessesMs = former ? [former.offsetMs, former.offsetMs + this.#systemOffsetMs - former.#systemOffsetMs] : [];
    guessesMs.push(this.#systemOffsetMs);
    const bestMs = guessesMs.find((guess) => fits(guess, leastMs, mostMs)) ?? Math.floor((leastMs + mostMs) / 2);
    /** @type {number} */
    this.offsetMs = Math.min(Math.max(bestMs, leastMs), mostMs);
    const rough = Math.abs(this.offsetMs - this.#systemOffsetMs) > TOLERANCE_MS && mostMs - leastMs > TOLERANCE_MS;
    this.#heardAtMs = heardAtMs;
    this.#renewAtMs = heardAtMs + (rough ? RENEW_ROUGH_MS : RENEW_MS);
  }

  /**
   * Takes the time of a receipt. A slew moves both of the host's clocks alike, so only this shows it.
   * @param {number} timeMs
   * @param {number} askedAtMs
   * @param {number} heardAtMs
   */
  check(timeMs, askedAtMs, heardAtMs) {
    if (!fits(this.offsetMs, timeMs - heardAtMs, timeMs - askedAtMs)) this.#renewAtMs = this.#heardAtMs + RENEW_WRONG_MS;
  }

  /** Clocks drift. And if the two have moved apart, the monotonic one may have stood still with the machine. */
  isStale() {
    return nowMs() >= this.#renewAtMs || Math.abs(systemOffsetMs() - this.#systemOffsetMs) > TOLERANCE_MS;
  }

  /**
   * Rewrites the events' monotonic times as if that clock had never stood still, so that this offset dates them.
   * The system's clock says when it may have stood still, and the two greetings say for how long at most.
   * @param {Event[]} buffer
   * @param {ClusterClock | undefined} former
   */
  adopt(buffer, former) {
    if (former && Math.max(Math.abs(this.offsetMs - former.offsetMs), Math.abs(this.#systemOffsetMs - former.#systemOffsetMs)) <= TOLERANCE_MS) return;
    const base = former ?? this;
    for (const event of buffer) {
      let stepMs = event.systemMs - event.recordedMs - base.#systemOffsetMs;
      if (Math.abs(stepMs) <= TOLERANCE_MS || (former && stepMs < 0)) stepMs = 0;
      event.recordedMs += Math.min(0, base.offsetMs + stepMs - this.offsetMs);
      event.systemMs = event.recordedMs + this.#systemOffsetMs;
    }
  }
}
