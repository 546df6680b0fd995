// All that selects a view lies in the address's fragment, so that every view has a link.
//
//   at        the window that is shown; without it or a range, the page is live
//   end       the charts' last window, if that is not `at`
//   from, to  a range of windows that is summed into one answer
//   by, where the keys and the filters of a split. Only `where` may come several times

import { live, nowMs } from "./live.js";

export const VIEWS = { overview: "Overview", trees: "Merge trees", nodes: "Nodes", split: "Split by", objectives: "Objectives" };
/** These always show the present. */
export const TIMELESS = ["nodes", "objectives"];
export const SPANS_MS = { "5m": 3e5, "15m": 9e5, "1h": 36e5, "6h": 216e5, "24h": 864e5 };
export const LIVE = { at: null, end: null, from: null, to: null };
/** No panel is open. */
export const CLOSED = { merchant: null, region: null, source: null };

const TIMES = Object.keys(LIVE);
const SORTS = ["requests", "failed", "p50", "p99", "p99.9", "amount", "failed_amount"];
const CHOICES = { view: Object.keys(VIEWS), span: Object.keys(SPANS_MS), sort: SORTS };
const FIELDS = [...TIMES, ...Object.keys(CHOICES), ...Object.keys(CLOSED), "q", "by", "where", "row", "unit"];
const UNITS_MS = { ms: 1, s: 1e3, m: 6e4, h: 36e5, d: 864e5 };
const WINDOW = /^\d{1,11}$/;
/** In an address, the plus sign of a zone reads as a space. */
const RFC_3339 = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)(Z|[-+ ]\d\d:\d\d)$/i;

/** @type {(part?: string) => Map<string, string>} */
const fieldsIn = (part = location.hash) =>
  new Map([...new URLSearchParams(part.slice(1))].filter(([name, value]) => value || !FIELDS.includes(name)));

const paramsIn = () => new URLSearchParams(location.hash.slice(1));
const filtersIn = () => [...new Set(paramsIn().getAll("where").filter(Boolean))];

/**
 * A filter's key and value, or nothing if it lacks one.
 * @type {(text: string) => string[]}
 */
export const conditionOf = (text) => /^([^:=]+)[:=](.+)$/s.exec(text)?.slice(1) ?? [];

/**
 * @param {string} text an RFC 3339 time, or a time ago
 * @returns {number} NaN for anything else
 */
function timeMsOf(text) {
  if (text === "now") return nowMs();
  const [, amount, unit] = /^-(\d{1,9}(?:\.\d+)?)(ms|s|m|h|d)$/.exec(text) ?? [];
  if (unit) return nowMs() - Number(amount) * UNITS_MS[unit];
  const [, date, time, zone] = RFC_3339.exec(text) ?? [];
  // Date.parse would take 30 February for a day in March.
  if (!date || !new Date(date).toJSON()?.startsWith(date)) return NaN;
  return Date.parse(`${date}T${time}${zone.replace(" ", "+").toUpperCase()}`);
}

/** @type {(text?: string) => boolean} */
const isTime = (text) => text !== undefined && timeMsOf(text) >= 0;

/** Once the windows' length is known, turns the link's times into numbers, so that "-5m" stays put. */
export function pinTimes() {
  const fields = fieldsIn();
  const timed = TIMES.filter((name) => isTime(fields.get(name)));
  const isOpenEnded = fields.has("from") && !fields.has("to");
  if (live.latest === null || (timed.length === 0 && !isOpenEnded)) return;
  const { window_ms } = live.settings.layout;
  const pinned = paramsIn();
  timed.forEach((name) => pinned.set(name, String(Math.floor(timeMsOf(fields.get(name)) / window_ms))));
  if (isOpenEnded) pinned.set("to", String(live.latest));
  history.replaceState(null, "", `#${pinned}`);
}

/**
 * Why the page cannot show what the link asks for. It then shows no other answer in its place.
 * @returns {string | null}
 */
export function linkProblem() {
  if (FIELDS.some((name) => fieldsIn(location.search).has(name))) return "Its fields belong after #, not after ?.";
  const fields = fieldsIn();
  for (const [name, value] of fields) {
    if (!FIELDS.includes(name)) return `“${name}” is none of its fields, which are ${FIELDS.join(", ")}.`;
    if (name in CHOICES && !CHOICES[name].includes(value)) {
      return `${name} is “${value}”, but must be one of ${CHOICES[name].join(", ")}.`;
    }
    if (TIMES.includes(name) && !WINDOW.test(value) && !isTime(value)) {
      return `${name} is “${value}”, but must be a window's number, a time with its zone such as 2027-01-08T09:30:00Z, or a time ago such as -5m.`;
    }
  }
  const bad = filtersIn().find((text) => conditionOf(text).length === 0);
  if (bad) return `where is “${bad}”, but must have a key and a value, as in status:402.`;
  if (fields.has("to") && !fields.has("from")) return "It has to, but no from.";
  if (fields.has("end") && !fields.has("at")) return "It has end, but no at.";
  if (fields.has("at") && fields.has("from")) return "It names both one window and a range.";
  const [from, to] = [fields.get("from"), fields.get("to")];
  return Number(from) > Number(to) ? "Its range ends before it begins." : null;
}

export function currentLink() {
  const fields = fieldsIn();
  const text = (name) => fields.get(name) ?? null;
  const number = (name) => (WINDOW.test(text(name)) ? Number(text(name)) : null);
  const choice = (name) => (CHOICES[name].includes(text(name)) ? text(name) : null);
  const [at, from, to] = [number("at"), number("from"), number("to")];
  const ranged = from !== null && to !== null && from <= to;
  return {
    ...viewLink(choice("view")),
    span: choice("span"),
    ...LIVE,
    ...(ranged ? { from, to } : { at, end: at === null ? null : number("end") }),
    q: text("q"),
    merchant: text("merchant"),
    region: text("region"),
    source: text("source"),
    by: text("by"),
    where: filtersIn().filter((one) => conditionOf(one).length > 0),
    row: text("row"),
    sort: choice("sort"),
    unit: text("unit"),
  };
}

export const viewLink = (view) => ({ view: view === "overview" ? null : view });

/** The current link with some fields changed. Null removes one. */
export function linkTo(changes) {
  const fields = Object.entries({ ...currentLink(), ...changes }).flatMap(([name, value]) =>
    [value].flat().map((one) => [name, one]),
  );
  const text = String(new URLSearchParams(fields.filter(([, value]) => value !== null && value !== "")));
  // A bare # would scroll to the top of the page.
  return `#${text || "view=overview"}`;
}

export function go(changes) {
  location.hash = linkTo(changes);
}

/** For small moves, which should not each take a press of the back button to undo. */
export function adjust(changes) {
  location.replace(linkTo(changes));
}
