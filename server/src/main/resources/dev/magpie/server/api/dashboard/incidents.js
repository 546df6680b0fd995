// The first card of the overview: what failed, what changed, and who is to blame.

import { announce } from "./api.js";
import { byId, chip, h, nameOf, showKeepingFocus } from "./dom.js";
import { episodesIn, resultsIn } from "./episodes.js";
import { clock, compact, compactDown, compactUp, counted, day, isWhole, latency, latencyDown, percent, whole } from "./format.js";
import { sentenceOf, splitShowing } from "./labels.js";
import { CLOSED, LIVE, linkTo } from "./link.js";

/** Of each kind. One cause may make ten suspects, which must not push another cause off the screen. */
const MOST_EXPLAINED = 3;
const MOST_NAMED = 12;

const TITLES = {
  region_failing: "Region failing",
  region_silent: "Region silent",
  region_slow: "Region slow",
  sources_silent: "Sources silent",
  merchant_vanished: "Merchant vanished",
  merchant_surged: "Merchant surged",
  label_failing: "Label failing",
  label_slow: "Label slow",
  label_surged: "Label surged",
};

/** @type {(episode: Episode) => string} */
const titleOf = ({ kind, subject, change }) =>
  change ? (TITLES[kind] ?? kind) : `${kind === "slow" ? "Slow" : "Failing"} ${subject.type}`;

/** @type {(suspect: Suspect, where: string) => string} */
function figuresOfSuspect({ kind, lower, upper, events_upper, at_least_times }, where) {
  const count = lower === upper ? whole(lower) : `${whole(lower)} to ${whole(upper)}`;
  return `${count} ${kind} of at most ${whole(events_upper)}${where}: at least ${whole(at_least_times)}× the overall rate`;
}

/** @type {(change: Change, scene: Scene) => string} */
function figuresOfChange({ kind, now, usual, q }, { layout }) {
  if (kind === "region_failing") return `${percent(now)} failed, usually ${percent(usual)}`;
  if (kind === "region_slow") return `p${Math.round(100 * (q ?? 0.99))} at least ${latencyDown(now)}, usually ${latency(usual)}`;
  if (kind === "sources_silent") return `${whole(now)} report, usually ${whole(usual)}`;
  const [rate, usualRate] = [now, usual].map((count) => (count * 1000) / layout.window_ms);
  // An unlisted merchant's count is known only by the bound on all such merchants.
  if (kind === "merchant_surged") return `at least ${compactDown(rate)} requests a second, usually at most ${compactUp(usualRate)}`;
  return `${kind === "merchant_vanished" ? "at most " : ""}${compactUp(rate)} requests a second, usually ${compact(usualRate)}`;
}

/**
 * The figures of the window that is shown, or a change's worst in a range. Those of another window come with its time.
 * @type {(episode: Episode, scene: Scene) => string}
 */
function evidenceOf({ from, to, change, worst, suspect, total, windows, lacksRequests }, scene) {
  if (change?.kind.startsWith("label_")) {
    const isRange = scene.answer.window === undefined;
    const told = isRange && worst ? worst.change : change;
    return sentenceOf(told, scene.layout.window_ms, `${startOf(told.window, scene)}${isRange && worst ? ", its worst," : ""}`);
  }
  if (worst && scene.answer.window === undefined) {
    return `At its worst, at ${startOf(worst.window, scene)}: ${figuresOfChange(worst.change, scene)}`;
  }
  if (to === scene.answer.window) {
    return change ? figuresOfChange(change, scene) : figuresOfSuspect(suspect, " in this window");
  }
  if (change) return `${to === null ? "In an earlier window" : `At ${startOf(to, scene)}`}: ${figuresOfChange(change, scene)}`;
  const where = `${lacksRequests ? " included" : ""}${windows <= to - from ? ` in the ${whole(windows)} windows that name it` : ""}`;
  return `${figuresOfSuspect(total, where)}${windows > 1 ? " in each window" : ""}`;
}

/** @type {(window: number, scene: Scene) => string} */
function startOf(window, { layout, answer }) {
  const ms = window * layout.window_ms;
  return day(ms) === day(answer.start_ms) ? clock(ms) : `${day(ms)} ${clock(ms)}`;
}

/** @type {(episode: Episode, scene: Scene) => string} */
function timeOf({ from, to, mayBeOlder, lasts }, scene) {
  const start = `${startOf(from, scene)}${mayBeOlder ? " or before" : ""}`;
  if (lasts) return `since ${start}`;
  if (to === null) return `began ${start}`;
  return `${startOf(from, scene)} – ${startOf(to + 1, scene)}${mayBeOlder ? ", and perhaps before" : ""}`;
}

/** @type {(subject: Subject) => object} */
const panelOf = ({ type, name }) => ({ ...CLOSED, ...(type in CLOSED && { [type]: name }) });

/** @type {(subject: Subject) => boolean} */
const hasName = ({ type }) => type in CLOSED || type === "label";

/** @type {(episode: Episode) => HTMLElement} */
function nameLink(episode) {
  const { subject, change } = episode;
  const href = linkTo(subject.type === "label" ? splitShowing(change) : panelOf(subject));
  const attributes = { href, "data-key": `${titleOf(episode)} ${subject.name}` };
  return hasName(subject) ? h("a", attributes, nameOf(subject.name)) : h("span");
}

