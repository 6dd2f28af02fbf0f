// Writes through replicas that the clients would lose or misapply. journal/replica-client-defects.md has their requests.
import assert from "node:assert/strict";
import { copyFileSync, readdirSync } from "node:fs";
import { basename, dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { type Client, createClient } from "@libsql/client";
import { connect } from "@tursodatabase/sync";
import NativeDatabase from "libsql";

import { type Database, createDatabase, getConfig, queryColumn } from "./fixture.ts";
import {
  callAdminApi,
  captureError,
  captureTimestamp,
  choosePath,
  openLibsqlClient,
  openTursoClient,
  startProxy,
} from "./replica-fixture.ts";

const ITEMS =
  "CREATE TABLE items (code TEXT PRIMARY KEY, note, value); INSERT INTO items VALUES ('a', 1, 2)";
const LIST_CODES = "SELECT code FROM items ORDER BY code";
const ACCOUNTS = `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, filler);
  INSERT INTO accounts SELECT value, 100, zeroblob(3000) FROM generate_series(1, 10)`;
const LIST_BALANCES = "SELECT balance FROM accounts";

async function createServer(schema: string): Promise<[Database, Client]> {
  const database = await createDatabase();
  const server = createClient(getConfig(database));
  await server.executeMultiple(schema);
  return [database, server];
}

/** A read of a replica waits for no I/O, unless its only connection is in use. */
function hasFreeConnection(replica: Client): Promise<boolean> {
  return Promise.race([replica.execute("SELECT 1").then(() => true), setImmediate(false)]);
}

/** `check` returns whether the result is right. The test fails once it is, or if a call fails. */
function testKnownIssue(name: string, check: (context: TestContext) => Promise<boolean>): void {
  test(`known issue: ${name}`, async (context) =>
    assert(!(await check(context)), "the issue is fixed"));
}

async function hasRows(client: Client, sql: string, expected: unknown[]): Promise<boolean> {
  return String(await queryColumn(client, sql)) === String(expected);
}

function buildTransfer(sourceId: number, targetId: number): string {
  return `UPDATE accounts SET balance = balance + iif(id = ${sourceId}, -1, 1) WHERE id IN (${sourceId}, ${targetId})`;
}

/** Each of these pulls has an odd number of changed pages, and so needs padding. */
async function runPaddedPulls(server: Client, replica: Client): Promise<void> {
  for (let round = 0; round < 20; round++) {
    await server.execute(buildTransfer(9, 10));
    await replica.sync();
  }
}

for (const [name, schema, sql, expectedError] of [
  [
    "a table rebuild",
    ITEMS,
    `CREATE TABLE copy (code TEXT PRIMARY KEY); INSERT INTO copy SELECT code FROM items;
     DROP TABLE items; ALTER TABLE copy RENAME TO items`,
    /syntax error/,
  ],
  [
    "a table rebuild with CREATE TABLE AS",
    ITEMS,
    "CREATE TABLE copy AS SELECT code FROM items; DROP TABLE items; ALTER TABLE copy RENAME TO items",
    /may be a copy/,
  ],
  [
    "a table rebuild through a backup table",
    ITEMS,
    `CREATE TABLE copy (code TEXT PRIMARY KEY); INSERT INTO copy SELECT code FROM items;
     DROP TABLE items; CREATE TABLE items AS SELECT * FROM copy; DROP TABLE copy`,
    /syntax error/,
  ],
  [
    "a table rebuild that begins with RENAME",
    ITEMS,
    "ALTER TABLE items RENAME TO old; CREATE TABLE items (code TEXT PRIMARY KEY); DROP TABLE old",
    /no such table/,
  ],
  ["an update of a text key", ITEMS, "UPDATE items SET code = 'b'", /matches no row/],
  [
    "a row with NULL in its key",
    "CREATE TABLE items (code, part, PRIMARY KEY (code, part)); INSERT INTO items VALUES ('a', NULL)",
    "DELETE FROM items",
    /NULL in its key/,
  ],
  [
    "a row without a key",
    "CREATE TABLE items (code); INSERT INTO items VALUES ('a')",
    "DELETE FROM items",
    /PRIMARY KEY/,
  ],
  [
    "a row before a dropped column",
    ITEMS,
    "INSERT INTO items VALUES ('b', 1, 2); ALTER TABLE items DROP COLUMN note; ALTER TABLE items ADD COLUMN note",
    /other columns/,
  ],
] as const) {
  test(`Turso's push of ${name} fails without an effect`, async () => {
    const [database, server] = await createServer(schema);
    const replica = await openTursoClient(database, choosePath());
    await replica.exec(sql);
    await assert.rejects(replica.push(), expectedError);
    await assert.rejects(replica.push(), /no effect/);
    assert.deepEqual(await queryColumn(server, LIST_CODES), ["a"]);
  });
}

test("a pull undoes Turso's refused update of a key, and later pushes succeed", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = await openTursoClient(database, choosePath());
  await replica.exec("UPDATE items SET code = 'b'; INSERT INTO items (code) VALUES ('c')");
  await assert.rejects(replica.push(), /matches no row/);
  await server.execute("INSERT INTO items (code) VALUES ('d')");
  await replica.pull();
  await replica.push();
  assert.deepEqual(await queryColumn(server, LIST_CODES), ["a", "c", "d"]);
});

