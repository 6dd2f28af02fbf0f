import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { copyFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

import type { Database } from "./fixture.ts";

/** Returns the database's URL at HAProxy, whose configuration differs only in its addresses. */
export async function startHaproxy(database: Pick<Database, "name" | "urls">): Promise<string> {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  await once(listener.close(), "close");

  const config = (await readFile("../../../deploy/routing/haproxy.cfg", "utf8"))
    .replace("bind :8080", `bind ${address}`)
    .replace(/10\.0\.0\.(\d):8080/g, (_, number) => new URL(database.urls[number - 1]).host);
  const directory = await mkdtemp(`${tmpdir()}/flotilla-haproxy-`);
  await writeFile(`${directory}/haproxy.cfg`, config);
  await copyFile("../../../deploy/routing/silent-nodes.lua", `${directory}/silent-nodes.lua`);
  const haproxy = spawn("haproxy", ["-db", "-dW", "-n", "400", "-f", `${directory}/haproxy.cfg`], {
    env: { PATH: `${process.env.PATH}:/usr/sbin` },
    stdio: "inherit",
  });
  after(() => haproxy.kill() && rm(directory, { recursive: true }));
  while (!(await fetch(`http://${address}/health`).catch(() => undefined))?.ok) {
    assert.equal(haproxy.exitCode, null);
    await setTimeout(20);
  }
  return `http://${address}/db/${database.name}/`;
}
