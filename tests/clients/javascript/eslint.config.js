import javascript from "@eslint/js";
import typescript from "typescript-eslint";

export default [
  { ignores: ["prisma/generated/"] },
  javascript.configs.recommended,
  ...typescript.configs.strict,
];
