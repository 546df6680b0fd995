// Finds the files that the source's ended processes have left, and moves them into this one's folder. Only the keeper may call it.
import { basename, join } from "node:path";
import { nowMs } from "./clock.js";
import { hasCode, ignore } from "./disk.js";
import { FileGone, ignoreGone } from "./folder.js";

/** @import { Folder } from "./folder.js" */
/** @import { Settings } from "./settings.js" */
/** @import { SpoolFile } from "./spool-file.js" */

// A process of 0.6.0 has no lock. It touches its folder each second, and sets that time to zero when it closes.
const UNTOUCHED_MS = 5_000;
const DRAFT_KEPT_MS = 86_400_000;

export class Leftovers {
  /** Whether some are for a cluster that may be this client's, which no node has named yet. */
  needCluster = false;
  #folder;
  #disk;
  #warn;
  #names;
  /** @type {Set<string>} */
  #reported = new Set();
  /** @type {Map<string, {timeMs: number, sinceMs: number}>} for each folder of 0.6.0: its time, and since when it has had that */
  #watched = new Map();
  /** @type {Set<string>} */
  #offered = new Set();

  /**
   * @param {Folder} folder
   * @param {Settings["warn"]} warn
   */
  constructor(folder, warn) {
    this.#folder = folder;
    this.#disk = folder.disk;
    this.#warn = warn;
    this.#names = new RegExp(`^(${basename(folder.stem)}\\.[0-9a-f]{16})(?:(\\.lock)|@(.+))?$`);
  }

