// The event stream, read with fetch because an EventSource can carry no token.

import { announce, jittered, lookFor, readFrom, reasonOf, request } from "./api.js";
import { noteLost, remember } from "./history.js";

/** A node says something every five seconds. A paused or cut-off one closes no connection. */
const SILENCE_MS = 12_000;
const LONGEST_RETRY_MS = 8_000;
/** Beyond the grace. A takeover usually costs less. */
const DELAYED_AFTER_MS = 3_000;
/** Once a result is this much later than the grace, other nodes are asked, one in each such time. */
const ELSEWHERE_MS = 1_000;
/** What a new stream is given to bring the page up to date, before that counts as a delay. */
const CATCH_UP_MS = 1_500;
/** After a longer absence the stream starts afresh, and only what is in view is fetched. */
const MOST_WINDOWS_RESUMED = 30;
/** Browsers allow six connections to a host, which forgotten tabs should not use up. */
const HIDDEN_FOR_MS = 60_000;

/** The page's own address, and three nodes. */
const MOST_ASKED = 4;

const MOVED = new Error("moved to another node");

export const live = {
  settings: null,
  /** The node that is read. */
  node: null,
  latest: null,
  /** Null unless the stream is open. */
  openedMs: null,
  /** Why the last try failed, or null. */
  lost: null,
  heardMs: null,
  /** What the stream said after its last result, if the clocks disagree with the cluster's time. */
  timeDisagreement: null,
  /** Results do not say when they were published, so this holds only delays that the page saw. */
  delaysMs: new Map(),
};

/** Where the page can read, beginning with its own address. */
let nodes = [{ id: null, url: "" }];
/** @type {(value?: unknown) => void} Ends the stream, or the pause before the next try. */
let reconnect = () => {};
let firstOpenedMs = null;
/** What ended by then is never marked: a node that the page has left may have been late alone. */
let unjudgedUntilMs = -Infinity;
/** The delayed windows about which the nodes have not been asked yet. */
const unconfirmed = new Set();
let skewMs = 0;
let latestIsPartial = false;
let hiddenSince = Date.now();

/** The cluster's time, since a laptop's or a node's clock may be wrong. */
export const nowMs = () => Date.now() + skewMs;

/** While shards are away, every window waits for them as long as it may. That is no further news. */
function isDelay(sinceEndMs) {
  const { grace_ms, partial_after_ms } = live.settings;
  return sinceEndMs > (latestIsPartial ? partial_after_ms : grace_ms) + DELAYED_AFTER_MS;
}

const waitedMs = () => nowMs() - (live.latest + 2) * live.settings.layout.window_ms;

/** How long ago the oldest unpublished window ended, if that is too long. Otherwise 0. */
export function overdueMs() {
  return live.openedMs !== null && live.latest !== null && isDelay(waitedMs()) ? waitedMs() : 0;
}

/** Whether a newer result than the page's latest should be there. */
export const isBehind = () => live.openedMs === null || overdueMs() > 0;

function noteDelay(window, sinceEndMs) {
  if ((window + 1) * live.settings.layout.window_ms > unjudgedUntilMs) {
    live.delaysMs.set(window, sinceEndMs);
    unconfirmed.add(window);
  }
}

/** Only this browser or its node may have been late. Then another node had the result in time. */
async function keepConfirmingDelays() {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, jittered(ELSEWHERE_MS)));
    for (const window of [...unconfirmed].filter((one) => one <= live.latest).reverse()) {
      if (isBehind()) break;
      unconfirmed.delete(window);
      const endMs = (window + 1) * live.settings.layout.window_ms;
      const answers = await Promise.all(
        nodes.slice(0, MOST_ASKED).map(({ url }) => lookFor(url, window, ELSEWHERE_MS)),
      );
      if (answers.some((found) => found?.arrivedMs >= endMs && !isDelay(found.arrivedMs - endMs))) {
        live.delaysMs.delete(window);
      }
    }
  }
}

/** When a stream ends, what was overdue stays delayed, however its result then reaches the page. */
function noteOverdueWindows() {
  if (overdueMs() === 0 || document.hidden) return;
  // A machine that has slept saw nothing meanwhile.
  const seenMs = Math.min(nowMs(), live.heardMs + SILENCE_MS);
  const sinceEndMs = (window) => seenMs - (window + 1) * live.settings.layout.window_ms;
  for (let window = live.latest + 1; isDelay(sinceEndMs(window)); window++) {
    noteDelay(window, sinceEndMs(window));
  }
}

function accept(result) {
  // A new stream begins with old results, and this page cannot know how late those were.
  const wasAwaited =
    live.openedMs !== null &&
    (live.latest === null || result.window > live.latest) &&
    (result.end_ms > live.openedMs || overdueMs() > 0);
  latestIsPartial = result.status === "partial";
  // No result comes before its window's end. A node's time is behind just after a pause.
  skewMs += Math.max(0, result.end_ms - nowMs());
  const sinceEndMs = nowMs() - result.end_ms;
  if (wasAwaited && !document.hidden && isDelay(sinceEndMs)) {
    noteDelay(result.window, sinceEndMs);
  }
  remember(result);
  live.latest = result.window;
}

