import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { type TestContext, describe, test } from "node:test";

import { type Client, type Config, createClient } from "@libsql/client";

import {
  PARENT_AND_CHILD,
  PARENT_REBUILD,
  SCHEMES,
  createDatabase,
  createObserver,
  getConfig,
  queryColumn,
} from "./fixture.ts";

const MIGRATION = [
  "CREATE TABLE books (id INTEGER PRIMARY KEY, author_id INTEGER REFERENCES authors)",
  // This row precedes its parent, which `migrate` allows by turning foreign keys off.
  "INSERT INTO books VALUES (1, 1)",
  "CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE)",
  "INSERT INTO authors VALUES (1, 'a')",
];
const SELECT_NAMES = "SELECT name FROM authors ORDER BY id";

function openClient(context: TestContext, config: Config): Client {
  const client = createClient(config);
  context.after(() => client.close());
  return client;
}

for (const scheme of SCHEMES) {
  describe(scheme, () => {
    async function createMigratedDatabase(context: TestContext) {
      const database = await createDatabase();
      const client = openClient(context, getConfig(database, scheme));
      await client.migrate(MIGRATION);
      return { database, client };
    }

    test("rebuilding a parent keeps its children", async (context) => {
      const client = openClient(context, getConfig(await createDatabase(), scheme));
      await client.batch(PARENT_AND_CHILD, "write");
      await assert.rejects(client.execute("DROP TABLE parent"), /without a parent/);
      await client.batch(PARENT_REBUILD, "write");
      assert.deepEqual(await queryColumn(client, "SELECT parent_id FROM child"), [1]);
    });

    test("a statement whose effect would end with its call is refused", async (context) => {
      const client = openClient(context, getConfig(await createDatabase(), scheme));
      for (const sql of ["BEGIN", "PRAGMA foreign_keys = OFF", "CREATE TEMP TABLE items (id)"]) {
        await assert.rejects(client.execute(sql), { code: "UNSAFE_REQUEST" });
        await assert.rejects(client.executeMultiple(sql), { code: "UNSAFE_REQUEST" });
      }
      await client.execute("PRAGMA foreign_keys = ON");
      await client.execute("PRAGMA journal_mode = WAL");
    });

    test("a statement after the error of a conflict clause fails", async (context) => {
      const { client } = await createMigratedDatabase(context);
      const transaction = await client.transaction("write");
      await assert.rejects(
        transaction.execute("INSERT OR ROLLBACK INTO authors VALUES (1, 'a')"),
        /UNIQUE/,
      );
      await assert.rejects(transaction.execute("INSERT INTO authors VALUES (2, 'b')"), {
        code: "TRANSACTION_ABORTED",
      });
      await transaction.rollback();
      assert.deepEqual(await queryColumn(client, SELECT_NAMES), ["a"]);
    });

    async function runQueuedStatement(context: TestContext, earlierStatements: string[]) {
      const { client } = await createMigratedDatabase(context);
      const transaction = await client.transaction("write");
      const conflict = "INSERT OR ROLLBACK INTO authors VALUES (1, 'a')";
      const statements = [...earlierStatements, conflict, "INSERT INTO authors VALUES (2, 'b')"];
      const results = statements.map((sql) => transaction.execute(sql));
      await assert.rejects(Promise.all(results), /UNIQUE/);
      await Promise.allSettled(results);
      transaction.close();
      return queryColumn(client, SELECT_NAMES);
    }

    for (const earlierStatements of [[], ["SELECT 1"], ["SELECT 1", "SELECT 2"]]) {
      test(`a statement that is queued behind a conflict clause at index ${String(earlierStatements.length)} does not autocommit`, async (context) => {
        const names = await runQueuedStatement(context, earlierStatements);
        assert.deepEqual(names, ["a"]);
      });
    }

    test("a statement that is queued behind a script's conflict clause does not autocommit", async (context) => {
      const { client } = await createMigratedDatabase(context);
      const transaction = await client.transaction("write");
      await Promise.allSettled([
        transaction.executeMultiple("INSERT OR ROLLBACK INTO authors VALUES (1, 'a')"),
        transaction.execute("INSERT INTO authors VALUES (2, 'b')"),
      ]);
      const names = await queryColumn(client, SELECT_NAMES);
      assert.deepEqual(names, ["a"]);
    });

    test("a string that is cut inside an emoji is stored with U+FFFD", async (context) => {
      const client = openClient(context, getConfig(await createDatabase(), scheme));
      const text = "a😀".slice(0, 2);
      const statement = { sql: `SELECT ? || '${text}'`, args: [text] };
      for (const result of [
        await client.execute(statement),
        ...(await client.batch([statement])),
      ]) {
        assert.equal(result.rows[0][0], "a\ufffda\ufffd");
      }
    });

    test("an infinite float is parsed", async (context) => {
      const client = openClient(context, getConfig(await createDatabase(), scheme));
      const values = await queryColumn(client, "VALUES (9e999), (-9e999)");
      assert.deepEqual(values.map(Number), [Infinity, -Infinity]);
    });

    test("values round trip", async (context) => {
      const config = getConfig(await createDatabase(), scheme);
      const client = openClient(context, { ...config, intMode: "bigint" });
      const values = [null, -(2n ** 63n), 1.5, "naïve '\"; 😀", new Uint8Array([0, 255]).buffer];
      const result = await client.execute("SELECT ?, ?, ?, ?, ?", values);
      assert.deepEqual(Array.from(result.rows[0]), values);
      const named = await client.execute("SELECT :a, @b, $c", { a: "x", "@b": "y", c: "z" });
      assert.deepEqual(Array.from(named.rows[0]), ["x", "y", "z"]);
    });

    test("every node reads the writes of the others", async (context) => {
      const { database } = await createMigratedDatabase(context);
      const expectedNames = ["a"];
      for (const nodeIndex of database.urls.keys()) {
        const client = openClient(context, getConfig(database, scheme, nodeIndex));
        assert.deepEqual(await queryColumn(client, SELECT_NAMES), expectedNames);
        const result = await client.execute("INSERT INTO authors (name) VALUES (?)", [
          `n${nodeIndex}`,
        ]);
        expectedNames.push(`n${nodeIndex}`);
        assert.equal(result.rowsAffected, 1);
        assert.equal(result.lastInsertRowid, BigInt(expectedNames.length));
      }
    });

    test("a batch is atomic, and foreign keys are on after a migration", async (context) => {
      const { client } = await createMigratedDatabase(context);
      const batch = ["INSERT INTO authors VALUES (2, 'b')", "INSERT INTO books VALUES (2, 7)"];
      await assert.rejects(client.batch(batch, "write"), {
        code: "SQLITE_CONSTRAINT",
        message: /FOREIGN KEY constraint failed/,
      });
      assert.deepEqual(await queryColumn(client, SELECT_NAMES), ["a"]);
    });

    test("a script keeps the statements before its error", async (context) => {
      const { client } = await createMigratedDatabase(context);
      const script = "INSERT INTO authors VALUES (2, 'b;'); DROP TABLE missing; DROP TABLE books";
      await assert.rejects(client.executeMultiple(script), /no such table: missing/);
      assert.deepEqual(await queryColumn(client, SELECT_NAMES), ["a", "b;"]);
      assert.deepEqual((await client.execute("SELECT id FROM books")).columnTypes, ["INTEGER"]);
    });

    test("transactions are isolated, commit and roll back", async (context) => {
      const { database, client } = await createMigratedDatabase(context);
      const observer = createObserver(database);
      const committed = await client.transaction("write");
      await committed.execute("INSERT INTO authors VALUES (2, 'b')");
      assert.deepEqual(await queryColumn(committed, SELECT_NAMES), ["a", "b"]);
      assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a"]);
      await committed.commit();
      const rolledBack = await client.transaction("write");
      await rolledBack.execute("INSERT INTO authors VALUES (3, 'c')");
      await rolledBack.rollback();
      assert.deepEqual(await queryColumn(observer, SELECT_NAMES), ["a", "b"]);
    });

    test("concurrent write transactions queue and lose no update", async (context) => {
      const { database, client } = await createMigratedDatabase(context);
      await client.executeMultiple("CREATE TABLE counter (value); INSERT INTO counter VALUES (0)");
      const increments = database.urls.flatMap((_, nodeIndex) => {
        const nodeClient = openClient(context, getConfig(database, scheme, nodeIndex));
        return Array.from({ length: 8 }, async () => {
          const transaction = await nodeClient.transaction("write");
          const [value] = await queryColumn(transaction, "SELECT value FROM counter");
          await transaction.execute({
            sql: "UPDATE counter SET value = ?",
            args: [Number(value) + 1],
          });
          await transaction.commit();
        });
      });
      await Promise.all(increments);
      assert.deepEqual(await queryColumn(client, "SELECT value FROM counter"), [increments.length]);
    });

    test("read mode refuses writes", async (context) => {
      const { client } = await createMigratedDatabase(context);
      await assert.rejects(client.batch(["DELETE FROM books"], "read"), /read-?only/);
      const [result] = await client.batch(["SELECT * FROM books"], "read");
      assert.equal(result.rows.length, 1);
    });

    test("a 10 MB blob round trips", async (context) => {
      const { client } = await createMigratedDatabase(context);
      const blob = randomBytes(10_000_000);
      await client.batch(["CREATE TABLE files (data)", ["INSERT INTO files VALUES (?)", [blob]]]);
      const [data] = await queryColumn(client, "SELECT data FROM files");
      assert(blob.equals(Buffer.from(data as ArrayBuffer)));
    });

    test("tokens are limited to their database and access", async (context) => {
      const { database } = await createMigratedDatabase(context);
      const { url } = getConfig(database, scheme);
      for (const authToken of [undefined, "invalid", (await createDatabase()).token]) {
        await assert.rejects(openClient(context, { url, authToken }).execute("SELECT 1"), /token/);
      }
      const reader = openClient(context, { url, authToken: database.read_only_token });
      await assert.rejects(reader.execute("DELETE FROM books"), /read-?only/);
      assert.deepEqual(await queryColumn(reader, "SELECT id FROM books"), [1]);
    });
  });
}

