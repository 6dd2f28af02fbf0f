// Defects of stock clients that no response corrects (journal/client-defects.md). Each test asserts the right
// result, and fails once that holds.

import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import NativeDatabase from "libsql";

import {
  PARENT_AND_CHILD,
  PARENT_REBUILD,
  createDatabase,
  getConfig,
  queryColumn,
} from "./fixture.ts";

async function openNativeDatabase() {
  const { url, ...options } = getConfig(await createDatabase());
  const database = new NativeDatabase(url, options as NativeDatabase.Options);
  database.exec("CREATE TABLE items (value)");
  return database;
}

test("expected failure: a statement that was prepared before BEGIN runs in the transaction", async () => {
  const database = await openNativeDatabase();
  const insert = database.prepare("INSERT INTO items VALUES (?)");
  assert.throws(() => {
    database.transaction(() => insert.run(1))();
    assert.equal(database.prepare("SELECT * FROM items").all().length, 1);
  }, /prepare a statement inside the transaction/);
});

test("expected failure: SAVEPOINT begins a transaction", async () => {
  const database = await openNativeDatabase();
  assert.throws(() => {
    database.prepare("SAVEPOINT point").run();
    assert(database.inTransaction);
  }, /send BEGIN first/);
});

test("expected failure: run() binds named arguments", async () => {
  const database = await openNativeDatabase();
  assert.throws(() => {
    assert.equal(
      database.prepare("INSERT INTO items VALUES (:value)").run({ value: 1 }).changes,
      1,
    );
  }, /ARGS_INVALID/);
});

// Payload's migrations do this by default.
test("expected failure: a table is rebuilt with one call for each statement", async () => {
  const client = createClient(getConfig(await createDatabase()));
  await client.batch(PARENT_AND_CHILD);
  await assert.rejects(
    async () => {
      for (const sql of ["PRAGMA foreign_keys=OFF", ...PARENT_REBUILD, "PRAGMA foreign_keys=ON"]) {
        await client.execute(sql);
      }
      assert.deepEqual(await queryColumn(client, "SELECT parent_id FROM child"), [1]);
    },
    { code: "UNSAFE_REQUEST" },
  );
});

test("expected failure: transactionAsync() has its connection's pragmas", async () => {
  const connection = connect(getConfig(await createDatabase()));
  await connection.exec("PRAGMA foreign_keys = OFF");
  const readPragma = connection.transactionAsync((transaction) =>
    transaction.all("PRAGMA foreign_keys"),
  );
  const [{ foreign_keys: foreignKeys }] = await readPragma();
  assert.throws(() => assert.equal(foreignKeys, 0), { actual: 1 });
});

// The client searches its whole buffer after each chunk. The test counts that work, so it does not depend on speed.
test("expected failure: the serverless client reads a large value in linear time", async (context) => {
  const [valueLength, chunkBytes] = [2_000_000, 1 << 16];
  const connection = connect(getConfig(await createDatabase()));
  const originalFetch = fetch;
  context.mock.method(globalThis, "fetch", async (...request: Parameters<typeof fetch>) => {
    const body = await (await originalFetch(...request)).bytes();
    const start = (controller: ReadableStreamDefaultController) => {
      for (let offset = 0; offset < body.length; offset += chunkBytes) {
        controller.enqueue(body.subarray(offset, offset + chunkBytes));
      }
      controller.close();
    };
    return new Response(new ReadableStream({ start }));
  });
  const indexOf = context.mock.method(String.prototype, "indexOf");
  const [{ value }] = await connection.all(`SELECT hex(zeroblob(${valueLength / 2})) AS value`);
  indexOf.mock.restore();
  assert.equal(value.length, valueLength);
  const searchedLength = indexOf.mock.calls.reduce(
    (sum, call) => sum + String(call.this).length - (call.arguments[1] ?? 0),
    0,
  );
  assert.throws(() => assert(searchedLength < 4 * valueLength), assert.AssertionError);
});

// Replays the requests of a pooled connection of Knex.
test("expected failure: a write outside a transaction works after a failed COMMIT", async () => {
  const { url, authToken } = getConfig(await createDatabase());
  let baton: string | null = null;
  const findError = async (sql: string): Promise<string | undefined> => {
    const response = await fetch(new URL("v2/pipeline", url), {
      method: "POST",
      headers: { authorization: `Bearer ${authToken}` },
      body: JSON.stringify({ baton, requests: [{ type: "execute", stmt: { sql } }] }),
    });
    const body = await response.json();
    baton = body.baton;
    return body.results[0].error?.code;
  };
  for (const sql of [
    "CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)",
    "BEGIN;",
    "INSERT INTO nodes VALUES (1, 2)",
  ]) {
    assert.equal(await findError(sql), undefined);
  }
  assert.equal(await findError("COMMIT;"), "SQLITE_CONSTRAINT");
  const code = await findError("INSERT INTO nodes VALUES (3, NULL)");
  assert.throws(() => assert.equal(code, undefined), { actual: "TRANSACTION_ABORTED" });
});
