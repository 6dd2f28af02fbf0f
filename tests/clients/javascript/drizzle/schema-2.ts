// Changes a default, a nullability and a foreign key, for which drizzle-kit emits `ALTER COLUMN`.
import { relations } from "drizzle-orm";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const authors = sqliteTable("authors", {
  id: integer().primaryKey(),
  name: text().notNull().unique(),
  country: text().default("none"),
  isActive: integer({ mode: "boolean" }).default(true),
});

export const books = sqliteTable("books", {
  id: integer().primaryKey(),
  authorId: integer().references(() => authors.id, { onDelete: "cascade" }),
  title: text().notNull().default("untitled"),
});

export const authorRelations = relations(authors, ({ many }) => ({ books: many(books) }));
export const bookRelations = relations(books, ({ one }) => ({
  author: one(authors, { fields: [books.authorId], references: [authors.id] }),
}));
