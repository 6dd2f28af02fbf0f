import assert from "node:assert/strict";
import { test } from "node:test";

import { type Connection, type Transaction, connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";

import { createDatabase, createObserver, getConfig, queryColumn } from "./fixture.ts";

const SELECT_NAMES = "SELECT name FROM authors ORDER BY id";

async function createMigratedDatabase() {
  const database = await createDatabase();
  const connection = connect(getConfig(database));
  await connection.exec(`
    CREATE TABLE authors (id INTEGER PRIMARY KEY);
    ALTER TABLE authors ADD COLUMN name TEXT;
    CREATE UNIQUE INDEX authors_name ON authors (name);
    INSERT INTO authors VALUES (1, 'a');`);
  return { database, connection, observer: createObserver(database) };
}

test("prepared statements bind values and report changes", async () => {
  const { connection } = await createMigratedDatabase();
  const insert = await connection.prepare("INSERT INTO authors (name) VALUES (?)");
  assert.deepEqual(await insert.run(["b"]), { changes: 1, lastInsertRowid: 2 });
  await assert.rejects(insert.run(["b"]), /UNIQUE constraint failed: authors.name/);
  const select = (await connection.prepare("SELECT ?, ?, ?, ?, ?")).raw().safeIntegers();
  const values = [null, -(2n ** 63n), 1.5, "naïve '\"; 😀", Buffer.from([0, 255])];
  assert.deepEqual(await select.get(values), values);
});

test("a cursor returns many rows in order", async () => {
  const { connection } = await createMigratedDatabase();
  const sql = `WITH RECURSIVE numbers (value) AS
    (SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT 20000) SELECT value FROM numbers`;
  let rowCount = 0;
  for await (const row of connection.iterate(sql)) {
    assert.equal(row.value, ++rowCount);
  }
  assert.equal(rowCount, 20000);
});

test("batches and transactions are atomic", async () => {
  const { connection, observer } = await createMigratedDatabase();
  const batch = ["INSERT INTO authors VALUES (2, 'b')", "INSERT INTO authors VALUES (3, 'a')"];
  await assert.rejects(connection.batch(batch, "write"), /UNIQUE/);
  const insertNames = connection.transactionAsync(async (transaction: Transaction, names) => {
    for (const name of names) {
      await transaction.run("INSERT INTO authors (name) VALUES (?)", name);
    }
  });
  await assert.rejects(insertNames(["c", "a"]), /UNIQUE/);
  await insertNames(["d", "e"]);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "d", "e"]);
});

test("the connection tracks explicit transactions", async () => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN");
  await connection.run("DELETE FROM authors");
  assert.equal(connection.inTransaction, true);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a"]);
  await connection.run("COMMIT");
  assert.equal(connection.inTransaction, false);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), []);
});

test("a refused request does not turn its transaction into autocommitted statements", async () => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN");
  await connection.run("DELETE FROM authors");
  await assert.rejects(
    connection.all("SELECT zeroblob(1000000) FROM pragma_function_list"),
    /limit|large/,
  );
  await Promise.allSettled([connection.run("INSERT INTO authors VALUES (2, 'b')")]);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a"]);
  await connection.exec("ROLLBACK");
  assert.deepEqual(await connection.all(SELECT_NAMES), [{ name: "a" }]);
});

const REFUSALS: Record<string, [(connection: Connection) => Promise<unknown>, RegExp]> = {
  "an oversized cursor": [
    (connection) => connection.run("SELECT ?", "a".repeat(33 << 20)),
    /larger than the limit/,
  ],
  "an oversized pipeline": [
    (connection) => connection.exec(`SELECT '${"a".repeat(33 << 20)}'`),
    /larger than the limit/,
  ],
  "an invalid request": [(connection) => connection.run(7 as unknown as string), /invalid Hrana/],
  "an invalid token": [
    (connection) => connection.exec("SELECT 1", { requestHeaders: { Authorization: "Bearer a" } }),
    /token is invalid/,
  ],
};

for (const [name, [sendRequest, expectedError]] of Object.entries(REFUSALS)) {
  test(`${name} aborts its transaction`, async () => {
    const { connection, observer } = await createMigratedDatabase();
    await connection.exec("BEGIN");
    await connection.run("DELETE FROM authors");
    await assert.rejects(sendRequest(connection), expectedError);
    await assert.rejects(connection.run("INSERT INTO authors VALUES (2, 'b')"), /ROLLBACK/);
    await assert.rejects(connection.exec("COMMIT"), /ROLLBACK/);
    assert.equal(connection.inTransaction, true);
    await connection.exec("ROLLBACK");
    await connection.run("INSERT INTO authors VALUES (3, 'c')");
    assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "c"]);
  });
}

test("expected failure: a proxy's error aborts its transaction", async (context) => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN");
  const respondAsProxy = () => Promise.resolve(new Response("Bad Gateway", { status: 502 }));
  context.mock.method(globalThis, "fetch", respondAsProxy, { times: 1 });
  await assert.rejects(connection.run("DELETE FROM authors"), /502/);
  await Promise.allSettled([connection.run("INSERT INTO authors VALUES (2, 'b')")]);
  const names = await queryColumn(observer, SELECT_NAMES);
  assert.throws(() => {
    assert.deepEqual(names, ["a"], "known issue: the client autocommits on a new stream");
  }, /known issue/);
});

test("the compatibility client works through every node", async () => {
  const { database } = await createMigratedDatabase();
  for (const nodeIndex of database.urls.keys()) {
    const client = createClient(getConfig(database, "http", nodeIndex));
    assert.equal((await client.execute(SELECT_NAMES)).rows[0].name, "a");
  }
});

test("the x-namespace header selects the database", async () => {
  const { database } = await createMigratedDatabase();
  const url = new URL(database.urls[0]).origin;
  const requestHeaders = { "x-namespace": database.name };
  const connection = connect({ url, authToken: database.token, requestHeaders });
  assert.equal((await connection.get(SELECT_NAMES)).name, "a");
});

test("tokens are limited to their database and access", async () => {
  const { database } = await createMigratedDatabase();
  const url = database.urls[0];
  for (const authToken of [undefined, (await createDatabase()).token]) {
    await assert.rejects(connect({ url, authToken }).get(SELECT_NAMES), /token/);
  }
  const reader = connect({ url, authToken: database.read_only_token });
  await assert.rejects(reader.run("DELETE FROM authors"), /read-?only/);
  assert.equal((await reader.get(SELECT_NAMES)).name, "a");
});
