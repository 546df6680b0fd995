// The header, the toolbar and the keyboard. Each control only changes the link.

import { announce, workingLink } from "./api.js";
import { byId, chip, h, show } from "./dom.js";
import { counted, day, duration, isWhole, period, zone } from "./format.js";
import { CLOSED, LIVE, SPANS_MS, TIMELESS, VIEWS, adjust, go, linkTo, viewLink } from "./link.js";
import { isBehind, live, nowMs } from "./live.js";
import { currentScene, marksOf } from "./scene.js";

const THEME = "magpie.theme";
const STRIDE = 6;
const prefersDark = matchMedia("(prefers-color-scheme: dark)");

function applyTheme() {
  document.documentElement.dataset.theme =
    localStorage.getItem(THEME) ?? (prefersDark.matches ? "dark" : "light");
  announce();
}

/** Switching back to the system's theme follows the system again. */
function switchTheme() {
  const dark = document.documentElement.dataset.theme !== "dark";
  if (dark === prefersDark.matches) localStorage.removeItem(THEME);
  else localStorage.setItem(THEME, dark ? "dark" : "light");
  applyTheme();
}

/** Makes an action wait until the page shows some time, and gives it the scene. */
const inTime = (action) => (argument) => {
  const scene = currentScene();
  if (scene.range) action(scene, argument);
};

const pause = inTime(({ isLive }) => go(isLive ? { at: live.latest } : LIVE));

/** The charts stay still until the window would leave them. Back returns to the live page. */
function moveTo(at, { range: { from, to }, isLive }) {
  (isLive ? go : adjust)({ ...LIVE, at, end: Math.min(Math.max(to, at), at + to - from) });
}

const step = inTime((scene, by) => {
  const { link, isLive } = scene;
  if (isLive && by > 0) return;
  if (link.from === null)
    return moveTo(Math.min((link.at ?? live.latest) + by, live.latest), scene);
  const shift = Math.min(by * (link.to - link.from + 1), live.latest - link.to);
  adjust({ from: link.from + shift, to: link.to + shift });
});

const stepToMark = inTime((scene, direction) => {
  const { link, charts } = scene;
  const here = link.at ?? live.latest;
  const marked = charts.points.filter(
    (point) => marksOf(point).length > 0 && (point.window - here) * direction > 0,
  );
  if (marked.length) moveTo(marked.at(direction > 0 ? 0 : -1).window, scene);
  else toast("No further marked window in these charts");
});

/** The times that the dialog for a range was opened with. */
let offeredMs = [0, 0];

/** The dialog's inputs hold local time as if it were UTC. */
const asLocal = (ms) => ms - new Date(ms).getTimezoneOffset() * 60_000;

/** When the clocks go back, a local time occurs twice. The one nearer to what was offered is meant. */
function readLocal(value, nearMs) {
  const first = Date.parse(value);
  const dayLater = first + 86_400_000;
  const second = asLocal(first) - (asLocal(dayLater) - dayLater);
  return asLocal(second) === asLocal(first) && Math.abs(second - nearMs) < Math.abs(first - nearMs) ? second : first;
}

/**
 * The windows of the charts, without those before the cluster's first.
 * @param {Scene} scene
 */
const chartedIn = ({ drawn, charts }) => ({ ...drawn, from: Math.max(drawn.from, charts.points[0]?.from ?? 0) });

const pickRange = inTime((scene) => {
  const { from, to } = scene.link.from === null ? chartedIn(scene) : scene.range;
  offeredMs = [from, to + 1].map((window) => window * scene.layout.window_ms);
  [byId("range-from").value, byId("range-to").value] = offeredMs.map((ms) => new Date(asLocal(ms)).toISOString().slice(0, 19));
  byId("range-dialog").showModal();
});

const showRange = inTime(({ layout }) => {
  const [start, end] = [byId("range-from"), byId("range-to")]
    .map(({ value }, i) => readLocal(value, offeredMs[i]) / layout.window_ms)
    .sort((a, b) => a - b);
  const from = Math.floor(start);
  go({ ...LIVE, from, to: Math.max(from, Math.min(Math.ceil(end) - 1, live.latest)) });
});

let toastTimer;

function toast(text) {
  show(byId("toast"), text);
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => show(byId("toast")), 2_500);
}

/** A live page is paused first, so that whoever opens the link sees the same window. */
const copyLink = inTime(async ({ isLive, view }) => {
  if (isLive && !TIMELESS.includes(view)) go({ at: live.latest });
  try {
    await navigator.clipboard.writeText(workingLink());
    toast("Link copied");
  } catch {
    // Browsers keep the clipboard from pages that are served without TLS.
    if (workingLink() === location.href) toast("The address bar now holds the link");
    else prompt("The page has moved to another node. This is its link there:", workingLink());
  }
});

function moveFocus(by) {
  if (!byId("detail").hidden) return;
  const links = [...(document.querySelector("#ranking tbody")?.querySelectorAll("a") ?? [])];
  const focused = links.findIndex((link) => link === document.activeElement);
  links[Math.max(0, Math.min(links.length - 1, focused + by))]?.focus();
}

