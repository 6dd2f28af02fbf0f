import assert from "node:assert/strict";
import { test } from "node:test";

import { LibSQLVectorStore } from "@langchain/community/vectorstores/libsql";
import { createClient } from "@libsql/client";
import { LibSQLVector } from "@mastra/libsql";

import { createDatabase, getConfig } from "./fixture.ts";

const EMBEDDINGS: Record<string, number[]> = {
  apple: [1, 0.1, 0],
  pear: [0.9, 0.4, 0],
  train: [0, 0.2, 1],
  fruit: [1, 0, 0],
};
const WORDS = ["train", "pear", "apple"];

await test("LangChain adds, searches, filters and deletes documents", async () => {
  const db = createClient(getConfig(await createDatabase()));
  await db.batch([
    "CREATE TABLE documents (id INTEGER PRIMARY KEY AUTOINCREMENT, content TEXT, metadata TEXT, embedding F32_BLOB(3))",
    "CREATE INDEX idx_documents_embedding ON documents (libsql_vector_idx(embedding))",
  ]);
  const embeddings = {
    embedDocuments: (texts: string[]) => Promise.resolve(texts.map((text) => EMBEDDINGS[text])),
    embedQuery: (text: string) => Promise.resolve(EMBEDDINGS[text]),
  };
  const store = new LibSQLVectorStore(embeddings, { db, table: "documents", column: "embedding" });
  const search = async (count: number, filter?: typeof store.FilterType) =>
    (await store.similaritySearch("fruit", count, filter)).map((match) => match.pageContent);

  const ids = await store.addDocuments(
    WORDS.map((word) => ({ pageContent: word, metadata: { length: word.length } })),
  );
  assert.deepEqual(await search(2), ["apple", "pear"]);
  assert.deepEqual(await search(3, { length: { operator: "=", value: 4 } }), ["pear"]);
  await store.delete({ ids: [ids[2]] });
  assert.deepEqual(await search(2), ["pear", "train"]);
});

await test("Mastra creates, searches, changes and deletes an index", async () => {
  const { url, authToken } = getConfig(await createDatabase());
  const store = new LibSQLVector({ connectionUrl: url, authToken });
  const indexName = "words";
  const search = async (filter?: Record<string, number>) =>
    (await store.query({ indexName, queryVector: EMBEDDINGS.fruit, topK: 2, filter })).map(
      (match) => match.id,
    );

  await store.createIndex({ indexName, dimension: 3 });
  await store.upsert({
    indexName,
    ids: WORDS,
    vectors: WORDS.map((word) => EMBEDDINGS[word]),
    metadata: WORDS.map((word) => ({ length: word.length })),
  });
  assert.deepEqual(await search(), ["apple", "pear"]);
  assert.deepEqual(await search({ length: 4 }), ["pear"]);
  await store.updateVector({ indexName, id: "train", update: { vector: EMBEDDINGS.fruit } });
  await store.deleteVector({ indexName, id: "apple" });
  assert.deepEqual(await search(), ["train", "pear"]);
  assert.equal((await store.describeIndex({ indexName })).count, 2);
  assert.deepEqual(await store.listIndexes(), [indexName]);
  await store.deleteIndex({ indexName });
  assert.deepEqual(await store.listIndexes(), []);
});
