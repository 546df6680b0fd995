// Runs the spool's jobs on the disk in order. Between them it shows that this process is alive, and adopts the files of those that are not.
import { nowMs } from "./clock.js";

/** @import { Folder } from "./folder.js" */
/** @import { Settings } from "./settings.js" */
/** @import { SpoolFile } from "./spool-file.js" */

const CHORE_GAP_MS = 1_000;
// Adopting gives way after so long, so that a large folder holds up no job and keeps no process alive.
const ADOPTING_MS = 50;

export class Keeper {
  #folder;
  #warn;
  #onAdopted;
  #lastJob = Promise.resolve();
  #jobs = 0;
  #stopped = false;
  #choresAtMs = 0;
  /** @type {AsyncGenerator<SpoolFile> | undefined} */
  #adoption;

  /**
   * @param {Folder} folder
   * @param {Settings["warn"]} warn
   * @param {(file: SpoolFile) => void} onAdopted
   */
  constructor(folder, warn, onAdopted) {
    this.#folder = folder;
    this.#warn = warn;
    this.#onAdopted = onAdopted;
    this.#planChores(0);
  }

  /** @param {() => Promise<void>} job */
  submit(job) {
    this.#jobs++;
    this.#lastJob = this.#lastJob.then(job).catch((failure) => this.#warn("cannot use its spool", String(failure))).finally(() => this.#jobs--);
    return this.#lastJob;
  }

  /** Ends after the jobs so far, and leaves the folder to the next process. */
  stop() {
    this.#stopped = true;
    return this.submit(() => this.#folder.release());
  }

  /** A job that has not ended may mean that the disk hangs. */
  stopAtExit() {
    if (!this.#stopped && this.#jobs === 0) this.#folder.releaseAtExit();
    this.#stopped = true;
  }

  /** @param {number} inMs */
  #planChores(inMs) {
    setTimeout(async () => {
      if (this.#stopped) return;
      await this.submit(() => this.#doChores());
      this.#planChores(this.#adoption ? 0 : CHORE_GAP_MS);
    }, inMs).unref();
  }

  async #doChores() {
    if (!this.#adoption || nowMs() >= this.#choresAtMs) {
      this.#choresAtMs = nowMs() + CHORE_GAP_MS;
      await this.#folder.showLife();
      this.#adoption ??= this.#adoptAll();
    }
    for (const untilMs = nowMs() + ADOPTING_MS; this.#adoption && !this.#stopped && nowMs() < untilMs; ) {
      const next = await this.#adoption.next();
      if (next.done) this.#adoption = undefined;
      else this.#onAdopted(next.value);
    }
  }

  async *#adoptAll() {
    for (const orphan of await this.#folder.orphans()) {
      try {
        yield* this.#folder.adopt(orphan);
      } catch (failure) {
        this.#warn("cannot take over what another process has spooled", String(failure));
      }
    }
  }
}
