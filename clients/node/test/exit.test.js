// Programs that run out of work, beside a node that saves everything.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";

const frame = (...bytes) => Buffer.from([0, 0, 0, bytes.length, ...bytes]);
const varint = (value) => (value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...varint(value >> 7)]);
const GREETING = frame(0, 0x80, 0x80, 0x7f, 0, 0x80, 0x80, 2, 1, 0x63, 0, 0);
// After the length, the form, the source "a" and the session.
const SEQUENCE_AT = 4 + 1 + 2 + 29;

function headOf(batch) {
  let at = SEQUENCE_AT;
  const next = () => (batch[at] < 0x80 ? batch[at++] : (batch[at++] & 0x7f) + 0x80 * next());
  const [sequence, , , watermark, regions] = Array.from({ length: 5 }, next);
  at += regions * 3;
  return { sequence, leaves: watermark > 2 ** 63, events: next() };
}

/** The program starts with one event recorded. Its input ends once it takes a last watermark back. Returns the batches that it sent. */
async function run(program) {
  const batches = [];
  const node = createServer((socket) => {
    let received = Buffer.alloc(0);
    let at = 5;
    socket.on("error", () => {}).write(GREETING);
    socket.on("data", (data) => {
      received = Buffer.concat([received, data]);
      for (; received.length >= at + 4 && received.length >= at + 4 + received.readUInt32BE(at); at += 4 + received.readUInt32BE(at)) {
        const head = headOf(received.subarray(at));
        batches[head.sequence] = head;
        if (!head.leaves && batches[head.sequence - 1]?.leaves) ended.child.stdin.end();
        socket.write(frame(1, ...varint(2 * head.sequence), 0, ...varint(head.events), 0));
      }
    });
  }).listen(0, "127.0.0.1").unref();
  await once(node, "listening");
  const start = `const { MagpieClient } = require("magpie-client");
    const client = new MagpieClient({ source: "a", urls: "http://127.0.0.1:${node.address().port}" });
    const record = () => client.record("acct", "eu", 1);
    record();`;
  const ended = promisify(execFile)(process.execPath, ["-e", start + program], { timeout: 60_000 });
  ended.child.stdin.on("error", () => {});
  await ended;
  return batches;
}

for (const [name, events, program] of [
  ["a listener starts long work", 2, `process.once("beforeExit", () => setTimeout(record, 500));`],
  ["a listener starts short work", 2, `process.once("beforeExit", () => setTimeout(record, 2));`],
  ["a listener starts work again and again", 11, `let round = 0; process.on("beforeExit", () => round++ < 10 && setTimeout(record, round ** 2));`],
  ["a listener records at each call", 2, `process.on("beforeExit", async () => record(await 0));`],
  ["a listener closes at each call", 1, `process.on("beforeExit", () => client.close());`],
  ["a listener flushes at each call", 1, `process.on("beforeExit", () => client.flush());`],
  ["close gets null for its timeout", 1, `client.close(null).then(() => process.exit());`],
]) {
  test(`the process ends, with its events saved, if ${name}`, async () => {
    const batches = await run(program);
    assert.equal(batches.reduce((sum, batch) => sum + batch.events, 0), events);
    assert.ok(batches.at(-1).leaves);
  });
}

test("windows wait again for a process that has gone on", async () => {
  const batches = await run(`process.once("beforeExit", () => process.stdin.resume());`);
  assert.deepEqual(batches.slice(-3).map((batch) => batch.leaves), [true, false, true]);
});

test("within half a second, its events are sent without the last watermark", async () => {
  const batches = await run(`process.once("beforeExit", async () => {
    await new Promise((resolve) => setImmediate(resolve));
    const alive = setInterval(() => {}, 1000);
    await client.flush();
    // Two timers, like the client's, so that a stall cannot let ours overtake them.
    for (const ms of [250, 250]) await new Promise((resolve) => setTimeout(resolve, ms));
    record();
    await client.flush();
    clearInterval(alive);
  });`);
  assert.equal(batches.findLast((batch) => batch.events > 0).leaves, false);
  assert.ok(batches.at(-1).leaves);
});

test("a timer that records, and does not keep the process alive, does not do so through the client", async () => {
  assert.ok((await run(`setInterval(record, 1).unref();`)).length > 0);
});
