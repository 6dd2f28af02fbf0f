import { defineConfig } from "drizzle-kit";

export default defineConfig({
  dialect: "turso",
  schema: process.env.SCHEMA_PATH,
  out: process.env.OUTPUT_DIRECTORY,
  dbCredentials: { url: process.env.DATABASE_URL ?? "", authToken: process.env.DATABASE_TOKEN },
});
