import { byId } from "./dom.js";

const TOKEN = "magpie.token";
const CLUSTER = "Magpie-Cluster";
const RETRY_MS = 5_000;
const TIMEOUT_MS = 30_000;

/** Says "change" whenever something arrives that the page may want to draw. */
export const news = new EventTarget();
export const announce = () => news.dispatchEvent(new Event("change"));

/** Spreads out the requests of many dashboards that saw the same thing at the same moment. */
export const jittered = (ms) => ms * (0.75 + Math.random() / 2);

let asking = null;
/** The URL of the node that is read. Empty for the one that served the page. */
let base = "";
/** The cluster that answered first. Requests name it, so that a node of any other refuses them. */
let cluster = null;

export const readFrom = (url) => (base = url);

/** This page's link at the node that is read, since the one that served it may have died. */
export const workingLink = () => (base ? base + location.hash : location.href);

/**
 * @param {string} reason
 * @param {boolean} [mayDecline] whether the dialog can be closed without a token
 */
export function askForToken(reason, mayDecline = false) {
  byId("token-reason").textContent = reason;
  const dialog = byId("token-dialog");
  asking ??= new Promise((resolve) => {
    dialog.onclose = () => {
      const token = byId("token").value.trim();
      if (byId("token").checkValidity()) {
        [sessionStorage, localStorage].forEach((storage) => storage.removeItem(TOKEN));
        (byId("remember").checked ? localStorage : sessionStorage).setItem(TOKEN, token);
      } else if (!mayDecline) return dialog.showModal();
      byId("token").value = "";
      asking = null;
      resolve();
    };
    dialog.showModal();
  });
  return asking;
}

const storedToken = () => sessionStorage.getItem(TOKEN) ?? localStorage.getItem(TOKEN);

const headers = () => ({
  ...(storedToken() && { Authorization: `Bearer ${storedToken()}` }),
  ...(cluster && { [CLUSTER]: cluster }),
});

/**
 * Asks the node at this URL for that window's result. Null unless it gives the result in time.
 * @param {string} url
 * @param {number | "latest"} window
 * @param {number} timeoutMs
 * @returns {Promise<{arrivedMs: number} | null>} when it reached that node, or 0 if that is unknown
 */
export const lookFor = (url, window, timeoutMs) =>
  fetch(`${url}v1/windows/${window}`, {
    headers: headers(),
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  }).then(
    ({ ok, headers }) => (ok ? { arrivedMs: Number(headers.get("Magpie-Arrived")) } : null),
    () => null,
  );

/** A node's answer that is not the one asked for. */
class Refusal extends Error {
  constructor(status, detail = `the answer had status ${status}`) {
    super(detail);
    this.status = status;
    this.final = status < 500 && status !== 429;
  }
}

/** Each try takes a fresh signal, because a person may take long to find a token. */
export async function request(path, newSignal = () => AbortSignal.timeout(TIMEOUT_MS)) {
  const token = storedToken();
  const response = await fetch(base + path, { headers: headers(), signal: newSignal() });
  if (response.ok) {
    cluster ??= response.headers.get(CLUSTER);
    return response;
  }
  // Only a scan of the saved events needs more than the read scope, and the rest of the page works without it.
  if (response.status === 401 || (response.status === 403 && !/^v1\/(query|breakdown)/.test(path))) {
    const reason = token
      ? "That token was refused. It may have been replaced, or may lack the read scope."
      : "It stays in this browser, and is never put in a link.";
    if (token === storedToken()) await askForToken(reason);
    return request(path, newSignal);
  }
  const problem = await response.json().catch(() => ({}));
  throw new Refusal(response.status, problem.detail);
}

export function reasonOf(error) {
  if (!(error instanceof Refusal)) return "the node does not answer";
  const [, longest] = /must end a range of .*?: ([^.]+)/.exec(error.message) ?? [];
  if (longest) return `a range can cover at most ${longest}`;
  return error.message.endsWith("the cluster that the request names")
    ? "the node has not joined the cluster that this page shows (reload if that was replaced)"
    : error.message;
}

/** Holds the answer to one question at a time, and has at most one request under way. */
export class Remote {
  #read;
  #failed;
  #path = null;
  #busy = false;
  #staleAt = 0;
  #closing = new AbortController();
  /** @type {{value?: any, error?: string}} */
  #held = {};

  /**
   * @param {(response: Response) => Promise<any>} [read]
   * @param {(path: string, error: Refusal) => void} [failed]
   */
  constructor(read = (response) => response.json(), failed = () => {}) {
    this.#read = read;
    this.#failed = failed;
  }

  /**
   * Gives {value} or {error} if it has them, and otherwise {}. Asks the node if need be.
   * @param {string} path
   * @returns {{value?: any, error?: string}}
   */
  get(path, freshForMs = Infinity) {
    if (!this.#busy && (path !== this.#path || Date.now() >= this.#staleAt)) {
      this.#fetch(path, freshForMs);
    }
    return path === this.#path ? this.#held : {};
  }

  /** The next get asks again. */
  expire() {
    this.#staleAt = 0;
  }

  /** The same, and until the answer has come, it has none. */
  forget() {
    this.#held = {};
    this.expire();
  }

  /** Gives up the request that is under way, for good. */
  close() {
    this.#closing.abort();
  }

  /** The last answer, whichever question it was for. */
  get last() {
    return this.#held.value;
  }

  async #fetch(path, freshForMs) {
    this.#busy = true;
    try {
      const newSignal = () => AbortSignal.any([AbortSignal.timeout(TIMEOUT_MS), this.#closing.signal]);
      this.#held = { value: await this.#read(await request(path, newSignal)) };
      this.#staleAt = Date.now() + jittered(freshForMs);
    } catch (error) {
      if (this.#closing.signal.aborted) return;
      this.#failed(path, error);
      this.#held = { error: reasonOf(error) };
      this.#staleAt = Date.now() + (error.final ? Infinity : jittered(RETRY_MS));
    }
    this.#path = path;
    this.#busy = false;
    announce();
  }
}
