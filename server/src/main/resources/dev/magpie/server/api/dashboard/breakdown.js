// One merchant's or source's latency and failures by region, from a query of the saved events.

import { Remote, askForToken } from "./api.js";
import { byId, h, nameOf, row, show, table } from "./dom.js";
import { counted, exactLatency, interval, isWhole, lacksOf, latency, percent, period, whole } from "./format.js";
import { CLOSED, linkTo } from "./link.js";
import { live } from "./live.js";
import { PERCENTILES } from "./regions.js";

/** A query reads every event of its range, so one click asks for no more than this. */
const LONGEST_MS = 900_000;
const MOST_REGIONS = 32;
const MOST_NAMED = 3;

const COLUMNS = [
  ["Region", "region"],
  ["Requests", "number"],
  ["Failed", "number"],
  ...PERCENTILES.map(({ label }) => [label, "number"]),
];

/**
 * Stressed from one in twenty, unless they are too few to mean anything.
 * @type {(region: Omit<Region, "region">) => HTMLElement}
 */
const failuresOf = ({ events, failed_events }) =>
  h(
    failed_events >= Math.max(5, events / 20) ? "span.failing" : "span",
    { title: counted(failed_events, "request") },
    percent(failed_events / events),
  );

/** @type {(label: Node, region: Omit<Region, "region">, answer: Answer) => HTMLElement} */
const rowOf = (label, region, answer) =>
  row(COLUMNS, [
    label,
    whole(region.events),
    failuresOf(region),
    ...PERCENTILES.map(({ of }) =>
      h("span", { title: interval(of(region), answer, exactLatency) }, latency(of(region).value)),
    ),
  ]);

/** @param {Answer} answer */
function regionTable(answer) {
  const busiest = [...answer.regions].sort((a, b) => b.events - a.events).slice(0, MOST_REGIONS);
  const others = answer.regions.length - busiest.length;
  return [
    table(
      COLUMNS,
      h(
        "tbody",
        busiest.length > 1 && rowOf(h("b", "All"), { ...answer.all_regions, failed_events: answer.failed_events }, answer),
        busiest.map((region) => rowOf(nameOf(region.region), region, answer)),
      ),
    ),
    others > 0 && h("p.muted", `And ${counted(others, "smaller region")}.`),
  ];
}

/** @type {(subject: Subject, answer: Answer) => HTMLElement} */
function counterparts(subject, answer) {
  const type = subject.type === "merchant" ? "source" : "merchant";
  const top = type === "source" ? answer.top_sources : answer.top_merchants;
  return h(
    "p.counterparts",
    h("span.muted", `Top ${type}s:`),
    top
      .slice(0, MOST_NAMED)
      .map((one) =>
        h("a", { href: linkTo({ ...CLOSED, [type]: one[type] }) }, nameOf(one[type]), h("small", percent(one.count / answer.events))),
      ),
  );
}

/** @type {(subject: Subject, answer: Answer) => unknown} */
function bodyOf(subject, answer) {
  if (answer.windows === 0) return h("p.muted", "The events of that time are not kept any longer.");
  return [
    !isWhole(answer) &&
      h("p.muted", `This is ${lacksOf(answer)[0].replace("-", " ")}, and covers only the requests that are included.`),
    answer.events === 0 ? h("p.muted", "No requests.") : [counterparts(subject, answer), regionTable(answer)],
  ];
}

/**
 * Gives what draws the subject's table for each scene.
 * @param {Subject} subject
 * @returns {(scene: Scene) => void}
 */
export function breakdownOf(subject) {
  let isForbidden = false;
  const query = new Remote(undefined, (path, error) => (isForbidden = error.status === 403));
  byId("other-token").onclick = async () => {
    await askForToken("Give one with the scopes read and replay.", true);
    isForbidden = false;
    query.expire();
  };
  return ({ answer, layout, isLive }) => {
    byId("breakdown").hidden = !answer;
    byId("breakdown-token").hidden = !isForbidden;
    if (!answer) return;
    const to = Math.min(answer.to, live.latest);
    const from = Math.max(answer.from, to + 1 - Math.ceil(LONGEST_MS / layout.window_ms));
    const filter = new URLSearchParams({ [subject.type]: subject.name });
    // A live table stays until the next has come, under its own time.
    const { value = isLive ? query.last : undefined, error } = isForbidden
      ? {}
      : query.get(`v1/query?${filter}&from=${from}&to=${to}`);
    show(
      byId("breakdown-answer"),
      h("h3", "By region ", value && h("small", period(value))),
      value ? bodyOf(subject, value) : !isForbidden && h("p.muted", error ? `Not known: ${error}.` : "Scanning…"),
    );
  };
}
