// The spool's files. Each process has a folder of its own, beside those of the source's other processes.
// A file changes its state or its folder by one rename, which has one winner. So there are no locks, and a wrong guess that a process is dead counts no event twice.
import { createHash } from "node:crypto";
import { rmdirSync, utimesSync } from "node:fs";
import fs from "node:fs/promises";
import { basename, dirname, join } from "node:path";
import { nowMs } from "./clock.js";
import { decodeContent, diskBytes, encodeContent, fileFor, nameOf, parseName, randomToken } from "./spool-file.js";

/** @import { BatchName, Content, SpoolFile } from "./spool-file.js" */

const OWNER = /^[0-9a-f]{16}$/;
// A folder whose time has not changed for so long has no live owner.
const ORPHANED_MS = 5_000;
const MIN_MEASURE_GAP_MS = 1_000;
const MAX_MEASURE_GAP_MS = 30_000;

/** Another process may have the file, so this one must not send its events under a new name. */
export class FileGone extends Error {}

export class Folder {
  #shared;
  #mostBytes;
  #isNew = false;
  #usedBytes = 0;
  #measureAtMs = 0;
  /** @type {Map<string, {timeMs: number, sinceMs: number}>} for each other folder: its time, and since when it has had that */
  #watched = new Map();

  /**
   * @param {string} spool
   * @param {string} source
   * @param {number} mostBytes
   */
  constructor(spool, source, mostBytes) {
    this.#shared = join(spool, `node-${createHash("sha256").update(source).digest("hex").slice(0, 16)}`);
    this.path = join(this.#shared, randomToken());
    this.#mostBytes = mostBytes;
  }

  /**
   * If it throws there is no file. The caller syncs the folder.
   * @param {Content} content
   * @param {BatchName | undefined} sentAs
   */
  async write(content, sentAs) {
    await this.#checkRoom(1);
    const data = await encodeContent(content);
    const file = fileFor(data, content.events.length, sentAs);
    await this.#checkRoom(diskBytes(file));
    const draft = await this.#draft(`${file.id}.tmp`, data);
    await fs.rename(draft, this.#pathOf(file)).catch((failure) => discardAndThrow(draft, failure));
    this.#usedBytes += diskBytes(file);
    return file;
  }

  /** @param {SpoolFile} file */
  async read(file) {
    return decodeContent(await fs.readFile(this.#pathOf(file)).catch(throwAsGone), file);
  }

  /**
   * @param {SpoolFile} file
   * @param {BatchName | undefined} sentAs
   * @returns {Promise<SpoolFile>}
   */
  async rename(file, sentAs) {
    const renamed = { ...file, sentAs };
    await fs.rename(this.#pathOf(file), this.#pathOf(renamed)).catch(throwAsGone);
    return renamed;
  }

  /**
   * A file that stays behind is only sent again under its name.
   * @param {SpoolFile} file
   */
  remove(file) {
    return discard(this.#pathOf(file));
  }

  /** A new folder's parents are synced only here, so that a slow disk gets the first file sooner. */
  async sync() {
    for (const folder of this.#isNew ? [dirname(this.#shared), this.#shared, this.path] : [this.path]) await syncFolder(folder).catch(throwAsGone);
    this.#isNew = false;
  }

  /**
   * Puts the events that a final answer left over in the place of their batch. A part that cannot be written has no file.
   * If it throws, the parts must not be sent. Renaming the batch to TOKEN.split decides for all of them, and whoever adopts that file finishes the job.
   * @param {SpoolFile} file
   * @param {Content[]} parts
   * @returns {Promise<(SpoolFile | undefined)[]>}
   */
  async replace(file, parts) {
    if (parts.length === 0) return this.remove(file).then(() => []);
    if (parts[0]?.events.length === file.events) return [await this.rename(file, undefined)];
    const token = randomToken();
    const files = [];
    for (const part of parts) files.push(await this.#writePart(part, token).catch(() => undefined));
    const marker = join(this.path, `${token}.split`);
    await fs.rename(this.#pathOf(file), marker).catch(throwAsGone);
    await this.sync();
    for (const part of files) {
      if (part) await fs.rename(join(this.path, `${part.id}.${token}.part`), this.#pathOf(part)).catch(throwAsGone);
    }
    await this.sync();
    await discard(marker);
    return files;
  }

  /**
   * @param {Content} content
   * @param {string} token
   */
  async #writePart(content, token) {
    const data = await encodeContent(content);
    const file = fileFor(data, content.events.length, undefined);
    await this.#draft(`${file.id}.${token}.part`, data);
    return file;
  }

  /**
   * Gives the path of a synced file.
   * @param {string} name
   * @param {Buffer} data
   */
  async #draft(name, data) {
    await this.#make();
    const path = join(this.path, name);
    await fs.writeFile(path, data, { flag: "wx", flush: true }).catch((failure) => discardAndThrow(path, failure));
    return path;
  }

  async #make() {
    if (await fs.mkdir(this.path, { recursive: true, mode: 0o700 })) this.#isNew = true;
  }

  /**
   * Measuring lists all the source's folders, so it gets a hundredth of the time.
   * @param {number} moreBytes
   */
  async #checkRoom(moreBytes) {
    const beganMs = nowMs();
    if (beganMs >= this.#measureAtMs) {
      this.#usedBytes = 0;
      for (const folder of [this.path, ...(await this.#others())]) {
        for await (const name of eachName(folder)) {
          const file = parseName(name);
          this.#usedBytes += file ? diskBytes(file) : 0;
        }
      }
      this.#measureAtMs = nowMs() + Math.min(Math.max(100 * (nowMs() - beganMs), MIN_MEASURE_GAP_MS), MAX_MEASURE_GAP_MS);
    }
    if (this.#usedBytes + moreBytes > this.#mostBytes) throw new Error(`it has reached its limit of ${this.#mostBytes} bytes`);
  }

  showLife() {
    return touch(this.path).catch(() => {});
  }

  /** Lets the next process adopt what is left at once. */
  release() {
    return fs.utimes(this.path, 0, 0).then(() => fs.rmdir(this.path)).catch(() => {});
  }

  /** Likewise, once the event loop has ended. */
  releaseAtExit() {
    try {
      utimesSync(this.path, 0, 0);
      rmdirSync(this.path);
    } catch {
      // It has files, or was never made.
    }
  }

  /** No two clocks are compared, since a folder's time only has to change. */
  async orphans() {
    const before = this.#watched;
    this.#watched = new Map();
    for (const folder of await this.#others()) {
      const [now, timeMs] = [nowMs(), (await fs.stat(folder).catch(() => undefined))?.mtimeMs];
      const seen = before.get(folder);
      if (timeMs !== undefined) this.#watched.set(folder, seen?.timeMs === timeMs ? seen : { timeMs, sinceMs: now });
    }
    return [...this.#watched].filter(([folder, seen]) => seen.timeMs === 0 || (seen === before.get(folder) && nowMs() - seen.sinceMs >= ORPHANED_MS)).map(([folder]) => folder);
  }

  /**
   * Moves each of its files that no other process takes first, the oldest first.
   * @param {string} orphan
   * @returns {AsyncGenerator<SpoolFile>}
   */
  async *adopt(orphan) {
    await this.#make().catch(async () => {
      // A full disk has no room for another folder.
      await touch(orphan);
      await fs.rename(orphan, this.path);
      orphan = this.path;
    });
    await clearDrafts(orphan);
    for (const name of (await namesIn(orphan)).sort()) {
      const file = parseName(name);
      if (file && (await moveIfThere(join(orphan, name), this.#pathOf(file)))) yield file;
    }
    await fs.rmdir(orphan).catch(() => {});
  }

  async #others() {
    return (await namesIn(this.#shared)).filter((name) => name !== basename(this.path) && OWNER.test(name)).map((name) => join(this.#shared, name));
  }

  /** @param {SpoolFile} file */
  #pathOf(file) {
    return join(this.path, nameOf(file));
  }
}

/**
 * Finishes each split that was decided, and removes all other unfinished files.
 * @param {string} folder
 */
async function clearDrafts(folder) {
  const names = (await namesIn(folder)).filter((name) => /\.(tmp|part|split)$/.test(name));
  for (const name of names) {
    const [id, token, kind] = name.split(".");
    if (kind !== "part" || !names.includes(`${token}.split`)) continue;
    await syncFolder(folder);
    await moveIfThere(join(folder, name), join(folder, `${id}.new`));
  }
  for (const name of names) await discard(join(folder, name));
}

/**
 * In small steps, since a folder may hold so many that the application would notice.
 * @param {string} folder
 */
async function* eachName(folder) {
  try {
    for await (const entry of await fs.opendir(folder, { bufferSize: 1024 })) yield entry.name;
  } catch {
    // What cannot be listed holds nothing for this process.
  }
}

/** @param {string} folder */
async function namesIn(folder) {
  const names = [];
  for await (const name of eachName(folder)) names.push(name);
  return names;
}

/**
 * Windows and some file systems have no such call.
 * @param {string} folder
 */
async function syncFolder(folder) {
  if (process.platform === "win32") return;
  const handle = await fs.open(folder, "r");
  try {
    await handle.sync();
  } catch (failure) {
    if (!hasCode(failure, "EINVAL", "ENOTSUP")) throw failure;
  } finally {
    await handle.close();
  }
}

/** @type {(from: string, to: string) => Promise<boolean>} */
const moveIfThere = (from, to) => fs.rename(from, to).then(() => true, (failure) => (hasCode(failure, "ENOENT") ? false : Promise.reject(failure)));

/** @type {(path: string) => Promise<void>} */
const touch = (path) => fs.utimes(path, new Date(), new Date());

/** @type {(path: string) => Promise<void>} */
const discard = (path) => fs.unlink(path).catch(() => {});

/** @type {(path: string, failure: unknown) => Promise<never>} */
const discardAndThrow = (path, failure) => discard(path).then(() => Promise.reject(failure));

/** @type {(failure: unknown, ...codes: string[]) => boolean} */
const hasCode = (failure, ...codes) => codes.includes(/** @type {NodeJS.ErrnoException} */ (failure).code ?? "");

/**
 * @param {unknown} cause
 * @returns {never}
 */
function throwAsGone(cause) {
  throw hasCode(cause, "ENOENT", "ENOTDIR") ? new FileGone("its file has been removed, or taken by another process", { cause }) : cause;
}
