// The files of deploy/routing, before and after the owner is killed.
import assert from "node:assert/strict";
import { test } from "node:test";

import { type Client, createClient } from "@libsql/client";

import { createOwnerFetch } from "../../../deploy/routing/owner-fetch.mts";
import { createDatabase, getConfig, queryColumn, runFixture } from "./fixture.ts";
import { startHaproxy } from "./haproxy.ts";

const database = await createDatabase();
const origins = database.urls.map((url) => new URL(url).origin);
let rowCount = 0;

async function countForwardedRequests(liveOrigins: string[]): Promise<number> {
  let total = 0;
  for (const origin of liveOrigins) {
    const metrics = await (await fetch(`${origin}/metrics`)).text();
    total += Number(/^flotilla_forwarded_requests_total (\d+)$/m.exec(metrics)?.[1] ?? 0);
  }
  return total;
}

async function insertRow(client: Pick<Client, "execute">): Promise<void> {
  await client.execute({ sql: "INSERT INTO items VALUES (?)", args: [++rowCount] });
}

/** Returns how many of 13 requests, which include a transaction, were forwarded. */
async function measureForwarding(client: Client, liveOrigins = origins): Promise<number> {
  const initialCount = await countForwardedRequests(liveOrigins);
  for (let index = 0; index < 10; index++) {
    await insertRow(client);
  }
  const transaction = await client.transaction("write");
  await insertRow(transaction);
  await transaction.commit();
  assert.deepEqual(await queryColumn(client, "SELECT count(*) FROM items"), [rowCount]);
  return (await countForwardedRequests(liveOrigins)) - initialCount;
}

const plainClient = createClient(getConfig(database));
await plainClient.execute("CREATE TABLE items (value)");
const routingClients = {
  wrapper: createClient({ ...getConfig(database), fetch: createOwnerFetch() }),
  haproxy: createClient({ url: await startHaproxy(database), authToken: database.token }),
};

test("without routing, every request is forwarded", async () => {
  assert.equal(await measureForwarding(plainClient), 13);
});

for (const [name, client] of Object.entries(routingClients)) {
  test(`${name}: no request after the first is forwarded`, async () => {
    await insertRow(client);
    assert.equal(await measureForwarding(client), 0);
  });
}

test("wrapper: a stale route is forwarded once", async () => {
  let isFirstResponse = true;
  const fetchWithStaleOwner = async (request: Request) => {
    const response = await fetch(request);
    const headers = new Headers(response.headers);
    if (isFirstResponse) {
      headers.set("flotilla-owner", origins[1]);
      isFirstResponse = false;
    }
    return new Response(response.body, { status: response.status, headers });
  };
  const ownerFetch = createOwnerFetch(fetchWithStaleOwner);
  const client = createClient({ ...getConfig(database), fetch: ownerFetch });
  await insertRow(client);
  assert.equal(await measureForwarding(client), 1);
});

test("wrapper: the token neither loses TLS nor goes to a local process", async () => {
  for (const [origin, owner, isFollowed] of [
    ["https://db.invalid", "http://node.invalid:8080", false],
    ["http://db.invalid", "http://127.0.0.1:8080", false],
    ["https://db.invalid", "https://localhost:8080", false],
    ["http://db.invalid", "not a URL", false],
    ["https://db.invalid", "https://node.invalid:8080", true],
    ["http://db.invalid", "http://node.invalid:8080", true],
  ] as const) {
    const targets: string[] = [];
    const ownerFetch = createOwnerFetch(async (request) => {
      targets.push(new URL(request.url).origin);
      return new Response("{}", { headers: { "flotilla-owner": owner } });
    });
    for (let index = 0; index < 2; index++) {
      await ownerFetch(new Request(`${origin}/db/app/v2/pipeline`, { method: "POST", body: "{}" }));
    }
    assert.deepEqual(targets, [origin, isFollowed ? owner : origin]);
  }
});

test("wrapper: a request whose response is lost runs once", async () => {
  let losesResponse = false;
  const fetchWithLoss = async (request: Request) => {
    const response = await fetch(request);
    assert(!losesResponse, "the response is lost");
    return response;
  };
  const client = createClient({ ...getConfig(database), fetch: createOwnerFetch(fetchWithLoss) });
  await insertRow(client);
  losesResponse = true;
  await assert.rejects(insertRow(client), /the response is lost/);
  assert.deepEqual(await queryColumn(plainClient, "SELECT count(*) FROM items"), [rowCount]);
});

const REPETITION_FAILURES: Record<string, (request: Request) => Promise<Response>> = {
  "cannot connect": () =>
    Promise.reject(new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } })),
  "is refused": (request) => {
    request.headers.set("authorization", "Bearer a");
    return fetch(request);
  },
};

for (const [name, sendRepetition] of Object.entries(REPETITION_FAILURES)) {
  test(`wrapper: the outcome is unknown if the repetition ${name}`, async () => {
    const loseResponse = (request: Request) =>
      fetch(request).then(() => Promise.reject(new Error("the response is lost")));
    const attempts = [fetch, loseResponse, sendRepetition];
    const ownerFetch = createOwnerFetch((request) =>
      request.method === "POST" ? (attempts.shift() ?? fetch)(request) : fetch(request),
    );
    const client = createClient({ ...getConfig(database), fetch: ownerFetch });
    await insertRow(client);
    await assert.rejects(insertRow(client), { code: "OUTCOME_UNKNOWN" });
    assert.deepEqual(await queryColumn(plainClient, "SELECT count(*) FROM items"), [rowCount]);
  });
}

test("a dead route falls back, and the next owner is learned", async () => {
  await runFixture("kill-owner", database.name);
  // The sockets outlive the signal by some milliseconds, and HAProxy must not repeat a request that one has accepted.
  await assert.rejects(fetch(`${origins.at(-1)}/health`));
  await Promise.all(Object.values(routingClients).map(insertRow));
  for (const [name, client] of Object.entries(routingClients)) {
    // The survivors may move the shard once more while they balance.
    const forwardedCount = await measureForwarding(client, origins.slice(0, -1));
    assert(forwardedCount <= 3, `${name}: ${forwardedCount} requests were forwarded`);
  }
});
