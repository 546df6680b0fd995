// Makes the spool's calls to the disk in a small process of its own. Node's own calls would queue behind the application's in its pool of threads,
// and a process cannot exit while one of its threads waits for a disk that hangs.
import { spawn } from "node:child_process";
import { Worker } from "node:worker_threads";

/** @import { Server } from "node:net" */
/** @typedef {{close(): void, unref(): void}} Handle */
/** @typedef {ReturnType<typeof serve>} Calls */
/** @typedef {{id: number, value?: unknown, failure?: {message: string, code: string | undefined}}} Answer */

/** The other process's whole program. It is sent as text, so that it survives a bundler, and may use nothing around it. */
function serve() {
  const fs = process.getBuiltinModule("node:fs");
  const net = process.getBuiltinModule("node:net");
  const { basename, dirname } = process.getBuiltinModule("node:path");
  const { parentPort } = process.getBuiltinModule("node:worker_threads");
  const isWindows = process.platform === "win32";
  /** @type {Map<string, Server>} */
  const locks = new Map();

  const calls = {
    /** @param {string} path */
    list: (path) => fs.readdirSync(path).sort(),
    /** @param {string} path */
    stat(path) {
      const stat = fs.lstatSync(path, { throwIfNoEntry: false });
      return stat && { user: stat.uid, timeMs: stat.mtimeMs };
    },
    /** @param {string} path */
    kindOfDisk: (path) => fs.statfsSync(path).type >>> 0,
    /** @param {string} path */
    read: (path) => fs.readFileSync(path),
    /** @type {(path: string, data: Buffer) => void} */
    write: (path, data) => fs.writeFileSync(path, data, { flush: true }),
    /** @type {(from: string, to: string) => void} */
    rename: (from, to) => fs.renameSync(from, to),
    /** @param {string} path */
    remove: (path) => fs.unlinkSync(path),
    /** @type {(path: string, recursive: boolean) => string | undefined} gives the first that it has made */
    makeFolder: (path, recursive) => fs.mkdirSync(path, { recursive, mode: 0o700 }),
    /** @param {string} path */
    removeFolder: (path) => fs.rmdirSync(path),
    /** @param {string} path */
    syncFolder(path) {
      const descriptor = fs.openSync(path, "r");
      try {
        fs.fsyncSync(descriptor);
      } finally {
        fs.closeSync(descriptor);
      }
    },
    /**
     * A socket's address holds about 100 bytes, and Node cuts a longer one.
     * @param {string} path
     */
    addressOf(path) {
      if (isWindows) return `\\\\.\\pipe\\magpie-${basename(path)}`;
      if (Buffer.byteLength(path) <= 100) return path;
      process.chdir(dirname(path));
      return basename(path);
    },
    /**
     * Node has no file locks, so a lock is a listening socket. It listens as the draft, so one that is found dead under its own name stays dead.
     * @type {(path: string, draft: string) => Promise<void>}
     */
    async lock(path, draft) {
      const server = net.createServer((socket) => socket.destroy());
      await new Promise((resolve, reject) => server.on("error", reject).listen({ path: calls.addressOf(isWindows ? path : draft), exclusive: true }, () => resolve(0)));
      try {
        if (!isWindows) fs.renameSync(draft, path);
      } catch (failure) {
        server.close();
        throw failure;
      }
      locks.set(path, server);
    },
    /** @param {string} path */
    unlock(path) {
      locks.get(path)?.close();
      locks.delete(path);
      fs.rmSync(path, { force: true });
    },
    /** @type {(path: string) => Promise<void>} it fails unless the lock is held */
    knock: (path) => new Promise((resolve, reject) => {
      const socket = net.connect(calls.addressOf(path), () => resolve(void socket.destroy())).on("error", reject);
    }),
  };

  (parentPort ?? process).on("message", async (/** @type {{id: number, name: keyof typeof calls, given: [never, never]}} */ { id, name, given }) => {
    /** @type {Answer} */
    const answer = { id };
    try {
      answer.value = await calls[name](...given);
    } catch (failure) {
      const { message, code } = /** @type {NodeJS.ErrnoException} */ (failure);
      answer.failure = { message, code };
    }
    // The client holds its lock too, in case this process is killed. It gets the bare handle, since a worker of a cluster would ask its primary for a server.
    const lock = name === "lock" && !isWindows ? locks.get(given[0]) : undefined;
    if (parentPort) parentPort.postMessage(answer);
    else process.send?.(answer, lock && Reflect.get(lock, "_handle"), undefined, () => {});
  });
  // It ends with the application, which may still need it after a signal to both.
  if (!parentPort) for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => {});
  process.on("disconnect", () => process.exit());
  return calls;
}

