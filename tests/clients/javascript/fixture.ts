import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { type Client, createClient } from "@libsql/client";

export interface Database {
  name: string;
  /** One for each node. The last node owns the database. */
  urls: string[];
  token: string;
  read_only_token: string;
}

export const PARENT_AND_CHILD = [
  "CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT)",
  "CREATE TABLE child (parent_id INTEGER REFERENCES parent (id) ON DELETE CASCADE)",
  "INSERT INTO parent VALUES (1, 'a')",
  "INSERT INTO child VALUES (1)",
];
/** SQLite's procedure for a change that ALTER TABLE cannot make, which belongs in one transaction. */
export const PARENT_REBUILD = [
  "CREATE TABLE new_parent (id INTEGER PRIMARY KEY)",
  "INSERT INTO new_parent SELECT id FROM parent",
  "DROP TABLE parent",
  "ALTER TABLE new_parent RENAME TO parent",
];

export const SCHEMES = ["http", "ws"] as const;
export type Scheme = (typeof SCHEMES)[number];

/** Returns the standard output of `program`. */
export async function runProgram(
  program: string,
  programArguments: string[],
  environment: Record<string, string> = {},
): Promise<string> {
  const options = { env: { ...process.env, ...environment } };
  return (await promisify(execFile)(program, programArguments, options)).stdout;
}

export function runFixture(...fixtureArguments: string[]): Promise<string> {
  assert(process.env.FLOTILLA_FIXTURE, "start this test with tests/clients/run");
  return runProgram(process.env.FLOTILLA_FIXTURE, fixtureArguments);
}

export async function createDatabase(): Promise<Database> {
  return JSON.parse(await runFixture("create-database"));
}

export function getConfig(
  database: Database,
  scheme: Scheme = "http",
  nodeIndex = 0,
): { url: string; authToken: string } {
  return { url: database.urls[nodeIndex].replace("http", scheme), authToken: database.token };
}

/** Returns the first column of each row. */
export async function queryColumn(
  client: Pick<Client, "execute">,
  sql: string,
): Promise<unknown[]> {
  return (await client.execute(sql)).rows.map((row) => row[0]);
}

/** Returns an HTTP client of another node than the one that `getConfig` selects by default. */
export function createObserver(database: Database): Client {
  return createClient(getConfig(database, "http", 1));
}

/** Returns the process id of a node. The index -1 selects the owner of new databases. */
export function getNodePid(nodeIndex: number): number {
  return JSON.parse(process.env.FLOTILLA_NODES ?? "[]").at(nodeIndex).pid;
}

export function isRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

export async function freezeProcess(pid: number, durationMs: number): Promise<void> {
  process.kill(pid, "SIGSTOP");
  await setTimeout(durationMs);
  process.kill(pid, "SIGCONT");
}
