// Runs seeded random programs through both kinds of replica. Each step equals local SQLite or gives an error, and no
// error hides a commit. REPLICA_SEED_COUNT selects more seeds.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { type Client, createClient } from "@libsql/client";

import { createDatabase, getConfig } from "./fixture.ts";
import {
  callAdminApi,
  captureError,
  captureTimestamp,
  choosePath,
  createRandom,
  openLibsqlClient,
  openTursoClient,
  startProxy,
} from "./replica-fixture.ts";

const SEED_COUNT = Number(process.env.REPLICA_SEED_COUNT ?? 4);
const STEP_COUNT = 120;
const SCHEMA = `
  CREATE TABLE parents (id INTEGER PRIMARY KEY, name UNIQUE, filler);
  CREATE TABLE children (id INTEGER PRIMARY KEY, parent_id REFERENCES parents ON DELETE CASCADE, value CHECK (value != 7));
  CREATE TABLE codes (code TEXT PRIMARY KEY, note, value);
  CREATE TABLE tags (label, value);
  INSERT INTO parents VALUES (0, 0, NULL), (1, 1, NULL), (2, 2, NULL), (3, 3, NULL);
  INSERT INTO children VALUES (0, 0, 0), (1, 1, 0), (2, 2, 0);
  INSERT INTO codes VALUES ('c0', 'note', 0), ('c1', 'note', 0), (NULL, 'note', 0);
  INSERT INTO tags VALUES ('other', 0), ('t0', 0), ('t1', 0)`;
const TABLES = ["parents", "children", "codes", "tags"];
/** The errors after which the manual leaves a write's outcome unknown. */
const UNKNOWN_OUTCOME = /OUTCOME_UNKNOWN|WalConflict|connection closed|HttpDispatch/;

type Random = (limit: number) => number;
type Query = (sql: string) => Promise<object[]>;

const queryClient =
  (client: Client): Query =>
  async (sql) =>
    (await client.execute(sql)).rows;

/** Returns the rows of each table with their column names. Rowids and the order of rows may differ. */
async function readTables(query: Query): Promise<string[][]> {
  const tables = [];
  for (const table of TABLES) {
    const rows = await query(`SELECT * FROM ${table}`);
    tables.push(rows.map((row) => JSON.stringify({ ...row })).sort());
  }
  return tables;
}

function chooseItem<T>(random: Random, items: readonly T[]): T {
  return items[random(items.length)];
}

/** It selects only rows that `chooseConcurrentWrite` does not write, so a later replay has the same effect. */
function chooseWrite(random: Random): string {
  const [id, other, value] = [random(6), random(6), random(9)];
  return chooseItem(random, [
    `INSERT INTO parents (id, name, filler) VALUES (${id}, ${value}, '${"x".repeat(600 * value)}')`,
    `REPLACE INTO parents (id, name) VALUES (${id}, ${id})`,
    `UPDATE parents SET filler = '${"y".repeat(600 * value)}' WHERE id <= ${id}`,
    `DELETE FROM parents WHERE id = ${id}`,
    `INSERT INTO children (id, parent_id, value) VALUES (${id}, ${other}, ${value})`,
    `UPDATE children SET value = ${value} WHERE id <= ${id}`,
    `DELETE FROM children WHERE parent_id = ${id} AND id < 100`,
    `INSERT INTO codes (code, note, value) VALUES ('c${id}', 'note', ${value})`,
    `UPDATE codes SET value = ${value} WHERE code = 'c${id}'`,
    `DELETE FROM codes WHERE code = 'c${id}'`,
    `INSERT INTO tags (label, value) VALUES ('t${id}', ${value})`,
    `INSERT INTO tags (label, value) VALUES ('t${id}', ${value})`,
  ]);
}

/** Turso's client sends wrong SQL for most of these. */
function chooseUnusualWrite(random: Random): string {
  const [id, other, column] = [random(3), random(6), chooseItem(random, ["note", "value"])];
  return chooseItem(random, [
    `UPDATE codes SET code = 'c${other}' WHERE code = 'c${id}'`,
    "DELETE FROM codes WHERE code IS NULL",
    `DELETE FROM tags WHERE label = 't${id}'`,
    `UPDATE tags SET value = value + 1 WHERE label = 't${id}'`,
    `BEGIN; ALTER TABLE codes DROP COLUMN ${column}; ALTER TABLE codes ADD COLUMN ${column}; COMMIT`,
    `CREATE INDEX IF NOT EXISTS index_${id} ON children (value)`,
    `BEGIN; CREATE TABLE copy (label, value); INSERT INTO copy SELECT label, value FROM tags UNION ALL SELECT 'copy', 0;
     DROP TABLE tags; ALTER TABLE copy RENAME TO tags; COMMIT`,
  ]);
}

