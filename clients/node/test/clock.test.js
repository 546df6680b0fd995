// The cluster's time, on a host whose clocks the test sets.
import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import { mock, test } from "node:test";
import { ClusterClock } from "../src/clock.js";

let hostMs = 0;
mock.method(performance, "now", () => hostMs);
mock.method(Date, "now", () => hostMs);

test("a slow greeting keeps the offset of a fast one", () => {
  for (const offsetMs of [-40_000, 40_000]) {
    assert.equal(new ClusterClock(offsetMs + 1500, 1000, 4000, new ClusterClock(offsetMs, 0, 0)).offsetMs, offsetMs);
  }
});

test("a spooled event is dated across a suspend, but not by a clock that was only set right", () => {
  for (const [offsetMs, systemMs, dateMs] of [[0, 61_000, 61_000], [-40_000, 61_000, 21_000], [-40_000, -39_000, -39_000], [40_000, 41_000, 41_000], [40_000, 1000, 41_000]]) {
    const event = { recordedMs: 1000, systemMs };
    ClusterClock.date(new ClusterClock(offsetMs, 0, 0), [event]);
    assert.equal(event.timeMs ?? event.recordedMs + offsetMs, dateMs);
  }
});

test("a slow first greeting gives its middle", () => {
  assert.equal(new ClusterClock(41_300, 0, 2600).offsetMs, 40_000);
});

test("the offset is wrong by a round trip at most, and a quick receipt has it renewed", () => {
  for (const trueOffsetMs of [-40_000, -2000, 0, 300, 2000, 40_000]) {
    for (const readAtMs of [0, 1300, 2600]) {
      const clock = new ClusterClock(trueOffsetMs + readAtMs, 0, 2600);
      const errorMs = Math.abs(clock.offsetMs - trueOffsetMs);
      assert.ok(errorMs <= (clock.isVague ? 1300 : 2600));
      clock.check(trueOffsetMs + 3000, 3000, 3000);
      hostMs = 4600;
      assert.equal(clock.isStale(), errorMs > 100);
    }
  }
  hostMs = 0;
});

test("a wrong clock that is slewed is not followed", () => {
  let clock = new ClusterClock(20_000, 0, 0);
  for (let second = 0; second < 120; second++) {
    const clusterMs = 20_000 + 1000 * second;
    hostMs = 1083 * second;
    assert.ok(Math.abs(hostMs + clock.offsetMs - clusterMs) < 500);
    clock.check(clusterMs, hostMs, hostMs);
    if (clock.isStale()) clock = new ClusterClock(clusterMs, hostMs, hostMs, clock);
  }
});

// Both clocks stand still for a minute at 100 ms. A receipt comes at 200 ms, and a greeting at 2 s.
function datesAroundASuspend(timesMs) {
  const before = new ClusterClock(0, 0, 0);
  before.check(60_200, 200, 200);
  const buffer = timesMs.map((timeMs) => ({ recordedMs: timeMs, systemMs: timeMs }));
  const after = new ClusterClock(62_000, 2000, 2000, before);
  const doubtMs = after.adopt(buffer, before);
  return [buffer.map((event) => event.recordedMs + after.offsetMs), doubtMs];
}

test("events after a receipt are dated by it though both clocks stood still", () => {
  assert.deepEqual(datesAroundASuspend([300, 1900])[0], [60_300, 61_900]);
});

test("the doubt about earlier ones is stated", () => {
  assert.deepEqual(datesAroundASuspend([50]), [[50], 60_000]);
});

test("an event between the resume and that receipt is early by no more than the stated doubt", () => {
  const [[dateMs], doubtMs] = datesAroundASuspend([150]);
  assert.ok(dateMs <= 60_150 && dateMs + doubtMs >= 60_150);
});

test("a step before the first greeting is stated as doubt", () => {
  assert.equal(new ClusterClock(0, 0, 0).adopt([{ recordedMs: 0, systemMs: -60_000 }]), 60_000);
});

test("no further batch is cut once a receipt has shown the offset to be far off", () => {
  for (const [errorMs, isStale] of [[200, false], [3000, true], [-3000, true]]) {
    hostMs = 50;
    const clock = new ClusterClock(0, 0, 0);
    clock.check(50 + errorMs, 50, 50);
    assert.equal(clock.isStale(), isStale);
  }
});