const FAMILY = `CREATE TABLE parents (id INTEGER PRIMARY KEY, name);
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id REFERENCES parents ON DELETE CASCADE);
  INSERT INTO parents VALUES (1, 'a'), (2, 'b'); INSERT INTO children VALUES (1, 1), (2, 2)`;
const LIST_CHILDREN = "SELECT id FROM children";
const DELETE_PARENT = "PRAGMA foreign_keys = ON; DELETE FROM parents WHERE id = 2";
const REUSE_PARENT_KEY = `${DELETE_PARENT}; INSERT INTO parents (name) VALUES ('c')`;
const REPLACE_PARENT = "REPLACE INTO parents VALUES (2, 'c')";

/** Returns a client of a database with `schema`, and a replica that has run `sql`. */
async function prepareTursoPush(schema: string, sql: string) {
  const [database, server] = await createServer(schema);
  const replica = await openTursoClient(database, choosePath());
  await replica.exec(sql);
  return { server, replica };
}

test("Turso's push deletes the child rows that the replica's cascade has deleted", async () => {
  const { server, replica } = await prepareTursoPush(FAMILY, DELETE_PARENT);
  await replica.push();
  assert.deepEqual(await queryColumn(server, LIST_CHILDREN), [1]);
});

test("Turso's push of a replaced parent keeps the children that the replica has kept", async () => {
  const { server, replica } = await prepareTursoPush(FAMILY, REPLACE_PARENT);
  await assert.rejects(replica.push(), /reused a key/);
  await replica.exec("UPDATE children SET parent_id = 2 WHERE parent_id = 2");
  await replica.push();
  assert.deepEqual(await queryColumn(server, LIST_CHILDREN), [1, 2]);
});

test("Turso's push gives a new parent none of the children that the replica has deleted", async () => {
  const { server, replica } = await prepareTursoPush(FAMILY, REUSE_PARENT_KEY);
  await assert.rejects(replica.push(), /reused a key/);
  await server.execute("DELETE FROM children WHERE parent_id = 2");
  await replica.push();
  assert.deepEqual(await queryColumn(server, "SELECT name FROM parents"), ["a", "c"]);
});

for (const [name, sql, expectedIds] of [
  ["a parent that reuses the key of a cascading DELETE", REUSE_PARENT_KEY, [1]],
  ["a REPLACE of a parent with one child", REPLACE_PARENT, [1, 2]],
] as const) {
  testKnownIssue(`Turso pushes ${name}`, async () => {
    const { server, replica } = await prepareTursoPush(FAMILY, sql);
    return (
      !(await captureError(replica.push())) && hasRows(server, LIST_CHILDREN, [...expectedIds])
    );
  });
}

