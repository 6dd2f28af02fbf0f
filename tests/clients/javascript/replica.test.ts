// The local replicas of @libsql/client and @tursodatabase/sync.
import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { after, test } from "node:test";

import { type Client, createClient } from "@libsql/client";

import {
  type Database,
  createDatabase,
  createObserver,
  getNodePid,
  isRunning,
  queryColumn,
} from "./fixture.ts";
import {
  callAdminApi,
  choosePath,
  createRandom,
  openLibsqlClient,
  openTursoClient,
} from "./replica-fixture.ts";

interface Replica {
  pull(): Promise<unknown>;
  query(sql: string): Promise<unknown[]>;
  close(): Promise<void> | void;
}

type Opener = (database: Database, path: string, token?: string) => Promise<Replica>;

const openLibsql: Opener = async (...options) => {
  const client = openLibsqlClient(...options);
  return {
    pull: () => client.sync(),
    query: (sql) => queryColumn(client, sql),
    close: () => client.close(),
  };
};

const openTurso: Opener = async (...options) => {
  const client = await openTursoClient(...options);
  return {
    pull: () => client.pull(),
    query: async (sql) => (await client.all(sql)).map((row) => Object.values(row)[0]),
    close: () => client.close(),
  };
};

async function pullAndCompare(replica: Replica, server: Client, context: string): Promise<void> {
  await replica.pull();
  const queries = [
    "SELECT sql FROM sqlite_schema WHERE tbl_name NOT GLOB '*turso*' AND name NOT GLOB 'sqlite_*' ORDER BY name",
    "SELECT id || ':' || hex(value) FROM items ORDER BY id",
  ];
  for (const sql of queries) {
    assert.deepEqual(await replica.query(sql), await queryColumn(server, sql), context);
  }
  assert.deepEqual(await replica.query("PRAGMA integrity_check"), ["ok"], context);
}

function chooseStatement(random: (limit: number) => number, round: number): string {
  const [count, number] = [1 + random(150), random(3)];
  const statements = [
    `INSERT INTO items (value) SELECT randomblob(${10 * count}) FROM generate_series(1, ${count})`,
    `INSERT INTO items (value) SELECT randomblob(5000) FROM generate_series(1, ${count})`,
    `UPDATE items SET value = randomblob(${count}) WHERE id % 150 = ${count - 1}`,
    `DELETE FROM items WHERE id % 3 = ${number}`,
    `CREATE INDEX IF NOT EXISTS index_${number} ON items (value)`,
    `DROP INDEX IF EXISTS index_${number}`,
    `ALTER TABLE items ADD COLUMN column_${round} DEFAULT ${round}`,
    "VACUUM",
  ];
  return statements[random(statements.length)];
}

async function createItems(): Promise<[Database, Client]> {
  const database = await createDatabase();
  const server = createClient({ url: database.urls[0], authToken: database.token });
  await server.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, value)");
  return [database, server];
}

test("a libSQL replica sends its writes as SQL, and reads them", async () => {
  const database = await createDatabase();
  const replica = openLibsqlClient(database, choosePath());
  await replica.execute("CREATE TABLE items (value)");
  await replica.batch(["INSERT INTO items VALUES (1)", "INSERT INTO items VALUES (2)"], "write");
  for (const client of [replica, createObserver(database)]) {
    assert.deepEqual(await queryColumn(client, "SELECT value FROM items"), [1, 2]);
  }
});

test("a libSQL replica writes and pulls although a commit precedes each of its requests", async () => {
  const [database, server] = await createItems();
  const proxy = fork("committing-proxy.ts", [database.urls[0], database.token]);
  after(() => proxy.kill());
  const [url] = await once(proxy, "message");
  const replica = openLibsqlClient({ ...database, urls: [url] }, choosePath());
  const query = "SELECT id FROM items WHERE value != 'proxy'";
  for (let round = 0; round < 10; round++) {
    await replica.execute("INSERT INTO items (value) VALUES ('replica')");
    assert.deepEqual(await queryColumn(replica, query), await queryColumn(server, query));
    await server.execute("INSERT INTO items (value) VALUES ('server')");
    await replica.sync();
    assert.deepEqual(await queryColumn(replica, query), await queryColumn(server, query));
  }
  assert.deepEqual(await queryColumn(replica, "PRAGMA integrity_check"), ["ok"]);
});

test("a libSQL replica in offline mode cannot push", async () => {
  const [database, server] = await createItems();
  const config = {
    url: `file:${choosePath()}`,
    syncUrl: database.urls[0],
    authToken: database.token,
  };
  const replica = createClient({ ...config, offline: true });
  await replica.sync();
  await replica.execute("INSERT INTO items VALUES (1, 1)");
  await assert.rejects(replica.sync(), /accepts no pushed pages/);
  assert.deepEqual(await queryColumn(server, "SELECT id FROM items"), []);
});

