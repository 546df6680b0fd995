// The table of a breakdown, and what it says about its own bounds.

import { h, nameOf, row, table, visible } from "./dom.js";
import { between, counted, exactLatency, isWhole, latency, latencyDown, latencyUp, percent, percentDown, percentUp, whole } from "./format.js";
import { linkTo } from "./link.js";

const FIRST_ROWS = 100;
const QUANTILES = { p50: 0.5, p99: 0.99, "p99.9": 0.999 };

/** @type {(one: BreakdownRow, q: number) => Percentile | undefined} */
const percentileOf = ({ percentiles }, q) => percentiles.find((one) => one.q === q);

/**
 * A unit that a row leaves out may still have a small sum there.
 * @type {(one: BreakdownRow, unit: string, field: "sum" | "failed_sum") => {lower: bigint, upper: bigint}}
 */
function sumOf({ amounts, unlisted_unit_upper }, unit, field) {
  const { lower, upper } = amounts.find((one) => one.unit === unit)?.[field] ?? { lower: "0", upper: unlisted_unit_upper };
  return { lower: BigInt(lower), upper: BigInt(upper) };
}

/**
 * The largest sum first. Amounts without a unit go before all, since no link can name them.
 * @type {(rows: BreakdownRow[]) => string[]}
 */
export function unitsIn(rows) {
  /** @type {Map<string, number>} */
  const sums = new Map();
  for (const { unit, sum } of rows.flatMap(({ amounts }) => amounts)) {
    sums.set(unit, unit === "" ? Infinity : (sums.get(unit) ?? 0) + Number(sum.lower));
  }
  return [...sums.keys()].sort((a, b) => sums.get(b) - sums.get(a));
}

/** @type {(one: BreakdownRow) => unknown} */
function failuresOf({ events, failed_events: failed }) {
  const share =
    events.lower === events.upper && failed.lower === failed.upper
      ? percent(failed.lower / events.lower)
      : `${percentDown(failed.lower / events.upper)} – ${percentUp(Math.min(1, failed.upper / events.lower))}`;
  return [h(failed.lower >= Math.max(5, events.upper / 20) ? "span.failing" : "span", share), h("small", between(failed))];
}

/** @type {(percentile?: Percentile) => unknown} */
function latencyOf(percentile) {
  if (!percentile) return "–";
  const { value_us, lower_us: lower, upper_us: upper } = percentile;
  const title = between({ lower, upper }, exactLatency);
  return [latency(value_us), h("small", { title }, `${latencyDown(lower)} – ${latencyUp(upper)}`)];
}

/**
 * A late request that nobody has read may have the largest amount, which makes the upper bound useless.
 * @type {(sum: ReturnType<typeof sumOf>) => string}
 */
const amountOf = (sum) => (sum.upper - sum.lower >= 2n ** 48n - 1n ? `at least ${between({ lower: sum.lower, upper: sum.lower })}` : between(sum));

/**
 * The columns of figures, by the names that a link sorts by.
 * @type {(unit?: string) => Record<string, {title: string, cell: (one: BreakdownRow) => unknown, size: (one: BreakdownRow) => number}>}
 */
function figuresFor(unit) {
  /** @type {(title: string, field: "sum" | "failed_sum") => ReturnType<typeof figuresFor>[string]} */
  const amount = (title, field) => ({
    title: unit ? `${title} (${visible(unit)})` : title,
    cell: (one) => amountOf(sumOf(one, unit, field)),
    size: (one) => Number(sumOf(one, unit, field).lower),
  });
  return {
    requests: { title: "Requests", cell: ({ events }) => between(events), size: ({ events }) => events.lower },
    failed: { title: "Failed", cell: failuresOf, size: ({ events, failed_events }) => failed_events.lower / events.upper },
    ...Object.fromEntries(
      Object.entries(QUANTILES).map(([title, q]) => [
        title,
        { title, cell: (one) => latencyOf(percentileOf(one, q)), size: (one) => percentileOf(one, q)?.value_us ?? 0 },
      ]),
    ),
    ...(unit !== undefined && { amount: amount("Amount", "sum"), failed_amount: amount("Failed amount", "failed_sum") }),
  };
}

