// Drives the Node client for the conformance suite. ClientProcess.java describes the commands.
import { createInterface } from "node:readline";
import { Labels, MagpieClient } from "../node/src/client.js";

const [source, urls, cluster, buffer, clockErrorMs] = process.argv.slice(2);
const trueNow = Date.now;
Date.now = () => trueNow() + Number(clockErrorMs);

/** @param {string[]} fields */
function labelsIn(fields) {
  const values = fields.filter((_, index) => index % 2 === 1).map((value) => (value.startsWith("#") ? Number(value.slice(1)) : value));
  return Object.fromEntries(values.map((value, index) => [fields[2 * index], value]));
}

const labels = labelsIn(process.env.LABELS?.split(" ") ?? []);
const [spool, spoolBytes] = [process.env.DRIVER_SPOOL, Number(process.env.DRIVER_SPOOL_BYTES ?? 2 ** 30)];
const client = new MagpieClient({ source, urls: urls.split(","), cluster: cluster || undefined, maxPending: Number(buffer), labels, spool, spoolBytes });

for await (const line of createInterface({ input: process.stdin })) {
  const [command, ...fields] = line.split("\t");
  if (command === "record") {
    const [merchant, region, latencyUs, failed, timeMs] = fields;
    console.log(String(client.record(merchant, region, Number(latencyUs), failed === "true", timeMs ? Number(timeMs) : undefined)));
  } else if (command === "labelled" || command === "handle") {
    const [merchant, region, latencyUs, failed, timeMs, amount, unit, ...own] = fields;
    const more = { labels: command === "handle" ? new Labels(labelsIn(own)) : labelsIn(own), amount: amount ? Number(amount) : undefined, unit, timeMs: Number(timeMs) };
    console.log(String(client.record(merchant, region, Number(latencyUs), failed === "true", more)));
  } else if (command === "ignored") {
    console.log(String(client.stats().ignored));
  } else if (command === "step") {
    Date.now = () => trueNow() + Number(fields[0]);
    console.log();
  } else {
    const stats = await client[command](Number(fields[0]));
    console.log([stats.saved, stats.pending, stats.dropped, stats.invalid, stats.refused, stats.unknown, stats.redated, stats.spooled].join(" "));
  }
}
