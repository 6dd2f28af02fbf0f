// The files of deploy/routing, while the owner is frozen.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { createClient } from "@libsql/client";

import { createOwnerFetch } from "../../../deploy/routing/owner-fetch.mts";
import { createDatabase, freezeProcess, getConfig, getNodePid, queryColumn } from "./fixture.ts";
import { startHaproxy } from "./haproxy.ts";

test("haproxy: a request at a frozen owner ends before the owner resumes", async () => {
  const database = await createDatabase();
  const client = createClient({ url: await startHaproxy(database), authToken: database.token });
  await client.execute("CREATE TABLE items (value)");
  const freeze = freezeProcess(getNodePid(-1), 7000).then(() => "resumed");
  const request = client.execute("SELECT 1").catch(() => "closed");
  const firstEvent = await Promise.race([freeze, request]);
  await client.execute("INSERT INTO items VALUES (1)").finally(() => freeze);
  assert.equal(firstEvent, "closed");
});

test("haproxy: a node at its connection limit keeps its sessions", async (context) => {
  const urls = [];
  for (let index = 0; index < 3; index++) {
    // After its first database request, this mock of a node answers no further connection.
    const acceptedSockets = new Set<Socket>();
    let isFull = false;
    const server = createServer((request, response) => {
      if (request.url?.startsWith("/db/")) {
        isFull = true;
        void setTimeout(5000).then(() => response.end());
      } else if (acceptedSockets.has(request.socket)) {
        response.writeHead(200, { "content-length": 0 }).end();
      }
    });
    server.on("connection", (socket) => isFull || acceptedSockets.add(socket));
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    urls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  const response = await fetch(await startHaproxy({ name: "app", urls }));
  assert.equal(response.status, 200);
});

test("wrapper: requests leave a frozen owner, and a write runs once", async (context) => {
  const ownerFetch = createOwnerFetch();
  const clients = [];
  for (let index = 0; index < 3; index++) {
    clients.push(createClient({ ...getConfig(await createDatabase()), fetch: ownerFetch }));
    await clients[index].execute("CREATE TABLE items (value)");
  }
  const plainClient = createClient(getConfig(await createDatabase()));
  const transaction = await clients[2].transaction("write");
  await transaction.execute("INSERT INTO items VALUES (1)");

  const freeze = freezeProcess(getNodePid(-1), 6000);
  const startTime = performance.now();
  const takeover = plainClient.execute("SELECT 1").then(() => performance.now() - startTime);
  await Promise.all([
    clients[0].execute("INSERT INTO items VALUES (1)"),
    assert.rejects(transaction.execute("INSERT INTO items VALUES (2)")),
  ]);
  // This database's route is dropped with the others, so it does not wait for another probe.
  await clients[1].execute("INSERT INTO items VALUES (1)");
  const durationMs = performance.now() - startTime;
  context.diagnostic(`the fallback took ${durationMs} ms, and the takeover ${await takeover} ms`);
  await freeze;
  assert(durationMs < 2900, `the fallback took ${durationMs} ms`);

  // The resumed node finds the first attempt in its socket.
  await setTimeout(1000);
  const counts = clients.map((client) => queryColumn(client, "SELECT count(*) FROM items"));
  assert.deepEqual(await Promise.all(counts), [[1], [1], [0]]);
});
