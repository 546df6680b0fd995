// The panel for one merchant or one region. Its axes are close enough to show the bounds as bands.

import { Remote } from "./api.js";
import { breakdownOf } from "./breakdown.js";
import { Chart } from "./chart.js";
import { byId, h, nameOf, show, visible } from "./dom.js";
import { compact, counted, exactLatency, interval, isWhole, lacksOf, latency, percent, whole } from "./format.js";
import { stepsOf } from "./history.js";
import { findingsOn } from "./incidents.js";
import { CLOSED, linkTo } from "./link.js";
import { live } from "./live.js";
import { PERCENTILES, latencyChart, regionIn } from "./regions.js";
import { rateOf } from "./scene.js";

const HEIGHT = 170;

const lookUp = new Remote();
const lookUpTotal = new Remote();
let open = null;

/** @type {(name: string, windows: Windows, step: number) => string} */
const historyPath = (name, { from, to }, step) =>
  `v1/merchants?${new URLSearchParams({ name })}&from=${from}&to=${to}&step=${step}`;

function figure(makeChart) {
  const [caption, host] = [h("figcaption"), h("div")];
  byId("detail-charts").append(h("figure", caption, host));
  return { caption, chart: makeChart(host) };
}

/**
 * A result bounds every merchant, listed or not.
 * @type {(answer: Answer, name: string) => Bounds & {count: number, unlisted?: boolean}}
 */
const boundsIn = (answer, name) =>
  answer.top_merchants.find(({ merchant }) => merchant === name) ?? {
    count: 0,
    lower: 0,
    upper: answer.unlisted_upper,
    unlisted: true,
  };

/**
 * An answer gives one bound for all that it does not list. The node knows a closer one for each.
 * @param {Answer} answer
 * @param {string} name
 * @returns {Bounds}
 */
function boundsOfUnlisted(answer, name) {
  const { from, to, windows = 1, unlisted_upper } = answer;
  const { value } = lookUpTotal.get(historyPath(name, answer, to - from + 1));
  // A window may have a result but no summary, and a range may have grown between the two answers.
  return value?.windows === windows
    ? { lower: value.lower, upper: Math.min(value.upper, unlisted_upper) }
    : { lower: 0, upper: unlisted_upper };
}

/**
 * @param {Answer} answer
 * @param {string} name
 */
function totalOf(answer, name) {
  const listed = boundsIn(answer, name);
  const { lower, upper } = listed.unlisted ? boundsOfUnlisted(answer, name) : listed;
  if (!isWhole(answer)) {
    const lack = lacksOf(answer)[0].replace("-", " ");
    return `At least ${counted(lower, "request")}. There is no upper bound, since this answer is ${lack}.`;
  }
  if (!listed.unlisted) return `${counted(listed.count, "request")} (${interval(listed, answer)})`;
  if (lower === upper) return `Not in the top 100: ${counted(upper, "request")} (exact)`;
  return `Not in the top 100: ${lower ? `${whole(lower)} to` : "at most"} ${counted(upper, "request")}`;
}

/**
 * The search ignores capitals, but a merchant's name does not.
 * @type {(answer: Answer, name: string) => string | undefined}
 */
function namesakeOf({ top_merchants }, name) {
  const other = top_merchants.find(({ merchant }) => merchant !== name && merchant.toLowerCase() === name.toLowerCase());
  return other && ` · “${visible(other.merchant)}” is another merchant.`;
}

/**
 * @param {Answer[]} points
 * @param {string} band
 */
const truthIn = (points, band) =>
  `The truth lies within ${band}${points.every(isWhole) ? "" : ", except where a window lacks requests"}.`;

/** A merchant's history does not tell how much was redated, so the other charts' points do. */
function withRedated(points, charted) {
  const keyOf = ({ from, to }) => `${from} ${to}`;
  const byRange = new Map(charted.map((point) => [keyOf(point), point]));
  return points.map((point) => {
    const { events, redated_events } = byRange.get(keyOf(point)) ?? {};
    return { ...point, events, redated_events };
  });
}

/** The results in hand will do if they all list the merchant. Otherwise the node knows better. */
function countsOf(name, { charts, range }) {
  const inHand = charts.points
    .filter((point) => point.top_merchants)
    .map((point) => ({ ...point, ...boundsIn(point, name) }));
  if (charts.step === 1 && inHand.every((point) => !point.unlisted || point.upper === 0))
    return { points: inHand };
  const { step, from, to } = stepsOf({ ...range, to: Math.min(range.to, live.latest) });
  const { error } = lookUp.get(historyPath(name, { from, to }, step));
  const known =
    lookUp.last?.merchant === name
      ? lookUp.last.points.filter((point) => point.from >= from && point.to <= to)
      : [];
  return {
    error,
    points: [
      ...withRedated(known, charts.points),
      ...inHand.filter((point) => point.from > (known.at(-1)?.to ?? 0)),
    ],
  };
}

function merchantPanel(name) {
  const requests = rateFigure("Requests", "accent", name, (/** @type {any} */ point) => point);
  const drawBreakdown = breakdownOf({ type: "merchant", name });
  const draw = (scene) => {
    drawBreakdown(scene);
    const { points, error } = countsOf(name, scene);
    requests.draw(scene, error ? `From the top 100 alone: ${error}.` : truthIn(points, "the band"), points);
    return scene.answer && [totalOf(scene.answer, name), namesakeOf(scene.answer, name)];
  };
  return { charts: [requests.chart], draw };
}

