// The spool's files, and how they pass between processes.
import assert from "node:assert/strict";
import { existsSync, mkdtempSync, readdirSync, rmSync, utimesSync } from "node:fs";
import fs from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { performance } from "node:perf_hooks";
import { after, test } from "node:test";
import { FileGone, Folder } from "../src/folder.js";
import { nameOf } from "../src/spool-file.js";

const SENT_AS = { session: "0123456789abcdef", sequence: 7, stampMs: 1000, form: 6 };
const spool = mkdtempSync(join(tmpdir(), "magpie-"));
after(() => rmSync(spool, { recursive: true }));

const content = (...latenciesUs) => ({ events: latenciesUs.map((latencyUs) => ({ timeMs: 1000, merchant: "acct", region: "eu", latencyUs, failed: false })), offsetMs: 0 });
const folders = (source, count, mostBytes = 2 ** 20) => Array.from({ length: count }, () => new Folder(spool, source, mostBytes));

/** Describes each file that it gets. */
async function adopt(heir, orphan) {
  const files = [];
  for await (const file of heir.adopt(orphan.path)) files.push(`${file.sentAs ? "sent" : "new"} ${(await heir.read(file)).events.map((event) => event.latencyUs)}`);
  return files.sort();
}

test("a kill at any step of a split leaves the batch or all its parts", async (t) => {
  const outcomes = new Set();
  for (let lastStep = 0; lastStep < 12; lastStep++) {
    const [owner, heir] = folders(`split ${lastStep}`, 2);
    const file = await owner.write(content(1, 2, 3), SENT_AS);
    const killed = new Promise((resolve) => {
      let steps = 0;
      for (const name of ["rename", "unlink", "writeFile", "open"]) {
        const call = fs[name];
        t.mock.method(fs, name, (...given) => (steps++ < lastStep ? call(...given) : new Promise(() => resolve())));
      }
    });
    await Promise.race([killed, owner.replace(file, [content(1), content(2, 3)]).then(() => outcomes.add("finished"))]);
    t.mock.reset();
    outcomes.add((await adopt(heir, owner)).join(" and "));
    assert.ok(!existsSync(owner.path));
  }
  assert.deepEqual([...outcomes], ["sent 1,2,3", "new 1 and new 2,3", "finished"]);
});

test("an owner cannot rename or split what was adopted", async () => {
  const [owner, heir] = folders("adopted", 2);
  const file = await owner.write(content(1, 2), SENT_AS);
  assert.deepEqual(await adopt(heir, owner), ["sent 1,2"]);
  for (const parts of [[content(1, 2)], [content(1), content(2)]]) await assert.rejects(owner.replace(file, parts), FileGone);
  assert.deepEqual(await adopt(heir, owner), []);
});

test("a folder is an orphan once it is released, or its time stands still", async (t) => {
  const [alive, dead, released, heir] = folders("orphans", 4);
  for (const folder of [alive, dead, released, ...folders("another source", 1)]) await folder.write(content(1), undefined);
  utimesSync(alive.path, 1, 1);
  await released.release();
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  assert.deepEqual(await heir.orphans(), [released.path]);
  await alive.showLife();
  nowMs = 5000;
  assert.deepEqual((await heir.orphans()).sort(), [released.path, dead.path].sort());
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
  const { writeFile } = fs;
  t.mock.method(fs, "writeFile", (path) => writeFile(path, "").then(noRoom));
  await assert.rejects(owner.write(content(2), undefined), /no room/);
  assert.deepEqual(readdirSync(owner.path), [nameOf(file)]);
  t.mock.method(fs, "mkdir", noRoom);
  assert.deepEqual(await adopt(heir, owner), ["new 1"]);
});
