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
