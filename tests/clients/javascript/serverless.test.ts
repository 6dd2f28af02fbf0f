import assert from "node:assert/strict";
import { test } from "node:test";

import { type Connection, type Transaction, connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";

import {
  type Database,
  PARENT_AND_CHILD,
  createDatabase,
  createObserver,
  getConfig,
  queryColumn,
} from "./fixture.ts";

const SELECT_NAMES = "SELECT name FROM authors ORDER BY id";
const ORIGINAL_FETCH = fetch;

const respondAsProxy = () => Promise.resolve(new Response("Bad Gateway", { status: 502 }));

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

for (const [name, scripts] of Object.entries({
  script: ["BEGIN; DELETE FROM authors; DELETE FROM missing; COMMIT"],
  COMMIT: [
    "CREATE TABLE books (author_id REFERENCES authors DEFERRABLE INITIALLY DEFERRED)",
    "BEGIN; INSERT INTO books VALUES (9)",
    "COMMIT;",
  ],
})) {
  test(`a write after a failed ${name} joins no transaction`, async () => {
    const { connection, observer } = await createMigratedDatabase();
    await assert.rejects(async () => {
      for (const script of scripts) await connection.exec(script);
    }, /no such table|FOREIGN KEY/);
    await assert.rejects(connection.exec("INSERT INTO authors VALUES (2, 'b')"), /ROLLBACK/);
    await connection.exec("BEGIN; INSERT INTO authors VALUES (3, 'c'); COMMIT");
    assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "c"]);
  });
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
  // A query would stream this row.
  const insert = "INSERT INTO authors VALUES (3, 'c') RETURNING zeroblob(30000000)";
  await assert.rejects(connection.all(insert), /limit|large/);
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

test("a proxy's error aborts its transaction", async (context) => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN");
  context.mock.method(globalThis, "fetch", respondAsProxy, { times: 1 });
  await assert.rejects(connection.run("DELETE FROM authors"), /502/);
  await Promise.allSettled([connection.run("INSERT INTO authors VALUES (2, 'b')")]);
  const names = await queryColumn(observer, SELECT_NAMES);
  assert.deepEqual(names, ["a"]);
});

// A fenced node closes the connections that the client could reuse for that request.
test("an error whose hidden request fails aborts its transaction", async (context) => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN");
  const failHiddenRequest = (url: string, options: { body: string }) =>
    options.body.includes('"requests":[{"type":"get_autocommit"}]')
      ? Promise.reject(new TypeError("fetch failed"))
      : ORIGINAL_FETCH(url, options);
  const mock = context.mock.method(globalThis, "fetch", failHiddenRequest);
  await assert.rejects(connection.run("DELETE FROM missing"), /no such table/);
  mock.mock.restore();
  await Promise.allSettled([connection.run("INSERT INTO authors VALUES (2, 'b')")]);
  const names = await queryColumn(observer, SELECT_NAMES);
  assert.deepEqual(names, ["a"]);
});

async function configureDatabase(database: Database, config: object): Promise<void> {
  const url = new URL(`/v1/namespaces/${database.name}/config`, database.urls[0]);
  const headers = { authorization: `Bearer ${process.env.FLOTILLA_ADMIN_TOKEN}` };
  const response = await ORIGINAL_FETCH(url, {
    method: "POST",
    headers,
    body: JSON.stringify(config),
  });
  assert.equal(response.status, 200, await response.text());
}

const SESSION_REFUSALS: Record<
  string,
  (connection: Connection, database: Database) => Promise<unknown>
> = {
  ...Object.fromEntries(
    Object.entries(REFUSALS).map(([name, [sendRequest]]) => [
      name,
      (connection: Connection) => assert.rejects(sendRequest(connection)),
    ]),
  ),
  "a rate limit": async (connection, database) => {
    await configureDatabase(database, { max_requests_per_second: 1 });
    await assert.rejects(async () => {
      for (let index = 0; index < 100; index++) await connection.get("SELECT 1");
    });
    await configureDatabase(database, { max_requests_per_second: 0 });
  },
};

