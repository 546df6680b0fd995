// Takes the place of the dashboard's app.js in DashboardModulesIT. It replaces the page's network
// and stops its clock, so that nothing happens unless a test makes it happen.

import { drawDetail } from "./detail.js";
import { byId } from "./dom.js";
import { live, overdueMs, stayConnected } from "./live.js";

const WINDOW_MS = 1_000;
const layout = { window_ms: WINDOW_MS, shards: 16 };
const OTHER_NODE = "http://n2.invalid/";

const rangeOf = (from, to) => ({
  from,
  to,
  start_ms: from * WINDOW_MS,
  end_ms: (to + 1) * WINDOW_MS,
  status: "complete",
});

const merchant = (name, count) => ({ merchant: name, count, lower: count, upper: count, certain: true });

const resultOf = (window) => ({
  ...rangeOf(window, window),
  window,
  missing_shards: [],
  events: 2_000,
  redated_events: 0,
  top_merchants: [merchant("shop_12", 900), merchant("cafe", 700)],
  unlisted_upper: 68,
  regions: [
    {
      region: "eu",
      events: 2_000,
      percentiles: [0.5, 0.99, 0.999].map((q) => ({ q, value_us: 5, lower_us: 5, upper_us: 5 })),
    },
  ],
  ...cluster.oddResults[window],
});

const stepsOf = (from, to, step) =>
  Array.from({ length: (to - from + 1) / step }, (_, i) =>
    rangeOf(from + i * step, from + (i + 1) * step - 1),
  );

let stream;

const cluster = {
  nowMs: 0,
  firstWindow: 0,
  latestWindow: 100,
  /** The roles of n1, which has served the page. */
  roles: ["api"],
  otherNodeIsAhead: false,
  /** When the other node got the results that it has. */
  arrivedThereMs: 0,
  down: [],
  /** By window, the fields that differ from those of a healthy result. */
  oddResults: {},
  /** By window, how many of its requests came after it was published. */
  lateEvents: {},
  endStream: () => stream.close(),
  publish: (...windows) =>
    stream.enqueue(
      new TextEncoder().encode(
        windows.map((window) => `data: ${JSON.stringify(resultOf(window))}\n\n`).join(""),
      ),
    ),
};

Date.now = () => cluster.nowMs;
// Nor does the page ever take a stream for silent, however slow the machine is.
const realTimeout = setTimeout;
window.setTimeout = (task, ms) => (ms >= 10_000 ? 0 : realTimeout(task, ms));

window.fetch = async (address, { signal } = {}) => {
  const { pathname, searchParams } = new URL(address, location.href);
  const node = address.startsWith(OTHER_NODE) ? "n2" : "n1";
  if (pathname === "/v1/status") {
    return Response.json({
      node,
      latest_window: cluster.latestWindow,
      settings: { layout, grace_ms: 500, partial_after_ms: 8_000 },
      nodes: [
        { id: "n1", url: location.origin, roles: cluster.roles },
        { id: "n2", url: OTHER_NODE.slice(0, -1), roles: ["api", "storage"] },
        { id: "n3", roles: ["storage"] },
      ].map((one) => ({ ...one, machine: one.id, up: !cluster.down.includes(one.id) })),
      groups: [{ group: 0, first_shard: 0, last_shard: 15, serving: true, copies: 2 - cluster.down.length }],
      waiting_for: cluster.down.map(() => "group-0: it timed out"),
    });
  }
  if (node === "n1" && !cluster.roles.includes("api")) {
    return Response.json({ detail: "no role api" }, { status: 503 });
  }
  if (pathname === "/v1/stream") {
    const body = new ReadableStream({ start: (controller) => (stream = controller) });
    const own = stream;
    signal?.addEventListener("abort", () => own.error(signal.reason));
    cluster.publish(cluster.latestWindow);
    return new Response(body);
  }
  if (pathname === "/v1/merchants") {
    const [from, to, step] = ["from", "to", "step"].map((name) => Number(searchParams.get(name)));
    const points = stepsOf(from, to, step).map((at) => ({ ...at, count: 1, lower: 1, upper: 1 }));
    const total = { windows: to - from + 1, lower: 20, upper: 22 };
    return Response.json({ merchant: searchParams.get("name"), points, ...total });
  }
  if (pathname === "/v1/query") return Response.json({ detail: "no scope replay" }, { status: 403 });
  if (pathname === "/v1/regions") return Response.json({ regions: ["eu", "sa"] });
  if (pathname === "/v1/windows") {
    const [from, to] = ["from", "to"].map((name) => Number(searchParams.get(name)));
    const lines = stepsOf(Math.max(from, cluster.firstWindow), to, 1).map((at) => JSON.stringify(resultOf(at.from)));
    return Object.defineProperty(new Response(lines.join("\n")), "url", { value: address });
  }
  if (pathname === "/v1/rollup") {
    const [from, to] = ["from", "to"].map((name) => Number(searchParams.get(name)));
    const cut_short = stepsOf(from, to, 1).filter((at) => resultOf(at.from).cut_short || cluster.lateEvents[at.from]);
    const late_events = cut_short.reduce((sum, at) => sum + (cluster.lateEvents[at.from] ?? 0), 0);
    const { events, top_merchants, regions } = resultOf(to);
    const range = { ...rangeOf(from, to), windows: to - from + 1, missing: [], cut_short, late_events, late_events_exact: true };
    return Response.json({ ...range, events, top_merchants, regions });
  }
  const headers = { "Magpie-Arrived": cluster.arrivedThereMs };
  const isPublished = pathname === "/v1/windows/latest" || cluster.otherNodeIsAhead;
  return Response.json({}, { status: isPublished ? 200 : 404, headers });
};

/** The colours that were painted on a canvas since it was last cleared. */
let painted = [];
const canvas = CanvasRenderingContext2D.prototype;
const { clearRect, fillRect } = canvas;
canvas.clearRect = function (...area) {
  painted = [];
  clearRect.apply(this, area);
};
canvas.fillRect = function (...area) {
  painted.push(this.fillStyle);
  fillRect.apply(this, area);
};

function timesMarked(kind) {
  const probe = document.body.appendChild(document.createElement("i"));
  probe.style.color = `var(--${kind}-fill, var(--${kind}))`;
  const rgb = getComputedStyle(probe).color.match(/[\d.]+/g).slice(0, 3).join(", ");
  return painted.filter((style) => style === `rgba(${rgb}, 0.2)`).length;
}

/** Draws 100 points of a merchant that none lists. The third is redated, and the sixth delayed. */
function drawUnlistedMerchant(step) {
  const range = { from: 0, to: 100 * step - 1 };
  const listing = step === 1 && { top_merchants: [], unlisted_upper: 5 };
  const points = stepsOf(range.from, range.to, step).map((at, i) => ({
    ...at,
    ...listing,
    events: 100,
    redated_events: i === 2 ? 50 : 0,
  }));
  live.latest = range.to;
  live.delaysMs.set(6 * step - 1, 9_000);
  byId("overview").hidden = false;
  drawDetail({
    link: { merchant: "small", at: null },
    view: "overview",
    layout,
    range,
    drawn: range,
    charts: { points, step },
  });
}

/** Runs the whole page, just after that window was published. */
async function start(latestWindow = 1_000) {
  Object.assign(cluster, { nowMs: latestWindow * WINDOW_MS + 1_600, latestWindow });
  Object.defineProperty(navigator, "clipboard", {
    value: { writeText: async (text) => (window.copied = text) },
  });
  await import("./real-app.js");
}

window.test = { cluster, live, overdueMs, stayConnected, start, drawUnlistedMerchant, timesMarked };