/** @type {(episode: Episode, scene: Scene) => HTMLElement} */
const explained = (episode, scene) =>
  h(
    "li",
    chip(/slow|surged/.test(episode.kind) ? "degraded" : "failing", titleOf(episode)),
    nameLink(episode),
    h("span.evidence", evidenceOf(episode, scene), " ", h("small", timeOf(episode, scene))),
  );

/**
 * Those of one window, or all that a range had. The newest come first, so that many old ones bury none.
 * @param {Scene} scene
 * @returns {{open: Episode[], ended: Episode[]}}
 */
function episodesOf(scene) {
  const { open, ended } = episodesIn(resultsIn(scene));
  // One cause changes many labels, and the result's own order tells more about that than their age.
  const newest = (kind) => Math.max(...open.filter((one) => one.kind === kind).map(({ from }) => from));
  const ages = new Map(open.map((one) => [one, one.subject.type === "label" ? newest(one.kind) : one.from]));
  open.sort((one, other) => ages.get(other) - ages.get(one));
  return scene.answer.window === undefined ? { open: [...open, ...ended.reverse()], ended: [] } : { open, ended };
}

/**
 * A region's changes, as far as the window that is shown proves them.
 * @type {(name: string, scene: Scene) => Change[]}
 */
export const changesOfRegion = (name, scene) =>
  scene.answer?.changes?.some((change) => change.name === name)
    ? episodesIn(resultsIn(scene))
        .open.filter(({ subject, to }) => subject.type === "region" && subject.name === name && to === scene.answer.window)
        .map(({ change }) => change)
    : [];

/** @type {(subject: Subject, scene: Scene) => HTMLElement[]} */
export const findingsOn = ({ type, name }, scene) =>
  (scene.answer ? episodesOf(scene).open : [])
    .filter(({ subject }) => subject.type === type && subject.name === name)
    .map((episode) => explained(episode, scene));

/** @type {(answer: Answer) => string} */
const failuresIn = ({ events, failed_events }) =>
  failed_events === undefined || events === 0
    ? ""
    : `${percent(failed_events / events)} failed: ${whole(failed_events)} of ${counted(events, "request")}.`;

/** @type {(scene: Scene, found: number) => string} */
function headline(scene, found) {
  const { from, to } = scene.answer;
  const read = resultsIn(scene).filter((result) => result.window >= from && result.changes);
  const hasAll = read.length === to - from + 1;
  if (found > 0) return `${hasAll ? "" : "At least "}${counted(found, "finding")}`;
  if (!hasAll) return "Changes and suspects are not known";
  return read.every(isWhole) ? "No change or suspect found" : "Nothing found in the requests that are included";
}

/** @type {(episodes: Episode[]) => Episode[][]} */
const byKind = (episodes) =>
  [...new Set(episodes.map(titleOf))].map((title) => episodes.filter((episode) => titleOf(episode) === title));

let namesAll = false;
byId("incidents").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    namesAll = true;
    announce();
  }
});

/** @type {(episodes: Episode[], most: number, draw: (episode: Episode) => HTMLElement) => HTMLElement[]} */
const firstOf = (episodes, most, draw) =>
  namesAll || episodes.length <= most
    ? episodes.map(draw)
    : [...episodes.slice(0, most).map(draw), h("button", `and ${episodes.length - most} more`)];

/** @param {Scene} scene */
export function drawIncidents(scene) {
  const { answer, charts, range } = scene;
  byId("incidents").hidden = !answer;
  if (!answer) return;
  const { open, ended } = episodesOf(scene);
  byId("incidents").classList.toggle("failing", open.length > 0);
  const lastSeen = (episode) =>
    h(
      "a",
      {
        href: linkTo({ ...LIVE, at: episode.to ?? episode.from, end: range.to }),
        title: timeOf(episode, scene),
        "data-key": `${episode.to} ${titleOf(episode)} ${episode.subject.name}`,
      },
      `${titleOf(episode)} `,
      hasName(episode.subject) && nameOf(episode.subject.name),
    );
  showKeepingFocus(
    byId("incidents"),
    h(
      "div.heading",
      h("h2", headline(scene, open.length)),
      h(
        "p",
        failuresIn(answer),
        !isWhole(answer) && " All of this covers only the requests that are included.",
        charts.step > 1 &&
          (answer.window === undefined
            ? " Choose a shorter range to see all its changes and suspects."
            : " Choose shorter charts to see all findings that have ended."),
      ),
    ),
    h(
      "ul.findings",
      byKind(open).map((alike) => [
        alike.slice(0, MOST_EXPLAINED).map((episode) => explained(episode, scene)),
        alike.length > MOST_EXPLAINED &&
          h("li.names", "Likewise:", firstOf(alike.slice(MOST_EXPLAINED), MOST_NAMED, nameLink)),
      ]),
      ended.length > 0 &&
        h(
          "li.names.ended",
          "Ended:",
          byKind(ended.reverse()).map((alike) => firstOf(alike, MOST_EXPLAINED, lastSeen)),
        ),
    ),
  );
}