test("a transaction continues through any node", async () => {
  const database = await createDatabase();
  const ports = database.urls.map((url) => new URL(url).port);
  let requestCount = 0;
  // Acts as a round-robin load balancer.
  const fetchFromNextNode = async (request: Request) => {
    const url = new URL(request.url);
    url.port = ports[requestCount++ % ports.length];
    return fetch(url, { method: "POST", headers: request.headers, body: await request.text() });
  };
  const client = createClient({ ...getConfig(database), fetch: fetchFromNextNode });
  await client.migrate(MIGRATION);
  const transaction = await client.transaction("write");
  for (const name of ["b", "c", "d"]) {
    await transaction.execute({ sql: "INSERT INTO authors (name) VALUES (?)", args: [name] });
  }
  assert.deepEqual(await queryColumn(createObserver(database), SELECT_NAMES), ["a"]);
  await transaction.commit();
  assert.deepEqual(await queryColumn(client, SELECT_NAMES), ["a", "b", "c", "d"]);
});

test("a URL without its trailing slash gives an error that names the slash", async () => {
  const { url, authToken } = getConfig(await createDatabase());
  const client = createClient({ url: url.slice(0, -1), authToken });
  await assert.rejects(client.execute("SELECT 1"), /slash/);
});

test("ws: requests that wait for a transaction's lock do not block its COMMIT", async (context) => {
  const client = createClient({ ...getConfig(await createDatabase(), "ws"), concurrency: 1000 });
  context.after(() => client.close());
  await client.execute("CREATE TABLE items (value)");
  const transaction = await client.transaction("write");
  await transaction.execute("INSERT INTO items VALUES (0)");
  // Each has two unanswered requests: its statement, and the close of its stream.
  const writes = Array.from({ length: 230 }, () => client.execute("INSERT INTO items VALUES (1)"));
  await new Promise(setImmediate);
  await transaction.commit();
  await Promise.all(writes);
  assert.deepEqual(await queryColumn(client, "SELECT count(*) FROM items"), [231]);
});
