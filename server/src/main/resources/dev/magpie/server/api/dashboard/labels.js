// A label's finding: its sentence, and the split that shows it.

import { Remote } from "./api.js";
import { visible } from "./dom.js";
import { compact, compactDown, counted, duration, latency, latencyDown, listed, percent, whole } from "./format.js";
import { CLOSED, LIVE } from "./link.js";

const FRESH_MS = 60_000;
const MOST_UNITS = 3;
/** Of a question's conditions together. */
const MOST_VALUES = 100;

const views = new Remote();

/** @type {(change: Change, windowMs: number) => string} */
function differenceOf({ kind, now, usual, q }, windowMs) {
  if (kind === "label_failing") return `${percent(now)} of its requests failed, usually ${percent(usual)}.`;
  if (kind === "label_slow") {
    return `Its ${q === 0.5 ? "median" : `p${Math.round(100 * q)}`} was at least ${latencyDown(now)}, usually ${latency(usual)}.`;
  }
  return `It had at least ${compactDown((now * 1000) / windowMs)} requests a second, usually ${compact((usual * 1000) / windowMs)}.`;
}

/**
 * The largest first, and empty if there are none.
 * @type {(amounts: Amounts[], field: "sum" | "failed_sum") => string}
 */
function sumsOf(amounts, field) {
  const sums = amounts.filter((one) => one[field].lower !== "0").sort((a, b) => Number(b[field].lower) - Number(a[field].lower));
  const texts = sums.map(({ unit, [field]: { lower, upper } }) =>
    `${lower === upper ? "" : "at least "}${whole(BigInt(lower))} ${visible(unit)}`.trim(),
  );
  return listed(texts, MOST_UNITS) + (texts.length > MOST_UNITS ? ` unit${texts.length > MOST_UNITS + 1 ? "s" : ""}` : "");
}

/**
 * Its figures are of one window, which began at `start`.
 * @type {(change: Change, windowMs: number, start: string) => string}
 */
export function sentenceOf(change, windowMs, start) {
  const { kind, events, amounts = [] } = change;
  const [all, failed] = [sumsOf(amounts, "sum"), kind === "label_failing" && sumsOf(amounts, "failed_sum")];
  const touched = `In the ${duration(windowMs)} from ${start} it had at least ${counted(events, "request")}`;
  return `${differenceOf(change, windowMs)} ${touched}${all && `, worth ${all}`}.${failed ? ` The failed ones were worth ${failed}.` : ""}`;
}

/**
 * The question of the view whose row has this name. A value may hold commas and equals signs itself,
 * so a name that fits no view is that of a single label.
 * @type {(name: string) => {by: string, where: string[]}}
 */
function questionOf(name) {
  const keys = [...name.matchAll(/(?:^|,)([a-z][a-z0-9_]*)=/g)].map(([, key]) => key);
  if (keys.length > 1) views.get("v1/views", FRESH_MS);
  /** @type {ViewDefinition[]} */
  const defined = keys.length > 1 ? (views.last?.views ?? []) : [];
  for (const { by = [], where = {}, merchants = [], objective } of defined) {
    const conditions = Object.entries({ ...where, ...(merchants.length > 0 && { merchant: merchants }) });
    const isItsRow =
      String([...new Set([...by, ...conditions.map(([key]) => key)])].sort()) === String(keys) &&
      conditions.every(([key, values]) => values.length > 1 || `,${name},`.includes(`,${key}=${values[0]},`));
    if (isItsRow && !objective) {
      const kept = conditions.filter(([, values]) => values.length <= MOST_VALUES);
      return { by: by.join(","), where: kept.flatMap(([key, values]) => values.map((value) => `${key}:${value}`)) };
    }
  }
  return { by: keys[0], where: [] };
}

/**
 * The link's fields for the finding's row among its peers, for as long as it has lasted.
 * @type {(change: Change) => object}
 */
export const splitShowing = ({ name, since, window }) => ({
  ...LIVE,
  ...CLOSED,
  ...questionOf(name),
  view: "split",
  from: since,
  to: window,
  row: name,
  sort: null,
});
