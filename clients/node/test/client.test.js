// What is JavaScript's own. The conformance suite tests all that needs a node.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { MagpieClient } from "magpie-client";
import { Outbox } from "../src/outbox.js";

// A port that is ours, and hangs up on every caller.
const port = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
await once(port, "listening");
const urls = `http://127.0.0.1:${port.unref().address().port}`;
const NONE = { saved: 0, pending: 0, dropped: 0, invalid: 0, refused: 0, unknown: 0, redated: 0, ignored: 0, spooled: 0, lost: 0 };

test("labels and amounts of the wrong type are counted, and cost no event", async () => {
  const client = new MagpieClient({ source: "api-17", urls, logger: { warn: () => {} } });
  const good = [{ labels: { a: 1 } }, { labels: { a: undefined } }, { labels: new Map([["a", 2n]]) }, { labels: null, amount: 5n }];
  const hostile = Object.defineProperty({}, "a", { enumerable: true, get: () => assert.fail() });
  const bad = [
    ...[true, null, NaN, "\ud800", ["x"], Symbol("x")].map((value) => ({ labels: { a: value } })),
    ...["a=b", ["a"], 7, hostile].map((labels) => ({ labels })),
    ...[12.5, "12", NaN, true].map((amount) => ({ amount })),
    { unit: "USD" },
    { amount: 1, unit: 840 },
  ];
  for (const more of [...good, ...bad]) assert.equal(client.record("acct", "eu", 1, false, more), true);
  assert.deepEqual(client.stats(), { ...NONE, pending: good.length + bad.length, ignored: bad.length });
  await client.close(0);
});

test("options in the place of `failed` are taken as options, and no other object for a failure", async (t) => {
  const add = t.mock.method(Outbox.prototype, "add");
  const client = new MagpieClient({ source: "api-17", urls, logger: { warn: () => {} } });
  const taken = [{ labels: { a: 1 }, amount: 5 }, new Error(), { status: 200 }].map((fourth) => client.record("acct", "eu", 1, fourth));
  assert.deepEqual(taken, [true, true, false]);
  assert.deepEqual(add.mock.calls.map(({ arguments: [event] }) => [event.failed, event.details?.amount]), [[false, 5], [true, undefined]]);
  await client.close(0);
});

test("values of the wrong type are counted, and logged once", async () => {
  const warnings = [];
  const client = new MagpieClient({ source: "api-17", urls, logger: { warn: (line) => warnings.push(line) } });
  for (const name of [undefined, 7, ["acct"], "\ud800"]) {
    assert.equal(client.record(name, "eu", 1), false);
    assert.equal(client.record("acct", name, 1), false);
  }
  for (const number of [null, "7", NaN, Infinity, 2 ** 53]) {
    assert.equal(client.record("acct", "eu", number), false);
    assert.equal(client.record("acct", "eu", 1, false, number), false);
  }
  assert.deepEqual(await client.close(), { ...NONE, invalid: 18, lost: 18 });
  assert.equal(warnings.length, 1);
  assert.match(warnings[0], /merchant must be a string/);
});

test("close without a cluster reports what was never sent, even if the logger throws", async () => {
  const client = new MagpieClient({ source: "api-17", urls, logger: { warn: assert.fail } });
  for (const latencyUs of [1, 2.5, 3n]) assert.equal(client.record("acct", "eu", latencyUs), true);
  assert.deepEqual(await client.flush(0), { ...NONE, pending: 3 });
  const waiting = client.flush(Infinity);
  assert.deepEqual(await client.close(0), { ...NONE, dropped: 3, lost: 3 });
  assert.deepEqual(await waiting, await client.close(Infinity));
});

test("close as a signal's listener does not take the signal for its timeout", async () => {
  const client = new MagpieClient({ source: "api-17", urls, logger: { warn() {} } });
  client.record("acct", "eu", 1);
  const closing = client.close("SIGTERM", 15);
  assert.deepEqual(await client.flush(50), { ...NONE, pending: 1 });
  assert.deepEqual(await client.close(0), await closing);
});

test("it can be required, and says what process.exit cuts off", () => {
  const program = `const { MagpieClient } = require("magpie-client");
    new MagpieClient({ source: "api-17", urls: "${urls}" }).record("acct", "eu", 1);
    process.exit();`;
  assert.match(spawnSync(process.execPath, ["-e", program], { encoding: "utf8" }).stderr, /1 events have no receipt/);
});

test("a wrong option is named", () => {
  const secure = urls.replace("http", "https");
  for (const [message, options] of [
    [/source must be/, { source: "" }],
    [/at least one node/, { urls: undefined }],
    [/all https/, { urls: [urls, secure] }],
    [/not a URL like/, { urls: "127.0.0.1:7401" }],
    [/not a URL like/, { urls: `${urls}/magpie` }],
    [/maxPending/, { maxPending: 0 }],
    [/batchIntervalMs/, { batchIntervalMs: "1" }],
    [/no option clusterId/, { clusterId: "ours" }],
    [/holds no certificate/, { urls: secure, ca: import.meta.filename }],
    [/is not a token/, { urls: secure, tokenFile: import.meta.filename }],
    [/: a token was given in place of a file's name$/, { urls: secure, tokenFile: `magpie_${"A".repeat(43)}` }],
    [/absent/, { urls: secure, tokenFile: "absent" }],
  ]) {
    assert.throws(() => new MagpieClient({ source: "api-17", urls, ...options }), message);
  }
});
