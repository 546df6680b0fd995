import assert from "node:assert/strict";
import { test } from "node:test";
import { nextCutInMs } from "../src/rhythm.js";

/**
 * @param {number} phaseMs
 * @param {number} askedMs
 */
function cuts(phaseMs, askedMs) {
  const times = [];
  for (let now = 0; now < 10_000; times.push(now)) now += nextCutInMs(now + phaseMs, 500, askedMs, 10_000, 10_000 - now);
  return times;
}

test("unasked, it keeps its own interval", () => {
  assert.deepEqual(cuts(400, 0), [...Array.from({ length: 20 }, (_, i) => 100 + 500 * i), 10_000]);
});

test("an asked interval spares the close and shrinks towards the end", () => {
  assert.deepEqual(cuts(1900, 2000), [2100, 4100, 6100, 7100, 8100, 9100, 9600, 10_000]);
  assert.deepEqual(cuts(1400, 2000), [2600, 4600, 6600, 7600, 8600, 9600, 10_000]);
  assert.deepEqual(cuts(400, 2000), [1600, 3600, 5600, 6600, 7600, 8600, 9600, 10_000]);
});
