// Which nodes a client may send to, and which it tries next.
import { randomInt } from "node:crypto";
import { nowMs } from "./clock.js";

/** @import { Settings } from "./settings.js" */
/** @import { Greeting } from "./wire.js" */
/** @typedef {{cluster: string | undefined, generation: number}} ClusterPin shared by all of a client's connections */

const SHUN_MS = 30_000;

export class Nodes {
  #settings;
  #known;
  #pin;
  /** @type {Map<string, number>} the earliest first */
  #shunnedUntilMs = new Map();
  /** @type {Set<string>} those that failed again while they were shunned */
  #relapsed = new Set();
  /** @type {string[]} */
  #preferred = [];
  current = "";

  /**
   * @param {Settings} settings
   * @param {ClusterPin} pin
   */
  constructor(settings, pin) {
    this.#settings = settings;
    this.#known = settings.nodes;
    this.#pin = pin;
  }

  /** Any node in good standing, so that a dead node's clients spread out; else each in turn. */
  pick() {
    const trusted = this.#known.filter((node) => !this.#isShunned(node));
    const longestShunned = [...this.#shunnedUntilMs.keys()].find((node) => this.#known.includes(node));
    this.current = this.#preferred.shift() ?? trusted[randomInt(trusted.length || 1)] ?? longestShunned ?? this.current;
    return this.current;
  }

  /**
   * An address can pass to another cluster, or to a restored copy of this one, whose receipts are worthless.
   * @param {Greeting} greeting
   */
  greeted(greeting) {
    const pin = this.#pin;
    pin.cluster ??= greeting.cluster;
    if (greeting.cluster !== pin.cluster) throw new Error(`it belongs to another cluster than ${pin.cluster}`);
    if (greeting.generation < pin.generation) throw new Error(`it does not know generation ${pin.generation} of the voters`);
    pin.generation = greeting.generation;
    this.#known = [...new Set([...this.#settings.nodes, ...this.#usable(greeting.nodes)])];
    this.#preferred = [];
  }

  failed() {
    this.#relapsed = new Set([...this.#relapsed, this.current].filter((node) => this.#isShunned(node)));
    this.#shunnedUntilMs = new Map([...this.#shunnedUntilMs].filter(([node]) => node !== this.current && this.#isShunned(node)));
    this.#shunnedUntilMs.set(this.current, nowMs() + SHUN_MS);
    this.#preferred = this.#preferred.filter((node) => node !== this.current);
  }

  /**
   * A receipt shows that others reach the node, so it was only slow, unless it has failed this client again.
   * @param {string} url
   * @param {boolean} byReceipt
   */
  hinted(url, byReceipt) {
    for (const node of this.#usable([url])) {
      const forgiven = byReceipt && !this.#relapsed.has(node);
      if (node !== this.current && (forgiven || !this.#isShunned(node))) this.#preferred = [node, this.current];
    }
  }

  reconnect() {
    if (!this.wantsToMove()) this.#preferred = [this.current];
  }

  wantsToMove() {
    return this.#preferred.length > 0;
  }

  /** @param {string} node */
  #isShunned(node) {
    return nowMs() < (this.#shunnedUntilMs.get(node) ?? 0);
  }

  /**
   * Never one of the other scheme, so that no node can lead the client into the clear.
   * @param {string[]} urls
   */
  #usable(urls) {
    const scheme = new URL(this.current).protocol;
    const parsed = this.#settings.discoverNodes ? urls.map((url) => URL.parse(url)) : [];
    return parsed.flatMap((url) => (url?.protocol === scheme ? [url.origin] : []));
  }
}
