// How far a session may tell the cluster that its events are complete.

/** @import { Event } from "./wire.js" */

const LEAST_MEMORY_MS = 2_500;
const MOST_MEMORY_MS = 60_000;
const MEMORY_PER_DELAY = 10;
// An event that is later than this misses a window with the default grace.
const STRAY_MS = 400;
// So many punctual events excuse one stray, which is half the share that marks a window.
const PUNCTUAL_PER_STRAY = 200;
const MOST_CREDIT = 5 * PUNCTUAL_PER_STRAY;
// Long enough for the windows around a gap to close, once the batch after it is saved.
const GAP_OPEN_MS = 60_000;
// A node remembers so many of a session's numbers.
const REMEMBERED = 1024;

/** The greatest of some recent delays. A longer one is remembered for longer, so a hiccup passes soon and a habit does not. */
class RecentPeak {
  /** @type {{delayMs: number, untilMs: number}[]} each is greater than the next */
  #peaks = [];

  /**
   * @param {number} atMs
   * @param {number} delayMs
   */
  add(atMs, delayMs) {
    this.#peaks = this.#peaks.filter((peak) => peak.delayMs > delayMs);
    this.#peaks.push({ delayMs, untilMs: atMs + Math.min(MOST_MEMORY_MS, LEAST_MEMORY_MS + MEMORY_PER_DELAY * delayMs) });
  }

  /** @param {number} atMs */
  get(atMs) {
    this.#peaks = this.#peaks.filter((peak) => peak.untilMs > atMs);
    return this.#peaks[0]?.delayMs ?? 0;
  }
}

/**
 * Estimates the time before which the application will record no more events.
 * That is the present, less the greatest lateness that the application has recently shown, however great.
 * A rare stray event is ignored: the cluster counts those exactly, and they must not mark a minute of windows.
 * Times that are named `at` are by the monotonic clock, and `offsetMs` turns them into the cluster's.
 */
export class Watermark {
  trailsMs = 0;
  #lateness = new RecentPeak();
  #disorder = new RecentPeak();
  #newestMs = -Infinity;
  #credit = 0;

  /**
   * Takes each event once, in the order of recording.
   * @param {Event[]} events
   * @param {number} offsetMs
   */
  note(events, offsetMs) {
    const last = events.at(-1);
    if (!last) return;
    let [lateMs, disorderMs] = [0, 0];
    for (const event of events) {
      const recordedMs = event.recordedMs + offsetMs;
      const timeMs = Math.min(event.timeMs ?? recordedMs, recordedMs);
      if (recordedMs - timeMs <= STRAY_MS) {
        this.#credit = Math.min(MOST_CREDIT, this.#credit + 1);
      } else if (this.#credit >= PUNCTUAL_PER_STRAY) {
        this.#credit -= PUNCTUAL_PER_STRAY;
        continue;
      }
      this.#newestMs = Math.min(Math.max(this.#newestMs, timeMs), recordedMs);
      lateMs = Math.max(lateMs, recordedMs - timeMs);
      disorderMs = Math.max(disorderMs, this.#newestMs - timeMs);
    }
    this.#lateness.add(last.recordedMs, lateMs);
    this.#disorder.add(last.recordedMs, disorderMs);
  }

  /**
   * No event that is recorded from that moment on is expected to be older.
   * @param {number} atMs
   * @param {number} offsetMs
   */
  before(atMs, offsetMs) {
    return atMs + offsetMs - this.#lateness.get(atMs);
  }

  /**
   * Likewise, once all events are in batches. However late it records, the application is then done with all before its newest event, but for its disorder.
   * @param {number} atMs
   * @param {number} offsetMs
   */
  afterAll(atMs, offsetMs) {
    const markMs = Math.max(this.before(atMs, offsetMs), Math.min(this.#newestMs, atMs + offsetMs) - 2 * this.#disorder.get(atMs));
    this.trailsMs = atMs + offsetMs - markMs;
    return markMs;
  }
}

/** The numbers that stand for lost events. While one is not called settled, the cluster does not take the windows around it as complete. */
export class Gaps {
  #first = Infinity;
  #last = 0;
  #closeAtMs = Infinity;
  /** @type {number[]} */
  #spooled = [];

  /** @param {number} sequence */
  add(sequence) {
    this.#first = Math.min(this.#first, sequence);
    this.#last = Math.max(this.#last, sequence);
    this.#closeAtMs = Infinity;
  }

  /**
   * For events that will come later. It is open only until the batch after it is answered.
   * @param {number} sequence
   */
  addSpooled(sequence) {
    this.#spooled.push(sequence);
  }

  /**
   * The most that the batch with this number may call settled.
   * @param {number} oldestUnanswered
   * @param {number} sequence
   * @param {number} atMs
   */
  limit(oldestUnanswered, sequence, atMs) {
    if (this.#closeAtMs === Infinity && oldestUnanswered > this.#last + 1) this.#closeAtMs = atMs + GAP_OPEN_MS;
    if (atMs >= this.#closeAtMs) this.#first = Infinity;
    this.#spooled = this.#spooled.filter((gap) => oldestUnanswered <= gap + 1);
    return Math.min(oldestUnanswered, ...this.#spooled, Math.max(this.#first, sequence - REMEMBERED + 1));
  }
}
