// Prints the median latency of each interface through a forwarding node, as the stock clients see
// it, one request at a time. The interfaces take turns, so that they share any noise.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";

import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";

import { createDatabase, getConfig } from "./fixture.ts";

const database = await createDatabase();
const httpClient = createClient(getConfig(database, "http"));
const webSocketClient = createClient(getConfig(database, "ws"));
const cursorConnection = connect(getConfig(database));
const INTERFACES: Record<string, (sql: string, values: string[]) => Promise<unknown>> = {
  HTTP: (sql, values) => httpClient.execute(sql, values),
  cursor: (sql, values) => cursorConnection.all(sql, ...values),
  WebSocket: (sql, values) => webSocketClient.execute(sql, values),
  "cursor, not parsed": fetchCursor,
};

/** Separates the server's time from the cursor client's, whose line splitting is quadratic. */
async function fetchCursor(sql: string, values: string[]): Promise<void> {
  const stmt = { sql, args: values.map((value) => ({ type: "text", value })) };
  const response = await fetch(`${database.urls[0]}v3/cursor`, {
    method: "POST",
    headers: { authorization: `Bearer ${database.token}` },
    body: JSON.stringify({ batch: { steps: [{ stmt }] } }),
  });
  assert(Buffer.from(await response.arrayBuffer()).includes("step_end"));
}

const WRITE = "REPLACE INTO documents VALUES (1, ?)";
const REQUESTS = [
  { name: "read 1 row", sql: "SELECT * FROM numbers WHERE id = 7", textBytes: 0, count: 500 },
  { name: "write 1 KB", sql: WRITE, textBytes: 1000, count: 500 },
  { name: "read 10,000 rows", sql: "SELECT * FROM numbers", textBytes: 0, count: 30 },
  { name: "write 10 MB", sql: WRITE, textBytes: 10_000_000, count: 9 },
  { name: "read 10 MB", sql: "SELECT * FROM documents", textBytes: 0, count: 9 },
];

await httpClient.executeMultiple(`
  CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT);
  CREATE TABLE numbers (id INTEGER PRIMARY KEY, label TEXT);
  WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 10000)
  INSERT INTO numbers SELECT id, hex(randomblob(32)) FROM ids`);

const mediansMs: Record<string, Record<string, number>> = {};
for (const { name, sql, textBytes, count } of REQUESTS) {
  const series = Object.entries(INTERFACES).map(([label, send]) => ({
    label,
    send,
    timesMs: [] as number[],
  }));
  for (let round = 0; round < count; round++) {
    for (const { send, timesMs } of series) {
      const values = textBytes ? [randomBytes(textBytes / 2).toString("hex")] : [];
      const startTime = performance.now();
      await send(sql, values);
      timesMs.push(performance.now() - startTime);
    }
  }
  mediansMs[name] = {};
  for (const { label, timesMs } of series) {
    const median = timesMs.sort((left, right) => left - right)[Math.floor(count / 2)];
    mediansMs[name][label] = Number(median.toFixed(2));
  }
}
console.table(mediansMs);
webSocketClient.close();
