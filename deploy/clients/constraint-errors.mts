// Lets Prisma and Payload recognize a violated constraint, as they do on a local file. Over a network,
// @libsql/client discards the extended code that a node sends. docs/clients.md shows how to use both functions.

/** SQLite's extended result codes, by the start of their messages. */
const RAW_CODES: [string, number][] = [
  ["UNIQUE constraint failed", 2067],
  ["NOT NULL constraint failed", 1299],
  ["FOREIGN KEY constraint failed", 787],
];

function addRawCode(error: unknown): never {
  if (error instanceof Error && "code" in error && error.code === "SQLITE_CONSTRAINT") {
    const match = RAW_CODES.find(([text]) => error.message.includes(`${error.code}: ${text}`));
    Object.assign(error, { rawCode: match?.[1] });
  }
  throw error;
}

/** Returns a `Client` or `Transaction` of @libsql/client whose errors have the `rawCode` that Prisma reads. */
export function addRawCodes<T extends object>(client: T): T {
  return new Proxy(client, {
    get(target, name) {
      const member: unknown = Reflect.get(target, name);
      if (typeof member !== "function") {
        return member;
      }
      return (...methodArguments: unknown[]) => {
        const result: unknown = member.apply(target, methodArguments);
        const wrapResult = (value: object) => (name === "transaction" ? addRawCodes(value) : value);
        return result instanceof Promise ? result.then(wrapResult, addRawCode) : result;
      };
    },
  });
}

/** A `fetch` for @libsql/client, with which an error's `code` is the extended one that Payload reads. */
export async function fetchWithExtendedCodes(request: Request): Promise<Response> {
  // Some versions of the client pass the `Request` of another library.
  const { url, method, headers } = request;
  const body = method === "POST" ? await request.text() : undefined;
  const response = await fetch(url, { method, headers: [...headers], body });
  // A quote inside a JSON string is escaped, so no value matches.
  const text = (await response.text()).replaceAll(
    '"code":"SQLITE_CONSTRAINT","extended_code":',
    '"code":',
  );
  const contentType = response.headers.get("content-type") ?? "";
  return new Response(text, { status: response.status, headers: { "content-type": contentType } });
}