async function streamPath(newSignal) {
  const behind =
    live.latest === null ? Infinity : nowMs() / live.settings.layout.window_ms - live.latest;
  if (behind < MOST_WINDOWS_RESUMED) return `v1/stream?from=${live.latest + 1}`;
  // Unlike "latest", the status is given even by a node that is cut off from the others.
  const status = await (await request("v1/status", newSignal)).json();
  live.settings = status.settings ?? live.settings;
  live.node = status.node;
  const readable = (status.nodes ?? []).filter((node) => node.roles.includes("api"));
  nodes = [
    { id: nodes[0].id ?? status.node, url: "" },
    ...readable.map(({ id, url }) => ({ id, url: `${url}/` })),
  ];
  return status.latest_window == null || !live.settings
    ? "v1/stream"
    : `v1/stream?from=${status.latest_window}`;
}

const isForgotten = () => document.hidden && Date.now() - hiddenSince > HIDDEN_FOR_MS;

async function listen() {
  let connection = new AbortController();
  let watchdog, settling;
  const opened = () => {
    live.openedMs ??= nowMs();
    firstOpenedMs ??= live.openedMs;
    live.lost = null;
  };
  const heard = () => {
    clearTimeout(watchdog);
    watchdog = setTimeout(() => connection.abort(), SILENCE_MS);
  };
  const newSignal = () => {
    connection = new AbortController();
    reconnect = () => connection.abort(MOVED);
    heard();
    return connection.signal;
  };
  try {
    const response = await request(await streamPath(newSignal), newSignal);
    if (!live.settings) return;
    // The answer may have been under way for a while, so a small difference says nothing.
    const aheadMs = Number(response.headers.get("Magpie-Time") ?? nowMs()) - Date.now();
    skewMs = Math.abs(aheadMs) > 1_000 ? aheadMs : 0;
    settling = setTimeout(opened, CATCH_UP_MS);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unfinished = ""; !isForgotten();) {
      const { value, done } = await reader.read();
      if (done) throw new Error("the stream ended");
      heard();
      live.heardMs = nowMs();
      const lines = (unfinished + value).split("\n");
      unfinished = lines.pop();
      for (const line of lines) {
        if (line.startsWith("data:")) {
          live.timeDisagreement = null;
          const event = JSON.parse(line.slice(5));
          if ("lost_window" in event) noteLost(event.lost_window);
          else accept(event);
        } else if (line.startsWith(": time: ")) {
          live.timeDisagreement = line.slice(8);
        }
      }
      if (live.latest !== null && !isDelay(waitedMs())) opened();
      announce();
    }
  } finally {
    [watchdog, settling].forEach(clearTimeout);
    connection.abort();
    noteOverdueWindows();
  }
}

/**
 * Moves to a node that has the result which this page is waiting for. So it leaves a node that is
 * dead, paused, cut off or without the role api, and stays where it is when the whole cluster is late.
 */
async function keepLookingElsewhere() {
  for (let turn = Math.floor(Math.random() * 1000); ; turn++) {
    await new Promise((wake) => setTimeout(wake, jittered(ELSEWHERE_MS)));
    if (isForgotten()) continue;
    const isLate = live.latest !== null && waitedMs() > live.settings.grace_ms + ELSEWHERE_MS;
    const others = nodes.filter(({ id, url }) => id !== live.node || (live.lost && !url));
    if (others.length === 0 || !(isLate || live.lost)) continue;
    const { id, url } = others[turn % others.length];
    const wanted = live.lost ? (live.latest ?? "latest") : live.latest + 1;
    const found = await lookFor(url, wanted, 2 * ELSEWHERE_MS);
    if (found && (live.lost || (wanted !== "latest" && live.latest < wanted))) {
      readFrom(url);
      live.node = id;
      const wasLateThereToo =
        wanted !== "latest" &&
        isDelay(found.arrivedMs - (wanted + 1) * live.settings.layout.window_ms);
      if (!wasLateThereToo) unjudgedUntilMs = firstOpenedMs ?? -Infinity;
      reconnect();
    }
  }
}

export async function stayConnected() {
  document.addEventListener("visibilitychange", () => (hiddenSince = Date.now()));
  keepLookingElsewhere();
  keepConfirmingDelays();
  for (let retryMs = 0; ;) {
    try {
      await listen();
    } catch (error) {
      if (error === MOVED) continue;
      live.lost = reasonOf(error);
    }
    const lasted = live.openedMs !== null && nowMs() - live.openedMs > LONGEST_RETRY_MS;
    retryMs = Math.min(2 * (lasted ? 0 : retryMs) + 500, LONGEST_RETRY_MS);
    live.openedMs = null;
    announce();
    await new Promise((wake) => {
      reconnect = wake;
      if (isForgotten()) document.addEventListener("visibilitychange", wake, { once: true });
      else setTimeout(wake, jittered(retryMs));
    });
  }
}
