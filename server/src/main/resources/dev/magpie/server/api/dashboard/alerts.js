// Whatever makes the page's figures less than whole and current is said in words, above them.

import { byId, h, show, svg } from "./dom.js";
import { clock, counted, duration, percent, period, runs } from "./format.js";
import { lost } from "./history.js";
import { LIVE, linkTo } from "./link.js";
import { live, nowMs, overdueMs } from "./live.js";
import { marksOf } from "./scene.js";

const ABSENCES = {
  expired: "expired",
  not_stored: "no summary was stored",
  lost: "lost with disks that were given up",
  not_published: "not published yet",
  before_first: "before the cluster's first window",
};

/** Of a window, or of any window in a range. Ascending. */
export const missingShardsOf = (answer) =>
  answer.missing_shards ??
  [...new Set(answer.missing.flatMap((gap) => gap.shards))].sort((a, b) => a - b);

/** A cell for each shard, in rows. A missing one is crossed out, so colour is not the only sign. */
export function shardMap(shards, missing, kind = "partial") {
  const columns = 2 ** Math.ceil(Math.log2(Math.sqrt(shards * 4)));
  const away = new Set(missing);
  const place = (shard) => `M${(shard % columns) * 10} ${Math.floor(shard / columns) * 10}`;
  const each = (some, shape) => some.map((shard) => place(shard) + shape).join("");
  const present = [...Array(shards).keys()].filter((shard) => !away.has(shard));
  return svg(
    `svg.shards.${kind}`,
    {
      viewBox: `0 0 ${columns * 10 - 2} ${Math.ceil(shards / columns) * 10 - 2}`,
      role: "img",
      "aria-label": missing.length ? `Missing shards: ${runs(missing)}` : "No shard is missing",
    },
    svg("path.present", { d: each(present, "h8v8h-8z") }),
    svg("path.away", { d: each(missing, "h8v8h-8z") }),
    svg("path.cross", { d: each(missing, "m2 2l4 4m0-4l-4 4") }),
  );
}

export const alert = (kind, title, lines, picture) =>
  h(
    `section.alert.${kind}`,
    h(
      "div",
      h("h2", { role: "alert" }, title),
      lines.filter(Boolean).map((line) => h("p", line)),
    ),
    picture,
  );

const reasons = (status) =>
  status.waiting_for.slice(0, 3).map((reason) => `Waiting for: ${reason}`);

const nodesLink = () => h("a", { href: linkTo({ view: "nodes" }) }, "See the nodes");

function partial({ answer, layout }) {
  const missing = missingShardsOf(answer);
  const spanOf = ({ from, to }) =>
    period({ start_ms: from * layout.window_ms, end_ms: (to + 1) * layout.window_ms });
  const map = missing.length > 0 && shardMap(layout.shards, missing);
  if (answer.missing) {
    const gaps = answer.missing.map(
      (gap) => `${spanOf(gap)}: ${ABSENCES[gap.reason] ?? `shards ${runs(gap.shards)}`}`,
    );
    const more = gaps.length > 5 && `and ${gaps.length - 5} more`;
    return alert(
      "partial",
      "Partial range: some of it is missing",
      ["The figures and their bounds leave out:", ...gaps.slice(0, 5), more],
      map,
    );
  }
  return alert(
    "partial",
    `Partial window: ${missing.length} of ${layout.shards} shards are missing`,
    [
      "Every figure and bound covers only the other shards, so true counts may be higher.",
      [`Missing: shards ${runs(missing)}. `, nodesLink()],
    ],
    map,
  );
}

const redated = ({ answer }) =>
  alert(
    "redated",
    `Heavily redated: ${percent(answer.redated_events / answer.events)} of these requests belong to another time`,
    [
      `${counted(answer.redated_events, "request")} came too late or too early for their own window, and count here instead. ` +
        "Look for a backlog that is draining, or a sender with a wrong clock.",
    ],
  );

const delayed = ({ answer }) =>
  alert(
    "delayed",
    `Delayed: this window arrived at least ${duration(live.delaysMs.get(answer.window))} after its end`,
    ["A delay does not weaken its bounds."],
  );

