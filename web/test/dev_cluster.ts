// The `sheaf dev` that runBrowserTests in internal/tooling/dev describes in the environment, and the page that the tests share.

import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { createPage } from "./page";

export const { DASHBOARD_URL = "", API_ADDRESS = "", DATA_DIRECTORY = "", SHEAF_PATH = "", SHEAF_TOKEN = "" } = process.env;
export const page = await createPage();
/** After repeated faults, a node is unhealthy for up to a minute and waits up to 64 s for its tiles. */
export const returnTimeoutMs = 180_000;

export const waitForText = (selector: string, text: string | RegExp, timeoutMs?: number) => page.locator(selector, { hasText: text }).first().waitFor({ timeout: timeoutMs });
export const runSheaf = (...words: string[]) => execFileSync(SHEAF_PATH, [...words, "--address", API_ADDRESS], { encoding: "utf8" });
export const putValue = (...words: string[]) => runSheaf("put", ...words);
export const postFault = (data: object) => page.request.post(`${DASHBOARD_URL}dev/faults`, { headers: { Authorization: `Bearer ${SHEAF_TOKEN}` }, data, failOnStatusCode: true });

/** Returns the ID of the process whose arguments name the node and a path in this cluster's data directory. */
export function findNodeProcess(node: string): number {
  const pid = readdirSync("/proc").find((name) => {
    try {
      const words = readFileSync(`/proc/${name}/cmdline`, "utf8").split(/[\0=]/);
      return words.includes(node) && words.some((word) => word.startsWith(`${DATA_DIRECTORY}/`));
    } catch {
      return false; // The entry is no process, or that has exited.
    }
  });
  if (DATA_DIRECTORY === "" || pid === undefined) throw new Error(`no process runs node ${node} in "${DATA_DIRECTORY}"`);
  return Number(pid);
}
