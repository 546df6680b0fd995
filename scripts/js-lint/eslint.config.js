import js from "@eslint/js";
import globals from "globals";

const IN_A_BROWSER = ["server/src/main/resources/**", "cli/src/test/resources/**"];

export default [
  js.configs.recommended,
  { ignores: IN_A_BROWSER, languageOptions: { globals: globals.node } },
  { files: IN_A_BROWSER, languageOptions: { globals: { ...globals.browser, uPlot: "readonly" } } },
];
