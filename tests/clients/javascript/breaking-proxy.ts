// Forwards to the database URL in its argument, and omits the last 10 pages of the first large pull.
import { createServer, request as sendRequest } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";

const TURSO_PAGE_BYTES = 4107;
const LIBSQL_PAGE_BYTES = 4120;
const MIN_BROKEN_BYTES = 100_000;

const target = new URL(process.argv[2]);
let hasBroken = false;
const server = createServer((request, response) => {
  const { method, headers, url: path } = request;
  const upstream = sendRequest(target, { method, headers, path }, async (reply) => {
    const body = await buffer(reply);
    response.writeHead(reply.statusCode ?? 502, reply.headers);
    if (hasBroken || body.length < MIN_BROKEN_BYTES) {
      response.end(body);
      return;
    }
    hasBroken = true;
    const pageBytes = method === "POST" ? TURSO_PAGE_BYTES : LIBSQL_PAGE_BYTES;
    response.write(body.subarray(0, -10 * pageBytes), () => response.socket?.end());
  });
  request.pipe(upstream);
});
server.listen(0, "127.0.0.1", () => {
  process.send?.(`http://127.0.0.1:${(server.address() as AddressInfo).port}${target.pathname}`);
});
