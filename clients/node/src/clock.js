// The cluster's time, kept by the monotonic clock, so that a wrong system clock misdates nothing.
import { performance } from "node:perf_hooks";

/** @import { Event } from "./wire.js" */

const RENEW_MS = 600_000;
const RENEW_ROUGH_MS = 20_000;
const RENEW_WRONG_MS = 2_000;
const TOLERANCE_MS = 100;
// Drift and slews are corrected before they reach this.
const NOTABLE_MS = 500;

export const nowMs = () => Math.floor(performance.now());

const systemOffsetMs = () => Date.now() - nowMs();

/** @type {(offsetMs: number, leastMs: number, mostMs: number, slackMs?: number) => boolean} */
const fits = (offsetMs, leastMs, mostMs, slackMs = TOLERANCE_MS) => offsetMs >= leastMs - slackMs && offsetMs <= mostMs + slackMs;

/**
 * The best guess while no node may be there to ask.
 * @param {ClusterClock | undefined} clock
 */
export const offsetBy = (clock) => clock?.offsetMs ?? systemOffsetMs();

/** @type {(events: Event[], offsetMs: number) => number[]} */
export const datesOf = (events, offsetMs) => events.map((event) => event.timeMs ?? event.recordedMs + offsetMs);

/** @typedef {{former: ClusterClock | undefined, later?: ClusterClock}} Dating the greetings before and after the spool had to date some events */

/**
 * The events and their offset as if they had waited in the buffer for the later greeting, unless that changes little.
 * @param {{events: Event[], offsetMs: number, undated?: boolean[] | undefined}} dated
 * @param {Dating | undefined} dating
 */
export function correctDates({ events, offsetMs, undated }, dating) {
  if (!dating?.later || !undated) return undefined;
  const corrected = { events: events.map((event, at) => ({ ...event, timeMs: undated[at] ? undefined : event.timeMs })), offsetMs: dating.later.offsetMs };
  dating.later.adopt(corrected.events, dating.former);
  const before = datesOf(events, offsetMs);
  return datesOf(corrected.events, corrected.offsetMs).every((dateMs, at) => Math.abs(dateMs - (before[at] ?? 0)) <= TOLERANCE_MS) ? undefined : corrected;
}

export class ClusterClock {
  #systemOffsetMs = systemOffsetMs();
  #heardAtMs;
  #renewAtMs;
  /**
   * Each receipt that showed the offset to be too small: when it came, and the least offset since then.
   * @type {[number, number][]}
   */
  #proofs = [];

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
    const fittingMs = guessesMs.find((guess) => fits(guess, leastMs, mostMs));
    const bestMs = fittingMs ?? Math.floor((leastMs + mostMs) / 2);
    /** @type {boolean} the middle of a slow round trip, which a busy node may have answered only at its end */
    this.isVague = fittingMs === undefined && mostMs - leastMs > 2 * TOLERANCE_MS;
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
    if (!fits(this.offsetMs, timeMs - heardAtMs, timeMs - askedAtMs)) this.#renewAtMs = Math.min(this.#renewAtMs, this.#heardAtMs + RENEW_WRONG_MS);
    // A batch that has been sent cannot change, so none may be cut by such an offset.
    if (!fits(this.offsetMs, timeMs - heardAtMs, timeMs - askedAtMs, NOTABLE_MS)) this.#renewAtMs = heardAtMs;
    if (timeMs - heardAtMs > this.#leastOffsetMs(heardAtMs) + TOLERANCE_MS) this.#proofs.push([heardAtMs, timeMs - heardAtMs]);
  }

  /** @param {number} atMs */
  #leastOffsetMs(atMs) {
    return this.#proofs.reduce((least, [sinceMs, offsetMs]) => (sinceMs <= atMs ? offsetMs : least), this.offsetMs);
  }

  /** Clocks drift. And if the two have moved apart, the monotonic one may have stood still with the machine. */
  isStale() {
    return nowMs() >= this.#renewAtMs || Math.abs(systemOffsetMs() - this.#systemOffsetMs) > TOLERANCE_MS;
  }

  /**
   * Gives each event a date by the last greeting's clock, or else by the system's.
   * If the system's clock has since gone further than the monotonic one, the host was suspended, unless that step only set the clock right.
   * @param {ClusterClock | undefined} clock
   * @param {Event[]} events
   */
  static date(clock, events) {
    const aheadMs = clock ? Math.max(0, clock.#systemOffsetMs - clock.offsetMs) : 0;
    for (const event of events) {
      if (!clock || event.systemMs - aheadMs > event.recordedMs + clock.offsetMs + TOLERANCE_MS) event.timeMs ??= event.systemMs - aheadMs;
    }
  }

  /**
   * Rewrites the events' monotonic times as if that clock had never stood still, so that this offset dates them.
   * The system's clock says when it may have stood still, and the two greetings say for how long at most.
   * @param {Event[]} buffer
   * @param {ClusterClock | undefined} former
   * @returns {number} by how much the events since the former greeting may yet be dated too early, or 0
   */
  adopt(buffer, former) {
    if (former && Math.max(Math.abs(this.offsetMs - former.offsetMs), Math.abs(this.#systemOffsetMs - former.#systemOffsetMs)) <= TOLERANCE_MS) return 0;
    const base = former ?? this;
    let doubtMs = this.offsetMs - base.offsetMs - Math.max(0, this.#systemOffsetMs - base.#systemOffsetMs);
    for (const event of buffer) {
      let stepMs = event.systemMs - event.recordedMs - base.#systemOffsetMs;
      if (Math.abs(stepMs) <= TOLERANCE_MS || (former && stepMs < 0)) stepMs = 0;
      const offsetMs = Math.max(base.offsetMs + stepMs, former ? former.#leastOffsetMs(event.recordedMs) : -Infinity);
      event.recordedMs += Math.min(0, offsetMs - this.offsetMs);
      event.systemMs = event.recordedMs + this.#systemOffsetMs;
      doubtMs = Math.max(doubtMs, -stepMs);
    }
    return doubtMs > NOTABLE_MS ? doubtMs : 0;
  }
}
