// A `fetch` for @libsql/client that sends each request to its database's owner. Copy it into your
// application. docs/routing.md explains it.

type Fetch = (request: Request) => Promise<Response>;

/** Node.js's codes for a connection that was never established, so that nothing was sent. */
const CONNECT_ERROR_CODES = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];

function isConnectError(error: unknown): boolean {
  const cause = (error as { cause?: { code?: string; syscall?: string } }).cause;
  return cause?.syscall === "connect" || CONNECT_ERROR_CODES.includes(cause?.code ?? "");
}

/** Share the result among all clients of a process. It keeps `maxRouteCount` owners. */
export function createOwnerFetch(baseFetch: Fetch = fetch, maxRouteCount = 100_000): Fetch {
  /** The origin of the owner by the database's URL, from the least to the most recently used. */
  const owners = new Map<string, string>();

  return async (request) => {
    const { origin, pathname, search } = new URL(request.url);
    const prefix = /^\/db\/[^/]+\//.exec(pathname)?.[0];
    if (prefix === undefined || request.method !== "POST") {
      return baseFetch(request);
    }
    const key = origin + prefix;
    const { method, headers, signal } = request;
    const options = { method, headers, signal, body: await request.arrayBuffer() };
    const sendTo = (target: string) => baseFetch(new Request(target + pathname + search, options));

    let response: Response;
    const owner = owners.get(key);
    try {
      response = await sendTo(owner ?? origin);
    } catch (error) {
      owners.delete(key);
      // After any other error, the request may have run.
      if (owner === undefined || !isConnectError(error)) {
        throw error;
      }
      response = await sendTo(origin);
    }

    owners.delete(key);
    const currentOwner = response.headers.get("flotilla-owner");
    if (currentOwner !== null) {
      owners.set(key, currentOwner);
    }
    for (const oldestKey of owners.keys()) {
      if (owners.size <= maxRouteCount) {
        break;
      }
      owners.delete(oldestKey);
    }
    return response;
  };
}
