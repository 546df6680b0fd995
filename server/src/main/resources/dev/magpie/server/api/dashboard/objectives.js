// Each objective's verdict for its own period: for all traffic, and for one merchant that it lists.

import { Remote } from "./api.js";
import { gapsOf } from "./alerts.js";
import { byId, chip, h, nameOf, show, visible } from "./dom.js";
import { between, counted, day, duration, exactLatency, fineDown, fineUp, listed, percentDown, period, roundedUp, target, whole } from "./format.js";
import { LIVE, currentLink, go, linkTo } from "./link.js";

const FRESH_MS = 10_000;
const MOST_GAPS = 3;
const TONES = { met: "complete", missed: "failing", unproven: "degraded" };

const objectives = new Remote();
/**
 * By definition, so that an objective which is changed is asked for anew.
 * @type {Map<string, {all: Remote, merchant: Remote}>}
 */
let standings = new Map();
/** The merchant of the link that was last drawn. */
let lookedUp = null;

/** @type {(slo: Objective) => string[]} */
const conditionsOf = ({ where }) => Object.entries(where).flatMap(([key, values]) => values.map((value) => `${key}:${value}`));

/** @type {(slo: Objective) => string} */
function promiseOf(slo) {
  const which = Object.entries(slo.where).map(([key, values]) => `${key} = ${values.map(visible).join(" or ")}`);
  const whose = which.length ? `the requests with ${which.join(" and ")}` : "all requests";
  return `${target(slo.target)} of ${whose} must succeed within ${exactLatency(slo.under_us)}, over ${duration(slo.period_ms)}.`;
}

/**
 * Why a verdict is not proven.
 * @type {(status: Standing) => string}
 */
function doubtsOn(status) {
  const cutShort = status.cut_short.reduce((sum, { from, to }) => sum + to - from + 1, 0);
  const gaps = [
    ...gapsOf(status),
    cutShort > 0 && `${counted(cutShort, "window")} cut short`,
    status.late_hidden_in && "later windows that may hide late requests",
    status.sampled_events > 0 && counted(status.sampled_events, "sampled request"),
  ].filter(Boolean);
  return gaps.length
    ? `Any number of requests may be hidden in its gaps, so the figures cover only the others. The gaps: ${listed(gaps, MOST_GAPS)}.`
    : "The bounds allow both verdicts, since some requests count in another time than their own, or may be repeats.";
}

/** @type {(label: string, value: string, ...notes: unknown[]) => HTMLElement} */
const figure = (label, value, ...notes) => h("div", h("dt", label), h("dd", h("strong", value), notes));

/** @type {(status: Standing) => HTMLElement} */
function figuresOf({ good, events, bad_events, slow_events, failed_events, budget_left, burn }) {
  const [least, most] = [fineDown(good.lower), fineUp(good.upper)];
  return h(
    "dl",
    figure(
      "Budget left",
      percentDown(budget_left),
      h("span.budget", { style: `--part: ${100 * Math.max(0, budget_left)}%` }),
    ),
    figure("Burn", `${roundedUp(burn)}×`, h("small", "1× spends just the budget")),
    figure("Good", bad_events.lower === bad_events.upper && events.lower === events.upper ? least : `${least} – ${most}`, h("small", `of ${between(events)}`)),
    figure("Bad", between(bad_events), h("small", `${whole(slow_events)} slow, ${whole(failed_events)} failed`)),
  );
}

/** @type {(whose: unknown, answer: {value?: Standing, error?: string}) => HTMLElement} */
function standingOf(whose, { value, error }) {
  if (!value) return h("div.standing", h("h3", whose), h("p.muted", error ? `No verdict: ${error}.` : "Loading…"));
  const where = [...conditionsOf(value.slo), ...(value.merchant ? [`merchant:${value.merchant}`] : [])];
  const split = linkTo({ ...LIVE, view: "split", from: value.from, to: value.to, where, by: null, row: null });
  return h(
    `div.standing.${TONES[value.verdict]}`,
    h("h3", whose, chip(TONES[value.verdict], value.verdict)),
    figuresOf(value),
    value.verdict === "unproven" && h("p.doubts", doubtsOn(value)),
    h("p.footnote", `${day(value.start_ms)} ${period(value)}. `, h("a", { href: split }, "Split these requests")),
  );
}

/** @type {(slo: Objective, merchant: string | null) => HTMLElement} */
function cardOf(slo, merchant) {
  const remotes = standings.get(JSON.stringify(slo));
  const path = `v1/slos/${encodeURIComponent(slo.name)}`;
  return h(
    "section.card",
    h(
      "div.heading",
      h("h2", nameOf(slo.name)),
      h("p", promiseOf(slo), slo.listed_merchants > 0 && ` It also judges ${counted(slo.listed_merchants, "listed merchant")}.`),
    ),
    standingOf("All traffic", remotes.all.get(path, FRESH_MS)),
    merchant !== null &&
      slo.listed_merchants > 0 &&
      standingOf(nameOf(merchant), remotes.merchant.get(`${path}?${new URLSearchParams({ merchant })}`, FRESH_MS)),
  );
}

byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const merchant = byId("lookup-merchant").value;
  if (merchant === currentLink().merchant) standings.forEach((remotes) => remotes.merchant.expire());
  go({ merchant });
});

/** @param {Scene} scene */
export function drawObjectives({ link: { merchant } }) {
  const { error } = objectives.get("v1/slos", FRESH_MS);
  /** @type {Objective[] | undefined} */
  const slos = objectives.last?.slos;
  if (slos) {
    const keys = slos.map((slo) => JSON.stringify(slo));
    standings = new Map(keys.map((key) => [key, standings.get(key) ?? { all: new Remote(), merchant: new Remote() }]));
  }
  if (merchant !== lookedUp) byId("lookup-merchant").value = merchant ?? "";
  lookedUp = merchant;
  byId("lookup").hidden = !slos?.some((slo) => slo.listed_merchants > 0);
  const example = h("code", "magpie slo set checkout --under 300ms --target 99.9%");
  show(
    byId("objective-cards"),
    slos?.length
      ? slos.map((slo) => cardOf(slo, merchant))
      : h("p.card.empty", slos ? ["There is no objective yet. Set one with ", example] : error ? `The objectives are not known: ${error}.` : "Loading…"),
  );
}
