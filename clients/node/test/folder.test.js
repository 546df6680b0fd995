// The spool's files, and how they pass between processes.
import assert from "node:assert/strict";
import { existsSync, mkdirSync, mkdtempSync, readdirSync, renameSync, rmSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { performance } from "node:perf_hooks";
import { after, test } from "node:test";
import { Disk } from "../src/disk.js";
import { FileGone, Folder } from "../src/folder.js";
import { Leftovers } from "../src/leftovers.js";
import { nameOf } from "../src/spool-file.js";

const SENT_AS = { session: "0123456789abcdef", sequence: 7, stampMs: 1000, form: 6 };
const top = mkdtempSync(join(tmpdir(), "magpie-"));
// Longer than a socket's address.
const spool = join(top, "long".repeat(30));
// A call to the disk keeps no process alive.
const keepAlive = setInterval(() => {}, 1000);
after(() => [clearInterval(keepAlive), rmSync(top, { recursive: true })]);

const warn = () => true;
const content = (...latenciesUs) => ({ events: latenciesUs.map((latencyUs) => ({ timeMs: 1000, merchant: "acct", region: "eu", latencyUs, failed: false })), offsetMs: 0 });
const folders = (source, count, spoolBytes = 2 ** 20, path = spool) => Array.from({ length: count }, () => new Folder(path, { source, spoolBytes, warn }, {}));

/** Describes each file that it gets. */
async function adopt(heir, leftovers = new Leftovers(heir, warn)) {
  const files = [];
  for await (const file of leftovers.adopt()) files.push(`${file.sentAs ? "sent" : "new"} ${(await heir.read(file)).events.map((event) => event.latencyUs)}`);
  return files.sort();
}

/** The function stands in for each call to the disk, and gets the real one first. */
function intercept(t, standIn) {
  const { call } = Disk.prototype;
  t.mock.method(Disk.prototype, "call", function (...given) {
    return standIn(() => call.apply(this, given), ...given);
  });
}

test("a kill at any step of a split leaves the batch or all its parts", async (t) => {
  const outcomes = new Set();
  for (let lastStep = 0; lastStep < 16; lastStep++) {
    const [owner, heir] = folders(`split ${lastStep}`, 2);
    const file = await owner.write(content(1, 2, 3), SENT_AS);
    const killed = new Promise((resolve) => {
      let steps = 0;
      intercept(t, (call) => (steps++ < lastStep ? call() : new Promise(() => resolve())));
    });
    await Promise.race([killed, owner.settle(file, [content(1), content(2, 3)]).then(() => outcomes.add("finished"))]);
    t.mock.reset();
    await owner.release();
    outcomes.add((await adopt(heir)).join(" and "));
    assert.ok(!existsSync(owner.path));
  }
  assert.deepEqual([...outcomes], ["sent 1,2,3", "new 1 and new 2,3", "finished"]);
});

test("an owner whose lock was deleted cannot rename or split what was adopted", async () => {
  const [owner, heir] = folders("adopted", 2);
  const file = await owner.write(content(1, 2), SENT_AS);
  rmSync(`${owner.path}.lock`);
  assert.deepEqual(await adopt(heir), ["sent 1,2"]);
  for (const parts of [[content(1, 2)], [content(1), content(2)]]) await assert.rejects(owner.settle(file, parts), FileGone);
  assert.ok(!(await owner.isUndisturbed()));
  assert.deepEqual(await adopt(heir), []);
});

test("a folder is an orphan only once its lock has ended", async () => {
  const [alive, released, heir, foreign] = [...folders("orphans", 3), ...folders("another source", 1)];
  for (const [index, folder] of [alive, released, foreign].entries()) await folder.write(content(index), undefined);
  utimesSync(alive.path, 0, 0);
  await Promise.all([released.release(), foreign.release()]);
  assert.deepEqual(await adopt(heir), ["new 1"]);
});

test("a silent process without a lock keeps its drafts, and until they can be sent its sent files", async (t) => {
  const [old, heir] = folders("old", 2);
  await old.write(content(1), undefined);
  const sent = await old.write(content(2), SENT_AS);
  await old.release();
  const silent = join(old.stem, "0123456789abcdef");
  mkdirSync(old.stem);
  renameSync(old.path, silent);
  writeFileSync(join(silent, "slow.tmp"), "");
  const leftovers = new Leftovers(heir, warn);
  for (const [timeMs, expected] of [[0, []], [4999, []], [5000, ["new 1", "sent 2"]], [6000, []], [60_000, []]]) {
    t.mock.method(performance, "now", () => timeMs);
    assert.deepEqual(await adopt(heir, leftovers), expected);
    t.mock.reset();
  }
  assert.deepEqual(readdirSync(silent), [nameOf(sent), "slow.tmp"]);
});

test("the limit covers all of a source's processes", async () => {
  const [other, own] = folders("limit", 2, 2 * 4096);
  await other.write(content(1), undefined);
  await own.write(content(2), undefined);
  await assert.rejects(own.write(content(3), undefined), /limit/);
});

test("a full disk leaves no draft, and can still be drained", async (t) => {
  const [owner, heir] = folders("full", 2);
  const file = await owner.write(content(1), undefined);
  const noRoom = () => Promise.reject(Object.assign(new Error("no room"), { code: "ENOSPC" }));
  intercept(t, (call, name, path) => (name === "write" ? call().then(noRoom) : name === "makeFolder" && !existsSync(path) ? noRoom() : call()));
  await assert.rejects(owner.write(content(2), undefined), /no room/);
  assert.deepEqual(readdirSync(owner.path), [nameOf(file)]);
  await owner.release();
  assert.deepEqual(await adopt(heir), ["new 1"]);
});

test("a rename that reports an error and has happened gives its file", async (t) => {
  const [folder] = folders("doubt", 1);
  await folder.write(content(1), undefined);
  const fail = () => Promise.reject(Object.assign(new Error("bad disk"), { code: "EIO" }));
  let last;
  intercept(t, (call, name) => {
    const result = name === "rename" ? call().then(fail) : last === "rename" ? fail() : call();
    last = name;
    return result;
  });
  const file = await folder.write(content(2), undefined);
  assert.ok(readdirSync(folder.path).includes(nameOf(file)));
});

test("a look and a write take few calls, however many workers there are", async (t) => {
  const workers = folders("many", 16);
  for (const worker of workers) await worker.write(content(1), undefined);
  const calls = [];
  intercept(t, (call, name) => (calls.push(name), call()));
  await adopt(workers[0]);
  await workers[0].write(content(2), undefined);
  assert.ok(calls.length <= 5, `${calls}`);
});

test("the check leaves nothing behind", async () => {
  await folders("check", 1, 1, join(top, "a", "b"))[0].check();
  assert.ok(!existsSync(join(top, "a")));
});

test("a program that is one executable makes the calls itself", async (t) => {
  process.pkg = {};
  t.after(() => delete process.pkg);
  const [owner, heir] = folders("own", 2, 2 ** 20, join(spool, "own"));
  await owner.write(content(1), undefined);
  assert.deepEqual(await adopt(heir), []);
  await owner.release();
  assert.deepEqual(await adopt(heir), ["new 1"]);
});
