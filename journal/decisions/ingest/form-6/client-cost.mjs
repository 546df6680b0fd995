// What encoding costs the Node client, in ns of CPU and in bytes for each event.
import { encodeCoded } from "../../../../clients/node/src/coded.js";
import { NameList } from "../../../../clients/node/src/list.js";
import { encodeRows } from "../../../../clients/node/src/wire.js";

const nameOf = (rank) => Buffer.from(`acct_${BigInt.asUintN(64, BigInt(rank) * 0x9e3779b97f4a7c15n).toString(16).padStart(16, "0")}`).toString();
const held = new NameList("01".repeat(8));
for (let rank = 0; rank < 16383; rank++) held.merchants.set(nameOf(rank), rank);
for (let rank = 0; rank < 16; rank++) held.regions.set(`region-${rank}`, rank);
const batches = Array.from({ length: 400 }, () => Array.from({ length: 250 }, (_, i) => ({
  recordedMs: 2 * i + Math.round(Math.random()),
  merchant: nameOf(Math.floor((1 - 0.749 * Math.random()) ** -10) - 1),
  region: `region-${Math.random() < 0.1 ? Math.floor(16 * Math.random()) : 0}`,
  latencyUs: Math.floor(-30_000 * Math.log(1 - Math.random())),
  failed: Math.random() < 0.002,
})));
const head = { source: "a", session: "s", sequence: 0, settledBelow: 0, stampMs: 0, watermarkMs: 0 };
for (const encode of [encodeRows, encodeCoded]) {
  let size;
  const spent = Array.from({ length: 15 }, () => {
    const start = process.cpuUsage();
    size = batches.reduce((sum, batch) => sum + encode(head, batch, 1.8e12, held).length, 0);
    return process.cpuUsage(start).user / 100;
  });
  console.log(`${encode.name}: ${spent.sort((a, b) => a - b)[7].toFixed(0)} ns, ${(size / 100_000).toFixed(1)} bytes`);
}