/** `id` is unique, and above 100. */
function chooseConcurrentWrite(random: Random, id: number): string {
  return chooseItem(random, [
    `INSERT INTO parents (id, name) VALUES (${id}, ${6 + random(6)})`,
    `INSERT INTO children (id, parent_id, value) VALUES (${id}, ${random(6)}, 0)`,
    "DELETE FROM children WHERE id >= 100",
    "INSERT INTO tags (label, value) VALUES ('other', 0)",
    "DELETE FROM tags WHERE label = 'other'",
    `ALTER TABLE children ADD COLUMN column_${id}`,
    "VACUUM",
  ]);
}

/** A database, and the local SQLite that has run the same scripts. */
async function startModel(context: TestContext) {
  const database = await createDatabase();
  const [server, proxy] = [createClient(getConfig(database)), await startProxy(database)];
  context.after(proxy.stop);
  let [reference, scripts] = [createClient({ url: ":memory:" }), [] as string[]];
  const savepoints: { timestamp: string; scripts: string[] }[] = [];
  const model = {
    proxy,
    /** Returns the error of SQLite. */
    runReference(script: string) {
      scripts.push(script);
      return captureError(reference.executeMultiple(script));
    },
    async runOnServer(script: string) {
      const error = await captureError(server.executeMultiple(script));
      assert.equal(!error, !(await model.runReference(script)), `${script}: ${error}`);
    },
    async isServerEqual() {
      return isDeepStrictEqual(
        await readTables(queryClient(server)),
        await readTables(queryClient(reference)),
      );
    },
    async compareTables(query = queryClient(server)) {
      assert.deepEqual(await readTables(query), await readTables(queryClient(reference)));
    },
    async saveState() {
      savepoints.push({ timestamp: await captureTimestamp(), scripts: [...scripts] });
    },
    async restoreState(random: Random) {
      const savepoint = chooseItem(random, savepoints);
      await callAdminApi(database, "POST", "/restore", { timestamp: savepoint.timestamp });
      [reference, scripts] = [createClient({ url: ":memory:" }), []];
      for (const script of savepoint.scripts) {
        await model.runReference(script);
      }
    },
  };
  await model.runOnServer(SCHEMA);
  await model.saveState();
  return model;
}

async function runLibsqlProgram(context: TestContext, random: Random): Promise<void> {
  const model = await startModel(context);
  const { proxy } = model;
  let path = choosePath();
  let replica = openLibsqlClient(proxy.database, path);
  /** Whether something other than this connection's pulls has written to the file. */
  let mayConflict = false;
  const recoverFromError = (error: string | undefined, hasFault: boolean) => {
    if (error?.includes("WalConflict")) {
      assert(mayConflict, error);
      replica.close();
      [path, mayConflict] = [choosePath(), false];
      replica = openLibsqlClient(proxy.database, path);
    } else {
      assert(hasFault || !error || !UNKNOWN_OUTCOME.test(error), error);
    }
  };
  for (let step = 0; step < STEP_COUNT; step++) {
    const [choice, hasFault] = [random(20), random(6) === 0];
    if (choice < 9) {
      const write = choice < 7 ? chooseWrite(random) : chooseUnusualWrite(random);
      const script =
        choice === 0 ? `PRAGMA foreign_keys = OFF; ${write}; PRAGMA foreign_keys = ON` : write;
      if (hasFault) {
        await proxy.sendCommand({
          action: "loseResponse",
          text: chooseItem(random, ['"batch"', "/sync/"]),
        });
      }
      const error = await captureError(
        script.includes(";") ? replica.executeMultiple(script) : replica.execute(script),
      );
      await proxy.sendCommand({ action: "clear" });
      if (!error || !UNKNOWN_OUTCOME.test(error)) {
        assert.equal(!error, !(await model.runReference(script)), `${script}: ${error}`);
      } else if (!(await model.isServerEqual())) {
        await model.runReference(script);
      }
      if (!error) {
        await model.compareTables(queryClient(replica));
      }
      recoverFromError(error, hasFault);
      // The connection may have lost its baton, or kept the pragma.
      if (error && (hasFault || choice === 0)) {
        await model.runReference("PRAGMA foreign_keys = ON");
        replica.close();
        replica = openLibsqlClient(proxy.database, path);
      }
    } else if (choice < 13) {
      await model.runOnServer(chooseConcurrentWrite(random, 100 + step));
    } else if (choice < 17) {
      if (hasFault) {
        const sql = "INSERT INTO tags (label, value) VALUES ('other', 0)";
        await proxy.sendCommand({ action: "overtakeResponse", text: "/sync/", sql, path });
        await model.runReference(sql);
        mayConflict = true;
      }
      // The first pull of two may precede the overtaking commit.
      const error = await captureError(
        replica.sync().then(() => (hasFault ? replica.sync() : undefined)),
      );
      assert(!error || error.includes("WalConflict"), error);
      if (!error) {
        await model.compareTables(queryClient(replica));
      }
      recoverFromError(error, false);
    } else if (choice === 17) {
      await replica.execute(chooseItem(random, ["VACUUM", "PRAGMA optimize"]));
      mayConflict = true;
    } else {
      await (choice === 18 ? model.saveState() : model.restoreState(random));
    }
    await model.compareTables();
  }
}