for (const [name, causeRefusal] of Object.entries(SESSION_REFUSALS)) {
  test(`${name} keeps pragmas, temporary tables and the last rowid`, async () => {
    const { database, connection } = await createMigratedDatabase();
    await connection.batch(PARENT_AND_CHILD);
    for (const [setup, statement, query] of [
      ["PRAGMA foreign_keys = OFF", "DELETE FROM parent", "SELECT count(*) FROM child"],
      [
        "CREATE TEMP TABLE authors (id)",
        "DELETE FROM authors",
        "SELECT count(*) FROM main.authors",
      ],
      ["INSERT INTO parent VALUES (1, 'a')", "SELECT 1", "SELECT last_insert_rowid()"],
    ]) {
      const connection = connect(getConfig(database));
      await connection.exec(setup);
      await causeRefusal(connection, database);
      await connection.run(statement);
      assert.deepEqual(Object.values(await connection.get(query)), [1], setup);
    }
  });
}

test("a batch is atomic after a refused check of autocommit", async (context) => {
  const { database, connection, observer } = await createMigratedDatabase();
  const blockAfterResponse = async (url: string, options: object) => {
    const body = await (await ORIGINAL_FETCH(url, options)).arrayBuffer();
    await configureDatabase(database, { block_reads: true });
    return new Response(body);
  };
  await connection.exec("BEGIN");
  context.mock.method(globalThis, "fetch", blockAfterResponse, { times: 1 });
  await assert.rejects(connection.run("INSERT OR ROLLBACK INTO authors VALUES (1, 'a')"), /UNIQUE/);
  await configureDatabase(database, { block_reads: false });
  const batch = ["INSERT INTO authors VALUES (2, 'b')", "INSERT INTO authors VALUES (3, 'a')"];
  await assert.rejects(connection.batch(batch, "write"), /ROLLBACK/);
  await connection.exec("ROLLBACK");
  await assert.rejects(connection.batch(batch, "write"), /UNIQUE/);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a"]);
});

test("a script that leaves orphans reports its cause", async () => {
  const connection = connect(getConfig(await createDatabase()));
  const script = [...PARENT_AND_CHILD, "DROP TABLE parent"].join(";");
  await assert.rejects(connection.exec(script), /FOREIGN KEY constraint failed/);
});

test("transaction() recovers from an outage that also failed its ROLLBACK", async (context) => {
  const { connection, observer } = await createMigratedDatabase();
  const insertAuthor = connection.transaction(async (name: string, losesNetwork: boolean) => {
    await connection.run("SELECT 1");
    if (losesNetwork) context.mock.method(globalThis, "fetch", respondAsProxy, { times: 2 });
    await connection.run("INSERT INTO authors (name) VALUES (?)", name);
  });
  await assert.rejects(insertAuthor("b", true), /502/);
  await insertAuthor("c", false);
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "c"]);
});

test("behind a proxy without --public-url, batches run and transactions are refused", async () => {
  const { database, observer } = await createMigratedDatabase();
  const requestHeaders = { "x-forwarded-proto": "https" };
  const connection = connect({ ...getConfig(database), requestHeaders });
  await assert.rejects(connection.transaction(() => {})(), /--public-url/);
  await connection.batch(["INSERT INTO authors VALUES (2, 'b')"], "write");
  await connection.run("INSERT INTO authors VALUES (3, 'c')");
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "b", "c"]);
});

test("a statement after a refused COMMIT does not autocommit", async () => {
  const { database, connection, observer } = await createMigratedDatabase();
  await connection.exec("BEGIN; DELETE FROM authors");
  await configureDatabase(database, { block_writes: true });
  await assert.rejects(connection.exec("COMMIT"));
  await configureDatabase(database, { block_writes: false });
  await assert.rejects(connection.run("INSERT INTO authors VALUES (2, 'b')"));
  await connection.exec("ROLLBACK");
  await connection.run("INSERT INTO authors VALUES (3, 'c')");
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "c"]);
});

test("a temporary table is not silently lost after an unknown outcome", async (context) => {
  const { connection, observer } = await createMigratedDatabase();
  await connection.exec("CREATE TEMP TABLE authors (id)");
  // A node gives this response if the store does not confirm a request that has run.
  const reportUnknownOutcome = async (url: string, options: { body: string }) => {
    await (await ORIGINAL_FETCH(url, options)).arrayBuffer();
    const entries = [{ baton: JSON.parse(options.body).baton }, UNKNOWN_OUTCOME];
    return new Response(entries.map((entry) => `${JSON.stringify(entry)}\n`).join(""));
  };
  context.mock.method(globalThis, "fetch", reportUnknownOutcome, { times: 1 });
  await assert.rejects(connection.get("SELECT 1"), { code: "OUTCOME_UNKNOWN" });
  await assert.rejects(connection.run("DELETE FROM authors"), { code: "BATON_REUSED" });
  assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a"]);
  await connection.get("SELECT 1");
});

