// The view "Split by": the keys to choose from, the filters, and the answer to that question.

import { Remote, announce, askForToken } from "./api.js";
import { byId, empty, h, nameOf, show, showKeepingFocus, visible } from "./dom.js";
import { adjust, conditionOf, currentLink, go, linkTo } from "./link.js";
import { rowTable, unitsIn } from "./rows.js";

const MOST_KEYS = 3;
/** All that a view keeps, so that no row which a finding names is left out. */
const MOST_ROWS = 1024;
const FIELDS = ["region", "merchant", "source"];

const labels = new Remote();
let isForbidden = false;
let showsAll = false;
/** The key for a new filter, once one has been picked. */
let filterKey = null;
/** @type {{subject: string, remote: Remote, held: {value?: Breakdown, error?: string}} | null} */
let asked = null;

/**
 * The rows for the link's question. A live answer stays until the next has come, under its own time.
 * @param {Scene["link"]} link
 * @param {Windows} windows
 * @param {boolean} isLive
 * @returns {{value?: Breakdown, error?: string}}
 */
export function splitOf({ by, where }, { from, to }, isLive) {
  const question = String(new URLSearchParams([...(by ? [["by", by]] : []), ...where.map((one) => ["where", one])]));
  const path = `v1/breakdown?from=${from}&to=${to}&top=${MOST_ROWS}&${question}`;
  const subject = isLive ? question : path;
  if (subject !== asked?.subject) {
    // A long scan must not hold up the next question.
    asked?.remote.close();
    asked = { subject, remote: new Remote(undefined, (failed, error) => (isForbidden = error.status === 403)), held: {} };
  }
  if (!question) return {};
  const { value = asked.remote.last, error } = asked.remote.get(path);
  if (value || error) asked.held = { value, error };
  return asked.held;
}

/** @type {(key: string, value: string) => {where: string[], row: null}} */
function withFilter(key, value) {
  const others = currentLink().where.filter((one) => String(conditionOf(one)) !== String([key, value]));
  return { where: [...others, `${key}:${value}`], row: null };
}

/**
 * A click on a row narrows the question to that value, so it replaces the other values of its key.
 * @type {(key: string, value: string) => string}
 */
const onlyLink = (key, value) =>
  linkTo({ where: [...currentLink().where.filter((one) => conditionOf(one)[0] !== key), `${key}:${value}`], row: null });

/** @type {(key: string, chosen: string[]) => HTMLElement} */
function keyLink(key, chosen) {
  const isChosen = chosen.includes(key);
  const isBarred = !isChosen && chosen.length >= MOST_KEYS;
  const by = (isChosen ? chosen.filter((other) => other !== key) : [...chosen, key]).join(",");
  return h(
    "a.pill",
    {
      href: !isBarred && linkTo({ by, row: null }),
      role: isBarred && "link",
      title: isBarred && `At most ${MOST_KEYS} keys`,
      "aria-disabled": isBarred && "true",
      "aria-current": isChosen,
      "data-key": key,
    },
    nameOf(key),
  );
}

/** @type {(condition: string, where: string[]) => HTMLElement} */
function filterChip(condition, where) {
  const text = conditionOf(condition).join(" = ");
  return h(
    "a.pill.filter",
    {
      href: linkTo({ where: where.filter((other) => other !== condition), row: null }),
      "aria-label": `Remove the filter ${visible(text)}`,
      "data-key": condition,
    },
    nameOf(text),
    h("span", { "aria-hidden": "true" }, "×"),
  );
}

/** @type {(select: HTMLSelectElement, values: string[], chosen: string) => void} */
function offer(select, values, chosen) {
  // An open list would close if it changed.
  if (select !== document.activeElement) {
    show(select, values.map((value) => h("option", { value }, visible(value) || "no unit")));
  }
  const value = values.includes(chosen) ? chosen : values[0];
  if (select.value !== value) select.value = value;
}

byId("filter-form").addEventListener("submit", (event) => {
  event.preventDefault();
  go(withFilter(byId("filter-key").value, byId("filter-value").value));
  byId("filter-value").value = "";
});
byId("filter-key").addEventListener("change", () => (filterKey = byId("filter-key").value));
byId("unit").addEventListener("change", () => adjust({ unit: byId("unit").value }));
byId("split-rows").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) {
    showsAll = true;
    announce();
  }
});
byId("split-token").addEventListener("click", async () => {
  await askForToken("Give one with the scopes read and replay.", true);
  asked?.remote.forget();
  announce();
});

/** @param {Scene} scene */
export function drawSplit({ link, shown, answer, error }) {
  const chosen = link.by?.split(",") ?? [];
  const known = labels.get(`v1/labels?from=${shown.from}&to=${shown.to}`);
  const labelKeys = labels.last?.keys ?? [];
  // In a fixed order, so that nothing moves under the pointer.
  const keys = [...new Set([...labelKeys, ...chosen].filter((key) => !FIELDS.includes(key)).sort()), ...FIELDS];
  showKeepingFocus(byId("split-keys"), keys.map((key) => keyLink(key, chosen)));
  show(
    byId("split-note"),
    known.error
      ? `The labels are not known: ${known.error}.`
      : labels.last?.keys.length === 0 && "No request of this time has a label.",
  );
  showKeepingFocus(byId("filters"), link.where.map((condition) => filterChip(condition, link.where)));
  offer(byId("filter-key"), keys, filterKey);

  const units = answer?.rows ? unitsIn(answer.rows) : [];
  const unit = units.includes(link.unit) ? link.unit : units[0];
  // The largest unit may differ from one window to the next.
  if (link.unit === null && unit && units.length > 1) adjust({ unit });
  byId("unit").parentElement.hidden = units.length < 2;
  offer(byId("unit"), [...units].sort(), unit);
  byId("split-token").hidden = !(error && isForbidden);
  const waiting = link.by || link.where.length > 0 ? "Loading…" : "Choose up to three keys to split the requests by.";
  showKeepingFocus(
    byId("split-rows"),
    answer
      ? rowTable(/** @type {Breakdown} */ (answer), { link, unit, showsAll, onlyLink })
      : empty(error ? "No rows. The reason is above." : waiting),
  );
}
