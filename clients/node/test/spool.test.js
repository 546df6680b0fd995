// A client with a spool, beside a node that the test plays. `SpoolIT` has it send to a cluster.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { devNull, tmpdir } from "node:os";
import { basename, join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { MagpieClient } from "magpie-client";
import { quietForMs } from "../src/backlog.js";
import { FrameWriter, Reader } from "../src/bytes.js";
import { Folder } from "../src/folder.js";

const NONE = { saved: 0, pending: 0, dropped: 0, invalid: 0, refused: 0, unknown: 0, redated: 0, ignored: 0, spooled: 0, lost: 0 };
// A busy disk can take longer to sync than an exit may wait.
const IN_MEMORY = existsSync("/dev/shm") ? "/dev/shm" : tmpdir();
const FROM_SPOOL = "fdffffffffffffffff01";
const LAST_WATERMARK = "feffffffffffffffff01";

const reply = (kind, batch) => new FrameWriter(64).unsigned(kind).signed(batch.sequence).unsigned(0);
const receipt = (batch) => reply(1, batch).unsigned(batch.events).unsigned(0).frame();
const refusal = (batch, status) => reply(2, batch).unsigned(status).text("").text("as the test says").frame();

/** Its body, from the regions on, is what a node compares. */
function readBatch(payload) {
  let reader = new Reader(payload);
  const [, , session, sequence, settledBelow, stampMs] = [reader.unsigned(), reader.text(), reader.text(), reader.unsigned(), reader.unsigned(), reader.signed()];
  const rest = reader.rest();
  const watermark = rest.subarray(0, rest.findIndex((byte) => byte < 0x80) + 1).toString("hex");
  reader = new Reader(rest);
  const [, , , body] = [reader.unsigned(), reader.unsigned(), reader.unsigned(), reader.rest()];
  reader = new Reader(body);
  reader.list(() => [reader.unsigned(), reader.text()]);
  return { name: `${session.slice(-16)}.${sequence}.${stampMs}`, session, sequence, settledBelow, watermark, events: reader.unsigned(), body: body.toString("hex") };
}

/** For each test's spool, what stands in for some of a folder's methods. */
const disks = new Map();
for (const method of ["sync", "rename", "write", "filesIn"]) {
  const real = Folder.prototype[method];
  Folder.prototype[method] = function (...given) {
    const call = () => real.apply(this, given);
    return disks.get(this.spool)?.[method]?.(call) ?? call();
  };
}

async function until(condition) {
  for (const deadline = performance.now() + 60_000; !condition(); await sleep(10)) assert.ok(performance.now() < deadline, `never ${condition}`);
}

async function untilStats(client, counts) {
  const expected = { ...NONE, ...counts, lost: (counts.dropped ?? 0) + (counts.unknown ?? 0) };
  await until(() => isDeepStrictEqual(client.stats(), expected)).finally(() => assert.deepEqual(client.stats(), expected));
}

/** The node hangs up at once until `answer` is set. That function gives nothing for silence. */
async function setUp(t) {
  const folder = mkdtempSync(join(IN_MEMORY, "magpie-"));
  const [spool, disk, clients, node] = [join(folder, "spool"), {}, [], { answer: undefined, batches: [], refusedConnections: 0 }];
  disks.set(spool, disk);
  const server = createServer((socket) => {
    if (!node.answer) return [node.refusedConnections++, socket.destroy()];
    let [received, at] = [Buffer.alloc(0), 5];
    socket.unref().on("error", () => {});
    socket.write(new FrameWriter(64).unsigned(0).unsigned(3_600_000).unsigned(0).signed(Date.now()).text("c").unsigned(0).unsigned(0).unsigned(6).frame());
    socket.on("data", (data) => {
      received = Buffer.concat([received, data]);
      while (received.length >= at + 4 && received.length >= at + 4 + received.readUInt32BE(at)) {
        const batch = readBatch(received.subarray(at + 4, (at += 4 + received.readUInt32BE(at))));
        node.batches.push(batch);
        socket.write(node.answer?.(batch) ?? "");
      }
    });
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const urls = `http://127.0.0.1:${server.address().port}`;
  t.after(async () => {
    await Promise.all(clients.map((client) => client.close(0)));
    server.close();
    rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
  });
  const newClient = (options) => clients[clients.push(new MagpieClient({ source: "a", urls, spool, logger: { warn() {} }, ...options })) - 1];
  const list = (path) => {
    try {
      return readdirSync(path, { withFileTypes: true }).flatMap((entry) => (entry.isFile() ? join(path, entry.name) : list(join(path, entry.name))));
    } catch {
      return [];
    }
  };
  return {
    folder, spool, urls, disk, node, newClient,
    files: () => list(spool),
    withEvents: () => node.batches.filter((batch) => batch.events > 0),
    sizesByName: () => [...new Map(node.batches.map((batch) => [batch.name, batch.events])).values()].filter(Boolean).sort((one, other) => one - other),
    /** Each size as one file that was never sent. */
    async leaveBehind(...sizes) {
      disk.filesIn = async () => [];
      await Promise.all(sizes.map(async (size) => {
        const client = newClient();
        for (let at = 0; at < size; at++) client.record("acct", "eu", at, at === 1, { timeMs: 1000 + at, labels: { v: "é" }, amount: 7, unit: "€" });
        assert.deepEqual(await client.close(60_000), { ...NONE, spooled: size });
      }));
      delete disk.filesIn;
    },
  };
}

describe("a spool", { concurrency: true }, () => {
  test("the next process sends what a close left, in bytes that no release may change", async (t) => {
    const { node, newClient, leaveBehind, files } = await setUp(t);
    await leaveBehind(3);
    node.answer = receipt;
    await untilStats(newClient(), { saved: 3 });
    const [{ session, watermark, body }] = node.batches;
    assert.match(session, /^stamped:raw:spool:[0-9a-f]{16}$/);
    assert.equal(watermark, FROM_SPOOL);
    assert.equal(body, "01000265750306d00f00010a0000012500000100010202010000046163637400000101000001017602c3a90103e282ac0702013f2a0000000000000000");
    assert.deepEqual(files(), []);
  });

  test("a batch that was sent keeps its name and bytes in the next process", async (t) => {
    const { node, newClient, withEvents } = await setUp(t);
    node.answer = () => undefined;
    const first = newClient();
    first.record("acct", "eu", 1);
    await until(() => withEvents().length > 0);
    assert.deepEqual(await first.close(60_000), { ...NONE, spooled: 1 });
    node.answer = (batch) => (batch.watermark === FROM_SPOOL ? receipt(batch) : undefined);
    await untilStats(newClient(), { saved: 1 });
    assert.equal(new Set(withEvents().map((batch) => batch.name + batch.body)).size, 1);
  });

  test("a spooled batch is sent only once its name is synced", async (t) => {
    const { node, disk, newClient, files, withEvents } = await setUp(t);
    const [synced, syncedBefore] = [[], []];
    disk.sync = (sync) => sleep(50).then(sync).then(() => synced.push(...files()));
    const client = newClient();
    client.record("acct", "eu", 1);
    await untilStats(client, { spooled: 1 });
    node.answer = (batch) => (batch.events > 0 && syncedBefore.push(synced.at(-1)), receipt(batch));
    await untilStats(client, { saved: 1 });
    assert.ok(syncedBefore[0].endsWith(`.${withEvents()[0].name}.6.sent`));
    await until(() => files().length === 0);
  });

  test("a hanging disk holds up no live event, and its batch gets a fresh name", async (t) => {
    const { node, disk, newClient, files, withEvents } = await setUp(t);
    let [isSynced, diskWorks] = [false, false];
    disk.sync = (sync) => sync().then(() => (isSynced = files().length > 0));
    disk.rename = (rename) => until(() => diskWorks).then(rename);
    const client = newClient();
    client.record("acct", "eu", 1);
    await until(() => isSynced);
    node.answer = receipt;
    // The batch has been evicted once another has come.
    await until(() => node.batches.length > 0);
    assert.deepEqual(await client.flush(100), { ...NONE, spooled: 1 });
    client.record("acct", "eu", 2);
    client.record("acct", "eu", 3);
    void client.flush(0);
    await until(() => withEvents().length > 0);
    diskWorks = true;
    await untilStats(client, { saved: 3 });
    assert.notEqual(withEvents().find((batch) => batch.events === 1).session, withEvents()[0].session);
  });

  test("a batch whose file another process took is not sent from memory", async (t) => {
    const { node, spool, newClient, files, withEvents } = await setUp(t);
    const client = newClient();
    client.record("acct", "eu", 1);
    await untilStats(client, { spooled: 1 });
    for (const path of [...files(), ...readdirSync(spool).filter((name) => name.endsWith(".lock")).map((name) => join(spool, name))]) rmSync(path);
    node.answer = receipt;
    await untilStats(client, { unknown: 1 });
    assert.deepEqual(withEvents(), []);
  });

  test("a file whose folder could not be synced still holds its batch", async (t) => {
    const { node, disk, newClient, files } = await setUp(t);
    disk.sync = (sync) => (files().length === 0 ? sync() : (delete disk.sync, Promise.reject(new Error("bad disk"))));
    const client = newClient();
    client.record("acct", "eu", 1);
    await until(() => !disk.sync);
    node.answer = receipt;
    await untilStats(client, { saved: 1 });
    await until(() => files().length === 0);
  });

  test("a damaged file is counted, and costs no other", async (t) => {
    const { node, newClient, leaveBehind, files } = await setUp(t);
    await leaveBehind(1, 10, 100, 1000);
    const [cut, changed, emptied] = files().sort((one, other) => basename(one).split("-")[2] - basename(other).split("-")[2]);
    writeFileSync(cut, readFileSync(cut).subarray(0, -1));
    writeFileSync(changed, readFileSync(changed).fill("bad", 20, 23));
    writeFileSync(emptied, "");
    renameSync(emptied, emptied.replace(/new$/, "0123456789abcdef.5.1000.6.sent"));
    node.answer = receipt;
    await untilStats(newClient(), { dropped: 11, unknown: 100, saved: 1000 });
    assert.deepEqual(files(), []);
  });

  for (const [fault, options] of Object.entries({ full: { spoolBytes: 4095 }, missing: { spool: join(devNull, "spool") } })) {
    test(`with a ${fault} disk, memory holds what it can`, async (t) => {
      const { node, newClient } = await setUp(t);
      const warnings = [];
      const client = newClient({ maxPending: 4, logger: { warn: (line) => warnings.push(line) }, ...options });
      assert.deepEqual(Array.from({ length: 5 }, () => client.record("acct", "eu", 1)), [true, true, true, true, false]);
      await until(() => warnings.some((line) => line.includes("cannot use its spool")));
      await untilStats(client, { pending: 4, dropped: 1 });
      node.answer = receipt;
      await untilStats(client, { saved: 4, dropped: 1 });
    });
  }

  test("an outage may outlast the buffer", async (t) => {
    const { node, newClient, sizesByName } = await setUp(t);
    const client = newClient({ maxPending: 10 });
    for (let count = 5; count <= 30; count += 5) {
      for (let more = 0; more < 5; more++) assert.ok(client.record("acct", "eu", count + more));
      await untilStats(client, { spooled: count });
      // A tick of the sender, which evicts, lies between two tries to connect.
      const before = node.refusedConnections;
      await until(() => node.refusedConnections > before + 1);
    }
    node.answer = receipt;
    await untilStats(client, { saved: 30 });
    await until(() => node.batches.some((batch) => batch.watermark !== FROM_SPOOL));
    assert.deepEqual(sizesByName(), [5, 5, 5, 5, 5, 5]);
    // The number that is left out tells the cluster that events are missing.
    const live = node.batches.find((batch) => batch.watermark !== FROM_SPOOL);
    assert.ok(live.sequence > 0 && live.settledBelow < live.sequence);
  });

  test("the backlog waits for live events", async (t) => {
    const { node, newClient, leaveBehind, withEvents } = await setUp(t);
    await leaveBehind(10);
    node.answer = (batch) => (withEvents().length > 12 ? receipt(batch) : refusal(batch, 429));
    const client = newClient();
    client.record("acct", "eu", 1);
    await untilStats(client, { saved: 11 });
    // One try may have begun before the live batch was refused.
    const sizes = withEvents().map((batch) => batch.events);
    assert.ok(sizes.slice(sizes.indexOf(1), 12).filter((size) => size === 10).length <= 1, `${sizes}`);
  });

  test("the backlog is paced", async (t) => {
    const { node, newClient, leaveBehind } = await setUp(t);
    await leaveBehind(4000, 4000);
    const heardAtMs = [];
    node.answer = (batch) => (heardAtMs.push(performance.now()), receipt(batch));
    await untilStats(newClient(), { saved: 8000 });
    assert.ok(heardAtMs.at(-1) - heardAtMs[0] >= 4000 / 20);
  });

  test("the backlog keeps away from a window's end", () => {
    for (const [timeMs, leftMs] of [[9000, 2000], [10_000, 1000], [10_999, 1]]) assert.ok(Math.abs(quietForMs(timeMs, 10_000) - leftMs - 500) <= 500);
    assert.deepEqual([quietForMs(8999, 10_000), quietForMs(11_000, 10_000), quietForMs(200, 2000), quietForMs(58_999, 60_000)], [0, 0, 0, 0]);
  });

  test("only a withdrawn batch goes again under other names", async (t) => {
    const { node, newClient, leaveBehind, files, sizesByName } = await setUp(t);
    await leaveBehind(4, 7);
    node.answer = (batch) => (batch.events > 2 ? refusal(batch, { 4: 413, 7: 409 }[batch.events]) : receipt(batch));
    await untilStats(newClient(), { saved: 4, unknown: 7 });
    assert.deepEqual(sizesByName(), [2, 2, 4, 7]);
    assert.deepEqual(files(), []);
  });

  test("the last watermark goes alone, after all receipts", async (t) => {
    const { node, newClient } = await setUp(t);
    node.answer = receipt;
    const client = newClient();
    client.record("acct", "eu", 1);
    const beganMs = performance.now();
    await client.close(60_000);
    const leaving = node.batches.filter((batch) => batch.watermark === LAST_WATERMARK);
    // On a machine that stalls for two seconds, the close rightly gives up.
    assert.ok(leaving.length > 0 || performance.now() - beganMs >= 1990);
    assert.deepEqual(leaving.filter((batch) => batch.events > 0 || batch.settledBelow < batch.sequence), []);
  });

  test("a busy pool of threads holds up no write", async (t) => {
    const { folder, spool, urls, files } = await setUp(t);
    const pipe = join(folder, "pipe");
    await promisify(execFile)("mkfifo", [pipe]);
    // The pool's only thread waits for a writer, which comes after the close.
    const program = `
      import { open, openSync } from "node:fs";
      import { MagpieClient } from ${JSON.stringify(import.meta.resolve("magpie-client"))};
      open(${JSON.stringify(pipe)}, "r", () => {});
      const client = new MagpieClient(${JSON.stringify({ source: "a", urls, spool })});
      client.record("acct", "eu", 1);
      await client.close(60_000);
      openSync(${JSON.stringify(pipe)}, "w");`;
    await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], { env: { ...process.env, UV_THREADPOOL_SIZE: "1" }, timeout: 120_000 });
    assert.equal(files().length, 1);
  });

  test("workers of a cluster that run out of work leave their events, and two clients share them out", async (t) => {
    const { node, newClient, folder, spool, urls, files, sizesByName } = await setUp(t);
    writeFileSync(join(folder, "workers.mjs"), `
      import cluster from "node:cluster";
      import { MagpieClient } from ${JSON.stringify(import.meta.resolve("magpie-client"))};
      const client = new MagpieClient(${JSON.stringify({ source: "a", urls, spool })});
      for (let left = Number(process.env.EVENTS ?? 1); left > 0; left--) client.record("acct", "eu", 1);
      if (cluster.isPrimary) for (const EVENTS of [10, 100]) cluster.fork({ EVENTS });
      else cluster.worker.disconnect();`);
    await promisify(execFile)(process.execPath, [join(folder, "workers.mjs")], { timeout: 120_000 });
    node.answer = receipt;
    const clients = [newClient(), newClient()];
    await until(() => files().length === 0 && clients[0].stats().saved + clients[1].stats().saved >= 111);
    assert.deepEqual(sizesByName(), [1, 10, 100]);
  });
});
