// The two merge trees of one window, from the levels that its result records.

import { byId, empty, h, row, show, svg, table } from "./dom.js";
import { percent, whole } from "./format.js";

const STAGES = {
  shard: "Leaves",
  group: "In the groups",
  node: "On the nodes",
  root: "At the root",
};

/**
 * Lays a tree out in a box that is 1,000 wide and one high for each level. A level says how many
 * summaries went in and came out, but not which met which, so they are dealt out evenly.
 * @param {{inputs: number, outputs: number, depth: number}[]} all from the shards up
 */
function layOut([leaves, ...levels]) {
  const paths = { edges: "", leaves: "", links: "", merges: "" };
  const dot = (kind, { x, y }) => (paths[kind] += `M${x} ${y}h0`);
  const edge = (from, to) => (paths.edges += `M${from.x} ${from.y}L${to.x} ${to.y}`);
  const curve = (from, to) =>
    (paths.edges += `M${from.x} ${from.y}C${from.x} ${to.y + 0.45} ${to.x} ${to.y + 0.55} ${to.x} ${to.y}`);

  const fan = (inputs, y) => {
    const merge = { x: (inputs[0].x + inputs.at(-1).x) / 2, y };
    inputs.forEach((input) => curve(input, merge));
    return merge;
  };
  /** @type {(inputs: {x: number, y: number}[], y: number) => {x: number, y: number}} */
  const chain = ([first, ...others], y) =>
    others.reduce((sum, input, i) => {
      const link = { x: input.x, y: y + 0.75 * (1 - (i + 1) / others.length) };
      [sum, input].forEach((from) => edge(from, link));
      dot("links", link);
      return link;
    }, first);

  let unmerged = Array.from({ length: leaves.outputs }, (_, i) => ({
    x: (1000 * (i + 0.5)) / leaves.outputs,
    y: levels.length + 0.5,
  }));
  unmerged.forEach((leaf) => dot("leaves", leaf));
  levels.forEach(({ inputs, outputs, depth }, i) => {
    const cut = (n) => Math.round((n * inputs) / outputs);
    const made = Array.from({ length: outputs }, (_, n) => unmerged.slice(cut(n), cut(n + 1)))
      .filter((some) => some.length > 0)
      .map((some) => (depth > 1 ? chain : fan)(some, levels.length - i - 0.5));
    made.forEach((merge) => dot(outputs > 64 ? "links" : "merges", merge));
    unmerged = [...made, ...unmerged.slice(inputs)];
  });
  return Object.entries(paths).map(([kind, d]) => svg(`path.${kind}`, { d }));
}

function shapeOf({ merges, inputs, outputs, fan_in, depth }) {
  if (merges === 0) return `${whole(outputs)} summaries`;
  const how = depth > 1 ? `chained ${depth} deep` : `up to ${fan_in} at once`;
  return `${whole(inputs)} into ${whole(outputs)}, ${how}`;
}

function sizeOf({ merges, size_in, size_out }) {
  const change = size_out - size_in;
  return [
    whole(size_out),
    merges > 0 &&
      h("small", change ? `${change > 0 ? "+" : "−"}${whole(Math.abs(change))}` : "no change"),
  ];
}

function treeCard(
  { levels = [], shape, depth },
  { title, tone, why, unit, errorTitle, error, format },
) {
  const heading = h(
    "div.heading",
    h("h2", title),
    h(`span.chip.${tone}`, `${shape}, depth ${depth}`),
    h("p", why),
  );
  if (levels.length === 0)
    return h("section.card", heading, empty("This result records no levels."));
  const columns = [["Level"], [unit, "number"], [errorTitle, "number"]];
  const largest = Math.max(...levels.map(error));
  const rows = levels
    .toReversed()
    .map((level) =>
      row(columns, [
        [h("b", STAGES[level.stage] ?? level.stage), h("small", shapeOf(level))],
        sizeOf(level),
        [
          format(error(level)),
          largest > 0 && h("span.bar", { style: `--part:${(100 * error(level)) / largest}%` }),
        ],
      ]),
    );
  const picture = svg(
    "svg",
    {
      viewBox: `0 0 1000 ${levels.length}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": `${title}: ${shape}, depth ${depth}`,
    },
    layOut(levels),
  );
  return h(
    `section.card.tree.${tone}`,
    { style: `--rows:${levels.length}` },
    heading,
    h("div.levels", picture, table(columns, h("tbody", rows))),
  );
}

export function drawTrees({ answer, error }) {
  if (!answer) return show(byId("trees"), !error && empty("Loading…"));
  show(
    byId("trees"),
    treeCard(answer.fold.counters, {
      title: "Merchant counts",
      tone: "accent",
      why: "Each level may cut small counts, which widens the bounds by some requests. That favours a shallow tree.",
      unit: "Counters kept",
      errorTitle: "Error added",
      error: (level) => level.error_added,
      format: (events) => (events ? `+${whole(events)}` : "none"),
    }),
    treeCard(answer.fold.latency, {
      title: "Latencies",
      tone: "p99",
      why: "Summaries shrink most when a small one joins a large one. That favours a chain.",
      unit: "Entries kept",
      errorTitle: "Rank error so far",
      error: (level) => level.rank_error,
      format: (error) => (error ? percent(error) : "none"),
    }),
    h(
      "p.footnote",
      "The levels and their figures are this window's own. Within a level, the drawing deals the inputs out evenly.",
    ),
  );
}
