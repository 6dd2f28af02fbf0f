// WebSocket clients that keep writing through HAProxy while nodes drain.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { createClient } from "@libsql/client";

import { createDatabase, createObserver, getNodePid, isRunning, queryColumn } from "./fixture.ts";
import { startHaproxy } from "./haproxy.ts";

const CLIENT_COUNT = 120;
const PAUSE_MS = 300;

test("a drain closes each WebSocket in a pause between its requests", async () => {
  const database = await createDatabase();
  const observer = createObserver(database);
  await observer.execute("CREATE TABLE items (value)");
  const url = (await startHaproxy(database)).replace("http", "ws");
  const errors: string[] = [];
  let [rowCount, isStopped] = [0, false];
  const writers = Array.from({ length: CLIENT_COUNT }, async (_, index) => {
    await setTimeout(index * 5);
    const client = createClient({ url, authToken: database.token });
    while (!isStopped) {
      await client.execute("INSERT INTO items VALUES (1)").then(
        () => rowCount++,
        (error) => errors.push(String(error)),
      );
      await setTimeout(PAUSE_MS);
    }
    client.close();
  });

  for (const pid of [getNodePid(0), getNodePid(2)]) {
    await setTimeout(1500);
    process.kill(pid, "SIGTERM");
    while (isRunning(pid)) {
      await setTimeout(50);
    }
  }
  await setTimeout(500);
  isStopped = true;
  await Promise.all(writers);
  assert.deepEqual(errors, []);
  assert.deepEqual(await queryColumn(observer, "SELECT count(*) FROM items"), [rowCount]);
});
