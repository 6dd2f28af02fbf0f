// The files of deploy/routing, while the store stalls.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { createClient } from "@libsql/client";

import { createOwnerFetch } from "../../../deploy/routing/owner-fetch.mts";
import { createDatabase, freezeProcess, getConfig, queryColumn } from "./fixture.ts";
import { startHaproxy } from "./haproxy.ts";

test("haproxy: a store stall of 8 s fails no write", async () => {
  const database = await createDatabase();
  const client = createClient({
    url: await startHaproxy(database),
    authToken: database.token,
    concurrency: 100,
  });
  await client.execute("CREATE TABLE items (value)");
  const errors: string[] = [];
  const tasks: Promise<unknown>[] = [freezeProcess(Number(process.env.FLOTILLA_STORE_PID), 8000)];
  for (let index = 0; index < 100; index++) {
    const write = client.execute("INSERT INTO items VALUES (1)");
    tasks.push(write.catch((error) => errors.push(String(error))));
    await setTimeout(100);
  }
  await Promise.all(tasks);
  assert.equal(errors.length, 0, `${errors.length} writes failed: ${errors[0]}`);
  assert.deepEqual(await queryColumn(client, "SELECT count(*) FROM items"), [100]);
});

test("haproxy: nodes that fail the strict check are avoided only as a minority", async (context) => {
  let slowCount = 0;
  const startMockNode = async (index: number) => {
    const server = createServer((request, response) => {
      response.statusCode = request.url === "/health?strict" && index < slowCount ? 503 : 200;
      response.end(String(index));
    });
    context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  };
  const url = await startHaproxy({
    name: "shop",
    urls: await Promise.all([0, 1, 2].map(startMockNode)),
  });
  for (const expected of ["012", "12", "012", "012"]) {
    await setTimeout(2000);
    const usedNodes = new Set<string>();
    for (let index = 0; index < 12; index++) {
      usedNodes.add(await (await fetch(url)).text());
    }
    assert.equal([...usedNodes].sort().join(""), expected, `with ${slowCount} slow nodes`);
    slowCount++;
  }
});

test("haproxy: nodes that all answer their checks late keep their requests", async (context) => {
  let delayMs = 0;
  const startMockNode = async () => {
    const server = createServer(async (request, response) => {
      await setTimeout(request.url?.startsWith("/health") ? delayMs : 4 * delayMs);
      response.end();
    });
    context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  };
  const url = await startHaproxy({
    name: "shop",
    urls: await Promise.all([0, 1, 2].map(startMockNode)),
  });
  delayMs = 1500;
  const earlyResponse = fetch(url);
  await setTimeout(4000);
  delayMs = 0;
  const responses = await Promise.all([earlyResponse, fetch(url)]);
  assert.deepEqual(
    responses.map((response) => response.status),
    [200, 200],
  );
});

test("wrapper: a transaction waits for an owner that still answers", async () => {
  const client = createClient({ ...getConfig(await createDatabase()), fetch: createOwnerFetch() });
  await client.execute("CREATE TABLE items (value)");
  const transaction = await client.transaction("write");
  await transaction.execute("INSERT INTO items VALUES (1)");
  const stall = freezeProcess(Number(process.env.FLOTILLA_STORE_PID), 3000);
  await transaction.commit().finally(() => stall);
  assert.deepEqual(await queryColumn(client, "SELECT count(*) FROM items"), [1]);
});
