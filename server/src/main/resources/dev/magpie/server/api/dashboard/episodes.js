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
 * @param {Answer[]} results oldest first
 * @returns {{open: Episode[], ended: Episode[]}} the second in the order of their ends
 */
export function episodesIn(results) {
  /** @type {Map<string, Episode>} */
  let open = new Map();
  /** @type {Episode[]} */
  const ended = [];
  for (const result of results) {
    const stated = [
      ...(result.changes ?? []).map((change) => ({ change, kind: change.kind, subject: subjectOfChange(change), since: change.since })),
      ...(result.suspects ?? []).map((suspect) => ({ suspect, kind: suspect.kind, subject: subjectOfSuspect(suspect), since: null })),
    ];
    const before = open;
    open = new Map();
    for (const { since, ...finding } of stated) {
      const key = `${finding.kind} ${finding.subject.type} ${finding.subject.name}`;
      const from = since ?? before.get(key)?.from ?? result.window;
      open.set(key, { ...finding, from, to: result.window, quiet: 0 });
    }
    for (const [key, episode] of before) {
      if (open.has(key)) continue;
      const alike = stated.filter(({ kind, subject }) => kind === episode.kind && subject.type === episode.subject.type);
      if (isWhole(result) && alike.length < MOST_LISTED) episode.quiet++;
      if (episode.change || episode.quiet >= QUIET_WINDOWS) ended.push(episode);
      else open.set(key, episode);
    }
  }
  return { open: [...open.values()], ended };
}
