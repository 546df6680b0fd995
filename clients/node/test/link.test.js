import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";

test("a connection to a name's second address does not keep the process alive", async () => {
  const silent = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1").unref();
  await once(silent, "listening");
  for (const credentials of ["undefined", "{}"]) {
    const program = `require("node:dns").lookup = (name, options, done) =>
        setImmediate(done, null, ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 })));
      const { connect } = require(${JSON.stringify(`${import.meta.dirname}/../src/link.js`)});
      connect("http://localhost:${silent.address().port}", ${credentials}, undefined, { stepped() {}, broke: () => process.exit(1) });`;
    // This process is blocked meanwhile, so the connection stays open.
    assert.equal(spawnSync(process.execPath, ["-e", program], { timeout: 30_000 }).status, 0);
  }
});
