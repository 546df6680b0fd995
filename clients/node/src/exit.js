// Delivers the last events when the process runs out of work. That need not be its end, so no client is closed for it.
// Each wait brings about another "beforeExit", which the rules here keep from going on for ever. See journal/bugs/0.5/clients/node-closes-at-before-exit.md.
import { nowMs } from "./clock.js";

/**
 * @typedef {object} Leaver
 * @property {() => number} accepted how many events it has taken
 * @property {() => number} settled how many of the first of those have their fate
 * @property {(timeoutMs: number) => Promise<void> | undefined} leave keeps the process alive until it has told the cluster, if it has to
 * @property {() => void} stay the process has gone on
 * @property {() => void} stop the process ends
 */

export const TIMEOUT_MS = 10_000;
// A process that outlives a wait by this long has work of its own.
const GOES_ON_MS = 100;

/** @type {Set<Leaver>} */
export const leavers = new Set();

/** @type {{deadlineMs: number, hadListeners: boolean, listenersRecorded: boolean} | undefined} the wait that has just ended */
let lastWait;
/** @type {NodeJS.Timeout | undefined} */
let goesOn;

process.prependListener("beforeExit", () => {
  const hasListeners = process.listenerCount("beforeExit") > 1;
  const before = new Map([...leavers].map((leaver) => [leaver, leaver.accepted()]));
  // After the application's listeners and their promises, and yet without another turn of the event loop.
  queueMicrotask(() => process.nextTick(leaveAll, hasListeners, before));
});
process.on("exit", () => leavers.forEach((leaver) => leaver.stop()));

/**
 * @param {boolean} hasListeners
 * @param {Map<Leaver, number>} before how many events each had taken before the listeners ran
 */
async function leaveAll(hasListeners, before) {
  const former = lastWait;
  lastWait = undefined;
  clearTimeout(goesOn);
  const listenersRecorded = [...leavers].some((leaver) => leaver.accepted() > (before.get(leaver) ?? 0));
  const deadlineMs = former?.deadlineMs ?? nowMs() + TIMEOUT_MS;
  // Without listeners, new events come from timers and sockets that run only because of the wait.
  const onlyBackground = former && !former.hadListeners && !hasListeners;
  // A listener that records at each call would do so after each wait.
  const onlyRepeated = former?.listenersRecorded && [...before].every(([leaver, accepted]) => leaver.settled() >= accepted);
  if (!onlyBackground && !onlyRepeated && nowMs() < deadlineMs) {
    const waits = [...leavers].flatMap((leaver) => leaver.leave(deadlineMs - nowMs()) ?? []);
    await Promise.all(waits);
    if (waits.length > 0) lastWait = { deadlineMs, hadListeners: hasListeners, listenersRecorded };
  }
  // In two steps, since a stall lets one timer fire in the loop's last turn.
  goesOn = setTimeout(() => (goesOn = setTimeout(stayAll, GOES_ON_MS / 2).unref()), GOES_ON_MS / 2).unref();
}

function stayAll() {
  lastWait = undefined;
  leavers.forEach((leaver) => leaver.stay());
}
