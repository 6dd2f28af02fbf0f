import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout } from "node:timers/promises";

import { type Client, createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";

import type { Database } from "./fixture.ts";
import type { ProxyCommand } from "./replica-proxy.ts";

const directory = mkdtempSync(join(tmpdir(), "flotilla-replicas-"));
after(() => rmSync(directory, { recursive: true }));
let pathCount = 0;
export const choosePath = () => join(directory, `${pathCount++}.db`);

export function openLibsqlClient(
  database: Database,
  path: string,
  authToken = database.token,
): Client {
  return createClient({ url: `file:${path}`, syncUrl: database.urls[0], authToken });
}

export function openTursoClient(database: Database, path: string, authToken = database.token) {
  return connect({ path, url: database.urls[0], authToken });
}

export async function callAdminApi(
  database: Database,
  method: string,
  route: string,
  body: object = {},
) {
  const response = await fetch(
    new URL(`/v1/namespaces/${database.name}${route}`, database.urls[0]),
    {
      method,
      headers: { authorization: `Bearer ${process.env.FLOTILLA_ADMIN_TOKEN}` },
      body: JSON.stringify(body),
    },
  );
  assert.equal(response.status, 200, await response.clone().text());
  return response.json();
}

/** Returns a seeded generator of integers below its argument. */
export function createRandom(seed: number): (limit: number) => number {
  let state = seed;
  return (limit) => (state = (state * 48271) % 0x7fffffff) % limit;
}

/** Returns a time after all earlier commits and before all later ones. */
export async function captureTimestamp(): Promise<string> {
  await setTimeout(3);
  const timestamp = new Date().toISOString();
  await setTimeout(3);
  return timestamp;
}

/** Returns the message of the error that `action` throws, or `undefined` if it succeeds. */
export function captureError(action: Promise<unknown>): Promise<string | undefined> {
  return action.then(
    () => undefined,
    (error) => String(error),
  );
}

export interface Proxy {
  /** Its only URL is the proxy's. */
  database: Database;
  sendCommand(command: ProxyCommand): Promise<void>;
  stop(): void;
}

/** libSQL blocks this thread during a request, so the proxy is a process. */
export async function startProxy(database: Database): Promise<Proxy> {
  const child = fork("replica-proxy.ts", [database.urls[0], database.token]);
  const [url] = await once(child, "message");
  return {
    database: { ...database, urls: [url] },
    async sendCommand(command) {
      child.send(command);
      await once(child, "message");
    },
    stop: () => child.kill(),
  };
}
