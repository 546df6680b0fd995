// Follows each change and each suspect from the result that first states it to the last.

import { isWhole } from "./format.js";

/** A small suspect is not proven in every window, so it has ended only after so many whole ones without it. */
const QUIET_WINDOWS = 3;
/** A result lists no more suspects of one kind, so a full list clears nobody. */
const MOST_LISTED = 10;

/** @type {(suspect: Suspect) => Subject} */
const subjectOfSuspect = ({ source, merchant }) =>
  source == null ? { type: "merchant", name: merchant } : { type: "source", name: source };

/** @type {(change: Change) => Subject} */
const subjectOfChange = ({ kind, name }) => ({ type: kind.split("_")[0], name });

/**
 * The results in hand, up to the end of what the page shows. Steps of a long range name nobody.
 * @param {Scene} scene
 */
export function resultsIn({ charts, answer }) {
  const earlier = charts.points.filter(({ window }) => window <= answer.to && window !== answer.window);
  return answer.window === undefined ? earlier : [...earlier, answer];
}

/**
 * Whether a result that leaves this suspect out shows anything by that.
 * @type {(result: Answer, suspect: Suspect) => boolean}
 */
const clears = (result, { kind, source }) =>
  isWhole(result) &&
  result.suspects?.filter((other) => other.kind === kind && (other.source == null) === (source == null)).length < MOST_LISTED;

/**
 * Whether the results before this one show that an earlier episode of the suspect had ended.
 * @type {(results: Answer[], at: number, suspect: Suspect) => boolean}
 */
function isNew(results, at, suspect) {
  let quiet = 0;
  for (let i = at - 1; quiet < QUIET_WINDOWS && results[i]?.window === results[i + 1].window - 1; i--) {
    if (clears(results[i], suspect)) quiet++;
  }
  return quiet === QUIET_WINDOWS;
}

/** @type {(before: Episode | undefined, suspect: Suspect, results: Answer[], at: number) => Episode} */
function withSuspect(before, suspect, results, at) {
  const { window } = results[at];
  const sum = (field) => suspect[field] + (before?.total[field] ?? 0);
  return {
    kind: suspect.kind,
    subject: subjectOfSuspect(suspect),
    from: before?.from ?? window,
    to: window,
    mayBeOlder: before?.mayBeOlder ?? !isNew(results, at, suspect),
    quiet: 0,
    suspect,
    total: {
      kind: suspect.kind,
      lower: sum("lower"),
      upper: sum("upper"),
      events_upper: sum("events_upper"),
      at_least_times: Math.min(suspect.at_least_times, before?.total.at_least_times ?? Infinity),
    },
    windows: (before?.windows ?? 0) + 1,
    lacksRequests: before?.lacksRequests || !isWhole(results[at]),
  };
}

/** @type {(change: Change) => boolean} */
const isRise = ({ kind }) => !/silent|vanished/.test(kind);

/**
 * Whether the figures of a change that names no window, as in the results of 0.6, are of this result.
 * One that lacks requests, or has a backlog, may only repeat those of the result before.
 * @type {(change: Change, result: Answer, before?: Change) => boolean}
 */
function isOf(change, { window, status, cut_short, events, redated_events }, before) {
  const mayRepeat = status === "partial" || cut_short || (isRise(change) && 10 * redated_events > events);
  return !mayRepeat || change.since === window || (before !== undefined && before.now !== change.now);
}

/** @type {(before: Episode | undefined, change: Change, result: Answer) => Episode} */
function withChange(before, change, result) {
  const named = change.kind.startsWith("label_") ? undefined : change.window;
  const to = named ?? (isOf(change, result, before?.change) ? result.window : (before?.to ?? null));
  const worst = before?.worst;
  const isWorse = !worst || (isRise(change) ? change.now > worst.change.now : change.now < worst.change.now);
  return {
    kind: change.kind,
    subject: subjectOfChange(change),
    from: change.since,
    to,
    quiet: 0,
    change,
    worst: to === result.window && isWorse ? { change, window: to } : worst,
  };
}

/**
 * @param {Answer[]} results oldest first
 * @returns {{open: Episode[], ended: Episode[]}} the second in the order of their ends
 */
export function episodesIn(results) {
  /** @type {Map<string, Episode>} */
  let open = new Map();
  /** @type {Episode[]} */
  const ended = [];
  results.forEach((result, at) => {
    const before = open;
    open = new Map();
    for (const change of result.changes ?? []) {
      const key = JSON.stringify([change.kind, change.name, change.since]);
      open.set(key, withChange(before.get(key), change, result));
    }
    for (const suspect of result.suspects ?? []) {
      const key = JSON.stringify([suspect.kind, subjectOfSuspect(suspect)]);
      open.set(key, withSuspect(before.get(key), suspect, results, at));
    }
    for (const [key, episode] of before) {
      if (open.has(key)) continue;
      if (episode.suspect && clears(result, episode.suspect)) episode.quiet++;
      if (episode.change || episode.quiet >= QUIET_WINDOWS) ended.push(episode);
      else open.set(key, episode);
    }
  });
  const last = results.at(-1)?.window;
  return { open: [...open.values()].map((one) => ({ ...one, lasts: !!one.change || one.to === last })), ended };
}
