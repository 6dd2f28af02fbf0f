import { defineConfig } from "prisma/config";

// `migrate diff` requires a URL, but does not open it when it compares schema files.
export default defineConfig({ datasource: { url: "file:unused.db" } });
