// npm installs a git URL by the package.json at the repository's root.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";

const ROOT = new URL("../../../package.json", import.meta.url);
const OWN = new URL("../package.json", import.meta.url);

function describe(url) {
  const { name, version, engines, dependencies, types, exports } = JSON.parse(readFileSync(url, "utf8"));
  return { name, version, engines, dependencies, entries: [types, exports.types, exports.default].map((path) => new URL(path, url).href) };
}

test("the repository's root describes this same package", { skip: !existsSync(ROOT) && "the release archive has no such root" }, () => {
  assert.deepEqual(describe(ROOT), describe(OWN));
});
