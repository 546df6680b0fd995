// Runs the spool's jobs on the disk in order. Between them it adopts the files of processes that have ended.
import { nowMs } from "./clock.js";
import { Leftovers } from "./leftovers.js";

/** @import { Folder } from "./folder.js" */
/** @import { Settings } from "./settings.js" */
/** @import { SpoolFile } from "./spool-file.js" */

const LOOK_GAP_MS = 1_000;
// Adopting gives way after so long, so that a large folder holds up no job.
const ADOPTING_MS = 50;

export class Keeper {
  hasLooked = false;
  #folder;
  #warn;
  #onAdopted;
  /** @type {Promise<unknown>} */
  #lastJob = Promise.resolve();
  #stopped = false;
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  /** @type {AsyncGenerator<SpoolFile> | undefined} */
  #look;

  /**
   * @param {Folder} folder
   * @param {Settings["warn"]} warn
   * @param {(files: SpoolFile[]) => void} onAdopted also if there are none
   */
  constructor(folder, warn, onAdopted) {
    this.leftovers = new Leftovers(folder, warn);
    this.#folder = folder;
    this.#warn = warn;
    this.#onAdopted = onAdopted;
    void this.submit(() => folder.check());
    this.lookIn(0);
  }

  /**
   * @template Result
   * @param {() => Promise<Result>} job
   */
  call(job) {
    const result = this.#stopped ? Promise.reject(new Error("the client has closed")) : this.#lastJob.then(job);
    this.#lastJob = Promise.allSettled([this.#lastJob, result]).then(() => {});
    return result;
  }

  /** @param {() => Promise<void>} job */
  submit(job) {
    return this.call(job).catch((failure) => void (this.#stopped || this.#warn("cannot use its spool", String(failure))));
  }

  /** Ends after the jobs so far, and leaves the folder to the next process. */
  stop() {
    const folder = this.#folder;
    const released = this.submit(() => folder.tidy().then(() => folder.release()).finally(() => folder.disk.close()));
    this.#stopped = true;
    return released;
  }

  /** @param {number} ms */
  lookIn(ms) {
    clearTimeout(this.#timer);
    if (ms > 0) this.#timer = setTimeout(() => this.lookIn(0), ms).unref();
    else if (!this.#stopped) void this.submit(() => this.#adoptSome()).then(() => this.lookIn(this.#look ? 0 : LOOK_GAP_MS));
  }

  async #adoptSome() {
    const look = this.#look ?? this.leftovers.adopt();
    /** @type {SpoolFile[]} */
    const files = [];
    [this.#look, this.hasLooked] = [undefined, false];
    try {
      for (let next, untilMs = nowMs() + ADOPTING_MS; !this.#look && !(next = await look.next()).done; ) {
        files.push(next.value);
        if (nowMs() >= untilMs) this.#look = look;
      }
    } finally {
      this.hasLooked = !this.#look;
      this.#onAdopted(files);
    }
  }
}