  /**
   * Looks once at each of the source's folders.
   * @returns {AsyncGenerator<SpoolFile>}
   */
  async *adopt() {
    const { spool, stem } = this.#folder;
    await this.#folder.tidy();
    const names = await this.#folder.namesIn(spool);
    const undecided = [];
    for (const name of names.filter((one) => this.#names.test(one))) undecided.push(yield* this.#goingOn(this.#adoptUnlessLocked(name)));
    this.needCluster = undecided.includes(true);
    if (!names.includes(basename(stem))) return;
    const unlocked = (await this.#folder.namesIn(stem).catch(ignore("EACCES"))) ?? (this.#report(stem, "it may not read them"), []);
    const paths = unlocked.filter((name) => /^[0-9a-f]{16}$/.test(name)).map((name) => join(stem, name));
    this.#watched = new Map([...this.#watched].filter(([path]) => paths.includes(path)));
    for (const path of paths) yield* this.#goingOn(this.#adoptIfUntouched(path));
  }

  /**
   * One folder that fails does not hide the others.
   * @param {AsyncGenerator<SpoolFile, boolean | void>} adoption
   */
  async *#goingOn(adoption) {
    try {
      return yield* adoption;
    } catch (failure) {
      // Unless another process was quicker.
      if (!(failure instanceof FileGone || hasCode(failure, "ENOENT"))) this.#warn("cannot take over what another process has spooled", String(failure));
      return false;
    }
  }

  /**
   * Returns whether that needs the cluster's id.
   * @param {string} name
   */
  async *#adoptUnlessLocked(name) {
    const [path, [, owner, isLock, cluster]] = [join(this.#folder.spool, name), this.#names.exec(name) ?? []];
    if (!(await this.#statIfThisUsers(path)) || (await this.#isHeld(join(this.#folder.spool, `${owner}.lock`))) || isLock) return false;
    const ours = this.#folder.cluster();
    if (cluster === undefined || cluster === ours || (await this.#folder.namesIn(path)).length === 0) yield* this.#takeAll(path);
    else if (ours) this.#report(path, `they are for another cluster than ${ours}`);
    else return true;
    return false;
  }

  /**
   * It removes one that is not.
   * @param {string} lock
   */
  async #isHeld(lock) {
    try {
      await this.#disk.call("knock", lock);
      return true;
    } catch (failure) {
      // A process that is stopped accepts no connection, and the kernel lets only so many wait.
      if (hasCode(failure, "EAGAIN", "ECONNRESET")) return true;
      if (!hasCode(failure, "ECONNREFUSED", "ENOENT")) throw failure;
    }
    await this.#disk.call("remove", lock).catch(ignore("ENOENT"));
    return false;
  }

  /**
   * The oldest first. Of two processes that move a file, one succeeds.
   * @param {string} orphan
   */
  async *#takeAll(orphan) {
    const folder = this.#folder;
    await this.#finishSplits(orphan, Infinity);
    const files = await folder.filesIn(orphan);
    if (files.length > 0 && !folder.exists()) {
      await folder.make(orphan);
      // Another process may have moved some meanwhile.
      yield* await folder.filesIn(folder.path).catch(() => files);
      return;
    }
    for (const file of files) yield* await this.#take(file, orphan);
    await this.#disk.call("removeFolder", orphan).catch(() => {});
  }

  /**
   * @param {SpoolFile} file
   * @param {string} leftIn
   */
  async #take(file, leftIn) {
    const taken = await this.#folder.take({ ...file, leftIn }).catch(ignoreGone);
    return taken ? [taken] : [];
  }

  /** @param {string} path */
  async *#adoptIfUntouched(path) {
    const stat = await this.#statIfThisUsers(path);
    if (!stat) return;
    const last = this.#watched.get(path);
    const seen = last?.timeMs === stat.timeMs ? last : { timeMs: stat.timeMs, sinceMs: nowMs() };
    this.#watched.set(path, seen);
    if (stat.timeMs === 0) yield* this.#takeAll(path);
    else if (nowMs() - seen.sinceMs >= UNTOUCHED_MS) yield* this.#takeFromSilent(path);
  }

  /**
   * Its process may only be stalled, and would then call the number of a file that it has lost settled. So such a file stays until it can be sent.
   * @param {string} silent
   */
  async *#takeFromSilent(silent) {
    await this.#finishSplits(silent, Date.now() - DRAFT_KEPT_MS);
    const files = await this.#folder.filesIn(silent);
    // If the disk is full, only sending makes room.
    if (files.length > 0 && (await this.#folder.make().then(() => false, () => true))) return yield* this.#takeAll(silent);
    for (const file of files) {
      if (!file.sentAs) yield* await this.#take(file, silent);
      else if (!this.#offered.has(join(silent, file.id))) {
        this.#offered.add(join(silent, file.id));
        yield { ...file, leftIn: silent };
      }
    }
    await this.#disk.call("removeFolder", silent).catch(() => {});
  }

  /**
   * Finishes each split that was decided, and removes the other unfinished files from before that time.
   * @param {string} orphan
   * @param {number} draftsBeforeMs
   */
  async #finishSplits(orphan, draftsBeforeMs) {
    const names = (await this.#folder.namesIn(orphan)).filter((name) => /\.(tmp|part|split)$/.test(name));
    for (const name of names.filter((one) => !one.endsWith(".split"))) {
      const [[id, token, kind], path] = [name.split("."), join(orphan, name)];
      if (kind === "part" && names.includes(`${token}.split`)) {
        await this.#folder.syncFolder(orphan);
        await this.#disk.call("rename", path, join(orphan, `${id}.new`)).catch(ignore("ENOENT"));
      } else if (((await this.#disk.call("stat", path))?.timeMs ?? Infinity) < draftsBeforeMs) {
        await this.#disk.call("remove", path).catch(ignore("ENOENT"));
      }
    }
    for (const name of names.filter((one) => one.endsWith(".split"))) {
      await this.#folder.syncFolder(orphan);
      await this.#disk.call("remove", join(orphan, name)).catch(ignore("ENOENT"));
    }
  }

  /** @param {string} path */
  async #statIfThisUsers(path) {
    const stat = await this.#disk.call("stat", path);
    if (!stat || stat.user === this.#folder.user) return stat;
    if (!path.endsWith(".lock")) this.#report(path, `they belong to the user ${stat.user}`);
    return undefined;
  }

  /**
   * @param {string} path
   * @param {string} reason
   */
  #report(path, reason) {
    if (!this.#reported.has(path) && this.#warn("does not send some spooled events", `those in ${path}, since ${reason}`)) this.#reported.add(path);
  }
}