test("a refused COMMIT keeps pragmas and reports its own error", async () => {
  const { database, connection } = await createMigratedDatabase();
  await connection.exec("PRAGMA foreign_keys = OFF");
  const transaction = connection.transaction(async () => {
    await connection.run("DELETE FROM authors");
    await configureDatabase(database, { block_writes: true });
  });
  await assert.rejects(transaction(), { code: "BLOCKED" });
  assert.deepEqual(await connection.get("PRAGMA foreign_keys"), { foreign_keys: 0 });
});

for (const [name, throwsError] of [
  ["after a refused COMMIT", false],
  ["after the application's error", true],
] as const) {
  test(`a refused ROLLBACK ${name} keeps the connection usable`, async () => {
    const { database, connection } = await createMigratedDatabase();
    await connection.exec("PRAGMA foreign_keys = OFF");
    const transaction = connection.transaction(async () => {
      await connection.run("DELETE FROM authors");
      await configureDatabase(database, { block_reads: true });
      if (throwsError) throw Object.assign(new Error("failed"), { code: "APPLICATION" });
    });
    await assert.rejects(transaction(), { code: throwsError ? "APPLICATION" : "BLOCKED" });
    await assert.rejects(connection.get("SELECT 1"), { code: "BLOCKED" });
    await configureDatabase(database, { block_reads: false });
    await connection.transaction(() => connection.run("INSERT INTO authors VALUES (2, 'b')"))();
    assert.deepEqual(await connection.all(SELECT_NAMES), [{ name: "a" }, { name: "b" }]);
    assert.deepEqual(await connection.get("PRAGMA foreign_keys"), { foreign_keys: 0 });
  });
}

test("a proxy's error keeps pragmas", async (context) => {
  const { connection } = await createMigratedDatabase();
  await connection.exec("PRAGMA foreign_keys = OFF");
  context.mock.method(globalThis, "fetch", respondAsProxy, { times: 1 });
  await assert.rejects(connection.run("SELECT 1"), /502/);
  const row = await connection.get("PRAGMA foreign_keys");
  assert.equal(row.foreign_keys, 0);
});

test("a statement that is queued behind a conflict clause does not autocommit", async () => {
  const { connection, observer } = await createMigratedDatabase();
  const insertAuthor = (name: string) =>
    connection.run(`INSERT OR ROLLBACK INTO authors (name) VALUES ('${name}')`);
  await assert.rejects(connection.transaction(() => Promise.all(["a", "b"].map(insertAuthor)))());
  const names = await queryColumn(observer, SELECT_NAMES);
  assert.deepEqual(names, ["a"]);
});

const UNKNOWN_OUTCOME = { type: "error", error: { code: "OUTCOME_UNKNOWN", message: "unknown" } };
/** What the client gets in place of the response to a COMMIT that has taken effect, and must then report. */
const LOST_RESPONSES: Record<string, [(baton: string) => Response, RegExp]> = {
  "a broken connection": [() => assert.fail("the response is lost"), /the response is lost/],
  "status 504": [() => new Response("", { status: 504 }), /504/],
  "an aborting response": [
    (baton) => Response.json({ baton: `!${baton}`, results: [UNKNOWN_OUTCOME, UNKNOWN_OUTCOME] }),
    /OUTCOME_UNKNOWN/,
  ],
};

for (const [name, [createResponse, expectedError]] of Object.entries(LOST_RESPONSES)) {
  test(`transaction() reports no definite error after ${name}`, async (context) => {
    for (const [setup, blocksReads] of [
      ["SELECT 1", false],
      ["SELECT 1", true],
      ["PRAGMA foreign_keys = OFF", true],
    ] as const) {
      const { database, connection, observer } = await createMigratedDatabase();
      const loseResponse = async (url: string, options: { body: string }) => {
        await (await ORIGINAL_FETCH(url, options)).arrayBuffer();
        await configureDatabase(database, { block_reads: blocksReads });
        return createResponse(JSON.parse(options.body).baton);
      };
      await connection.exec(setup);
      const transaction = connection.transaction(async () => {
        await connection.run("INSERT INTO authors VALUES (2, 'b')");
        context.mock.method(globalThis, "fetch", loseResponse, { times: 1 });
      });
      await assert.rejects(transaction(), (error: Error & { code?: string }) =>
        expectedError.test(`${error.code}: ${error.message}`),
      );
      await configureDatabase(database, { block_reads: false });
      assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "b"]);
      await connection.transaction(() => connection.run("DELETE FROM authors"))();
    }
  });
}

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
