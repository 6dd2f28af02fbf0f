// Forwards to the database URL in its argument, and applies the fault that its parent has last commanded.
import { type IncomingMessage, createServer, request as sendRequest } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

import { createClient } from "@libsql/client";

/** Each fault applies to the next request whose path or body contains `text`. */
export type ProxyCommand =
  | { action: "loseResponse" | "delayRequest"; text: string }
  /** That request succeeds, and the next pull loses its response. */
  | { action: "loseNextPull"; text: string }
  /** Before the response arrives, `sql` commits and another connection pulls into the file at `path`. */
  | { action: "overtakeResponse"; text: string; sql: string; path: string }
  | { action: "sendDelayedRequest" | "clear" };

const [target, authToken] = [new URL(process.argv[2]), process.argv[3]];
let fault: ProxyCommand = { action: "clear" };
let sendDelayedRequest: (() => Promise<unknown>) | undefined;

async function forwardRequest({ method, headers, url: path }: IncomingMessage, body: Buffer) {
  const reply = await new Promise<IncomingMessage>((resolve) =>
    sendRequest(target, { method, headers, path, agent: false }, resolve).end(body),
  );
  return { status: reply.statusCode ?? 502, body: await buffer(reply) };
}

async function commitAndPull(sql: string, path: string): Promise<void> {
  await createClient({ url: target.href, authToken }).execute(sql);
  const replica = createClient({ url: `file:${path}`, syncUrl: target.href, authToken });
  await replica.sync().catch(() => undefined);
  replica.close();
}

const server = createServer(async (request, response) => {
  const [body, current] = [await buffer(request), fault];
  const isMatch = "text" in current && `${request.url} ${body}`.includes(current.text);
  if (isMatch) {
    const losesPull = current.action === "loseNextPull";
    fault = losesPull ? { action: "loseResponse", text: "/sync/" } : { action: "clear" };
  }
  if (isMatch && current.action === "delayRequest") {
    sendDelayedRequest = () => forwardRequest(request, body);
    response.destroy();
    return;
  }
  const reply = await forwardRequest(request, body);
  if (isMatch && current.action === "loseResponse") {
    response.destroy();
    return;
  } else if (isMatch && current.action === "overtakeResponse") {
    await commitAndPull(current.sql, current.path);
  }
  response.writeHead(reply.status, { connection: "close" }).end(reply.body);
});
server.listen(0, "127.0.0.1", () => {
  process.send?.(`http://127.0.0.1:${(server.address() as AddressInfo).port}${target.pathname}`);
});
process.on("message", async (command: ProxyCommand) => {
  fault = command;
  if (command.action === "sendDelayedRequest") {
    await sendDelayedRequest?.();
    sendDelayedRequest = undefined;
  }
  process.send?.("done");
});
process.on("disconnect", () => process.exit());
