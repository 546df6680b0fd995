// The spool's calls to the disk. Each costs a turn of the application's loop, so some do several steps.

/** @import { Server } from "node:net" */

/**
 * It is also sent to another process as text, so it may use nothing around it.
 * @param {boolean} isChild whether it answers the messages of a parent
 */
export function diskCalls(isChild) {
  const fs = process.getBuiltinModule("node:fs/promises");
  const net = process.getBuiltinModule("node:net");
  const { basename, dirname, join } = process.getBuiltinModule("node:path");
  const isWindows = process.platform === "win32";
  /** @type {Map<string, Server>} */
  const locks = new Map();

  const calls = {
    async greet() {},
    /** @param {string} path */
    list: (path) => fs.readdir(path).then((names) => names.sort()),
    /** @param {string} path */
    stat: (path) => fs.lstat(path).then((stat) => ({ user: stat.uid, timeMs: stat.mtimeMs }), (failure) => (failure.code === "ENOENT" ? undefined : Promise.reject(failure))),
    /** @param {string} path */
    kindOfDisk: (path) => fs.statfs(path).then((stat) => stat.type >>> 0),
    /** @param {string} path */
    read: (path) => fs.readFile(path),
    /** @type {(path: string, data: Buffer) => Promise<void>} */
    write: (path, data) => fs.writeFile(path, data, { flush: true }),
    /** @type {(from: string, to: string) => Promise<void>} */
    rename: (from, to) => fs.rename(from, to),
    /** @param {string} path */
    remove: (path) => fs.unlink(path),
    /** @type {(path: string, recursive: boolean) => Promise<string | undefined>} gives the first that it has made */
    makeFolder: (path, recursive) => fs.mkdir(path, { recursive, mode: 0o700 }),
    /** @param {string} path */
    removeFolder: (path) => fs.rmdir(path),
    /** @param {string} path */
    async syncFolder(path) {
      const handle = await fs.open(path, "r");
      await handle.sync().finally(() => handle.close());
    },
    /**
     * The names in each folder that begins with the prefix, if it can be read.
     * @type {(spool: string, prefix: string) => Promise<string[]>}
     */
    async listAll(spool, prefix) {
      const folders = (await fs.readdir(spool)).filter((name) => name.startsWith(prefix));
      return (await Promise.all(folders.map((name) => fs.readdir(join(spool, name)).catch(() => [])))).flat();
    },
    /**
     * What begins with the prefix. Each lock of the user's that is not held is removed, and one that cannot be asked counts as held.
     * @type {(folder: string, prefix: string, user: number) => Promise<{name: string, user: number, timeMs: number, isHeld: boolean}[]>}
     */
    async survey(folder, prefix, user) {
      /** @type {Map<string, Promise<boolean>>} */
      const held = new Map();
      const names = (await calls.list(folder)).filter((name) => name.startsWith(prefix));
      const entries = await Promise.all(names.map(async (name) => {
        const [stat, owner] = [await calls.stat(join(folder, name)), /^[^.]+\.[0-9a-f]{16}(?=$|@|\.lock$)/.exec(name)?.[0] ?? ""];
        if (stat?.user === user && owner && !held.has(owner)) held.set(owner, calls.isHeld(join(folder, `${owner}.lock`)));
        return stat ? [{ name, user: stat.user, timeMs: stat.timeMs, isHeld: (await held.get(owner)) ?? false }] : [];
      }));
      return entries.flat();
    },
    /**
     * A process that is stopped accepts no connection, and the kernel lets only so many wait. That gives another error than these.
     * @type {(path: string) => Promise<boolean>}
     */
    async isHeld(path) {
      const code = await calls.atAddress(path, (address) => new Promise((resolve) => {
        const socket = net.connect(address, () => resolve(void socket.destroy())).on("error", (/** @type {NodeJS.ErrnoException} */ failure) => resolve(failure.code));
      }));
      return code === "ECONNREFUSED" ? fs.rm(path, { force: true }).then(() => false, () => true) : code !== "ENOENT";
    },
    /**
     * A socket's address holds about 100 bytes, and Node cuts a longer one.
     * @type {(path: string, use: (address: string) => Promise<unknown>) => Promise<unknown>}
     */
    async atAddress(path, use) {
      if (isWindows) return use(`\\\\.\\pipe\\magpie-${basename(path)}`);
      if (Buffer.byteLength(path) <= 100) return use(path);
      if (isChild) return (process.chdir(dirname(path)), use(basename(path)));
      const folder = await fs.open(dirname(path), "r");
      return use(`/proc/self/fd/${folder.fd}/${basename(path)}`).finally(() => folder.close());
    },
    /**
     * Node has no file locks, so a lock is a listening socket. It listens as the draft, so one that is found dead under its own name stays dead.
     * @type {(path: string, draft: string) => Promise<number | undefined>} gives its user
     */
    async lock(path, draft) {
      await calls.makeFolder(dirname(path), true);
      // Nobody would find files in a folder that cannot be listed.
      await fs.readdir(dirname(path));
      const server = net.createServer((socket) => socket.destroy()).unref();
      await calls.atAddress(isWindows ? path : draft, (address) => new Promise((resolve, reject) => {
        server.on("error", reject).listen({ path: address, exclusive: true }, () => resolve(undefined));
      }));
      try {
        if (!isWindows) await fs.rename(draft, path);
        const stat = await calls.stat(path);
        locks.set(path, server);
        return stat?.user;
      } catch (failure) {
        server.close();
        throw failure;
      }
    },
    /** @param {string} path */
    unlock(path) {
      locks.get(path)?.close();
      locks.delete(path);
      return fs.rm(path, { force: true });
    },
  };
  if (!isChild) return calls;

  // Only its channel keeps it alive. The application may still need it after a signal to both.
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => {});
  process.on("message", async (/** @type {{id: number, name: keyof typeof calls, given: [never, never, never]}} */ { id, name, given }) => {
    const answer = await calls[name](...given).then((value) => ({ id, value }), ({ message, code }) => ({ id, failure: { message, code } }));
    // The client holds its lock too, in case this process is killed. Without a free descriptor it misses that message, so the answer has its own.
    // It gets the bare handle, since a worker of a cluster would ask its primary for a server.
    const lock = name === "lock" && !isWindows ? locks.get(given[0]) : undefined;
    if (lock) process.send?.({ lock: given[0] }, Reflect.get(lock, "_handle"), undefined, () => {});
    process.send?.(answer, undefined, undefined, () => {});
  });
  return calls;
}
