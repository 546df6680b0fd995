// Whatever makes the page's figures less than whole and current is said in words, above them.

import { workingLink } from "./api.js";
import { byId, h, show, svg, visible } from "./dom.js";
import { clock, counted, duration, lacksOf, listed, percent, period, runs, whole } from "./format.js";
import { lost } from "./history.js";
import { LIVE, TIMELESS, linkTo } from "./link.js";
import { isBehind, live, nowMs, overdueMs } from "./live.js";
import { marksOf } from "./scene.js";

const ABSENCES = {
  expired: "expired",
  not_stored: "no summary was stored",
  lost: "lost with disks that were given up, or since a backup",
  not_published: "not published yet",
  not_folded: "not folded yet",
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

/** @type {(kind: string, title: string, lines: unknown[], picture?: SVGElement | false) => HTMLElement} */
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

/** @param {Status | undefined} status */
const idsDown = (status) => (status?.nodes ?? []).filter(({ up }) => !up).map(({ id }) => id);

/**
 * If nodes are down, the logs' troubles only follow from that. The nodes' view has them all.
 * @param {Status} status
 */
function reasons(status) {
  const down = idsDown(status);
  return down.length
    ? [`Waiting for: ${listed(down)}, which ${down.length === 1 ? "is" : "are"} down.`]
    : status.waiting_for.slice(0, 3).map((reason) => `Waiting for: ${reason}`);
}

const nodesLink = () => h("a", { href: linkTo({ view: "nodes" }) }, "See the nodes");

/** @param {Status} status */
function nodesDown(status) {
  const down = idsDown(status);
  return alert(
    "down",
    `${down.length} of ${counted(status.nodes.length, "node")} ${down.length === 1 ? "is" : "are"} down: ${listed(down)}`,
    [[`That is as ${status.node} sees it. `, nodesLink()]],
  );
}

/** @param {Windows} windows */
function spanOf({ from, to }) {
  const { window_ms } = live.settings.layout;
  return period({ start_ms: from * window_ms, end_ms: (to + 1) * window_ms });
}

/** @type {(answer: Pick<Answer, "missing">) => string[]} */
export const gapsOf = ({ missing }) =>
  missing.map((gap) => `${spanOf(gap)}: ${ABSENCES[gap.reason] ?? `shards ${runs(gap.shards)}`}`);

/** @param {Scene} scene */
function cutShort({ answer: { cut_short, sources, late_events, late_events_exact, late_hidden_in } }) {
  const meaning =
    "The real traffic may be higher than every figure and bound here. Requests that came later count in a later window.";
  const late = late_events
    ? [`${late_events_exact ? "" : "At least "}${counted(late_events, "request")} of this time came late.`]
    : [];
  if (late_hidden_in && Array.isArray(cut_short) && !cut_short.length) {
    return alert("cut-short", "Later windows may hide late requests of this range", [meaning, listed(late_hidden_in.map(spanOf), 5), ...late]);
  }
  if (Array.isArray(cut_short)) {
    const windows = cut_short.reduce((sum, { from, to }) => sum + to - from + 1, 0);
    return alert("cut-short", `Cut short: ${counted(windows, "window")} of this range closed too early`, [
      meaning,
      listed(cut_short.map(spanOf), 5),
      ...late,
    ]);
  }
  const title = "Cut short: this window closed before all its requests had come";
  if (!cut_short) return alert("cut-short", title, [meaning, ...late]);
  const names = sources.behind_names.map(visible);
  const others = sources.behind - names.length;
  return alert("cut-short", title, [
    meaning,
    names.length
      ? `Still awaited: ${names.join(", ")}${others ? ` and ${whole(others)} more` : ""}. Either they were late, or Magpie could not take their requests.`
      : "Magpie itself could not take requests.",
    ...late,
  ]);
}

/** @param {Scene} scene */
const sampled = ({ answer }) =>
  alert(
    "sampled",
    `Sampled: ${counted(answer.sampled_events, "request")} of ${whole(answer.events)} are only a sample of their traffic`,
    [
      "Their senders left other spans out, so the real traffic is higher, and its order may differ. Switch sampling off in those senders.",
    ],
  );

/** @param {Scene} scene */
function partial({ answer, layout }) {
  const missing = missingShardsOf(answer);
  const map = missing.length > 0 && shardMap(layout.shards, missing);
  if (answer.missing) {
    const gaps = gapsOf(answer);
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

/** @param {Scene} scene */
const redated = ({ answer }) =>
  alert(
    "redated",
    `Heavily redated: ${percent(answer.redated_events / answer.events)} of these requests belong to another time`,
    [
      `${counted(answer.redated_events, "request")} came too late or too early for their own window, and count here instead. ` +
        "Look for a backlog that is draining, or a sender with a wrong clock.",
    ],
  );

/** @param {Scene} scene */
const delayed = ({ answer }) =>
  alert(
    "delayed",
    `Delayed: this window arrived at least ${duration(live.delaysMs.get(answer.window))} after its end`,
    ["A delay does not weaken its bounds."],
  );

/** @param {Scene} scene */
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
function lostResults() {
  const windows = [...lost].sort((a, b) => a - b);
  const span = spanOf({ from: windows[0], to: windows.at(-1) });
  return alert("partial", `Lost: ${counted(lost.size, "result")}`, [
    `They lie within ${span}, and were on disks that an operator has given up, or are not in the backup that was restored.`,
  ]);
}

/**
 * A window is on screen for only seconds, and the operator may have looked away.
 * @param {Scene} scene
 * @param {Mark} mark
 * @param {string} what is wrong with them
 */
function earlierTrouble({ charts, answer, isLive, range }, mark, what) {
  const bad = charts.points.filter((point) => lacksOf(point).includes(mark));
  if (!isLive || !bad.length || (answer && lacksOf(answer).includes(mark))) return null;
  const link = linkTo({
    ...LIVE,
    ...(bad.at(-1).window
      ? { at: bad.at(-1).window, end: range.to }
      : { from: bad.at(-1).from, to: bad.at(-1).to }),
  });
  return h(
    "p.notice",
    `Earlier in these charts: ${counted(bad.length, charts.step === 1 ? "window" : "step")} ${what}. `,
    h("a", { href: link }, `See the last, at ${clock(bad.at(-1).start_ms)}`),
  );
}

/** A page cannot put another node into the address bar without leaving itself. */
const movedAway = () =>
  new URL(workingLink()).origin !== location.origin &&
  h("p.notice", `This page has moved to ${live.node}, but its address has not. `, h("a", { href: workingLink() }, "Open it there"));

/**
 * The header is always in sight, so it repeats the worst that the alerts say.
 * @param {Scene} scene
 * @param {Mark[]} marks
 * @returns {[kind: string, text: string]}
 */
function connection({ isLive, view, status }, [mark]) {
  const down = idsDown(status?.value).length;
  const also = (...parts) =>
    [...parts, down && `${counted(down, "node")} down`].filter(Boolean).join(" · ");
  if (live.lost) return ["lost", "Disconnected"];
  if (live.openedMs === null) return ["idle", "Connecting"];
  if (overdueMs()) return ["delayed", also("Delayed")];
  const [kind, state] = isLive || TIMELESS.includes(view) ? ["complete", "Live"] : ["idle", "Paused"];
  return [mark ?? (down ? "down" : kind), also(state, mark?.replace("-", " "))];
}

/** @param {Scene} scene */
export function drawAlerts(scene) {
  const marks = scene.answer ? marksOf(scene.answer) : [];
  const [kind, state] = connection(scene, marks);
  byId("connection").className = `chip ${kind}`;
  show(byId("connection"), state);
  document.body.classList.toggle(
    "stale",
    live.lost !== null || (scene.isLive && isBehind()),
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
  const status = scene.status?.value;
  show(
    byId("alerts"),
    scene.linkProblem &&
      alert("partial", "This link cannot be shown", [
        scene.linkProblem,
        h("a", { href: location.pathname + linkTo(LIVE) }, "Show the live window instead"),
      ]),
    idsDown(status).length > 0 && nodesDown(status),
    live.timeDisagreement && scene.view !== "nodes" && wrongTime(live.timeDisagreement),
    lost.size > 0 && scene.view !== "nodes" && lostResults(),
    overdueMs() > 0 && scene.view !== "nodes" && overdue(scene),
    marks.map((mark) => ({ partial, "cut-short": cutShort, sampled, delayed, redated })[mark](scene)),
    scene.error &&
      alert("idle", `There is no answer for this ${scene.view === "split" ? "split" : "time"}`, [
        idsDown(status).length > 0 && "It may need a node that is down. Ask again once the nodes are back.",
        // It may end with a command to copy.
        `The reason: ${visible(scene.error)}${scene.error.includes(": magpie ") ? "" : "."}`,
      ]),
    live.latest === null &&
      status &&
      alert("idle", "Waiting for the first result", reasons(status)),
    scene.charts && earlierTrouble(scene, "partial", "with shards missing"),
    scene.charts && earlierTrouble(scene, "cut-short", "cut short"),
    !live.lost && movedAway(),
  );
}