/**
 * @param {string} label
 * @param {string} colour
 * @param {string} name
 * @param {(point: Answer) => {count: number, lower?: number, upper?: number} | undefined} countIn
 */
function rateFigure(label, colour, name, countIn) {
  const { caption, chart } = figure(
    (host) =>
      new Chart(host, {
        label: `${label} a second of ${visible(name)} over time`,
        height: HEIGHT,
        scale: "zero",
        format: compact,
        lines: [{ label, colour, read: (point) => countIn(point) && rateOf(countIn(point), point) }],
        describe: ({ total }) => [whole(total.count), interval(total)],
      }),
  );
  /** @type {(scene: Scene, note: string, points?: Answer[]) => void} */
  const draw = (scene, note, points) => {
    show(caption, h(`span.key.${colour}`, `${label} a second`), h("span.muted", note));
    chart.draw(scene, points);
  };
  return { chart, draw };
}

/** @type {(point: Answer, subject: Subject, kind: string) => Suspect | undefined} */
const suspectIn = (point, { type, name }, kind) =>
  point.suspects?.find((suspect) => suspect.kind === kind && suspect[type] === name);

/**
 * Results count the slow and the failed requests only of suspects, so these charts have gaps.
 * @param {Subject} subject
 * @param {string} kind
 */
const suspectFigure = (subject, kind) =>
  rateFigure(kind === "slow" ? "Slow requests" : "Failures", kind === "slow" ? "delayed" : "partial", subject.name, (point) => {
    const suspect = suspectIn(point, subject, kind);
    return suspect && { ...suspect, count: suspect.lower };
  });

/** @param {string} name */
const sourcePanel = (name) => ({ charts: [], draw: breakdownOf({ type: "source", name }) });

function regionPanel(name) {
  const figures = PERCENTILES.map((line) =>
    figure((host) => latencyChart(host, name, [line], { height: HEIGHT, scale: "close" })),
  );
  const counts = [
    ["Requests", "accent", "events"],
    ["Failures", "partial", "failed_events"],
  ].map(([label, colour, field]) =>
    rateFigure(label, colour, name, (point) => {
      const count = point[field] === undefined ? undefined : (regionIn(point, name)?.[field] ?? 0);
      const doubtful = regionIn(point, name)?.doubtful_events ?? 0;
      return count === undefined ? undefined : { count, lower: Math.max(0, count - doubtful) };
    }),
  );
  const draw = (scene) => {
    const region = regionIn(scene.answer, name);
    counts[0].draw(scene, "");
    counts[1].draw(scene, region?.failed_events === undefined ? "" : `${percent(region.failed_events / region.events)} failed`);
    PERCENTILES.forEach(({ label, colour, of }, i) => {
      const at = of(region);
      show(
        figures[i].caption,
        h(`span.key.${colour}`, label),
        at && [h("b", latency(at.value)), h("span.muted", interval(at, scene.answer, exactLatency))],
      );
      figures[i].chart.draw(scene);
    });
    if (!scene.answer) return "";
    const requests = `${isWhole(scene.answer) ? "" : "At least "}${counted(region?.events ?? 0, "request")}`;
    const repeats = region?.doubtful_events ? `, of which ${whole(region.doubtful_events)} may be repeats` : "";
    return `${requests}${repeats}. ${truthIn([...scene.charts.points, scene.answer], "each band")}`;
  };
  return { charts: [...figures, ...counts].map(({ chart }) => chart), draw };
}

const PANELS = { merchant: merchantPanel, region: regionPanel, source: sourcePanel };

export function drawDetail(scene) {
  const type = Object.keys(PANELS).find((field) => scene.link[field]);
  const name = scene.view === "overview" && scene.charts ? scene.link[type] : null;
  const subject = { type, name };
  const key = name ? JSON.stringify(subject) : undefined;
  const panel = byId("detail");
  if (key !== open?.key) {
    const opener = panel.contains(document.activeElement) ? open?.opener : document.activeElement;
    open?.charts.forEach((chart) => chart.destroy());
    byId("detail-charts").replaceChildren();
    byId("breakdown").hidden = true;
    panel.hidden = !name;
    open = name ? { key, opener, blamed: {}, ...PANELS[type](name) } : null;
    (name ? panel : opener)?.focus({ preventScroll: true });
  }
  if (!open) return;
  for (const kind of ["slow", "failed"]) {
    if (!open.blamed[kind] && scene.charts.points.some((point) => suspectIn(point, subject, kind))) {
      open.blamed[kind] = suspectFigure(subject, kind);
      open.charts.push(open.blamed[kind].chart);
    }
    open.blamed[kind]?.draw(scene, "Known only while it is a suspect.");
  }
  show(byId("detail-findings"), findingsOn(subject, scene));
  show(
    byId("detail-heading"),
    h("h2", nameOf(name)),
    h("p", open.draw(scene)),
    h(
      "a.close",
      {
        href: linkTo(CLOSED),
        "aria-label": "Close",
        title: "Close (Esc)",
      },
      "×",
    ),
  );
}
