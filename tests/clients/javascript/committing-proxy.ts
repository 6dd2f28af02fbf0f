// Forwards to the database URL in its argument, and commits a row before each request for frames.
import { createServer, request as sendRequest } from "node:http";
import type { AddressInfo } from "node:net";

import { createClient } from "@libsql/client";

const target = new URL(process.argv[2]);
const writer = createClient({ url: target.href, authToken: process.argv[3] });
const server = createServer(async (request, response) => {
  const { method, headers, url: path } = request;
  if (path?.includes("/sync/")) {
    await writer.execute("INSERT INTO items (value) VALUES ('proxy')");
  }
  const upstream = sendRequest(target, { method, headers, path }, (reply) =>
    reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
  );
  request.pipe(upstream);
});
server.listen(0, "127.0.0.1", () => {
  process.send?.(`http://127.0.0.1:${(server.address() as AddressInfo).port}${target.pathname}`);
});