async function runTursoProgram(
  context: TestContext,
  random: Random,
  foreignKeys: "ON" | "OFF",
): Promise<void> {
  const model = await startModel(context);
  const { proxy } = model;
  const keySetting = `PRAGMA foreign_keys = ${foreignKeys}`;
  const openReplica = async () => {
    const client = await openTursoClient(proxy.database, choosePath());
    await client.exec(keySetting);
    return client;
  };
  let replica = await openReplica();
  let unpushedScripts: string[] = [];
  let pushCount = 0;
  const applyUnpushedScripts = async () => {
    for (const script of [
      keySetting,
      ...unpushedScripts,
      // If the replica's keys are off, the server runs the action at the end of the push.
      "DELETE FROM children WHERE parent_id NOT IN (SELECT id FROM parents)",
      "PRAGMA foreign_keys = ON",
    ]) {
      assert.equal(await model.runReference(script), undefined, script);
    }
    pushCount += Number(unpushedScripts.length > 0);
    unpushedScripts = [];
  };
  const writeLocally = async (script: string) => {
    if (!(await captureError(replica.exec(script)))) {
      unpushedScripts.push(script);
    }
  };
  const pushOrReplaceReplica = async () => {
    const error = await captureError(replica.push());
    if (error) {
      assert.match(error, /no effect/);
      // No other writer deletes a parent, so a replica that enforces its keys cannot violate them.
      assert(foreignKeys === "OFF" || !error.includes("FOREIGN KEY"), error);
      await replica.close();
      [replica, unpushedScripts] = [await openReplica(), []];
    }
    await applyUnpushedScripts();
    await model.compareTables();
  };
  for (let step = 0; step < STEP_COUNT; step++) {
    const choice = random(20);
    if (choice < 8) {
      await writeLocally(choice < 7 ? chooseWrite(random) : chooseUnusualWrite(random));
    } else if (choice < 11) {
      await model.runOnServer(chooseConcurrentWrite(random, 100 + step));
    } else if (choice < 13) {
      const action = choice === 11 ? "loseResponse" : "delayRequest";
      await proxy.sendCommand({ action, text: "BEGIN IMMEDIATE" });
      await captureError(replica.push());
      await proxy.sendCommand({ action: "clear" });
      await pushOrReplaceReplica();
      await writeLocally(chooseWrite(random));
      await pushOrReplaceReplica();
      await proxy.sendCommand({ action: "sendDelayedRequest" });
    } else if (choice < 18) {
      await pushOrReplaceReplica();
      if (choice === 17) {
        await model.restoreState(random);
        await pushOrReplaceReplica();
      }
      if (choice >= 15) {
        await replica.pull();
        await model.compareTables((sql) => replica.all(sql));
      }
    } else {
      await model.saveState();
    }
    await model.compareTables();
  }
  assert(pushCount > 0, "no push has succeeded");
}

for (let seed = 1; seed <= SEED_COUNT; seed++) {
  test(`a libSQL replica equals SQLite, seed ${seed}`, (context) =>
    runLibsqlProgram(context, createRandom(seed)));
  for (const foreignKeys of ["OFF", "ON"] as const) {
    test(`a Turso replica with foreign_keys = ${foreignKeys} equals SQLite, seed ${seed}`, (context) =>
      runTursoProgram(context, createRandom(seed), foreignKeys));
  }
}
