// All that selects a view lies in the address's fragment, so that every view has a link.
//
//   at        the window that is shown; without it or a range, the page is live
//   end       the charts' last window, if that is not `at`
//   from, to  a range of windows that is summed into one answer

import { live, nowMs } from "./live.js";

export const VIEWS = { overview: "Overview", trees: "Merge trees", nodes: "Nodes" };
export const SPANS_MS = { "5m": 3e5, "15m": 9e5, "1h": 36e5, "6h": 216e5, "24h": 864e5 };
export const LIVE = { at: null, end: null, from: null, to: null };
/** No panel is open. */
export const CLOSED = { merchant: null, region: null, source: null };

const TIMES = Object.keys(LIVE);
const CHOICES = { view: VIEWS, span: SPANS_MS };
const FIELDS = [...TIMES, ...Object.keys(CHOICES), ...Object.keys(CLOSED), "q"];
const UNITS_MS = { ms: 1, s: 1e3, m: 6e4, h: 36e5, d: 864e5 };
const WINDOW = /^\d{1,11}$/;
/** In an address, the plus sign of a zone reads as a space. */
const RFC_3339 = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)(Z|[-+ ]\d\d:\d\d)$/i;

/** @type {(part?: string) => Map<string, string>} */
const fieldsIn = (part = location.hash) =>
  new Map([...new URLSearchParams(part.slice(1))].filter(([name, value]) => value || !FIELDS.includes(name)));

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
  timed.forEach((name) => fields.set(name, String(Math.floor(timeMsOf(fields.get(name)) / window_ms))));
  if (isOpenEnded) fields.set("to", String(live.latest));
  history.replaceState(null, "", `#${new URLSearchParams([...fields])}`);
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
    if (name in CHOICES && !Object.hasOwn(CHOICES[name], value)) {
      return `${name} is “${value}”, but must be one of ${Object.keys(CHOICES[name]).join(", ")}.`;
    }
    if (TIMES.includes(name) && !WINDOW.test(value) && !isTime(value)) {
      return `${name} is “${value}”, but must be a window's number, a time with its zone such as 2027-01-08T09:30:00Z, or a time ago such as -5m.`;
    }
  }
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
  const choice = (name) => (Object.hasOwn(CHOICES[name], text(name)) ? text(name) : null);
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
  };
}

export const viewLink = (view) => ({ view: view === "overview" ? null : view });

/** The current link with some fields changed. Null removes one. */
export function linkTo(changes) {
  const fields = Object.entries({ ...currentLink(), ...changes });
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
