const numbers = (options) => new Intl.NumberFormat("en-US", options).format;
const dates = (options) => new Intl.DateTimeFormat("en-GB", options);

export const whole = numbers({ maximumFractionDigits: 0 });
export const compact = numbers({ notation: "compact", maximumSignificantDigits: 3 });
/** A bound is rounded away from the truth, so that it is still one. */
export const compactDown = numbers({ notation: "compact", maximumSignificantDigits: 3, roundingMode: "floor" });
export const compactUp = numbers({ notation: "compact", maximumSignificantDigits: 3, roundingMode: "ceil" });
const roundedDown = numbers({ maximumSignificantDigits: 3, roundingMode: "floor" });
export const roundedUp = numbers({ maximumSignificantDigits: 3, roundingMode: "ceil" });
export const percentDown = numbers({ style: "percent", maximumSignificantDigits: 3, roundingMode: "floor" });
export const percentUp = numbers({ style: "percent", maximumSignificantDigits: 3, roundingMode: "ceil" });
/** For shares near 100%, which differ only in their later digits. */
export const fineDown = numbers({ style: "percent", maximumFractionDigits: 4, roundingMode: "floor" });
export const fineUp = numbers({ style: "percent", maximumFractionDigits: 4, roundingMode: "ceil" });
export const target = numbers({ style: "percent", maximumFractionDigits: 7 });
export const percent = numbers({ style: "percent", maximumSignificantDigits: 2 });
export const share = numbers({ style: "percent", minimumFractionDigits: 2 });
export const tenths = numbers({ style: "percent", minimumFractionDigits: 1 });
const rounded = numbers({ maximumSignificantDigits: 3 });
const unrounded = numbers({ maximumFractionDigits: 6 });

export const counted = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;

function inUnits(us, digits) {
  if (us < 1e3) return `${digits(us)} µs`;
  return us < 1e6 ? `${digits(us / 1e3)} ms` : `${digits(us / 1e6)} s`;
}

export const latency = (us) => inUnits(us, rounded);
export const latencyDown = (us) => inUnits(us, roundedDown);
export const latencyUp = (us) => inUnits(us, roundedUp);

/** For the ends of an interval, which would no longer be bounds if they were rounded. */
export const exactLatency = (us) => inUnits(us, unrounded);

/**
 * Why an answer's figures may be below the real traffic, the worst first.
 * @param {Answer} answer
 * @returns {Mark[]}
 */
export function lacksOf({ status, cut_short, came_late, late_hidden_in, sampled_events }) {
  /** @type {Mark[]} */
  const lacks = [];
  if (status === "partial") lacks.push("partial");
  if (came_late || late_hidden_in || (Array.isArray(cut_short) ? cut_short.length > 0 : cut_short)) lacks.push("cut-short");
  if (sampled_events > 0) lacks.push("sampled");
  return lacks;
}

/**
 * Only then does an upper bound say anything about the real traffic.
 * @param {Answer} answer
 */
export const isWhole = (answer) => lacksOf(answer).length === 0;

/**
 * So many of an answer's requests may be further spans of others.
 * @param {Answer} answer
 */
export const doubtfulIn = ({ regions }) => regions.reduce((sum, region) => sum + (region.doubtful_events ?? 0), 0);

/**
 * Bounds that meet say nothing of what is missing, so only a whole answer's are exact.
 * @param {Bounds} bounds
 * @param {Answer | null} [answer]
 * @param {(value: number) => string} [format]
 */
export function interval({ lower, upper }, answer, format = whole) {
  if (lower !== upper) return between({ lower, upper }, format);
  return answer && isWhole(answer) ? "exact" : "±0 as included";
}

/**
 * One figure if the bounds meet, and else both.
 * @template {number | bigint} T
 * @param {{lower: T, upper: T}} bounds
 * @param {(value: T) => string} [format]
 */
export const between = ({ lower, upper }, format = whole) =>
  lower === upper ? format(lower) : `${format(lower)} – ${format(upper)}`;

export function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (s < 120) return `${s} s`;
  if (s >= 3 * 86_400) return `${rounded(s / 86_400)} days`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${rounded(s / 3600)} h`;
}

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${rounded(n / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const clock = dates({ timeStyle: "medium" }).format;
export const day = dates({ weekday: "short", day: "numeric", month: "short" }).format;
export const zone = (ms) => dates({ timeZoneName: "short" }).formatToParts(ms).at(-1).value;

export function period({ start_ms, end_ms }) {
  const otherDay = day(start_ms) === day(end_ms - 1) ? "" : `${day(end_ms)} `;
  return `${clock(start_ms)} – ${otherDay}${clock(end_ms)}`;
}

/** Ascending numbers as [first, last] runs. */
export function runsOf(ascending) {
  const runs = [];
  for (const n of ascending) {
    if (runs.at(-1)?.[1] === n - 1) runs.at(-1)[1] = n;
    else runs.push([n, n]);
  }
  return runs;
}

export const listed = (items, most = 12) =>
  items.slice(0, most).join(", ") + (items.length > most ? ` and ${items.length - most} more` : "");

export const runs = (ascending) =>
  listed(runsOf(ascending).map(([first, last]) => (first === last ? first : `${first}–${last}`)));