for (const sql of ["DROP TABLE items", "ALTER TABLE items DROP COLUMN note"]) {
  testKnownIssue(`Turso pushes a ${sql} that another writer has run too`, async () => {
    const { server, replica } = await prepareTursoPush(
      `${ITEMS}; ${FAMILY}`,
      `${sql}; DELETE FROM children WHERE id = 2`,
    );
    await server.execute(sql);
    return !(await captureError(replica.push())) && hasRows(server, LIST_CHILDREN, [1]);
  });
}

testKnownIssue("Turso pushes the DROP of a table that the replica has written", async () => {
  const { server, replica } = await prepareTursoPush(
    `${ITEMS}; ${FAMILY}`,
    "INSERT INTO items VALUES ('b', 1, 2); DROP TABLE items; DELETE FROM children WHERE id = 2",
  );
  return !(await captureError(replica.push())) && hasRows(server, LIST_CHILDREN, [1]);
});

testKnownIssue("Turso can pull after another writer has taken its unique value", async () => {
  const schema = "CREATE TABLE items (code TEXT PRIMARY KEY, value UNIQUE)";
  const { server, replica } = await prepareTursoPush(schema, "INSERT INTO items VALUES ('a', 1)");
  await server.execute("INSERT INTO items VALUES ('b', 1)");
  await assert.rejects(replica.push(), /UNIQUE/);
  return !(await captureError(replica.pull()));
});

testKnownIssue("Turso's update of a key keeps another writer's row with that key", async () => {
  const { server, replica } = await prepareTursoPush(
    ITEMS,
    "UPDATE items SET code = 'b', value = 3",
  );
  await server.execute("INSERT INTO items VALUES ('b', 1, 4)");
  await captureError(replica.push());
  return hasRows(server, "SELECT value FROM items WHERE code = 'b'", [4]);
});

testKnownIssue("Turso's cascade keeps another parent's child with NOCASE", async () => {
  const { server, replica } = await prepareTursoPush(
    `CREATE TABLE parents (code TEXT PRIMARY KEY); INSERT INTO parents VALUES ('a'), ('A');
     CREATE TABLE children (
       id INTEGER PRIMARY KEY, code TEXT COLLATE NOCASE REFERENCES parents ON DELETE CASCADE);
     INSERT INTO children VALUES (1, 'a'), (2, 'A')`,
    "PRAGMA foreign_keys = ON; DELETE FROM parents WHERE code = 'a'",
  );
  await replica.push();
  return hasRows(server, LIST_CHILDREN, [2]);
});

testKnownIssue("Turso pushes an UPDATE in the batch before a DROP COLUMN", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = await connect({
    path: choosePath(),
    url: database.urls[0],
    authToken: database.token,
    pushOperationsThreshold: 1,
  });
  await replica.exec("UPDATE items SET note = 7; ALTER TABLE items DROP COLUMN note");
  await captureError(replica.push());
  return hasRows(server, "SELECT value FROM items", [2]);
});

test("a Turso replica does not repeat a push that a restore has undone", async () => {
  const [database, server] = await createServer(ITEMS);
  const [replica, timestamp] = [
    await openTursoClient(database, choosePath()),
    await captureTimestamp(),
  ];
  await replica.exec("DELETE FROM items");
  await replica.push();
  await callAdminApi(database, "POST", "/restore", { timestamp });
  for (const method of ["push", "pull", "push"] as const) {
    await replica[method]();
  }
  assert.deepEqual(await replica.all(LIST_CODES), [{ code: "a" }]);
  assert.deepEqual(await queryColumn(server, LIST_CODES), ["a"]);
});

test("libSQL's sync fails after a local VACUUM", async () => {
  const [database, server] = await createServer(ACCOUNTS);
  const replica = openLibsqlClient(database, choosePath());
  await runPaddedPulls(server, replica);
  await replica.execute("VACUUM");
  await server.execute(buildTransfer(1, 2));
  await assert.rejects(replica.sync(), /WalConflict/);
});

