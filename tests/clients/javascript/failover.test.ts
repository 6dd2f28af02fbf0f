// Connections that stay open while their streams expire, and then while their owner is killed.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";

import { createClient } from "@libsql/client";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { connect } from "@tursodatabase/serverless";
import { drizzle } from "drizzle-orm/libsql";
import { CompiledQuery, Kysely } from "kysely";

import { type Database, type Scheme, createDatabase, createObserver } from "./fixture.ts";
import { getConfig, queryColumn, runFixture } from "./fixture.ts";
import { PrismaClient } from "./prisma/generated/client.ts";

interface Connection {
  execute(sql: string): Promise<unknown>;
  close(): unknown;
}

const CLIENTS: Record<string, (database: Database) => Connection> = {
  http: (database) => createClient(getConfig(database, "http")),
  ws: (database) => createClient(getConfig(database, "ws")),
  serverless: (database) => {
    const connection = connect(getConfig(database));
    return { execute: (sql) => connection.run(sql), close: () => connection.close() };
  },
  drizzle: (database) => {
    const orm = drizzle({ connection: getConfig(database, "ws") });
    return { execute: (sql) => orm.run(sql), close: () => orm.$client.close() };
  },
  kysely: (database) => {
    const builder = new Kysely({ dialect: new LibsqlDialect(getConfig(database, "ws")) });
    return {
      execute: (sql) => builder.executeQuery(CompiledQuery.raw(sql)),
      close: () => builder.destroy(),
    };
  },
  prisma: (database) => {
    const prisma = new PrismaClient({ adapter: new PrismaLibSql(getConfig(database)) });
    return { execute: (sql) => prisma.$executeRawUnsafe(sql), close: () => prisma.$disconnect() };
  },
};

async function beginTransaction(database: Database, scheme: Scheme): Promise<Connection> {
  const client = createClient(getConfig(database, scheme));
  const transaction = await client.transaction("write");
  return { execute: (sql) => transaction.execute(sql), close: () => client.close() };
}

const TRANSACTIONS: Record<string, (database: Database) => Promise<Connection>> = {
  http: (database) => beginTransaction(database, "http"),
  ws: (database) => beginTransaction(database, "ws"),
  serverless: async (database) => {
    const connection = CLIENTS.serverless(database);
    await connection.execute("BEGIN");
    return connection;
  },
};

const connections: Connection[] = [];
after(() => Promise.all(connections.map((connection) => connection.close())));

/** Opens each connection on a database of its own, and inserts the row 1 through it. */
async function openConnections(
  openers: Record<string, (database: Database) => Connection | Promise<Connection>>,
) {
  const entries = Object.entries(openers).map(async ([name, openConnection]) => {
    const database = await createDatabase();
    await createObserver(database).execute("CREATE TABLE events (value)");
    const connection = await openConnection(database);
    connections.push(connection);
    await connection.execute("INSERT INTO events VALUES (1)");
    const readValues = () => queryColumn(createObserver(database), "SELECT value FROM events");
    return { name, database, connection, readValues };
  });
  return Promise.all(entries);
}

for (const event of ["wait-for-stream-expiry", "kill-owner"]) {
  describe(event, () => {
    test("idle connections continue, and open transactions fail", async (context) => {
      const [idle, interrupted] = [
        await openConnections(CLIENTS),
        await openConnections(TRANSACTIONS),
      ];
      const names = [...idle, ...interrupted].map(({ database }) => database.name);
      await runFixture(event, ...(event === "kill-owner" ? names : []));

      for (const { name, connection, readValues } of idle) {
        await context.test(`idle ${name}`, async () => {
          await connection.execute("INSERT INTO events VALUES (2)");
          assert.deepEqual(await readValues(), [1, 2]);
        });
      }
      for (const { name, connection, readValues } of interrupted) {
        await context.test(`transaction ${name}`, async () => {
          // No later statement of the transaction may autocommit.
          for (const sql of [
            "INSERT INTO events VALUES (2)",
            "INSERT INTO events VALUES (3)",
            "COMMIT",
          ]) {
            await assert.rejects(connection.execute(sql), /transaction/i);
          }
          assert.deepEqual(await readValues(), []);
        });
      }
    });
  });
}
