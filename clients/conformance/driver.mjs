// Drives the Node client for the conformance suite. ClientProcess.java describes the commands.
import { createInterface } from "node:readline";
import { MagpieClient } from "../node/src/client.js";

const [source, urls, cluster, buffer, clockErrorMs] = process.argv.slice(2);
const trueNow = Date.now;
Date.now = () => trueNow() + Number(clockErrorMs);
const client = new MagpieClient({ source, urls: urls.split(","), cluster: cluster || undefined, maxPending: Number(buffer) });

for await (const line of createInterface({ input: process.stdin })) {
  const [command, ...fields] = line.split("\t");
  if (command === "record") {
    const [merchant, region, latencyUs, failed, timeMs] = fields;
    console.log(String(client.record(merchant, region, Number(latencyUs), failed === "true", timeMs ? Number(timeMs) : undefined)));
  } else if (command === "step") {
    Date.now = () => trueNow() + Number(fields[0]);
    console.log();
  } else {
    const stats = await client[command](Number(fields[0]));
    console.log([stats.saved, stats.pending, stats.dropped, stats.invalid, stats.refused, stats.unknown, stats.redated].join(" "));
  }
}
