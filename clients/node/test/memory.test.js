// What the buffer keeps alive while no node answers.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { MagpieClient } from "magpie-client";

setFlagsFromString("--expose-gc");
const collect = runInNewContext("gc");
const EVENTS = 12_000;

function usedBytes() {
  collect();
  return process.memoryUsage().heapUsed;
}

for (const distinct of [50, EVENTS]) {
  test(`an event does not keep the body from which its names were cut, among ${distinct} names`, async () => {
    const client = new MagpieClient({ source: "a", urls: "http://127.0.0.1:1", logger: { warn() {} } });
    const before = usedBytes();
    for (let i = 0; i < EVENTS; i++) {
      const body = Buffer.from(`acct_${String(i % distinct).padStart(16, "0")} a-region-with-a-long-name ${"x".repeat(16_000)}`).toString();
      assert.ok(client.record(body.slice(0, 21), body.slice(22, 47), 1));
    }
    const bytesPerEvent = (usedBytes() - before) / EVENTS;
    await client.close(0);
    assert.ok(bytesPerEvent < 500, `${bytesPerEvent} bytes for each event`);
  });
}
