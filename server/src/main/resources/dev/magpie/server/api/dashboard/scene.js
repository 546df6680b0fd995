// Works out, from the link and what has arrived, everything that the views draw.

import { Remote } from "./api.js";
import { lacksOf } from "./format.js";
import { pointsOf, resultOf, rollupOf } from "./history.js";
import { isHeavilyRedated, lateRunsAmong, markedIfIn, withLateEvents } from "./late.js";
import { SPANS_MS, TIMELESS, currentLink, linkProblem, pinTimes } from "./link.js";
import { live } from "./live.js";
import { splitOf } from "./split.js";

const FRESH_MS = 10_000;
const FEWEST_DRAWN = 18;

const status = new Remote();
/** The node that was read when the status was last looked at. */
let statusNode = null;
let wasLost = false;

/**
 * What is wrong with a window or a range, the worst first.
 * @param {Answer} answer
 * @returns {Mark[]}
 */
export function marksOf(answer, isDelayed = live.delaysMs.has(answer.window)) {
  const marks = lacksOf(answer);
  if (isDelayed) marks.push("delayed");
  if (isHeavilyRedated(answer)) marks.push("redated");
  return marks;
}

/**
 * A move is the first sign that a node has died, so the next node is asked at once.
 * What a node said before the connection was lost says nothing about now.
 * @returns {Scene["status"]}
 */
function currentStatus() {
  if (statusNode !== live.node) status.expire();
  if (live.lost && !wasLost) status.forget();
  statusNode = live.node;
  wasLost = live.lost !== null;
  return status.get("v1/status", FRESH_MS);
}

/** A chart's point may span many windows, and is delayed if any of them was. */
export function marksOfPoint(point) {
  const isDelayed =
    point.from === point.to
      ? live.delaysMs.has(point.from)
      : [...live.delaysMs.keys()].some((window) => point.from <= window && window <= point.to);
  return marksOf(point, isDelayed);
}

/** A count and its bounds per second, so that points of different lengths share one chart. */
export function rateOf({ count, lower = count, upper = count }, { start_ms, end_ms }) {
  const seconds = (end_ms - start_ms) / 1000;
  return {
    value: count / seconds,
    lower: lower / seconds,
    upper: upper / seconds,
    total: { count, lower, upper },
  };
}

/** @type {(scene: Scene, charts: Scene["charts"], shown: Windows) => {value?: Answer, previous?: Answer, error?: string}} */
function answerFor({ link, view, isLive }, charts, shown) {
  if (TIMELESS.includes(view)) return {};
  if (shown.from > live.latest) return { error: "it has not been published yet" };
  if (view === "split") return splitOf(link, shown, isLive);
  if (link.from !== null) {
    return view === "overview"
      ? rollupOf(link.from, link.to, link.to > live.latest ? FRESH_MS : Infinity)
      : resultOf(Math.min(link.to, live.latest));
  }
  return resultOf(link.at ?? live.latest, charts.loading);
}

/** @returns {Scene} */
export function currentScene() {
  pinTimes();
  const link = currentLink();
  const problem = linkProblem();
  /** @type {Scene} */
  const scene = {
    link,
    view: link.view ?? "overview",
    isLive: link.at === null && link.from === null && !problem,
    linkProblem: problem,
  };
  if (link.view === "nodes" || live.openedMs !== null) scene.status = currentStatus();
  if (live.latest === null || problem) return scene;

  const { layout } = live.settings;
  const span = link.span ?? (layout.window_ms < 5_000 ? "5m" : "15m");
  const to = link.to ?? (link.at === null ? live.latest : (link.end ?? link.at));
  const range = { from: link.from ?? to - Math.ceil(SPANS_MS[span] / layout.window_ms) + 1, to };
  const charts =
    scene.view === "overview"
      ? pointsOf({ ...range, to: Math.min(to, live.latest) })
      : { points: [] };
  const shown = { from: link.from ?? link.at ?? live.latest, to: Math.min(link.to ?? link.at ?? Infinity, live.latest) };
  const late = lateRunsAmong(charts.points, scene.isLive);
  charts.points = charts.points.map((point) => markedIfIn(point, late));
  const { value, previous: before, error } = answerFor(scene, charts, shown);
  const [answer, previous] = [withLateEvents(markedIfIn(value, late)), markedIfIn(before, late)];
  // Unless a span was asked for, a young cluster's history is stretched to fill the charts.
  const oldest =
    link.span || link.from !== null || charts.loading ? 0 : (charts.points[0]?.from ?? 0);
  const drawn = { from: Math.max(range.from, Math.min(oldest, to - FEWEST_DRAWN + 1)), to };
  return { ...scene, layout, span, shown, range, drawn, charts, answer, previous, error };
}
