import { Remote } from "./api.js";
import { Chart } from "./chart.js";
import { byId, chip, h, nameOf, show, visible } from "./dom.js";
import { compact, exactLatency, interval, isWhole, latency, listed } from "./format.js";
import { changesOfRegion } from "./incidents.js";
import { CLOSED, linkTo } from "./link.js";

/** A cluster may have a thousand regions. The busiest get a chart, and a list opens the others. */
const MOST_CHARTS = 16;

/** A new region shows with its first request, so the list only has to bring those that are silent. */
const LIST_FRESH_MS = 300_000;

export const PERCENTILES = [
  { label: "p50", q: 0.5, colour: "p50" },
  { label: "p99", q: 0.99, colour: "p99" },
  { label: "p99.9", q: 0.999, colour: "p999" },
].map(({ label, q, colour }) => ({
  label,
  colour,
  of(region) {
    const found = region?.percentiles.find((percentile) => percentile.q === q);
    return found && { value: found.value_us, lower: found.lower_us, upper: found.upper_us };
  },
}));

export const regionIn = (answer, name) => answer?.regions.find(({ region }) => region === name);

export const latencyChart = (host, name, percentiles, options) =>
  new Chart(host, {
    label: `${percentiles.map(({ label }) => label).join(", ")} of ${visible(name)} over time`,
    format: latency,
    lines: percentiles.map((line) => ({
      ...line,
      read: (point) => line.of(regionIn(point, name)),
    })),
    describe: (at) => [latency(at.value), interval(at, null, exactLatency)],
    ...options,
  });

const cards = new Map();

const registry = new Remote();
/** @type {string[]} As last heard. The list cannot be read while the voters have no quorum. */
let registered = [];

/**
 * By the whole of the charts, so that a region that falls silent keeps its place.
 * @param {Scene} scene
 */
function busiestFirst({ charts, answer }) {
  registered = registry.get("v1/regions", LIST_FRESH_MS).value?.regions ?? registered;
  const events = new Map(registered.map((name) => [name, 0]));
  for (const point of [...charts.points, answer].filter(Boolean)) {
    point.regions.forEach(({ region, events: n }) =>
      events.set(region, (events.get(region) ?? 0) + n),
    );
  }
  return [...events.keys()].sort((a, b) => events.get(b) - events.get(a));
}

function newCard(name) {
  const [heading, host] = [h("div"), h("div")];
  const element = byId("region-charts").appendChild(h("article", heading, host));
  return {
    element,
    heading,
    chart: latencyChart(host, name, PERCENTILES, { height: 88, scale: "log" }),
  };
}

/** @type {(name: string, scene: Scene) => HTMLElement | undefined} */
function worstChange(name, scene) {
  const [change] = changesOfRegion(name, scene);
  return change && chip(change.kind === "region_slow" ? "degraded" : "failing", change.kind.replace("region_", ""));
}

function headingOf(name, scene) {
  const { answer } = scene;
  const region = regionIn(answer, name);
  return [
    h(
      "h3",
      h("a", { href: linkTo({ ...CLOSED, region: name }) }, nameOf(name)),
      worstChange(name, scene) ||
        (answer && h("small", `${compact(region?.events ?? 0)} requests`)),
    ),
    h(
      "dl",
      PERCENTILES.map(({ label, colour, of }) => {
        const at = of(region);
        return h(
          "div",
          { title: at && `${label}: ${interval(at, answer, exactLatency)}` },
          h(`dt.key.${colour}`, h("span.unseen", label)),
          h("dd", at ? latency(at.value) : "–"),
        );
      }),
    ),
  ];
}

/** @param {Scene} scene */
export function drawRegions(scene) {
  const { answer } = scene;
  const all = busiestFirst(scene);
  const heard = new Set(answer?.regions.map(({ region }) => region));
  const silent = all.filter((name) => !heard.has(name)).map(visible);
  show(
    byId("silent-regions"),
    answer &&
      isWhole(answer) &&
      silent.length > 0 &&
      h("p.notice", h("b", "Silent, with 0 requests: "), listed(silent)),
  );
  // In order of name, so that each keeps its place.
  const names = all.slice(0, MOST_CHARTS).sort();
  for (const [name, card] of cards) {
    if (!names.includes(name)) {
      card.chart.destroy();
      card.element.remove();
      cards.delete(name);
    }
  }
  names.forEach((name, i) => {
    if (!cards.has(name)) cards.set(name, newCard(name));
    const { element, heading, chart } = cards.get(name);
    const there = byId("region-charts").children[i];
    if (there !== element) there.before(element);
    show(heading, headingOf(name, scene));
    chart.draw(scene);
  });
  const others = all.slice(MOST_CHARTS).sort();
  byId("any-region").hidden = others.length === 0;
  show(
    byId("any-region"),
    h("option", { value: "" }, `${others.length} more…`),
    others.map((name) => h("option", { value: name }, visible(name))),
  );
}
