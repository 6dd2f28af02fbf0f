import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const authors = sqliteTable("authors", {
  id: integer().primaryKey(),
  name: text().notNull().unique(),
  country: text().default("unknown"),
});

export const books = sqliteTable("books", {
  id: integer().primaryKey(),
  authorId: integer(),
  title: text(),
});