test("a late response does not overwrite what another libSQL connection has pulled", async (context) => {
  const [[database, server], path] = [await createServer(ACCOUNTS), choosePath()];
  const proxy = await startProxy(database);
  context.after(proxy.stop);
  const replica = openLibsqlClient(proxy.database, path);
  await runPaddedPulls(server, replica);
  await server.execute(buildTransfer(1, 2));
  const sql = buildTransfer(2, 3);
  await proxy.sendCommand({ action: "overtakeResponse", text: "/sync/", sql, path });
  await assert.rejects(replica.sync(), /WalConflict/);
  const reopened = openLibsqlClient(database, path);
  await reopened.sync();
  assert.deepEqual(
    await queryColumn(reopened, LIST_BALANCES),
    await queryColumn(server, LIST_BALANCES),
  );
});

test("a rate limit fails no libSQL write that has committed", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = openLibsqlClient(database, choosePath());
  // A write takes two requests, and its pull a third.
  await callAdminApi(database, "POST", "/config", { max_requests_per_second: 2 });
  const error = await captureError(replica.execute("DELETE FROM items"));
  await callAdminApi(database, "POST", "/config", { max_requests_per_second: 0 });
  assert.deepEqual(await queryColumn(server, LIST_CODES), error ? ["a"] : [], error);
});

test("a rate limit fails no libSQL migration that has committed, and no later call", async () => {
  // The burst of each limit ends at another request of the migration.
  const migrateWithLimit = async (limit: number) => {
    const [database, server] = await createServer(ITEMS);
    const replica = openLibsqlClient(database, choosePath());
    await callAdminApi(database, "POST", "/config", { max_requests_per_second: limit });
    const error = await captureError(replica.migrate(["DELETE FROM items"]));
    await callAdminApi(database, "POST", "/config", { max_requests_per_second: 0 });
    assert.deepEqual(await queryColumn(server, LIST_CODES), error ? ["a"] : [], error);
    assert(await hasFreeConnection(replica), error);
  };
  for (const limit of [2, 6, 7, 8, 9, 10]) {
    await migrateWithLimit(limit);
  }
});

test("a refusal of the pragma that ends a libSQL migration names OUTCOME_UNKNOWN", async () => {
  const [database] = await createServer(ITEMS);
  await callAdminApi(database, "POST", "/config", { block_reads: true });
  const { url, ...options } = getConfig(database);
  const connection = new NativeDatabase(url, options as NativeDatabase.Options);
  assert.throws(() => connection.prepare("PRAGMA foreign_keys=on"), /OUTCOME_UNKNOWN/);
  assert.throws(
    () => connection.prepare("PRAGMA foreign_keys=off"),
    (error) => !String(error).includes("OUTCOME_UNKNOWN"),
  );
});

for (const [name, sql, query, expected] of [
  [
    "a renamed table",
    "ALTER TABLE items RENAME TO copy",
    "SELECT count(*) FROM pragma_table_info('copy')",
    [3],
  ],
  [
    "the rows of CREATE TABLE AS",
    "CREATE TABLE copy AS SELECT * FROM items",
    "SELECT code FROM copy",
    ["a"],
  ],
  ["a view", "CREATE VIEW copy AS SELECT 1", "SELECT count(*) FROM pragma_table_info('copy')", [1]],
  [
    "an upsert that changes a key",
    "INSERT INTO items (code) VALUES ('a') ON CONFLICT DO UPDATE SET code = 'b'",
    LIST_CODES,
    ["b"],
  ],
] as const) {
  testKnownIssue(`Turso pushes ${name}`, async () => {
    const [database, server] = await createServer(ITEMS);
    const replica = await openTursoClient(database, choosePath());
    await replica.exec(sql);
    await replica.push();
    return hasRows(server, query, [...expected]);
  });
}

