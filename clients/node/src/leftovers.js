// Finds the files that the source's ended processes have left, and moves them into this one's folder. Only the keeper may call it.
import { basename, join } from "node:path";
import { nowMs } from "./clock.js";
import { hasCode, ignore } from "./disk.js";
import { FileGone, ignoreGone } from "./folder.js";
import { nameOf } from "./spool-file.js";

/** @import { Folder } from "./folder.js" */
/** @import { Settings } from "./settings.js" */
/** @import { SpoolFile } from "./spool-file.js" */
/** @typedef {{name: string, path: string, user: number, isOurs: boolean, timeMs: number, isHeld: boolean}} Entry */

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
  /** @type {Map<string, Set<string>>} by folder, the names of the files that the backlog has, and that are still there */
  #offered = new Map();

  /**
   * @param {Folder} folder
   * @param {Settings["warn"]} warn
   */
  constructor(folder, warn) {
    this.#folder = folder;
    this.#disk = folder.disk;
    this.#warn = warn;
    this.#names = new RegExp(`^${basename(folder.stem)}\\.[0-9a-f]{16}(?:@(.+))?$`);
  }

  /**
   * Looks once at each of the source's folders.
   * @returns {AsyncGenerator<SpoolFile>}
   */
  async *adopt() {
    const { spool, stem } = this.#folder;
    await this.#folder.tidy();
    const entries = await this.#survey(spool, basename(stem));
    const undecided = [];
    for (const entry of entries) undecided.push(yield* this.#goingOn(this.#adoptUnlessLocked(entry)));
    this.needCluster = undecided.includes(true);
    if (!entries.some(({ name }) => name === basename(stem))) return;
    const all = (await this.#survey(stem, "").catch(ignore("EACCES"))) ?? (this.#report(stem, "it may not read them"), []);
    const unlocked = all.filter(({ name }) => /^[0-9a-f]{16}$/.test(name));
    this.#watched = new Map([...this.#watched].filter(([path]) => unlocked.some((entry) => entry.path === path)));
    for (const entry of unlocked) yield* this.#goingOn(this.#adoptIfUntouched(entry));
  }

  /**
   * In one call, so that many workers do not hold up each other's writes.
   * @param {string} folder
   * @param {string} prefix
   * @returns {Promise<Entry[]>}
   */
  async #survey(folder, prefix) {
    const user = this.#folder.user();
    const entries = (await this.#disk.call("survey", folder, prefix, user).catch(ignore("ENOENT", "ENOTDIR"))) ?? [];
    return entries.map((entry) => ({ ...entry, path: join(folder, entry.name), isOurs: entry.user === user }));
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
   * @param {Entry} entry
   */
  async *#adoptUnlessLocked(entry) {
    const [{ path }, [isFolder, cluster]] = [entry, this.#names.exec(entry.name) ?? []];
    if (!isFolder || !this.#isThisUsers(entry) || entry.isHeld) return false;
    const ours = this.#folder.cluster();
    if (cluster === undefined || cluster === ours || (await this.#folder.namesIn(path)).length === 0) yield* this.#takeAll(path);
    else if (ours) this.#report(path, `they are for another cluster than ${ours}`);
    else return true;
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
    const isMoved = files.length > 0 && !folder.exists() && !this.#offered.has(orphan) && (await folder.tryToMake(orphan));
    // Another process may have moved some meanwhile.
    yield* isMoved ? await folder.filesIn(folder.path).catch(() => files) : this.#takeEach(orphan, files, false);
  }

  /**
   * Those that stay where they are, as all do on a full disk, are offered once. The backlog takes each when it can send it.
   * @param {string} leftIn
   * @param {SpoolFile[]} all
   * @param {boolean} leavesSent
   */
  async *#takeEach(leftIn, all, leavesSent) {
    const offered = this.#offered.get(leftIn) ?? new Set();
    const files = all.filter((file) => !offered.has(nameOf(file))).map((file) => ({ ...file, leftIn }));
    const hasRoom = files.length > 0 && (await this.#folder.tryToMake());
    for (const file of files) {
      if (hasRoom && !(leavesSent && file.sentAs)) {
        yield* [(await this.#folder.take(file).catch(ignoreGone)) ?? []].flat();
      } else {
        this.#offered.set(leftIn, offered.add(nameOf(file)));
        yield file;
      }
    }
    await this.#disk.call("removeFolder", leftIn).then(() => this.#offered.delete(leftIn), () => {});
  }

  /** @param {Entry} entry */
  async *#adoptIfUntouched(entry) {
    if (!this.#isThisUsers(entry)) return;
    const { path, timeMs } = entry;
    const last = this.#watched.get(path);
    const seen = last?.timeMs === timeMs ? last : { timeMs, sinceMs: nowMs() };
    this.#watched.set(path, seen);
    if (timeMs === 0) yield* this.#takeAll(path);
    else if (nowMs() - seen.sinceMs >= UNTOUCHED_MS) yield* this.#takeFromSilent(path);
  }

  /**
   * Its process may only be stalled, and would then call the number of a file that it has lost settled. So such a file stays until it can be sent.
   * @param {string} silent
   */
  async *#takeFromSilent(silent) {
    await this.#finishSplits(silent, Date.now() - DRAFT_KEPT_MS);
    yield* this.#takeEach(silent, await this.#folder.filesIn(silent), true);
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

  /** @param {Entry} entry */
  #isThisUsers({ path, user, isOurs }) {
    if (!isOurs) this.#report(path, `they belong to the user ${user}`);
    return isOurs;
  }

  /**
   * @param {string} path
   * @param {string} reason
   */
  #report(path, reason) {
    if (!this.#reported.has(path) && this.#warn("does not send some spooled events", `those in ${path}, since ${reason}`)) this.#reported.add(path);
  }
}
