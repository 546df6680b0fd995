import { missingShardsOf, shardMap } from "./alerts.js";
import { Chart } from "./chart.js";
import { byId, h, show, tile } from "./dom.js";
import { compact, counted, doubtfulIn, duration, lacksOf, percent, whole } from "./format.js";
import { drawIncidents } from "./incidents.js";
import { drawMerchants } from "./merchants.js";
import { PERCENTILES, drawRegions } from "./regions.js";
import { marksOf, rateOf } from "./scene.js";

const LABELS = ["Requests", "Shards included", "Top merchants", "Percentiles", "Redated"];

let traffic;

/**
 * How far the truth can lie from the figure shown, at worst, as a share of that figure.
 * @param {(Bounds & {value: number})[]} figures
 */
function accuracy(figures, ifNone = "exact") {
  const widest = figures.reduce(
    (most, { value, lower, upper }) =>
      Math.max(most, Math.max(upper - value, value - lower) / Math.max(1, value)),
    0,
  );
  // Rounded up, so that it is still a bound.
  const unit = 10 ** (Math.floor(Math.log10(widest)) - 1);
  return widest ? `±${percent(Math.ceil(widest / unit) * unit)}` : ifNone;
}

/** On flat traffic the counts are small, and a share of them would say little. */
function countAccuracy(merchants) {
  const widest = Math.max(
    0,
    ...merchants.map(({ count, lower, upper }) => Math.max(upper - count, count - lower)),
  );
  if (widest === 0) return "every count is exact";
  const smallest = Math.min(
    ...merchants.filter(({ lower, upper }) => lower < upper).map(({ count }) => count),
  );
  const relative = accuracy(merchants.map((merchant) => ({ ...merchant, value: merchant.count })));
  return `counts within ${widest > smallest / 10 ? `±${whole(widest)}` : relative}`;
}

const blank = (label) => tile(label, "–", "\u00a0");

/** @param {Scene} scene */
function tiles({ answer, layout }) {
  if (!answer) return LABELS.map(blank);
  const { events, redated_events, top_merchants, regions } = answer;
  const missing = missingShardsOf(answer);
  const marks = marksOf(answer);
  const [lack = ""] = lacksOf(answer);
  const doubtful = doubtfulIn(answer);
  const small = (text) => h("small", text);
  const leftOut = answer.to - answer.from + 1 - (answer.windows ?? 1);
  const gaps = [
    missing.length && `${missing.length} missing`,
    leftOut && `${counted(leftOut, "window")} left out`,
  ].filter(Boolean);
  const rate = (events * 1000) / (Math.max(1, answer.windows ?? 1) * layout.window_ms);
  return [
    [
      [compact(rate), small("a second")],
      `${whole(events)} in all${lack && ", perhaps too few"}${doubtful ? `; ${whole(doubtful)} may be repeats` : ""}`,
      lack,
    ],
    [
      [whole(layout.shards - missing.length), small(`of ${whole(layout.shards)}`)],
      [h("span", gaps.join(", ") || "none missing"), shardMap(layout.shards, missing)],
      gaps.length ? "partial" : "",
    ],
    [
      [
        top_merchants.filter((merchant) => merchant.certain).length,
        small(`of ${top_merchants.length} certain${lack && " in this part"}`),
      ],
      // The bounds say nothing of what is missing, so the real traffic may be anything above them.
      lack ? "true counts may be higher" : countAccuracy(top_merchants),
      lack,
    ],
    [
      accuracy(
        regions.flatMap((region) => PERCENTILES.map(({ of }) => of(region))),
        lack ? "±0" : "exact",
      ),
      lack ? "for the included events only" : `at worst, in ${counted(regions.length, "region")}`,
      lack,
    ],
    [
      percent(events ? redated_events / events : 0),
      counted(redated_events, "request"),
      marks.includes("redated") ? "redated" : "",
    ],
  ].map(([value, note, kind], i) =>
    events === 0 && i > 1 ? blank(LABELS[i]) : tile(LABELS[i], value, note, String(kind)),
  );
}

function noteOn({ charts, layout }) {
  if (charts.error) return `History is incomplete: ${charts.error}.`;
  if (charts.loading) return "Loading history…";
  return `${charts.step > 1 ? `In steps of ${duration(charts.step * layout.window_ms)}. ` : ""}Click for a window, drag for a range.`;
}

export function drawOverview(scene) {
  drawIncidents(scene);
  show(byId("tiles"), tiles(scene));
  show(byId("timeline-note"), noteOn(scene));
  traffic ??= new Chart(byId("traffic"), {
    label: "Requests a second over time, with troubled windows marked",
    height: 128,
    scale: "zero",
    filled: true,
    ribbon: true,
    format: compact,
    lines: [
      {
        label: "Requests",
        colour: "accent",
        read: (point) => rateOf({ count: point.events }, point),
      },
    ],
    describe: ({ value }, point) => [`${compact(value)}/s`, `${whole(point.events)} in all`],
  });
  traffic.draw(scene);
  drawMerchants(scene);
  drawRegions(scene);
}