testKnownIssue("Turso pushes a write after its files were restored from a backup", async () => {
  const [[database, server], path, backupPath] = [
    await createServer(ITEMS),
    choosePath(),
    choosePath(),
  ];
  const insertAndPush = async (replicaPath: string, code: string) => {
    const replica = await openTursoClient(database, replicaPath);
    await replica.exec(`INSERT INTO items (code) VALUES ('${code}')`);
    await replica.push();
    await replica.close();
  };
  await insertAndPush(path, "b");
  for (const name of readdirSync(dirname(path)).filter((name) => name.startsWith(basename(path)))) {
    copyFileSync(join(dirname(path), name), backupPath + name.slice(basename(path).length));
  }
  await insertAndPush(path, "c");
  await insertAndPush(backupPath, "d");
  return hasRows(server, LIST_CODES, ["a", "b", "c", "d"]);
});

testKnownIssue("a lone BEGIN on a libSQL replica keeps the next write uncommitted", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = openLibsqlClient(database, choosePath());
  await replica.execute("BEGIN");
  await replica.execute("DELETE FROM items");
  return hasRows(server, LIST_CODES, ["a"]);
});

testKnownIssue("a libSQL replica sends a script that sets busy_timeout", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = openLibsqlClient(database, choosePath());
  await replica.executeMultiple("PRAGMA busy_timeout = 5; DELETE FROM items");
  await replica.sync();
  return hasRows(server, LIST_CODES, []);
});

testKnownIssue("a libSQL replica notices a local write that it has checkpointed", async () => {
  const [database, server] = await createServer(ACCOUNTS);
  const replica = openLibsqlClient(database, choosePath());
  await runPaddedPulls(server, replica);
  await replica.executeMultiple(`${buildTransfer(1, 2)}; PRAGMA wal_checkpoint(TRUNCATE)`);
  await server.execute(buildTransfer(3, 4));
  await replica.sync();
  return hasRows(replica, LIST_BALANCES, await queryColumn(server, LIST_BALANCES));
});

testKnownIssue("a libSQL write that reports WalConflict has not committed", async () => {
  const [database, server] = await createServer(ITEMS);
  const replica = openLibsqlClient(database, choosePath());
  await replica.execute("VACUUM");
  await assert.rejects(replica.execute("DELETE FROM items"), /WalConflict/);
  return hasRows(server, LIST_CODES, ["a"]);
});

/** Opens a replica of npm's `libsql` that loses the response to its pull after `sql`. */
async function openWithLostPull(context: TestContext, sql: string) {
  const [database, server] = await createServer(ITEMS);
  const proxy = await startProxy(database);
  context.after(proxy.stop);
  const options = { syncUrl: proxy.database.urls[0], authToken: database.token };
  const replica = new NativeDatabase(choosePath(), options as NativeDatabase.Options);
  await proxy.sendCommand({ action: "loseNextPull", text: sql });
  return { replica, server };
}

testKnownIssue(
  "libSQL's transaction() reports the failed pull after its COMMIT",
  async (context) => {
    const { replica, server } = await openWithLostPull(context, "COMMIT");
    const error = await captureError(
      (async () => replica.transaction(() => replica.exec("DELETE FROM items"))())(),
    );
    assert.deepEqual(await queryColumn(server, LIST_CODES), []);
    return !error?.includes("InvalidParserState");
  },
);

testKnownIssue("a libSQL write commits after the pull of a BEGIN has failed", async (context) => {
  const { replica, server } = await openWithLostPull(context, "BEGIN");
  assert.throws(
    replica.transaction(() => undefined),
    /HttpDispatch/,
  );
  replica.exec("DELETE FROM items");
  replica.close();
  return hasRows(server, LIST_CODES, []);
});

testKnownIssue(
  "a libSQL replica works after the last pragma of migrate() has failed",
  async (context) => {
    const [database] = await createServer(ITEMS);
    const proxy = await startProxy(database);
    context.after(proxy.stop);
    const replica = openLibsqlClient(proxy.database, choosePath());
    await proxy.sendCommand({ action: "loseResponse", text: "foreign_keys=on" });
    await assert.rejects(replica.migrate(["DELETE FROM items"]), /connection closed/);
    return hasFreeConnection(replica);
  },
);
