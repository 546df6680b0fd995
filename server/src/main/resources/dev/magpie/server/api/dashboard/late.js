// A result never changes, so only a rollup tells that a window's requests came after it was published.

import { Remote } from "./api.js";

/** So many misplaced events can be the whole of a p99's tail. */
const HEAVILY_REDATED = 0.01;
const FRESH_MS = 30_000;
/** For so long a cluster awaits a silent sender, and marks its results by itself. */
const AWAITED_MS = 60_000;
/** The range begins at a multiple of this, so that a live chart need not ask with each window. */
const GRID = 64;

const forCharts = new Remote();
const forWindow = new Remote();

/** @type {(answer: Answer) => boolean} */
export const isHeavilyRedated = ({ events, redated_events }) =>
  events > 0 && redated_events >= HEAVILY_REDATED * events;

/**
 * The runs of windows that lack requests, if any came late. Live charts ask only after a backlog.
 * @param {Answer[]} points
 * @param {boolean} isLive
 * @returns {Windows[]}
 */
export function lateRunsAmong(points, isLive) {
  const results = points.filter((point) => point.window !== undefined);
  const last = isLive
    ? results.findLast((one) => isHeavilyRedated(one) && one.start_ms > points[0].start_ms + AWAITED_MS)
    : results.at(-1);
  if (!last) return [];
  const from = Math.floor(results[0].window / GRID) * GRID;
  const asked = forCharts.get(`v1/rollup?from=${from}&to=${last.window}`, isLive ? Infinity : FRESH_MS);
  const rollup = asked.value ?? forCharts.last;
  return rollup?.late_events > 0 ? rollup.cut_short : [];
}

/** @type {(answer: Answer | undefined, runs: Windows[]) => Answer | undefined} */
export const markedIfIn = (answer, runs) =>
  runs.some(({ from, to }) => from <= answer?.window && answer.window <= to) ? { ...answer, came_late: true } : answer;

/**
 * A marked result, with the number of its requests that came late once that is known.
 * @type {(answer: Answer | undefined) => Answer | undefined}
 */
export function withLateEvents(answer) {
  if (!answer?.came_late) return answer;
  const { value } = forWindow.get(`v1/rollup?from=${answer.window}&to=${answer.window}`, FRESH_MS);
  return { ...answer, late_events: value?.late_events, late_events_exact: value?.late_events_exact };
}
