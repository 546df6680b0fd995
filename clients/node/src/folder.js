// This process's files in the spool. Only the keeper's jobs may call it, one at a time.
// A process has a folder and a lock for as long as it has files. A file changes its state by one rename. docs/design/spool.md has the names.
import { createHash } from "node:crypto";
import { basename, dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "./clock.js";
import { currentUser, Disk, hasCode, ignore } from "./disk.js";
import { decodeContent, diskBytes, encodeContent, fileFor, nameOf, parseName, randomToken } from "./spool-file.js";

/** @import { ClusterPin } from "./nodes.js" */
/** @import { Settings } from "./settings.js" */
/** @import { BatchName, Content, SpoolFile } from "./spool-file.js" */

const MIN_MEASURE_GAP_MS = 1_000;
const MAX_MEASURE_GAP_MS = 30_000;
const RETRY_MS = 250;
const TRIES = 3;
// Linux's numbers for NFS, CIFS, SMB, Ceph, 9P and FUSE.
const SHARED_DISKS = [0x6969, 0xff534d42, 0xfe534d42, 0x00c36400, 0x01021997, 0x65735546];

/** Something else has removed the file. */
export class FileGone extends Error {}

export class Folder {
  /** @type {Map<number, number | undefined>} how the file system has seen each user that this process has run as */
  #users = new Map();
  #mostBytes;
  #pin;
  #warn;
  /** @type {string | undefined} the path that its lock and its folder begin with, while it has them */
  #owner;
  #lockedAs = currentUser();
  #isChecked = false;
  #wasDisturbed = false;
  /** @type {Set<string>} the other folders that the next sync must cover */
  #changed = new Set();
  /** @type {SpoolFile[]} those that could not be removed */
  #settled = [];
  #usedBytes = 0;
  #measureAtMs = 0;

  /**
   * @param {string} spool
   * @param {Pick<Settings, "source" | "spoolBytes" | "warn">} settings
   * @param {ClusterPin} pin
   */
  constructor(spool, { source, spoolBytes, warn }, pin) {
    this.spool = spool;
    this.disk = Disk.open(spool, warn);
    /** The names of all the source's folders and locks begin with this. */
    this.stem = join(spool, `node-${createHash("sha256").update(source).digest("hex").slice(0, 16)}`);
    this.path = this.#newOwner();
    this.#mostBytes = spoolBytes;
    this.#pin = pin;
    this.#warn = warn;
  }

  /** As folders' names have it. */
  cluster() {
    return this.#pin.cluster?.replace(/[^A-Za-z0-9_-]/g, "_").slice(0, 64);
  }

  user() {
    return this.#users.get(currentUser()) ?? currentUser();
  }

  /** Throws unless files can be locked, written and synced. It leaves nothing behind, since the next process may be another user's. */
  async check() {
    const firstMade = await this.disk.call("makeFolder", this.spool, true);
    try {
      await this.#discard(await this.#draft("trial.tmp", Buffer.alloc(1)));
      await this.sync();
      this.#isChecked = true;
      if (SHARED_DISKS.includes(await this.disk.call("kindOfDisk", this.spool))) {
        this.#warn("has its spool on a shared disk", "it cannot tell whether a process on another host lives, so no other host may use that folder");
      }
    } finally {
      await this.tidy();
      for (let folder = this.spool; firstMade && folder.length >= firstMade.length; folder = dirname(folder)) await this.disk.call("removeFolder", folder).catch(() => {});
    }
  }

  /**
   * If it throws there is no file, nor if that is not wanted once its bytes are synced. The caller syncs the folder.
   * @param {Content} content
   * @param {BatchName | undefined} sentAs
   */
  async write(content, sentAs, isWanted = () => true) {
    if (!this.#isChecked) await this.check();
    await this.#checkRoom(1);
    const data = encodeContent(content);
    const file = fileFor(data, content.events.length, sentAs);
    await this.#checkRoom(diskBytes(file));
    const draft = await this.#draft(`${file.id}.tmp`, data);
    if (!isWanted()) return this.#discard(draft).then(() => undefined);
    await this.#move(draft, this.#pathOf(file)).catch((failure) => this.#discardAndThrow(draft, failure));
    this.#usedBytes += diskBytes(file);
    return file;
  }

  /** @param {SpoolFile} file */
  async read(file) {
    return decodeContent(await this.disk.call("read", this.#pathOf(file)).catch(throwAsGone), file);
  }

  /**
   * If it throws, the file has its old name. The caller syncs the folder.
   * @param {SpoolFile} file
   * @param {BatchName} sentAs
   * @returns {Promise<SpoolFile>}
   */
  async rename(file, sentAs) {
    await this.#noteCluster();
    await this.#move(this.#pathOf(file), this.#pathOf({ ...file, sentAs }));
    return { ...file, sentAs };
  }

  /**
   * For a batch that no try can have saved. It returns once that is durable, however long the disk fails.
   * @param {SpoolFile} file
   * @returns {Promise<SpoolFile>}
   */
  async makeNew(file) {
    const renamed = { ...file, sentAs: undefined };
    if (file.leftIn) this.#changed.add(file.leftIn);
    await this.#persist(() => this.#move(this.#pathOf(file), this.#pathOf(renamed)));
    await this.#persist(() => this.sync());
    return renamed;
  }

  /**
   * If that fails, `tidy` tries again. A file that stays behind is only sent again under its name.
   * @param {SpoolFile} file
   */
  async remove(file) {
    await this.disk.call("remove", this.#pathOf(file)).catch(ignore("ENOENT")).catch(() => this.#settled.push(file));
  }

  /** A new folder's parent is synced only here, so that a slow disk gets the first file sooner. */
  async sync() {
    await this.#noteCluster();
    if (this.#owner) await this.syncFolder(this.path).catch(throwAsGone);
    for (const folder of this.#changed) {
      await this.syncFolder(folder).catch(ignore("ENOENT"));
      this.#changed.delete(folder);
    }
  }

  /**
   * Windows and some file systems have no such call.
   * @param {string} folder
   */
  async syncFolder(folder) {
    if (process.platform !== "win32") await this.disk.call("syncFolder", folder).catch(ignore("EINVAL", "ENOTSUP"));
  }

  /**
   * Puts the events that a final answer left over in the place of their batch, as `replace` does.
   * @param {SpoolFile} file
   * @param {Content[]} parts
   * @returns {Promise<(SpoolFile | undefined)[]>}
   */
  async settle(file, parts) {
    if (parts.length === 0) return this.remove(file).then(() => []);
    return parts[0]?.events.length === file.events ? [await this.makeNew(file)] : this.replace(file, parts);
  }

  /**
   * Puts new files in the place of one whose events no try can save. A part that cannot be written has none, and memory must keep it.
   * Renaming the file to TOKEN.split decides for all parts, and whoever adopts that finishes the job. It returns as `makeNew` does.
   * @param {SpoolFile} file
   * @param {Content[]} parts
   */
  async replace(file, parts) {
    if (file.leftIn) throw new Error("the disk has no room to split a batch");
    const token = randomToken();
    const files = [];
    for (const part of parts) files.push(await this.#writePart(part, token));
    const written = files.filter((part) => part !== undefined);
    try {
      await this.#persist(() => this.sync());
      await this.#persist(() => this.#move(this.#pathOf(file), join(this.path, `${token}.split`)));
    } catch (gone) {
      for (const part of written) await this.#discard(join(this.path, `${part.id}.${token}.part`));
      throw gone;
    }
    await this.#persist(() => this.sync());
    // If something else has removed one, that shows when it is to be sent.
    for (const part of written) await this.#persist(() => this.#move(join(this.path, `${part.id}.${token}.part`), this.#pathOf(part))).catch(() => {});
    await this.#persist(() => this.sync());
    await this.#persist(() => this.disk.call("remove", join(this.path, `${token}.split`)).catch(ignore("ENOENT")));
    return files;
  }

  /**
   * It may exceed the spool's limit.
   * @param {Content} content
   * @param {string} token
   */
  #writePart(content, token) {
    const data = encodeContent(content);
    const file = fileFor(data, content.events.length, undefined);
    return this.#persist(() => this.#draft(`${file.id}.${token}.part`, data), TRIES).then(() => file, () => undefined);
  }

  /**
   * To the rest of the client, a disk that fails here is one that is slow.
   * @param {() => Promise<unknown>} step
   */
  async #persist(step, tries = Infinity) {
    for (let count = 1; ; count++) {
      try {
        return await step();
      } catch (failure) {
        this.#warn("cannot use its spool", String(failure));
        if (failure instanceof FileGone || count >= tries) throw failure;
        if (tries === Infinity && (await this.#leaveIfUserChanged())) throw new FileGone("their file is another user's", { cause: failure });
      }
      await sleep(RETRY_MS, undefined, { ref: false });
    }
  }

  /**
   * Gives the path of a synced file.
   * @param {string} name
   * @param {Buffer} data
   */
  async #draft(name, data) {
    const write = () => this.disk.call("write", join(this.path, name), data);
    await this.#leaveIfUserChanged();
    await this.#noteCluster();
    // Something else may have removed the folder.
    const written = this.exists() ? write().catch((failure) => (hasCode(failure, "ENOENT") ? this.make().then(write) : Promise.reject(failure))) : this.make().then(write);
    await written.catch((failure) => this.#discardAndThrow(join(this.path, name), failure));
    return join(this.path, name);
  }

  /**
   * Measuring lists all the source's folders, so it gets a hundredth of the time.
   * @param {number} moreBytes
   */
  async #checkRoom(moreBytes) {
    const beganMs = nowMs();
    if (beganMs >= this.#measureAtMs) {
      const names = (await this.disk.call("listAll", this.spool, `${basename(this.stem)}.`).catch(ignore("ENOENT"))) ?? [];
      this.#usedBytes = names.flatMap((name) => parseName(name) ?? []).reduce((sum, file) => sum + diskBytes(file), 0);
      this.#measureAtMs = nowMs() + Math.min(Math.max(100 * (nowMs() - beganMs), MIN_MEASURE_GAP_MS), MAX_MEASURE_GAP_MS);
    }
    if (this.#usedBytes + moreBytes > this.#mostBytes) throw new Error(`it has reached its limit of ${this.#mostBytes} bytes`);
  }

  exists() {
    return this.#owner !== undefined;
  }

  /** Whether no other process can have taken a file, so that one which is gone was deleted. */
  async isUndisturbed() {
    return !this.#wasDisturbed && (!this.#owner || (await this.#isThere(`${this.#owner}.lock`)));
  }

  /**
   * Unless it exists. To make it out of another folder takes no room on the disk.
   * @param {string} [outOf]
   */
  async make(outOf) {
    await this.#leaveIfUserChanged();
    if (this.#owner && !(await this.disk.call("stat", this.path))) await this.release();
    if (!this.#owner) {
      this.#owner = await this.#newLock();
      this.path = this.#pathFor(this.#owner);
      this.#changed.add(this.spool);
      try {
        await (outOf ? this.#move(outOf, this.path) : this.disk.call("makeFolder", this.path, false));
      } catch (failure) {
        await this.release();
        throw failure;
      }
    }
    await this.#noteCluster();
  }

  /** @param {string} [outOf] */
  tryToMake(outOf) {
    return this.make(outOf).then(() => true, () => false);
  }

  async #newLock() {
    for (let count = 0; ; count++) {
      try {
        const owner = this.#newOwner();
        this.#lockedAs = currentUser();
        this.#users.set(this.#lockedAs, await this.disk.call("lock", `${owner}.lock`, `${this.#newOwner()}.lock`));
        return owner;
      } catch (failure) {
        // Another process may have come between. For a socket, Node reports a missing folder as a forbidden one.
        if (count >= TRIES || !hasCode(failure, "ENOENT", "EACCES")) throw failure;
      }
    }
  }

  /** It comes before any file says that it was sent. */
  async #noteCluster() {
    const path = this.#owner ? this.#pathFor(this.#owner) : this.path;
    if (path === this.path) return;
    this.#changed.add(this.spool);
    await this.#move(this.path, path).catch(ignoreGone);
    this.path = path;
  }

  /**
   * Moves it here from another process's folder. On a disk that has no room for a lock it stays, and is sent from there.
   * @param {SpoolFile} file
   * @returns {Promise<SpoolFile>}
   */
  async take(file) {
    this.#changed.add(file.leftIn ?? this.path).add(this.spool);
    if (!(await this.tryToMake())) return file;
    const taken = { ...file, leftIn: undefined };
    await this.#move(this.#pathOf(file), this.#pathOf(taken));
    return taken;
  }

  /** Gives the folder up if it is empty. */
  async tidy() {
    await this.#leaveIfUserChanged();
    if (!this.#owner) return;
    for (const file of this.#settled.splice(0)) await this.remove(file);
    await this.#noteCluster().then(() => this.disk.call("removeFolder", this.path)).then(() => this.release(), () => {});
  }

  /** The files stay for a process of the former user, so they count as taken, and memory does not send them too. */
  async #leaveIfUserChanged() {
    if (!this.#owner || this.#lockedAs === currentUser()) return false;
    await this.release();
    this.#wasDisturbed = true;
    this.#changed = new Set([this.spool]);
    this.path = this.#newOwner();
    return true;
  }

  /** Leaves what is there to the next process. */
  async release() {
    const owner = this.#owner;
    this.#wasDisturbed = !(await this.isUndisturbed());
    this.#owner = undefined;
    if (owner) await this.disk.call("unlock", `${owner}.lock`).catch(() => {});
  }

  /**
   * A folder that cannot be read does not pass for an empty one.
   * @param {string} folder
   */
  async namesIn(folder) {
    return (await this.disk.call("list", folder).catch(ignore("ENOENT", "ENOTDIR"))) ?? [];
  }

  /** @param {string} folder */
  async filesIn(folder) {
    return (await this.namesIn(folder)).flatMap((name) => parseName(name) ?? []);
  }

  /**
   * A rename that reports an error may have happened.
   * @param {string} from
   * @param {string} to
   */
  #move(from, to) {
    return this.disk.call("rename", from, to).catch(async (failure) => ((await this.#isThere(to)) ? undefined : throwAsGone(failure)));
  }

  /**
   * It waits for a disk that cannot tell. To guess could count a batch twice.
   * @param {string} path
   */
  async #isThere(path) {
    return Boolean(await this.#persist(() => this.disk.call("stat", path).catch(ignore("ENOTDIR", "EACCES"))));
  }

  /** @param {string} path */
  #discard(path) {
    return this.disk.call("remove", path).catch(() => {});
  }

  /**
   * @param {string} path
   * @param {unknown} failure
   */
  #discardAndThrow(path, failure) {
    return this.#discard(path).then(() => Promise.reject(failure));
  }

  #newOwner() {
    return `${this.stem}.${randomToken()}`;
  }

  /** @param {string} owner */
  #pathFor(owner) {
    return this.cluster() ? `${owner}@${this.cluster()}` : owner;
  }

  /** @param {SpoolFile} file */
  #pathOf(file) {
    return join(file.leftIn ?? this.path, nameOf(file));
  }
}

/** @type {(failure: unknown) => undefined} for `catch` */
export const ignoreGone = (failure) => {
  if (!(failure instanceof FileGone)) throw failure;
  return undefined;
};

/**
 * @param {unknown} cause
 * @returns {never}
 */
function throwAsGone(cause) {
  throw hasCode(cause, "ENOENT", "ENOTDIR") ? new FileGone("something else has removed their file", { cause }) : cause;
}
