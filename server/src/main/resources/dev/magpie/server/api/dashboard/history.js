// A result never changes, so each is fetched at most once while it is in view.

import { Remote } from "./api.js";
import { runsOf } from "./format.js";

/** The most windows that are drawn one by one. A longer range is drawn in steps. */
const MOST_POINTS = 384;
const MOST_HELD = 1_200;
const STEP_FACTOR = 8;

/** In order of last use. Null stands for a window of which the cluster has no result. */
const results = new Map();

function hold(window, result) {
  results.delete(window);
  results.set(window, result);
  if (results.size > MOST_HELD) results.delete(results.keys().next().value);
}

export function remember(result) {
  hold(result.window, { ...result, from: result.window, to: result.window });
}

/** The windows whose results the cluster has called lost. */
export const lost = new Set();

export function noteLost(window) {
  lost.add(window);
  hold(window, null);
}

function rangeOf(url) {
  const asked = new URL(url, location.href).searchParams;
  return [Number(asked.get("from")), Number(asked.get("to"))];
}

/**
 * Fetches the results that are wanted and not held, a run at a time. One lost result fails its
 * whole run, so after a failure it asks for half as many, until that one is found.
 */
class Backfill extends Remote {
  #most = MOST_HELD;

  constructor() {
    super(
      async (response) => {
        const lines = (await response.text()).split("\n").filter(Boolean);
        for (const window of between(...rangeOf(response.url))) {
          if (!results.has(window)) hold(window, null);
        }
        lines.forEach((line) => remember(JSON.parse(line)));
        this.#most = Math.min(2 * this.#most, MOST_HELD);
      },
      (path, error) => {
        const [from, to] = rangeOf(path);
        if (from === to && error.status === 410) {
          // A result that expires while it is being read gets the same status.
          if (error.message.endsWith("is lost")) noteLost(from);
          else hold(from, null);
        }
        this.#most = Math.ceil((to - from + 1) / 2);
      },
    );
  }

  /** All must be published. In the value, those that are still on their way are undefined. */
  read(from, to) {
    const windows = between(from, to);
    const value = windows.map((window) => results.get(window));
    windows.forEach((window, i) => value[i] !== undefined && hold(window, value[i]));
    const run = runsOf(windows.filter((window) => !results.has(window))).at(-1);
    const first = run && Math.max(run[0], run[1] - this.#most + 1);
    return {
      value,
      loading: !!run,
      error: run && this.get(`v1/windows?from=${first}&to=${run[1]}`, 0).error,
    };
  }
}

const between = (from, to) =>
  Array.from({ length: Math.max(0, to - from + 1) }, (_, i) => from + i);

const forCharts = new Backfill();
const forAnswer = new Backfill();
const series = new Remote();
const rollup = new Remote();

/** {value, previous} for one published window, or {error}, or {} while it loads. */
export function resultOf(window, chartsLoading) {
  const {
    value: [previous, value],
    error,
  } =
    chartsLoading && results.has(window)
      ? { value: [results.get(window - 1), results.get(window)] }
      : forAnswer.read(window - 1, window);
  if (value === null) return { error: "it has expired, is lost, or lies before the cluster's first" };
  return value ? { value, previous } : { error };
}

export const rollupOf = (from, to, freshForMs) =>
  rollup.get(`v1/rollup?from=${from}&to=${to}`, freshForMs);

/** The whole steps within a range. They stay the same while a live range moves by less than one. */
export function stepsOf({ from, to }) {
  let step = 1;
  while ((to - from + 1) / step > MOST_POINTS) step *= STEP_FACTOR;
  return { step, from: Math.ceil(from / step) * step, to: Math.floor((to + 1) / step) * step - 1 };
}

/** What the charts draw, oldest first: steps if the range is long, then single windows. */
export function pointsOf(range) {
  const { step, from, to } = stepsOf(range);
  const singles = forCharts.read(
    step === 1 ? from : Math.max(to + 1, range.to - MOST_POINTS),
    range.to,
  );
  const points = singles.value.filter(Boolean);
  if (step === 1) return { ...singles, points, step };
  const { value, error } = series.get(`v1/series?from=${from}&to=${to}&step=${step}`);
  const steps = ((value ?? series.last)?.points ?? []).filter(
    (point) => point.from >= from && point.to <= to,
  );
  return { points: [...steps, ...points], step, loading: !value, error: error ?? singles.error };
}
