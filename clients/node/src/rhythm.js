// Says when to cut a batch.
const QUIET_MS = 1000;

/**
 * At the client's own interval by its phased clock, or at the window's end.
 *
 * A node that asks for a longer interval gets one cut in so many, and none just after a window's end. That stride halves
 * towards the window's end, so the batch that the result waits for stays small.
 * @param {number} phasedMs
 * @param {number} ownMs
 * @param {number} askedMs
 * @param {number} windowMs
 * @param {number} windowEndsInMs
 */
export function nextCutInMs(phasedMs, ownMs, askedMs, windowMs, windowEndsInMs) {
  for (let cutInMs = ownMs - (phasedMs % ownMs); cutInMs < windowEndsInMs; cutInMs += ownMs) {
    const beforeEndMs = windowEndsInMs - cutInMs;
    const toCome = 1 + Math.floor(beforeEndMs / ownMs);
    const stride = Math.min(Math.floor(askedMs / ownMs), toCome === 1 ? 1 : 2 ** Math.floor(Math.log2(Math.max(2, toCome / 2))));
    const quiet = windowMs - beforeEndMs < Math.min(QUIET_MS, (stride * ownMs) / 2);
    if (stride <= 1 || (((phasedMs + cutInMs) / ownMs) % stride === 0 && !quiet)) return cutInMs;
  }
  return windowEndsInMs;
}
