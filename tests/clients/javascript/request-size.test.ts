import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { createClient } from "@libsql/client";

import { SCHEMES, createDatabase, getConfig, queryColumn } from "./fixture.ts";

for (const scheme of SCHEMES) {
  describe(scheme, () => {
    // The client caches texts of under 5,000 code units. JSON escapes the second character in 6 bytes.
    for (const character of ["語", "\u0001"]) {
      test(`a full statement cache of ${JSON.stringify(character)} fits`, async (context) => {
        const client = createClient(getConfig(await createDatabase(), scheme));
        context.after(() => client.close());
        await client.execute("CREATE TABLE texts (id, value)");
        const statements = Array.from(
          { length: 120 },
          (_, index) => `INSERT INTO texts VALUES (${index}, '${character.repeat(4_950)}')`,
        );
        for (const statement of statements) {
          await client.execute(statement);
        }
        await client.batch(statements, "write");
        const lengths = await queryColumn(client, "SELECT sum(length(value)) FROM texts");
        assert.deepEqual(lengths, [240 * 4_950]);
      });
    }
  });
}

test("an oversized request gets its error, and the next request succeeds", async (context) => {
  const client = createClient(getConfig(await createDatabase()));
  context.after(() => client.close());
  for (const length of [34_000_000, 80_000_000, 34_000_000]) {
    await assert.rejects(client.execute("SELECT length(?)", ["x".repeat(length)]), {
      code: "REQUEST_TOO_LARGE",
    });
    assert.deepEqual(await queryColumn(client, "SELECT 1"), [1]);
  }
});