function overdue({ layout, status: { value: status } = {} }) {
  const stuck = (status?.groups ?? []).filter((group) => !group.serving);
  const shards = stuck.flatMap(({ first_shard, last_shard }) =>
    Array.from({ length: last_shard - first_shard + 1 }, (_, i) => first_shard + i),
  );
  return alert(
    "delayed",
    "Delayed: results are overdue",
    [
      `The window that ended at ${clock((live.latest + 2) * layout.window_ms)} has still not reached ${live.node} after ${duration(overdueMs())}.`,
      ...(status ? reasons(status) : []),
      [stuck.length > 0 && `Not served: shards ${runs(shards)}. `, nodesLink()],
    ],
    stuck.length > 0 && shardMap(layout.shards, shards, "delayed"),
  );
}

const wrongTime = (disagreement) =>
  alert("delayed", "The cluster's time disagrees with its clocks", [
    disagreement,
    "If the clocks are right, the times on this page are wrong, and requests count in other windows than their own.",
  ]);

/** It stays for as long as the page does, since the loss is final. */
function lostResults({ window_ms }) {
  const windows = [...lost].sort((a, b) => a - b);
  const span = period({ start_ms: windows[0] * window_ms, end_ms: (windows.at(-1) + 1) * window_ms });
  return alert("partial", `Lost: ${counted(lost.size, "result")}`, [
    `They lie within ${span}, and were on disks that an operator has given up.`,
  ]);
}

/** A partial window is on screen for only seconds, and the operator may have looked away. */
function earlierTrouble({ charts, answer, isLive, range }) {
  const bad = charts.points.filter((point) => point.status === "partial");
  if (!isLive || !bad.length || answer?.status === "partial") return null;
  const link = linkTo({
    ...LIVE,
    ...(bad.at(-1).window
      ? { at: bad.at(-1).window, end: range.to }
      : { from: bad.at(-1).from, to: bad.at(-1).to }),
  });
  return h(
    "p.notice",
    `Earlier in these charts: ${counted(bad.length, charts.step === 1 ? "partial window" : "partial step")}. `,
    h("a", { href: link }, `See the last, at ${clock(bad.at(-1).start_ms)}`),
  );
}

/** The header is always in sight, so it repeats the worst that the alerts say. */
function connection({ isLive, view }, [mark]) {
  if (live.lost) return ["lost", "Disconnected"];
  if (live.openedMs === null) return ["idle", "Connecting"];
  if (overdueMs()) return ["delayed", "Delayed"];
  const [kind, state] = isLive || view === "nodes" ? ["complete", "Live"] : ["idle", "Paused"];
  return mark ? [mark, `${state} · ${mark}`] : [kind, state];
}

export function drawAlerts(scene) {
  const marks = scene.answer && scene.view !== "nodes" ? marksOf(scene.answer) : [];
  const [kind, state] = connection(scene, marks);
  byId("connection").className = `chip ${kind}`;
  show(byId("connection"), state);
  document.body.classList.toggle(
    "stale",
    live.lost !== null || (scene.isLive && (live.openedMs === null || overdueMs() > 0)),
  );
  show(
    byId("outage"),
    live.lost && [
      h("b", "Connection lost. This page is not up to date."),
      h(
        "span",
        { "aria-live": "off" },
        live.heardMs && `Last heard ${duration(nowMs() - live.heardMs)} ago. `,
        `Trying again, but ${live.lost}, and this browser can read from no other node.`,
      ),
    ],
  );

  document.title = kind === "complete" || kind === "idle" ? "Magpie" : `⚠ ${state} · Magpie`;
  const waiting = scene.status?.value;
  show(
    byId("alerts"),
    live.timeDisagreement && scene.view !== "nodes" && wrongTime(live.timeDisagreement),
    lost.size > 0 && scene.view !== "nodes" && lostResults(live.settings.layout),
    overdueMs() > 0 && scene.view !== "nodes" && overdue(scene),
    marks.map((mark) => ({ partial, delayed, redated })[mark](scene)),
    scene.error &&
      scene.view !== "nodes" &&
      alert("idle", "There is no answer for this time", [`The reason: ${scene.error}.`]),
    live.latest === null &&
      waiting &&
      alert("idle", "Waiting for the first result", reasons(waiting)),
    scene.charts && earlierTrouble(scene),
  );
}
