// The cluster's time, kept by the monotonic clock, so that a wrong system clock misdates nothing.
import { performance } from "node:perf_hooks";

/** @import { Event } from "./wire.js" */

const RENEW_MS = 600_000;
const RENEW_ROUGH_MS = 20_000;
const TOLERANCE_MS = 100;

export const nowMs = () => Math.floor(performance.now());

const systemOffsetMs = () => Date.now() - nowMs();

export class ClusterClock {
  #systemOffsetMs = systemOffsetMs();
  #renewAtMs;

  /**
   * A node read `timeMs` between the two other times. The system's clock is believed as far as it fits that.
   * @param {number} timeMs
   * @param {number} askedAtMs
   * @param {number} heardAtMs
   */
  constructor(timeMs, askedAtMs, heardAtMs) {
    this.offsetMs = Math.min(Math.max(this.#systemOffsetMs, timeMs - heardAtMs), timeMs - askedAtMs);
    const rough = this.offsetMs !== this.#systemOffsetMs && heardAtMs - askedAtMs > TOLERANCE_MS;
    this.#renewAtMs = heardAtMs + (rough ? RENEW_ROUGH_MS : RENEW_MS);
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
