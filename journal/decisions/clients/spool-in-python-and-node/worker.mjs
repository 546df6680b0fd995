// As worker.py, for the Node client.
import { writeSync } from "node:fs";
import fs from "node:fs/promises";
import { extname } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { MagpieClient } from "../../../../clients/node/src/client.js";

const [source, urls, spool, ...numbers] = process.argv.slice(2);
const [first, rate, killAt, barredEach] = numbers.map(Number);
const print = (...words) => writeSync(1, words.join(" ") + "\n");
let [steps, stopping] = [0, false];

for (const name of ["rename", "unlink", "writeFile", "open"]) {
  const call = fs[name];
  fs[name] = (...given) => {
    if (++steps === killAt) {
      print("killed", name, ...given.filter((path) => typeof path === "string").map((path) => extname(path)));
      process.kill(process.pid, "SIGKILL");
    }
    return call(...given);
  };
}
process.on("SIGTERM", () => (stopping = true));
const client = new MagpieClient({ source, urls, discoverNodes: false, spool });
for (let began = Date.now() / 1000, count = 0; !stopping; await sleep(50)) {
  const before = Date.now() / 1000;
  began = Math.max(began, before - 0.5 - count / Math.max(1, rate));
  while (count < Math.floor((before - began) * rate)) {
    count++;
    const region = barredEach && count % barredEach === 0 ? "barred" : "eu";
    client.record(`acct_${((count * count) % 5003).toString(16)}`, region, first + count, false, { labels: { v: count % 3 }, amount: count, unit: "USD" });
  }
  print("recorded", count, before, Date.now() / 1000);
}
print("closed", JSON.stringify(await client.close()));
