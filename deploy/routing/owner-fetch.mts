// A `fetch` for @libsql/client that sends each request to its database's owner. Copy it into your
// application. docs/routing.md explains it.

/** Signals go in `options`: that of a `Request` stops working once the `Request` is collected. */
type Fetch = (request: Request, options?: RequestInit) => Promise<Response>;

/** Node.js's codes for a connection that was never established, so that nothing was sent. */
const CONNECT_ERROR_CODES = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
/** While a request waits, its owner is probed at this interval. */
const PROBE_INTERVAL_MS = 250;
/** The cluster replaces a node that is frozen for 0.6 s or more. */
const PROBE_TIMEOUT_MS = 1000;

function isConnectError(error: unknown): boolean {
  const cause = (error as { cause?: { code?: string; syscall?: string } }).cause;
  return cause?.syscall === "connect" || CONNECT_ERROR_CODES.includes(cause?.code ?? "");
}

function isLoopback(url: URL): boolean {
  return /^(localhost|127\.[\d.]+|0\.0\.0\.0|\[::1?\])$/.test(url.hostname);
}

/** A proxy may pass on a node's own address. The token must not lose TLS, nor go to a local process. */
function isSafeOwner(owner: string, origin: string): boolean {
  if (!URL.canParse(owner)) {
    return false;
  }
  const [ownerUrl, originUrl] = [new URL(owner), new URL(origin)];
  return (
    ["https:", originUrl.protocol].includes(ownerUrl.protocol) &&
    (!isLoopback(ownerUrl) || isLoopback(originUrl))
  );
}

/** Stock clients send the baton first. */
function hasBaton(body: ArrayBuffer): boolean {
  return new TextDecoder().decode(body.slice(0, 10)) === '{"baton":"';
}

/** The failure of a repetition says nothing about the first attempt, which may have committed. */
function reportUnknownOutcome(firstError: unknown, repetitionError: unknown): Response {
  const message =
    `the request may have taken effect: its first attempt failed (${firstError}), ` +
    `and so did its repetition (${repetitionError})`;
  const body = JSON.stringify({ code: "OUTCOME_UNKNOWN", message, error: message });
  return new Response(body, { status: 504, headers: { "content-type": "application/json" } });
}

/** Share the result among all clients of a process. It keeps `maxRouteCount` owners. */
export function createOwnerFetch(baseFetch: Fetch = fetch, maxRouteCount = 100_000): Fetch {
  /** The origin of the owner by the database's URL, from the least to the most recently used. */
  const owners = new Map<string, string>();
  /** The probe in progress by owner, which all of its waiting requests share. */
  const probes = new Map<string, Promise<boolean>>();

  /** Only a timeout counts: a draining node refuses connections, but finishes its requests. */
  async function isUnresponsive(owner: string): Promise<boolean> {
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
    await baseFetch(new Request(`${owner}/version`), { signal })
      .then((response) => response.arrayBuffer())
      .catch(() => {});
    probes.delete(owner);
    if (signal.aborted) {
      owners.forEach((value, key) => value === owner && owners.delete(key));
    }
    return signal.aborted;
  }

  /** Aborts `send` if `owner` is frozen or cut off, but not if it is only slow. */
  async function watchOwner(owner: string, send: (signal: AbortSignal) => Promise<Response>) {
    const controller = new AbortController();
    let isWaiting = true;
    const timer = setInterval(async () => {
      const probe = probes.get(owner) ?? isUnresponsive(owner);
      probes.set(owner, probe);
      if ((await probe) && isWaiting) {
        controller.abort(new Error(`${owner} did not answer in ${PROBE_TIMEOUT_MS} ms`));
      }
    }, PROBE_INTERVAL_MS);
    try {
      return await send(controller.signal);
    } finally {
      isWaiting = false;
      clearInterval(timer);
    }
  }

  return async (request) => {
    const { origin, pathname, search } = new URL(request.url);
    const prefix = /^\/db\/[^/]+\//.exec(pathname)?.[0];
    if (prefix === undefined || request.method !== "POST") {
      return baseFetch(request);
    }
    const key = origin + prefix;
    const [headers, body] = [new Headers(request.headers), await request.arrayBuffer()];
    const sendTo = (target: string, ...signals: AbortSignal[]) => {
      const signal = AbortSignal.any([request.signal, ...signals]);
      return baseFetch(new Request(target + pathname + search, { method: "POST", headers, body }), {
        signal,
      });
    };

    const owner = owners.get(key);
    // A stream is lost with its owner, so only a request that opens one is worth repeating.
    if (owner !== undefined && !hasBaton(body) && !headers.has("idempotency-key")) {
      headers.set("idempotency-key", crypto.randomUUID());
    }
    let response: Response;
    try {
      response = await (owner === undefined
        ? sendTo(origin)
        : watchOwner(owner, (signal) => sendTo(owner, signal)));
    } catch (error) {
      owners.delete(key);
      // Without a key, a request that may have been sent could run twice.
      const isRepeatable = headers.has("idempotency-key") || isConnectError(error);
      if (owner === undefined || !isRepeatable) {
        throw error;
      }
      if (isConnectError(error)) {
        response = await sendTo(origin);
      } else {
        try {
          response = await sendTo(origin);
          if (!response.ok) {
            throw new Error(`status ${response.status}: ${await response.text()}`);
          }
        } catch (repetitionError) {
          request.signal.throwIfAborted();
          return reportUnknownOutcome(error, repetitionError);
        }
      }
    }

    owners.delete(key);
    const currentOwner = response.headers.get("flotilla-owner");
    if (currentOwner !== null && isSafeOwner(currentOwner, origin)) {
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
