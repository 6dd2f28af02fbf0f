import assert from "node:assert/strict";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { type TestContext, test } from "node:test";

import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";

import { fetchWithExtendedCodes } from "../../../deploy/clients/constraint-errors.mts";
import * as schema from "./drizzle/schema-2.ts";
import { type Database, SCHEMES, createDatabase, createObserver } from "./fixture.ts";
import { getConfig, queryColumn, runProgram } from "./fixture.ts";

const { authors, books } = schema;

async function createProject(context: TestContext) {
  const database = await createDatabase();
  // drizzle-kit does not accept an absolute path.
  const outputDirectory = relative(".", await mkdtemp(join(tmpdir(), "flotilla-drizzle-")));
  context.after(() => rm(outputDirectory, { recursive: true }));
  const runKit = (command: string, schemaVersion: number) =>
    runProgram(
      "node_modules/.bin/drizzle-kit",
      [...command.split(" "), "--config=drizzle/config.ts"],
      {
        SCHEMA_PATH: `drizzle/schema-${schemaVersion}.ts`,
        OUTPUT_DIRECTORY: outputDirectory,
        DATABASE_URL: database.urls[0],
        DATABASE_TOKEN: database.token,
      },
    );
  return { database, outputDirectory, runKit };
}

/** Checks that `applySchema` upgrades a database with rows from the first schema to the second. */
async function checkUpgrade(
  database: Database,
  applySchema: (version: number) => Promise<unknown>,
) {
  const client = createObserver(database);
  await applySchema(1);
  await client.batch([
    "INSERT INTO authors (name) VALUES ('a')",
    "INSERT INTO books VALUES (1, 1, 'x')",
  ]);
  await applySchema(2);
  await client.execute("INSERT INTO authors (name) VALUES ('b')");
  assert.deepEqual(await queryColumn(client, "SELECT country FROM authors"), ["unknown", "none"]);
  await assert.rejects(client.execute("INSERT INTO books VALUES (2, 1, NULL)"), /NOT NULL/);
  await assert.rejects(client.execute("INSERT INTO books VALUES (2, 7, 'y')"), /FOREIGN KEY/);
  assert.deepEqual(await queryColumn(client, "SELECT title FROM books"), ["x"]);
  assert.deepEqual(await queryColumn(client, "PRAGMA integrity_check"), ["ok"]);
}

test("drizzle-kit generate and migrate", async (context) => {
  const { database, runKit } = await createProject(context);
  await checkUpgrade(database, async (version) => {
    await runKit("generate", version);
    await runKit("migrate", version);
  });
});

test("drizzle-kit push and pull", async (context) => {
  const { database, outputDirectory, runKit } = await createProject(context);
  await checkUpgrade(database, (version) => runKit("push --force", version));
  await runKit("pull", 2);
  const pulledSchema = await readFile(join(outputDirectory, "schema.ts"), "utf8");
  assert.match(pulledSchema, /country: text\(\)\.default\("none"\)/);
  assert.match(pulledSchema, /references\(\(\) => authors\.id/);
});

for (const scheme of SCHEMES) {
  test(`migrator, queries and nested transactions over ${scheme}`, async (context) => {
    const { database, outputDirectory, runKit } = await createProject(context);
    const orm = drizzle({ connection: getConfig(database, scheme), schema });
    context.after(() => orm.$client.close());
    await runKit("generate", 2);
    await migrate(orm, { migrationsFolder: outputDirectory });
    await migrate(orm, { migrationsFolder: outputDirectory });

    await orm.transaction(async (outer) => {
      const [author] = await outer.insert(authors).values({ name: "a" }).returning();
      const inner = outer.transaction(async (savepoint) => {
        await savepoint.insert(books).values({ authorId: author.id, title: "discarded" });
        savepoint.rollback();
      });
      await assert.rejects(inner, /Rollback/);
      await outer.insert(books).values({ authorId: author.id });
    });
    assert.deepEqual(await orm.query.authors.findMany({ with: { books: true } }), [
      {
        id: 1,
        name: "a",
        country: "none",
        isActive: true,
        books: [{ id: 1, authorId: 1, title: "untitled" }],
      },
    ]);
    const [, remainingBooks] = await orm.batch([
      orm.delete(authors).where(eq(authors.name, "a")),
      orm.select().from(books),
    ]);
    assert.deepEqual(remainingBooks, []);
  });
}

test("a duplicate key has the code by which Payload recognizes it", async () => {
  const connection = { ...getConfig(await createDatabase()), fetch: fetchWithExtendedCodes };
  const database = drizzle({ connection });
  await database.run(sql`CREATE TABLE items (name UNIQUE)`);
  await assert.rejects(
    database.run(sql`INSERT INTO items VALUES ('a'), ('a')`),
    (error: { cause: { code: string } }) => error.cause.code === "SQLITE_CONSTRAINT_UNIQUE",
  );
});