/** @type {Map<string, Disk>} */
const disks = new Map();

/** The clients of one spool share it. It keeps no process alive. */
export class Disk {
  #spool;
  #users = 0;
  #lastId = 0;
  /** @type {{send: (message: object) => void, end: () => void} | undefined} */
  #helper;
  /** @type {Map<number, (answer: Answer, lock?: Handle) => void>} */
  #waiting = new Map();
  /** @type {Map<unknown, Handle>} */
  #locks = new Map();

  /** @param {string} spool */
  constructor(spool) {
    this.#spool = spool;
  }

  /** @param {string} spool */
  static open(spool) {
    const disk = disks.get(spool) ?? new Disk(spool);
    disks.set(spool, disk);
    disk.#users++;
    return disk;
  }

  close() {
    if (--this.#users > 0) return;
    disks.delete(this.#spool);
    this.#helper?.end();
  }

  /**
   * @template {keyof Calls} Name
   * @param {Name} name
   * @param {Parameters<Calls[Name]>} given
   * @returns {Promise<Awaited<ReturnType<Calls[Name]>>>}
   */
  call(name, ...given) {
    return new Promise((resolve, reject) => {
      if (name === "unlock") {
        this.#locks.get(given[0])?.close();
        this.#locks.delete(given[0]);
      }
      const [id, helper] = [++this.#lastId, (this.#helper ??= this.#start())];
      this.#waiting.set(id, ({ value, failure }, lock) => {
        this.#waiting.delete(id);
        lock?.unref();
        if (lock) this.#locks.set(given[0], lock);
        if (failure) reject(Object.assign(new Error(failure.message), { code: failure.code }));
        else resolve(/** @type {Awaited<ReturnType<Calls[Name]>>} */ (value));
      });
      helper.send({ id, name, given });
    });
  }

  #start() {
    const program = `(${serve})()`;
    /** @type {(answer: Answer, lock?: Handle) => void} */
    const answered = (answer, lock) => this.#waiting.get(answer.id)?.(answer, lock);
    /** @param {unknown} reason */
    const ended = (reason) => {
      if (this.#helper !== helper) return;
      this.#helper = undefined;
      for (const id of [...this.#waiting.keys()]) answered({ id, failure: { message: `the process that uses its disk has ended: ${reason}`, code: undefined } });
    };
    const helper = isOneExecutable() ? inThread(program, answered, ended) : inProcess(program, answered, ended);
    return helper;
  }
}

/** Such a program has no `node` to start. */
const isOneExecutable = () => "pkg" in process || process.getBuiltinModule("node:sea").isSea();

/** @typedef {(program: string, answered: (answer: Answer, lock?: Handle) => void, ended: (reason: unknown) => void) => {send: (message: object) => void, end: () => void}} Starter */

/** @type {Starter} */
function inProcess(program, answered, ended) {
  const env = { ...process.env, NODE_OPTIONS: "", ELECTRON_RUN_AS_NODE: "1" };
  const child = spawn(process.execPath, ["--title=magpie-spool", "-e", program], { env, stdio: ["ignore", "ignore", "ignore", "ipc"], serialization: "advanced", windowsHide: true });
  child.on("message", answered).on("error", ended).on("exit", (status, signal) => ended(signal ?? status)).unref();
  child.channel?.unref();
  return { send: (message) => void child.send?.(message, () => {}), end: () => void (child.connected && child.disconnect()) };
}

/** @type {Starter} */
function inThread(program, answered, ended) {
  const worker = new Worker(program, { eval: true, execArgv: [] });
  worker.on("message", answered).on("error", ended).on("exit", ended).unref();
  return { send: (message) => worker.postMessage(message), end: () => void worker.terminate() };
}

/** @type {(failure: unknown, ...codes: string[]) => boolean} */
export const hasCode = (failure, ...codes) => codes.includes(/** @type {NodeJS.ErrnoException} */ (failure).code ?? "");

/** @type {(...codes: string[]) => (failure: unknown) => undefined} for `catch` */
export const ignore = (...codes) => (failure) => {
  if (!hasCode(failure, ...codes)) throw failure;
  return undefined;
};