/**
 * Whether this is the row that a finding calls so, such as `network=visa,status=402`.
 * @type {(one: BreakdownRow, by: string[], name: string | null) => boolean}
 */
const isNamed = ({ labels }, by, name) => name !== null && by.every((key) => `,${name},`.includes(`,${key}=${labels[key]},`));

/** @type {(answer: Breakdown) => string} */
function accuracyOf(answer) {
  if (!isWhole(answer)) return "The figures and their bounds cover only the requests that are included.";
  const areExact = answer.rows.every(
    ({ events, amounts, unlisted_unit_upper }) =>
      unlisted_unit_upper === "0" && [events, ...amounts.map(({ sum }) => sum)].every(({ lower, upper }) => lower === upper),
  );
  return areExact
    ? "Counts and sums are exact, and each percentile lies within its interval."
    : "Each figure lies within its interval.";
}

/** @type {(answer: Breakdown) => unknown[]} */
const notesOn = (answer) => [
  `${between({ lower: answer.events, upper: answer.events_upper })} requests in all, `,
  answer.view ? `from ${answer.view === "(labels)" ? "the built-in view" : `the view ${answer.view}`}. ` : "from the saved events. ",
  answer.rows.length > 0 && accuracyOf(answer),
  answer.unlisted_upper > 0 && ` There may be further rows, each with at most ${counted(answer.unlisted_upper, "request")}.`,
  answer.late_events > 0 && ` ${answer.late_events_exact ? "" : "At least "}${whole(answer.late_events)} came late, and count in a later window.`,
  answer.foreign_events > 0 && ` Up to ${whole(answer.foreign_events)} were redated from another time.`,
];

/**
 * @param {Breakdown} answer
 * @param {{link: Scene["link"], unit?: string, showsAll: boolean, onlyLink: (key: string, value: string) => string}} how
 */
export function rowTable(answer, { link, unit, showsAll, onlyLink }) {
  const { by } = answer;
  const figures = figuresFor(unit);
  const sort = link.sort in figures ? link.sort : "requests";
  const columns = [
    ...(by.length ? by : [""]).map((key) => [key, "value"]),
    ...Object.entries(figures).map(([name, { title }]) => [
      h("a", { href: linkTo({ sort: name }), title: `Sort by ${title}`, "aria-current": name === sort, "data-key": name }, title),
      name in QUANTILES ? "number.latency" : "number",
    ]),
  ];
  /** @type {(one: BreakdownRow) => unknown[]} */
  const valuesOf = ({ labels }) =>
    by.map((key) => [
      h("span.narrow", key),
      Object.hasOwn(labels, key)
        ? h("a", { href: onlyLink(key, labels[key]), "data-key": JSON.stringify([key, labels]) }, nameOf(labels[key]))
        : h("i.muted", "none"),
    ]);
  const drawn = answer.rows
    .toSorted((one, other) => figures[sort].size(other) - figures[sort].size(one))
    .filter((one, i) => showsAll || i < FIRST_ROWS || isNamed(one, by, link.row));
  const lines = drawn.map((one) => {
    const cells = Object.values(figures).map(({ title, cell }) => [h("span.narrow", title), cell(one)]);
    return row(columns, [...(by.length ? valuesOf(one) : ["All that match"]), ...cells], isNamed(one, by, link.row) ? "chosen" : "");
  });
  return [
    answer.advice && h("p.notice", `Some of the events have expired, and ${visible(answer.advice)}`),
    lines.length > 0
      ? table(columns, h("tbody", lines))
      : h("p.empty", `No ${isWhole(answer) && answer.unlisted_upper === 0 ? "" : "listed "}request of this time has these labels.`),
    h("p.footnote", notesOn(answer), drawn.length < answer.rows.length && h("button", `Show all ${whole(answer.rows.length)} rows`)),
  ];
}
