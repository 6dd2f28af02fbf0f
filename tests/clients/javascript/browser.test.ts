import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { build } from "esbuild";
import { chromium } from "playwright-core";

import { createDatabase, getConfig, runProgram, SCHEMES } from "./fixture.ts";
import { startHaproxy } from "./haproxy.ts";

const bundle = await build({
  entryPoints: ["browser-page.ts"],
  bundle: true,
  globalName: "page",
  write: false,
});
// Its port makes it another origin than the nodes.
const server = createServer((_, response) => {
  response.setHeader("Content-Type", "text/html").end("<!doctype html>");
});
await once(server.listen(0, "127.0.0.1"), "listening");
const browser = await chromium.launch({
  executablePath: (await runProgram("which", ["chromium"])).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});

for (const scheme of SCHEMES) {
  await test(`a page of another origin uses the database over ${scheme}`, async () => {
    const page = await browser.newPage();
    await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
    await page.addScriptTag({ content: bundle.outputFiles[0].text });
    const config = JSON.stringify(getConfig(await createDatabase(), scheme));
    assert.deepEqual(await page.evaluate(`page.useDatabase(${config})`), [
      "a",
      "b",
      "AUTH_INVALID",
    ]);
  });
}
await test("a browser cannot reuse a connection, on which it would resend a write", async () => {
  const database = await createDatabase();
  for (const url of [database.urls[0], await startHaproxy(database)]) {
    for (const method of ["OPTIONS", "POST"]) {
      for (const [headers, expected] of [
        [{ origin: "http://app.test" }, true],
        [{}, false],
      ] as const) {
        const response = await fetch(`${url}v2/pipeline`, { method, headers });
        assert.equal(response.headers.get("connection") === "close", expected, `${method} ${url}`);
      }
    }
  }
});
await browser.close();
server.close();
