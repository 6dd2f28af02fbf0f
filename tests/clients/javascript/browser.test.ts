import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { build } from "esbuild";
import { chromium } from "playwright-core";

import { createDatabase, createObserver, getConfig, queryColumn } from "./fixture.ts";
import { runProgram, SCHEMES } from "./fixture.ts";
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

async function runInPage(functionName: string, config: object): Promise<unknown> {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  await page.addScriptTag({ content: bundle.outputFiles[0].text });
  return page.evaluate(`page.${functionName}(${JSON.stringify(config)})`);
}

for (const scheme of SCHEMES) {
  await test(`a page of another origin uses the database over ${scheme}`, async () => {
    const config = getConfig(await createDatabase(), scheme);
    assert.deepEqual(await runInPage("useDatabase", config), ["a", "b", "AUTH_INVALID"]);
  });
}
await test("a write runs once although the browser resends it", async (context) => {
  const database = await createDatabase();
  const observer = createObserver(database);
  await observer.execute("CREATE TABLE items (name TEXT)");
  const { origin, pathname } = new URL(await startHaproxy(database));
  const lostUrls = new Set<string | undefined>();
  // It ends the reused connection in place of the first successful response for each URL.
  const proxy = createServer((incoming, outgoing) => {
    const { url, method, headers } = incoming;
    const upstream = request(`${origin}${url}`, { method, headers }, (response) => {
      if (method === "POST" && response.statusCode === 200 && !lostUrls.has(url)) {
        lostUrls.add(url);
        incoming.socket.destroy();
      } else {
        const responseHeaders = { ...response.headers, connection: "keep-alive" };
        response.pipe(outgoing.writeHead(response.statusCode ?? 500, responseHeaders));
      }
    });
    incoming.pipe(upstream);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}${pathname}`;
  await runInPage("insertRows", { url, authToken: database.token });
  const names = await queryColumn(observer, "SELECT name FROM items");
  assert.deepEqual(names, ["statement", "transaction"]);
  assert.equal(lostUrls.size, 3, "each request was resent");
});
await browser.close();
server.close();
