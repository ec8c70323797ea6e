// The `sheaf dev` that runBrowserTests in internal/tooling/dev describes in the environment, and the page that the tests share.

import { execFileSync } from "node:child_process";
import { createPage } from "./page";

export const { DASHBOARD_URL = "", API_ADDRESS = "", SHEAF_PATH = "", SHEAF_TOKEN = "" } = process.env;
export const page = await createPage();

export const waitForText = (selector: string, text: string | RegExp) => page.locator(selector, { hasText: text }).first().waitFor();
export const runSheaf = (...words: string[]) => execFileSync(SHEAF_PATH, [...words, "--address", API_ADDRESS], { encoding: "utf8" });
export const putValue = (...words: string[]) => runSheaf("put", ...words);
export const postFault = (data: object) => page.request.post(`${DASHBOARD_URL}dev/faults`, { headers: { Authorization: `Bearer ${SHEAF_TOKEN}` }, data, failOnStatusCode: true });