test("Turso replicas exchange their writes", async () => {
  const database = await createDatabase();
  const [first, second] = [
    await openTursoClient(database, choosePath()),
    await openTursoClient(database, choosePath()),
  ];
  await first.exec("CREATE TABLE items (id INTEGER PRIMARY KEY); INSERT INTO items VALUES (1)");
  await first.push();
  await second.pull();
  await second.exec("INSERT INTO items VALUES (2)");
  await first.exec("INSERT INTO items VALUES (3)");
  for (const method of ["push", "pull"] as const) {
    await Promise.all([first[method](), second[method]()]);
  }
  for (const replica of [first, second]) {
    assert.deepEqual(await replica.all("SELECT id FROM items"), [{ id: 1 }, { id: 2 }, { id: 3 }]);
  }
});

test("a Turso replica cannot push to a database with a trigger", async () => {
  const [database, server] = await createItems();
  await server.executeMultiple(`CREATE TABLE history (id);
    CREATE TRIGGER record_item AFTER INSERT ON items BEGIN INSERT INTO history VALUES (new.id); END`);
  const replica = await openTursoClient(database, choosePath());
  await replica.exec("INSERT INTO items VALUES (1, 1)");
  await assert.rejects(replica.push(), /trigger .*record_item.* twice/);
  assert.deepEqual(await queryColumn(server, "SELECT count(*) FROM items"), [0]);
  await server.execute("DROP TRIGGER record_item");
  await replica.push();
  assert.deepEqual(await queryColumn(server, "SELECT id FROM history"), [1]);
});

test("after a deletion, a Turso replica gets the new database and a libSQL replica an error", async () => {
  const [database, server] = await createItems();
  await server.execute("INSERT INTO items VALUES (1, 'old')");
  const token = process.env.FLOTILLA_ADMIN_TOKEN;
  const [turso, libsql] = [
    await openTurso(database, choosePath(), token),
    await openLibsql(database, choosePath(), token),
  ];
  for (const replica of [turso, libsql]) {
    await pullAndCompare(replica, server, "before");
  }
  await callAdminApi(database, "DELETE", "");
  await callAdminApi(database, "POST", "/create");
  const successor = createClient({ url: database.urls[0], authToken: token });
  // The schema has the same version, and another column order.
  await successor.execute("CREATE TABLE items (value, id INTEGER)");
  await successor.execute("INSERT INTO items VALUES ('new', 2)");
  await pullAndCompare(turso, successor, "after");
  await pullAndCompare(await openLibsql(database, choosePath(), token), successor, "a new replica");
  await assert.rejects(libsql.pull(), /delete its files/);
});

test("a replica with an invalid token gets an error", async () => {
  const database = await createDatabase();
  await assert.rejects(
    openLibsql(database, choosePath(), "invalid").then((replica) => replica.pull()),
    /Unauthorized/,
  );
  await assert.rejects(openTurso(database, choosePath(), "invalid"), /AUTH_INVALID/);
});

for (const open of [openLibsql, openTurso]) {
  test(`${open.name}: a response that breaks after a whole page changes nothing`, async () => {
    const [database, server] = await createItems();
    // libSQL blocks this thread during a request, so the proxy is a process.
    const proxy = fork("breaking-proxy.ts", [database.urls[0]]);
    after(() => proxy.kill());
    const [url] = await once(proxy, "message");
    const replica = await open({ ...database, urls: [url] }, choosePath());
    await replica.pull();
    await server.execute(
      "INSERT INTO items (value) SELECT randomblob(4000) FROM generate_series(1, 100)",
    );
    await assert.rejects(replica.pull());
    assert.deepEqual(await replica.query("SELECT count(*) FROM items"), [0]);
    await pullAndCompare(replica, server, "the next pull");
  });
}

// The last test, because it ends two nodes.
test("replicas equal the server after each pull, under changes, restores, kills and moves", async () => {
  const [database, server] = await createItems();
  const random = createRandom(1);
  const slots = await Promise.all(
    [1, 3, 12].flatMap((period) =>
      [openLibsql, openTurso].map(async (open) => {
        const path = choosePath();
        const reopen = () => open(database, path, database.read_only_token);
        return { period, reopen, replica: await reopen(), name: `${open.name}/${period}` };
      }),
    ),
  );
  let timestamp = "";
  for (let round = 1; round <= 90; round++) {
    const sql = chooseStatement(random, round);
    await server.execute(sql);
    if (round % 25 === 10) {
      timestamp = new Date(Date.now() + 1).toISOString();
    } else if (round % 25 === 20) {
      await callAdminApi(database, "POST", "/restore", { timestamp });
    }
    if (round === 30) {
      process.kill(getNodePid(2), "SIGKILL");
    } else if (round === 60) {
      process.kill(getNodePid(1), "SIGTERM");
    }
    for (const slot of slots.filter(({ period }) => random(period) === 0 || round === 90)) {
      if (random(6) === 0) {
        await slot.replica.close();
        slot.replica = await slot.reopen();
      }
      if (round >= 60 && isRunning(getNodePid(1))) {
        // A move fails a large pull that is in progress.
        await slot.replica.pull().catch(() => undefined);
      }
      await pullAndCompare(slot.replica, server, `${slot.name}, round ${round}: ${sql}`);
    }
  }
});
