// Makes the spool's calls to the disk in a small process of its own. Node's own calls would queue behind the application's in its pool of threads,
// and a process cannot exit while one of its threads waits for a disk that hangs.
import { spawn } from "node:child_process";
import { diskCalls } from "./disk-calls.js";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Settings } from "./settings.js" */
/** @typedef {ReturnType<typeof diskCalls>} Calls */
/** @typedef {{close(): void, unref(): void}} Handle */
/** @typedef {{id: number, value?: unknown, failure?: {message: string, code: string | undefined}}} Answer */

/** @type {Map<string, Disk>} */
const disks = new Map();

export const currentUser = () => process.geteuid?.() ?? 0;

/** The clients of one spool share it. Its process does not keep this one alive. */
export class Disk {
  #spool;
  #warn;
  #users = 0;
  #lastId = 0;
  /** @type {{child: ChildProcess, user: number, isReady: Promise<unknown>} | undefined} */
  #helper;
  /** @type {Calls | undefined} once it is known that no process can make them */
  #ownCalls;
  /** @type {number | undefined} the user as whom one has run */
  #workedFor;
  /** @type {Map<number, {child: ChildProcess, take: (answer: Answer) => void}>} */
  #waiting = new Map();
  /** @type {Map<unknown, Handle>} */
  #locks = new Map();

  /**
   * @param {string} spool
   * @param {Settings["warn"]} warn
   */
  constructor(spool, warn) {
    this.#spool = spool;
    this.#warn = warn;
  }

  /**
   * @param {string} spool
   * @param {Settings["warn"]} warn
   */
  static open(spool, warn) {
    const disk = disks.get(spool) ?? new Disk(spool, warn);
    disks.set(spool, disk);
    disk.#users++;
    return disk;
  }

  close() {
    if (--this.#users > 0) return;
    disks.delete(this.#spool);
    this.#dismiss();
  }

  /**
   * @template {keyof Calls} Name
   * @param {Name} name
   * @param {Parameters<Calls[Name]>} given
   * @returns {Promise<Awaited<ReturnType<Calls[Name]>>>}
   */
  async call(name, ...given) {
    if (name === "unlock") {
      this.#locks.get(given[0])?.close();
      this.#locks.delete(given[0]);
    }
    const child = await this.#child();
    return child ? this.#ask(child, name, given) : Reflect.apply(/** @type {Calls} */ (this.#ownCalls)[name], undefined, given);
  }

  /** There is none if the first cannot run, as in one executable, without the permission, or where a bundler has changed its program. */
  async #child() {
    if (this.#ownCalls) return undefined;
    // An application that gives up its rights must not keep them here.
    if (this.#helper?.user !== currentUser() && this.#waiting.size === 0) this.#dismiss();
    try {
      const helper = (this.#helper ??= this.#start());
      await helper.isReady;
      this.#workedFor = helper.user;
      return helper.child;
    } catch (failure) {
      this.#dismiss();
      if (this.#workedFor === currentUser()) throw failure;
      this.#warn("uses its spool through Node's pool of threads", `a busy pool can delay it, and a disk that hangs the exit. ${failure}`);
      this.#ownCalls ??= diskCalls(false);
      return undefined;
    }
  }

  #start() {
    if ("pkg" in process || process.getBuiltinModule("node:sea").isSea()) throw new Error("it has no node to start");
    const env = { ...process.env, NODE_OPTIONS: "", UV_THREADPOOL_SIZE: "4", ELECTRON_RUN_AS_NODE: "1" };
    const words = ["--title=magpie-spool", "-e", `(${diskCalls})(true)`];
    const child = spawn(process.execPath, words, { env, stdio: ["ignore", "ignore", "ignore", "ipc"], serialization: "advanced", windowsHide: true });
    child.on("message", (/** @type {Answer & {lock?: string}} */ answer, /** @type {Handle | undefined} */ handle) => {
      handle?.unref();
      if (handle) this.#locks.set(answer.lock, handle);
      else this.#waiting.get(answer.id)?.take(answer);
    });
    child.on("error", (failure) => this.#ended(child, failure)).on("exit", (status, signal) => this.#ended(child, signal ?? status)).unref();
    child.channel?.unref();
    return { child, user: currentUser(), isReady: this.#ask(child, "greet", []) };
  }

  /**
   * @param {ChildProcess} child
   * @param {string} name
   * @param {unknown[]} given
   * @returns {Promise<any>}
   */
  #ask(child, name, given) {
    return new Promise((resolve, reject) => {
      const id = ++this.#lastId;
      /** @param {Answer} answer */
      const take = ({ value, failure }) => {
        this.#waiting.delete(id);
        if (failure) reject(Object.assign(new Error(failure.message), { code: failure.code }));
        else resolve(value);
      };
      this.#waiting.set(id, { child, take });
      child.send?.({ id, name, given }, (failure) => failure && this.#ended(child, failure));
    });
  }

  /**
   * @param {ChildProcess} child
   * @param {unknown} reason
   */
  #ended(child, reason) {
    if (this.#helper?.child === child) this.#helper = undefined;
    const failure = { message: `the process for its disk has ended: ${reason}`, code: undefined };
    for (const [id, call] of this.#waiting) if (call.child === child) call.take({ id, failure });
  }

  #dismiss() {
    if (this.#helper?.child.connected) this.#helper.child.disconnect();
    this.#helper = undefined;
  }
}

/** @type {(failure: unknown, ...codes: string[]) => boolean} */
export const hasCode = (failure, ...codes) => codes.includes(/** @type {NodeJS.ErrnoException} */ (failure).code ?? "");

/** @type {(...codes: string[]) => (failure: unknown) => undefined} for `catch` */
export const ignore = (...codes) => (failure) => {
  if (!hasCode(failure, ...codes)) throw failure;
  return undefined;
};
