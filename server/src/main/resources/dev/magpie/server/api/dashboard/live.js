// The event stream, read with fetch because an EventSource can carry no token.

import { announce, jittered, reasonOf, request } from "./api.js";
import { remember } from "./history.js";

/** A node says something every five seconds. A paused or cut-off one closes no connection. */
const SILENCE_MS = 12_000;
const LONGEST_RETRY_MS = 8_000;
/** Beyond the grace. A takeover usually costs less. */
const DELAYED_AFTER_MS = 3_000;
const LONGEST_CATCH_UP = 30;
/** Browsers allow six connections to a host, which forgotten tabs should not use up. */
const HIDDEN_FOR_MS = 60_000;

export const live = {
  settings: null,
  /** The node that serves this page. */
  node: null,
  latest: null,
  /** Null unless the stream is open. */
  openedMs: null,
  /** Null unless the last try failed: {reason, sinceMs}. */
  lost: null,
  /** Results do not say when they were published, so this holds only delays that the page saw. */
  delaysMs: new Map(),
};

let skewMs = 0;
let hiddenSince = Date.now();

/** By the node's clock, since a laptop's may be wrong. */
export const nowMs = () => Date.now() + skewMs;

const isDelay = (sinceEndMs) => sinceEndMs > live.settings.grace_ms + DELAYED_AFTER_MS;

/** How long ago the oldest unpublished window ended, if that is too long. Otherwise 0. */
export function overdueMs() {
  if (live.openedMs === null || live.latest === null) return 0;
  const sinceEndMs = nowMs() - (live.latest + 2) * live.settings.layout.window_ms;
  return isDelay(sinceEndMs) ? sinceEndMs : 0;
}

function accept(result) {
  const sinceEndMs = nowMs() - result.end_ms;
  if (result.end_ms > live.openedMs && !document.hidden && isDelay(sinceEndMs)) {
    live.delaysMs.set(result.window, sinceEndMs);
  }
  remember(result);
  live.latest = result.window;
}

async function streamPath(newSignal) {
  const behind =
    live.latest === null ? Infinity : nowMs() / live.settings.layout.window_ms - live.latest;
  if (behind < LONGEST_CATCH_UP) return `v1/stream?from=${live.latest + 1}`;
  // Unlike "latest", the status is given even by a node that is cut off from the others.
  const status = await (await request("v1/status", newSignal)).json();
  live.settings = status.settings ?? live.settings;
  live.node = status.node;
  return status.latest_window == null || !live.settings
    ? "v1/stream"
    : `v1/stream?from=${status.latest_window}`;
}

const isForgotten = () => document.hidden && Date.now() - hiddenSince > HIDDEN_FOR_MS;

async function listen() {
  let connection, watchdog;
  const heard = () => {
    clearTimeout(watchdog);
    watchdog = setTimeout(() => connection.abort(), SILENCE_MS);
  };
  const newSignal = () => {
    connection = new AbortController();
    heard();
    return connection.signal;
  };
  try {
    const response = await request(await streamPath(newSignal), newSignal);
    if (!live.settings) return;
    // The header is cut to whole seconds, so a smaller difference says nothing.
    const aheadMs = Date.parse(response.headers.get("Date")) + 500 - Date.now();
    skewMs = Math.abs(aheadMs) > 1_500 ? aheadMs : 0;
    live.openedMs = nowMs();
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let unfinished = ""; !isForgotten();) {
      const { value, done } = await reader.read();
      if (done) throw new Error("the stream ended");
      heard();
      const lines = (unfinished + value).split("\n");
      unfinished = lines.pop();
      lines
        .filter((line) => line.startsWith("data:"))
        .forEach((line) => accept(JSON.parse(line.slice(5))));
      live.lost = null;
      announce();
    }
  } finally {
    clearTimeout(watchdog);
    connection.abort();
  }
}

export async function stayConnected() {
  document.addEventListener("visibilitychange", () => (hiddenSince = Date.now()));
  for (let retryMs = 0; ;) {
    try {
      await listen();
    } catch (error) {
      live.lost = { reason: reasonOf(error), sinceMs: live.lost?.sinceMs ?? nowMs() };
    }
    retryMs = live.openedMs === null ? Math.min(2 * retryMs + 500, LONGEST_RETRY_MS) : 500;
    live.openedMs = null;
    announce();
    await new Promise((wake) =>
      isForgotten()
        ? document.addEventListener("visibilitychange", wake, { once: true })
        : setTimeout(wake, jittered(retryMs)),
    );
  }
}
