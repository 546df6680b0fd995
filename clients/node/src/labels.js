// Checks labels and amounts. What is bad is left out, and never costs its event.
import { ownCopy } from "./names.js";
import { MAX_NAME_BYTES, NO_LABELS } from "./wire.js";

/** @import { Labels as Declared, LabelValues } from "./index.js" */
/** @typedef {{tuple: string, faults: string[]}} Checked a tuple as `spell` gives it, and why any other labels were left out */
/** @typedef {{next?: Map<unknown, Path>, checked?: Checked}} Path a key or a value leads on from each */

const KEY = /^[a-z][a-z0-9_]{0,31}$/;
const MOST_LABELS = 8;
const MOST_PATHS = 20_000;
const AMOUNT_LIMIT = 2 ** 48;

/** @implements {Declared} */
export class Labels {
  /** @param {LabelValues} values */
  constructor(values) {
    this.values = Object.freeze(values instanceof Map ? Object.fromEntries(values) : { ...values });
    Object.freeze(this);
  }
}

/** Joins an event's labels with its client's, and remembers those that it has seen lately. */
export class LabelCache {
  /** @type {Map<string, string>} */
  #common = new Map();
  /** @type {WeakMap<Labels, Checked>} */
  #handles = new WeakMap();
  /** @type {Path} */
  #root = {};
  #paths = 0;

  /** @param {LabelValues | Labels | undefined} common */
  constructor(common) {
    const faults = add(this.#common, common instanceof Labels ? common.values : (common ?? {}));
    /** @type {Checked} */
    this.common = { tuple: spell([...this.#common]), faults };
  }

  /**
   * It throws only what reading the application's object throws.
   * @param {LabelValues | Labels} own
   */
  check(own) {
    if (own instanceof Labels) {
      const checked = this.#handles.get(own) ?? this.#join(own.values);
      this.#handles.set(own, checked);
      return checked;
    }
    if (!isRecord(own)) return this.#join(own);
    /** @type {Path | undefined} */
    let path = this.#root;
    for (const key of Object.keys(own)) path = path?.next?.get(key)?.next?.get(own[key]);
    return path?.checked ?? this.#learn({ ...own });
  }

  /** @param {Record<string, unknown>} own */
  #learn(own) {
    const checked = this.#join(own);
    // A bad value may be large.
    if (checked.faults.length > this.common.faults.length) return checked;
    if (this.#paths >= MOST_PATHS) [this.#root, this.#paths] = [{}, 0];
    let path = this.#root;
    for (const step of Object.entries(own).flat()) {
      path.next ??= new Map();
      const next = path.next.get(step) ?? {};
      this.#paths += path.next.has(step) ? 0 : 1;
      path.next.set(typeof step === "string" ? ownCopy(step) : step, next);
      path = next;
    }
    return (path.checked = checked);
  }

  /**
   * @param {unknown} own
   * @returns {Checked}
   */
  #join(own) {
    const labels = new Map(this.#common);
    const faults = [...this.common.faults, ...add(labels, own)];
    return { tuple: spell([...labels]), faults };
  }
}

/**
 * @param {unknown} value
 * @returns {value is Record<string, unknown>}
 */
function isRecord(value) {
  return typeof value === "object" && value !== null && !(Symbol.iterator in value);
}

/**
 * Beyond eight labels, the first in the order of their keys are kept. Returns the faults.
 * @param {Map<string, string>} labels
 * @param {unknown} more
 */
function add(labels, more) {
  const given = more instanceof Map ? Object.fromEntries(more) : more;
  if (!isRecord(given)) return ["labels must be an object"];
  const faults = [];
  for (const key of Object.keys(given).sort()) {
    const value = given[key];
    // As in JSON, that is no value.
    if (value === undefined) continue;
    const text = typeof value === "string" || typeof value === "bigint" || Number.isFinite(value) ? String(value) : "";
    if (!KEY.test(key)) faults.push(`the key '${key.slice(0, 64)}' must have the form ${KEY.source.slice(1, -1)}`);
    else if (text === "" || !fits(text)) faults.push(`the label ${key} must be a number, or a string with 1 to ${MAX_NAME_BYTES} bytes of UTF-8`);
    else if (labels.size === MOST_LABELS && !labels.has(key)) faults.push(`the label ${key} is one too many: labels must be at most ${MOST_LABELS}`);
    else labels.set(key, text);
  }
  return faults;
}

/** @param {string} text */
function fits(text) {
  return text.isWellFormed() && (3 * text.length <= MAX_NAME_BYTES || Buffer.byteLength(text) <= MAX_NAME_BYTES);
}

/**
 * The bytes of a tuple as the protocol spells it, with one character for each.
 * @param {string[][]} labels keys and their values
 */
export function spell(labels) {
  if (labels.length === 0) return NO_LABELS;
  const texts = labels.sort(([one = ""], [other = ""]) => (one < other ? -1 : 1)).flat().map((text) => Buffer.from(text));
  const sized = texts.flatMap((text) => [Buffer.from(text.length < 0x80 ? [text.length] : [text.length, 1]), text]);
  return Buffer.concat([Buffer.from([labels.length]), ...sized]).toString("latin1");
}

/**
 * What is wrong with them, if anything. Then both are left out, since a sum without its unit would mislead.
 * @param {unknown} amount
 * @param {unknown} unit
 */
export function faultOfAmount(amount, unit) {
  if (amount === undefined || amount === null) return "a unit needs an amount";
  const number = typeof amount === "number" || typeof amount === "bigint" ? Number(amount) : NaN;
  if (!Number.isInteger(number) || number < 0 || number >= AMOUNT_LIMIT) return "amount must be a whole number in [0, 2^48)";
  return typeof unit === "string" && fits(unit) ? undefined : `unit must be a string with at most ${MAX_NAME_BYTES} bytes of UTF-8`;
}
