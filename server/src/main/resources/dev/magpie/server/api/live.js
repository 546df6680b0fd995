"use strict";
// Names come from strangers, so everything reaches the page as text and never as markup.

const RECONNECT_MS = 1000;
const OVERDUE_MS = 4000;

let source = null;
let connected = true;
let latest = null;
let arrivedAt = 0;
let dialledAt = 0;

const byId = (id) => document.getElementById(id);
const count = (n) => n.toLocaleString("en-US");
const clock = (ms) => new Date(ms).toISOString().slice(11, 19);
// Three decimals are exact, so no bound is rounded inwards.
const millis = (us) => (us / 1000).toLocaleString("en-US", { minimumFractionDigits: 3 });
const range = (low, high, format) => (low === high ? "exact" : `${format(low)} – ${format(high)}`);

function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

// Control characters are spelled out, or one name could pass for another.
function nameCell(name) {
  const spell = (hidden) => `\\u{${hidden.codePointAt(0).toString(16)}}`;
  const cell = element("td", element("bdi", name.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, spell)));
  cell.className = "name";
  return cell;
}

function merchantRow(merchant, index) {
  return element(
    "tr",
    element("td", index + 1),
    nameCell(merchant.merchant),
    element("td", count(merchant.count)),
    element("td", range(merchant.lower, merchant.upper, count)),
    element("td", merchant.certain ? "certain" : "perhaps"),
  );
}

function regionRow(region) {
  const percentiles = region.percentiles.map((p) =>
    element("td", millis(p.value_us), element("small", range(p.lower_us, p.upper_us, millis))),
  );
  return element("tr", nameCell(region.region), element("td", count(region.events)), ...percentiles);
}

function shardRuns(shards) {
  const runs = [];
  for (const shard of shards) {
    const run = runs.at(-1);
    if (run && run[1] === shard - 1) run[1] = shard;
    else runs.push([shard, shard]);
  }
  return runs.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ");
}

function alertWith(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
  byId(id).hidden = !text;
  document.body.classList.toggle(id, Boolean(text));
}

function showResult(result) {
  byId("summary").textContent =
    `Window ${result.window}, ${clock(result.start_ms)} to ${clock(result.end_ms)} UTC · ` +
    `${result.status} · ${count(result.events)} requests, ${count(result.redated_events)} redated`;
  byId("unlisted").textContent = `No other merchant has more than ${count(result.unlisted_upper)}.`;
  byId("merchants").replaceChildren(...result.top_merchants.map(merchantRow));
  byId("regions").replaceChildren(...result.regions.map(regionRow));
  const missing = result.missing_shards;
  alertWith(
    "partial",
    missing.length === 0
      ? ""
      : `Partial window: these figures leave out ${missing.length} of the shards (${shardRuns(missing)}).`,
  );
}

// Both clocks count: this browser's may be wrong, and a result may be old when it arrives.
function staleness() {
  if (!connected) return "Connection lost. These figures are not live. Reconnecting…";
  if (!latest) return "";
  const dueMs = latest.end_ms - latest.start_ms + OVERDUE_MS;
  const silentMs = performance.now() - arrivedAt;
  const ageMs = Date.now() - latest.end_ms;
  if (silentMs > dueMs) {
    return `No new result for ${Math.round(silentMs / 1000)} s. These figures are not live.`;
  }
  return ageMs > dueMs ? `By this device's clock, this window ended ${Math.round(ageMs / 1000)} s ago.` : "";
}

function showHealth() {
  const stale = staleness();
  alertWith("stale", stale);
  document.title = stale ? "NOT LIVE · Magpie" : latest?.status === "partial" ? "PARTIAL · Magpie" : "Magpie";
}

// A new stream starts at the latest result, which is all that this page shows.
function dial() {
  source?.close();
  dialledAt = performance.now();
  source = new EventSource("v1/stream");
  source.onopen = () => {
    connected = true;
  };
  source.onerror = () => {
    source.close();
    connected = false;
    showHealth();
  };
  source.onmessage = (event) => {
    const result = JSON.parse(event.data);
    if (result.window !== latest?.window) arrivedAt = performance.now();
    latest = result;
    showResult(result);
    showHealth();
  };
}

dial();
setInterval(() => {
  // A connection that was cut without a word reports no error, so long silence redials too.
  const silent = staleness() && performance.now() - Math.max(dialledAt, arrivedAt) > 15000;
  if (source.readyState === EventSource.CLOSED || silent) dial();
  showHealth();
}, RECONNECT_MS);
