import assert from "node:assert/strict";
import { test } from "node:test";

import { LibsqlDialect } from "@libsql/kysely-libsql";
import { type Generated, Kysely, type Migration, Migrator, sql } from "kysely";

import { PARENT_AND_CHILD, PARENT_REBUILD, SCHEMES, createDatabase, getConfig } from "./fixture.ts";

interface Tables {
  authors: { id: Generated<number>; name: string };
}

const MIGRATIONS: Record<string, Migration> = {
  "1-authors": {
    up: (builder) =>
      builder.schema
        .createTable("authors")
        .addColumn("id", "integer", (column) => column.primaryKey().autoIncrement())
        .addColumn("name", "text", (column) => column.notNull().unique())
        .execute(),
  },
  "2-country": {
    up: (builder) => builder.schema.alterTable("authors").addColumn("country", "text").execute(),
    down: (builder) => builder.schema.alterTable("authors").dropColumn("country").execute(),
  },
};

function createMigration(statements: string[]): Migration {
  return {
    up: async (builder) => {
      for (const statement of statements) {
        await sql.raw(statement).execute(builder);
      }
    },
  };
}

for (const scheme of SCHEMES) {
  test(`rebuilding a parent keeps its children over ${scheme}`, async (context) => {
    const dialect = new LibsqlDialect(getConfig(await createDatabase(), scheme));
    const builder = new Kysely<Tables>({ dialect });
    context.after(() => builder.destroy());
    const rebuildParent: Migration["up"] = (database) =>
      database.transaction().execute(createMigration(PARENT_REBUILD).up);
    const migrations = { 1: createMigration(PARENT_AND_CHILD), 2: { up: rebuildParent } };
    const provider = { getMigrations: async () => migrations };
    assert.ifError((await new Migrator({ db: builder, provider }).migrateToLatest()).error);
    assert.deepEqual((await sql`SELECT * FROM child`.execute(builder)).rows, [{ parent_id: 1 }]);
  });

  test(`migrations, introspection and transactions over ${scheme}`, async (context) => {
    const dialect = new LibsqlDialect(getConfig(await createDatabase(), scheme));
    const builder = new Kysely<Tables>({ dialect });
    context.after(() => builder.destroy());
    const getColumnNames = async () =>
      (await builder.introspection.getTables())[0].columns.map((column) => column.name);

    const migrator = new Migrator({
      db: builder,
      provider: { getMigrations: async () => MIGRATIONS },
    });
    assert.ifError((await migrator.migrateToLatest()).error);
    assert.deepEqual(await getColumnNames(), ["id", "name", "country"]);
    assert.ifError((await migrator.migrateDown()).error);
    assert.deepEqual(await getColumnNames(), ["id", "name"]);

    const insertNames = (names: string[]) =>
      builder.transaction().execute(async (transaction) => {
        for (const name of names) {
          await transaction.insertInto("authors").values({ name }).execute();
        }
      });
    await insertNames(["a", "b"]);
    await assert.rejects(insertNames(["c", "a"]), /UNIQUE constraint failed/);
    const rows = await builder.selectFrom("authors").select("name").orderBy("id").execute();
    assert.deepEqual(rows, [{ name: "a" }, { name: "b" }]);
  });
}
