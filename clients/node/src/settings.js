// A client's options, and the checks that they and its events must pass.
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { nowMs } from "./clock.js";
import { MAX_NAME_BYTES } from "./wire.js";

/** @import { Options } from "./index.js" */
/** @typedef {ReturnType<typeof settingsOf>} Settings */

const WARNING_GAP_MS = 10_000;

/** @param {Options} options */
export function settingsOf(options) {
  const { source, urls, cluster, ca, token, tokenFile, maxPending = 200_000, batchIntervalMs = 500, discoverNodes = true, labels, logger = console, ...more } = options;
  const { spool, spoolBytes = 2 ** 30, ...others } = more;
  for (const name of Object.keys(others)) throw new TypeError(`there is no option ${name}`);
  checkName("source", source);
  const nodes = [urls ?? []].flat().map(parseUrl);
  const schemes = new Set(nodes.map((node) => node.protocol));
  if (schemes.size !== 1) throw new TypeError("a client needs the URL of at least one node, and all must be http or all https");
  for (const [name, value] of Object.entries({ maxPending, batchIntervalMs, spoolBytes })) {
    if (!Number.isSafeInteger(value) || value < 1) throw new RangeError(`${name} must be a whole number above zero`);
  }
  if (typeof logger?.warn !== "function") throw new TypeError("logger must have a method warn");
  const credentials = schemes.has("https:") ? credentialsOf(ca, token, tokenFile) : undefined;
  credentials?.();
  return {
    source, nodes: nodes.map((node) => node.origin), cluster, credentials, maxPending, batchIntervalMs, discoverNodes, labels,
    spool: spool ? resolve(spool) : undefined, spoolBytes, warn: warner(source, logger),
  };
}

/**
 * @param {string} field
 * @param {string} name
 */
export function checkName(field, name) {
  // No UTF-16 unit takes over three bytes, so a short name need not be measured.
  if (typeof name === "string" && name !== "" && name.isWellFormed() && (3 * name.length <= MAX_NAME_BYTES || Buffer.byteLength(name) <= MAX_NAME_BYTES)) {
    return name;
  }
  throw new TypeError(`${field} must be a string with 1 to ${MAX_NAME_BYTES} bytes of UTF-8`);
}

/**
 * @param {string} field
 * @param {number | bigint} number
 * @param {number} least
 * @param {number} limit
 */
export function checkNumber(field, number, least, limit) {
  const whole = typeof number === "number" || typeof number === "bigint" ? Math.round(Number(number)) : NaN;
  if (whole >= least && whole < limit) return whole;
  throw new RangeError(`${field} must be a number in [${least}, ${limit})`);
}

/**
 * Any other error would repeat the text.
 * @param {string} text
 * @param {string} what
 */
function refuseToken(text, what) {
  if (/magpie_[\w-]{43}(?![\w-])/.test(text)) throw new TypeError(`a token was given in ${what}`);
}

/** @param {string} text */
function parseUrl(text) {
  const url = URL.parse(text);
  if (url?.username || url?.password) throw new TypeError(`the URL of ${url.hostname} has a user's name, but nodes take only tokens`);
  refuseToken(text, "a URL");
  if (!url || !/^https?:$/.test(url.protocol) || !/^\/*$/.test(url.pathname) || url.search || url.hash) {
    throw new TypeError(`'${text}' is not a URL like http://127.0.0.1:7401`);
  }
  return url;
}

/**
 * Gives a function that reads the files afresh, so they can be replaced without a restart.
 * @param {string | undefined} ca
 * @param {string | undefined} token
 * @param {string | undefined} tokenFile
 */
function credentialsOf(ca, token, tokenFile) {
  if (token === undefined && tokenFile === undefined) [token, tokenFile] = [process.env.MAGPIE_TOKEN || undefined, process.env.MAGPIE_TOKEN_FILE];
  const [caPath, tokenPath] = [ca ?? process.env.MAGPIE_CA, tokenFile].map((path) => (path ? resolve(path) : undefined));
  refuseToken(`${caPath} ${tokenPath}`, "place of a file's name");
  return () => {
    const secret = (token ?? (tokenPath && readFileSync(tokenPath, "utf8")))?.trim();
    if (secret !== undefined && !/^[!-~]{1,1024}$/.test(secret)) throw new TypeError(`${token === undefined ? tokenPath : "what was given"} is not a token`);
    return { ca: caPath && readAuthorities(caPath), token: secret };
  };
}

/**
 * TLS would take any file without a word, and trust nobody.
 * @param {string} path
 */
function readAuthorities(path) {
  const pem = readFileSync(path, "utf8");
  try {
    new X509Certificate(pem);
  } catch (cause) {
    throw new TypeError(`${path} holds no certificate in PEM`, { cause });
  }
  return pem;
}

/**
 * @param {string} source
 * @param {{warn(message: string): void}} logger
 * @returns {(kind: string, detail: string) => boolean} whether it was that warning's turn
 */
function warner(source, logger) {
  /** @type {Map<string, number>} */
  const nextMs = new Map();
  return (kind, detail) => {
    if (nowMs() < (nextMs.get(kind) ?? 0)) return false;
    nextMs.set(kind, nowMs() + WARNING_GAP_MS);
    try {
      logger.warn(`Magpie source ${source} ${kind}: ${detail}`);
    } catch {
      // A faulty logger must not reach a request, or stop the sender.
    }
    return true;
  };
}
