import { type Config, createClient, LibsqlError } from "@libsql/client/web";

/** Returns what a batch and a transaction wrote, and the error code of a wrong token. */
export async function useDatabase(config: Config): Promise<unknown[]> {
  const client = createClient(config);
  await client.batch(["CREATE TABLE items (name TEXT)", "INSERT INTO items VALUES ('a')"], "write");
  const transaction = await client.transaction("write");
  await transaction.execute({ sql: "INSERT INTO items VALUES (?)", args: ["b"] });
  await transaction.commit();
  const names = (await client.execute("SELECT name FROM items")).rows.map((row) => row.name);
  const error: unknown = await createClient({ ...config, authToken: "wrong" })
    .execute("SELECT 1")
    .catch((error: unknown) => error);
  return [...names, error instanceof LibsqlError && error.code];
}

/** Inserts one row by a statement and one by a transaction. */
export async function insertRows(config: Config): Promise<void> {
  const client = createClient(config);
  await client.execute("INSERT INTO items VALUES ('statement')");
  const transaction = await client.transaction("write");
  await transaction.execute("INSERT INTO items VALUES ('transaction')");
  await transaction.commit();
}
