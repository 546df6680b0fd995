// The process that makes a spool's calls to the disk.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const linuxOnly = { skip: process.platform !== "linux" };

/** Runs an application that has a `folder`, and gives what it prints. */
async function run(t, body, before = "") {
  const spool = mkdtempSync(join(tmpdir(), "magpie-"));
  t.after(() => rmSync(spool, { recursive: true, force: true, maxRetries: 5 }));
  const program = `
    import fs from "node:fs";
    import { diskCalls } from ${JSON.stringify(import.meta.resolve("../src/disk-calls.js"))};
    import { Folder } from ${JSON.stringify(import.meta.resolve("../src/folder.js"))};
    const spool = ${JSON.stringify(spool)};
    const folder = new Folder(spool, { source: "a", spoolBytes: 1e6, warn: (kind) => console.log(kind) }, {});
    const write = () => folder.write({ events: [{ timeMs: 1, merchant: "m", region: "r", latencyUs: 1 }], offsetMs: 0 }, undefined);
    const children = () => fs.readFileSync("/proc/self/task/" + process.pid + "/children", "utf8").trim();
    const hasLock = () => fs.readdirSync(spool).some((name) => name.endsWith(".lock"));
    setInterval(() => {}, 1000);
    ${body}
    process.exit();`;
  const { stdout } = await promisify(execFile)("sh", ["-c", `${before} exec "$0" --input-type=module -e "$1"`, process.execPath, program], { timeout: 120_000 });
  return { printed: stdout.trim() };
}

function hasEnded(pid) {
  try {
    return / Z /.test(readFileSync(`/proc/${pid}/stat`, "utf8"));
  } catch {
    return true;
  }
}

test("it ends with an application that has yet to take a lock's handle", linuxOnly, async (t) => {
  const { printed: pid } = await run(t, `
    await folder.disk.call("greet");
    console.log(children());
    void folder.make();
    await new Promise(setImmediate);
    for (const until = Date.now() + 10_000; !hasLock() && Date.now() < until; );
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);`);
  for (const deadline = performance.now() + 60_000; !hasEnded(pid); await sleep(10)) assert.ok(performance.now() < deadline);
});

test("an application without a free descriptor still gets its file", linuxOnly, async (t) => {
  const { printed } = await run(t, `
    await folder.disk.call("greet");
    console.log("");
    try { for (;;) fs.openSync("/dev/null"); } catch {}
    console.log((await write()).events);`, "ulimit -n 100;");
  assert.equal(printed, "1");
});

test("an application keeps its files if that process is killed", linuxOnly, async (t) => {
  const { printed } = await run(t, `
    await write();
    process.kill(Number(children()), "SIGKILL");
    while (children()) await new Promise((resolve) => setTimeout(resolve, 10));
    console.log(await diskCalls(false).isHeld(folder.path + ".lock"), (await write()).events);`);
  assert.equal(printed, "true 1");
});

test("a program that a bundler has changed makes the calls itself, and says so", async (t) => {
  const { printed } = await run(t, `
    diskCalls.toString = () => "() => __name()";
    console.log((await write()).events);`);
  assert.equal(printed, "uses its spool through Node's pool of threads\n1");
});

test("it gives up its rights with the application", { skip: process.geteuid?.() !== 0 }, async (t) => {
  const { printed } = await run(t, `
    fs.chmodSync(spool, 0o777);
    await folder.disk.call("greet");
    process.setuid(65534);
    await write();
    console.log(fs.statSync(folder.path).uid, folder.user());`);
  assert.equal(printed.split("\n").at(-1), "65534 65534");
});

test("an application that changes its user while it has a file gets a new folder", { skip: process.geteuid?.() !== 0 }, async (t) => {
  const { printed } = await run(t, `
    fs.chownSync(spool, 65534, 65534);
    const former = await write();
    process.setuid(65534);
    const file = await write();
    await folder.sync();
    const failure = await folder.read(former).catch((gone) => gone.constructor.name);
    console.log(fs.statSync(folder.path).uid, (await folder.read(file)).events.length, failure, await folder.isUndisturbed());`);
  assert.equal(printed.split("\n").at(-1), "65534 1 FileGone false");
});

test("a survey takes as many turns of the loop for sixteen workers as for one", async (t) => {
  const { printed } = await run(t, `
    const calls = diskCalls(false);
    async function turnsFor(workers) {
      const waiting = [];
      const nextTurn = (value) => new Promise((resolve) => waiting.push(() => resolve(value)));
      calls.list = () => nextTurn(Array.from({ length: workers }, (_, index) => "a." + String(index).padStart(16, "0")));
      calls.stat = () => nextTurn({ user: 1, timeMs: 0 });
      calls.isHeld = () => nextTurn(true);
      let entries, turns = 0;
      void calls.survey(spool, "a", 1).then((found) => (entries = found));
      for (; !entries; turns++) {
        for (const answer of waiting.splice(0)) answer();
        await new Promise(setImmediate);
      }
      return turns + " for " + entries.filter((entry) => entry.isHeld).length;
    }
    console.log(await turnsFor(1), await turnsFor(16));`);
  assert.equal(printed, "3 for 1 3 for 16");
});