const KEYS = new Map(
  Object.entries({
    " ": pause,
    arrowleft: (event) => step(event.shiftKey ? -STRIDE : -1),
    arrowright: (event) => step(event.shiftKey ? STRIDE : 1),
    "[": () => stepToMark(-1),
    "]": () => stepToMark(1),
    j: () => moveFocus(1),
    k: () => moveFocus(-1),
    r: pickRange,
    c: copyLink,
    t: switchTheme,
    "/": () => byId("search").focus(),
    "?": () => byId("help-dialog").showModal(),
    escape: () => go(CLOSED),
    ...Object.fromEntries(Object.keys(VIEWS).map((view, i) => [i + 1, () => go(viewLink(view))])),
  }),
);

function actionFor({ key, target }) {
  if (target.closest("#ranking, #search")) {
    if (key === "ArrowDown" || (key === "Enter" && target.id === "search")) return KEYS.get("j");
    if (key === "ArrowUp") return KEYS.get("k");
  }
  if (key === "Escape" && target.id === "search" && target.value === "") return () => target.blur();
  const takenByTarget = target.closest(
    key === " " ? "input, select, dialog, button" : "input, select, dialog",
  );
  return takenByTarget ? null : KEYS.get(key.toLowerCase());
}

export function connectControls() {
  applyTheme();
  prefersDark.addEventListener("change", applyTheme);
  const clicks = {
    pause,
    earlier: () => step(-1),
    later: () => step(1),
    pick: pickRange,
    share: copyLink,
    theme: switchTheme,
    help: KEYS.get("?"),
    "range-cancel": () => byId("range-dialog").close(),
  };
  Object.entries(clicks).forEach(([id, action]) => byId(id).addEventListener("click", action));
  byId("range-dialog").addEventListener("submit", showRange);
  byId("search").addEventListener("input", () => adjust({ q: byId("search").value }));
  byId("any-region").addEventListener("change", () =>
    go({ ...CLOSED, region: byId("any-region").value }),
  );
  document.addEventListener("keydown", (event) => {
    const action = !event.metaKey && !event.ctrlKey && !event.altKey && actionFor(event);
    if (!action) return;
    event.preventDefault();
    action(event);
  });
}

/** @param {Scene} scene */
function momentOf({ link, layout, answer, isLive }) {
  const from = answer?.from ?? link.from ?? link.at ?? live.latest;
  const to = answer?.to ?? link.to ?? from;
  const during = { start_ms: from * layout.window_ms, end_ms: (to + 1) * layout.window_ms };
  const marks = answer ? marksOf(answer) : [];
  const what = from === to ? `window ${from}` : counted(to - from + 1, "window");
  const age = during.end_ms - 2_000 < nowMs() ? ` · ${duration(nowMs() - during.end_ms)} ago` : "";
  return [
    h("strong", { "data-window": answer?.window }, period(during)),
    isLive && isBehind()
      ? chip("idle", "outdated")
      : answer && isWhole(answer) && chip("complete"),
    marks.map((kind) => chip(kind)),
    h("span.muted", `${day(during.start_ms)}, ${zone(during.start_ms)} · ${what}${age}`),
  ];
}

/**
 * What the figures can cover.
 * @param {Scene} scene
 */
function scopesOf(scene) {
  const { link } = scene;
  const range = chartedIn(scene);
  const ranged = link.from !== null;
  return [
    h("a", { href: linkTo(ranged ? { ...LIVE, at: link.to } : {}), "aria-current": !ranged }, "One window"),
    scene.view === "overview" && h("a", { href: linkTo({ ...LIVE, ...range }), "aria-current": ranged }, "Sum of charts"),
  ];
}

/** @type {(span: string, scene: Scene) => HTMLElement} */
const spanLink = (span, scene) =>
  h(
    "a",
    { href: linkTo({ ...LIVE, at: scene.link.at, span }), "aria-current": scene.link.from === null && span === scene.span },
    span,
  );

/**
 * A split has no charts, so there a span is a range that ends with what is shown.
 * @type {(span: string, scene: Scene) => HTMLElement}
 */
function sumLink(span, { link, layout, shown: { to } }) {
  const from = to + 1 - Math.ceil(SPANS_MS[span] / layout.window_ms);
  return h("a", { href: linkTo({ ...LIVE, from, to }), "aria-current": from === link.from }, span);
}

export function drawControls(scene) {
  const { link, view, isLive } = scene;
  show(
    byId("views"),
    Object.entries(VIEWS).map(([key, title]) =>
      h("a", { href: linkTo(viewLink(key)), "aria-current": key === view && "page" }, title),
    ),
  );
  byId("time").hidden = TIMELESS.includes(view) || !scene.range;
  if (byId("time").hidden) return;
  show(byId("pause"), isLive ? "Pause" : "Go live");
  byId("pause").classList.toggle("primary", !isLive);
  byId("later").ariaDisabled = String((link.to ?? link.at ?? Infinity) >= live.latest);
  ["spans", "scope"].forEach((id) => (byId(id).parentElement.hidden = view === "trees"));
  show(byId("scope"), scopesOf(scene));
  show(byId("moment"), momentOf(scene));
  show(byId("spans-title"), view === "split" ? "Sum:" : "Charts:");
  show(byId("spans"), Object.keys(SPANS_MS).map((span) => (view === "split" ? sumLink : spanLink)(span, scene)));
}
