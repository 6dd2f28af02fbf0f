import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { PrismaLibSql } from "@prisma/adapter-libsql";

import { addRawCodes } from "../../../deploy/clients/constraint-errors.mts";
import { SCHEMES, type Scheme, createDatabase, createObserver } from "./fixture.ts";
import { getConfig, runProgram } from "./fixture.ts";
import { PrismaClient } from "./prisma/generated/client.ts";

// Prisma Migrate cannot connect to a libSQL server, so its users apply the scripts that it generates.
function generateMigration(source: string, target: string): Promise<string> {
  const command = ["migrate", "diff", "--script", source, target];
  return runProgram("node_modules/.bin/prisma", command, { CHECKPOINT_DISABLE: "1" });
}

const MIGRATIONS = [
  await generateMigration("--from-empty", "--to-schema=prisma/previous.prisma"),
  "INSERT INTO Author (name) VALUES ('a')",
  await generateMigration(
    "--from-schema=prisma/previous.prisma",
    "--to-schema=prisma/schema.prisma",
  ),
];

class PrismaFlotilla extends PrismaLibSql {
  createClient(config: Parameters<PrismaLibSql["createClient"]>[0]) {
    return addRawCodes(super.createClient(config));
  }
}

async function createMigratedClient(
  context: TestContext,
  scheme: Scheme,
  adapterClass = PrismaLibSql,
): Promise<PrismaClient> {
  const database = await createDatabase();
  for (const migration of MIGRATIONS) {
    await createObserver(database).executeMultiple(migration);
  }
  const prisma = new PrismaClient({ adapter: new adapterClass(getConfig(database, scheme)) });
  context.after(() => prisma.$disconnect());
  return prisma;
}

for (const scheme of SCHEMES) {
  test(`migrations, relations and raw queries over ${scheme}`, async (context) => {
    const prisma = await createMigratedClient(context, scheme);
    const [createdAt, cover] = [new Date("2020-02-03T04:05:06Z"), new Uint8Array([0, 255])];
    const books = { create: [{ title: "x", cover }] };
    await prisma.author.create({ data: { name: "b", isActive: false, createdAt, books } });
    const authors = await prisma.author.findMany({ include: { books: true } });
    assert.deepEqual(
      authors.map((author) => [
        author.name,
        author.isActive,
        author.books.map((book) => book.cover),
      ]),
      [
        ["a", true, []],
        ["b", false, [cover]],
      ],
    );
    // Decoding these needs the declared types of the columns.
    const rows = await prisma.$queryRaw`SELECT isActive, createdAt FROM Author WHERE name = ${"b"}`;
    assert.deepEqual(rows, [{ isActive: false, createdAt }]);
    await prisma.author.delete({ where: { name: "b" } });
    assert.equal(await prisma.book.count(), 0);
  });

  test(`constraint errors have Prisma's codes over ${scheme}`, async (context) => {
    const prisma = await createMigratedClient(context, scheme, PrismaFlotilla);
    const duplicate = { data: { name: "a" } };
    await assert.rejects(prisma.author.create(duplicate), { code: "P2002" });
    const insertion = prisma.$transaction((transaction) => transaction.author.create(duplicate));
    await assert.rejects(insertion, { code: "P2002" });
    await assert.rejects(prisma.book.create({ data: { title: "x", authorId: 7 } }), {
      code: "P2003",
    });
    await prisma.$transaction((transaction) => transaction.author.create({ data: { name: "b" } }));
    assert.equal(await prisma.author.count(), 2);
  });

  test(`transactions over ${scheme}`, async (context) => {
    const prisma = await createMigratedClient(context, scheme);
    const insertNames = (names: string[]) =>
      prisma.$transaction(async (transaction) => {
        for (const name of names) {
          await transaction.author.create({ data: { name } });
        }
      });
    await assert.rejects(insertNames(["b", "a"]), /UNIQUE constraint failed/i);
    await insertNames(["c", "d"]);
    const authors = await prisma.author.findMany({ orderBy: { name: "asc" } });
    assert.deepEqual(
      authors.map((author) => author.name),
      ["a", "c", "d"],
    );
  });
}
