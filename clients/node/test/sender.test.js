// What the sender tells a node, which the test plays.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { MagpieClient } from "magpie-client";

const frame = (...bytes) => Buffer.from([0, 0, 0, bytes.length, ...bytes]);
// A window lasts 35 minutes, and one has begun 16 s ago.
const GREETING = frame(0, 0x80, 0x80, 0x7f, 0, 0x80, 0x80, 2, 1, 0x63, 0, 0);
const tooLarge = (sequence) => frame(2, 2 * sequence, 0, 0x9d, 3, 0, 0);
const receipt = (sequence, saved) => frame(1, 2 * sequence, 0, saved, 0);
// After the form, the source "a" and the session.
const SEQUENCE_AT = 1 + 2 + 29;

async function read(socket, count) {
  for (;;) {
    const bytes = socket.read(count);
    if (bytes) return bytes;
    await once(socket, "readable");
  }
}

test("a batch that is too large is called settled when both its halves are saved", { timeout: 60_000 }, async (t) => {
  const node = createServer().listen(0, "127.0.0.1");
  await once(node, "listening");
  const client = new MagpieClient({ source: "a", urls: `http://127.0.0.1:${node.address().port}`, logger: { warn() {} } });
  client.record("acct", "eu", 1);
  client.record("acct", "eu", 2);
  const [socket] = await once(node, "connection");
  t.after(() => [client.close(0), socket.destroy(), node.close()]);
  const settledBelow = async () => (await read(socket, (await read(socket, 4)).readUInt32BE()))[SEQUENCE_AT + 1];
  await read(socket, 5);
  socket.write(GREETING);

  assert.equal(await settledBelow(), 0);
  socket.write(tooLarge(0));
  assert.deepEqual([await settledBelow(), await settledBelow()], [0, 0]);
  socket.write(Buffer.concat([receipt(1, 1), receipt(2, 1)]));
  assert.equal(await settledBelow(), 3);
});
