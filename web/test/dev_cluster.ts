// The `sheaf dev` that runClusterCases in internal/tooling/dev describes in the environment, and its page. A process runs one case.

import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { createPage, submitInput } from "./page";

export const { DASHBOARD_URL = "", API_ADDRESS = "", DATA_DIRECTORY = "", SHEAF_PATH = "", SHEAF_TOKEN = "" } = process.env;
export const page = await createPage();
/** After repeated faults, a node is unhealthy for up to a minute and waits up to 64 s for its tiles. */
const returnTimeoutMs = 180_000;

export const waitForText = (selector: string, text: string | RegExp, timeoutMs?: number) => page.locator(selector, { hasText: text }).first().waitFor({ timeout: timeoutMs });
export const runSheaf = (...words: string[]) => execFileSync(SHEAF_PATH, [...words, "--address", API_ADDRESS], { encoding: "utf8" });
export const putValue = (...words: string[]) => runSheaf("put", ...words);
export const postFault = (data: object) => page.request.post(`${DASHBOARD_URL}dev/faults`, { headers: { Authorization: `Bearer ${SHEAF_TOKEN}` }, data, failOnStatusCode: true });

/** Opens the page at url, enters the token, and waits until the cluster of nodeCount nodes is at rest. */
export async function signIn(nodeCount: number, url = DASHBOARD_URL): Promise<void> {
  await page.goto(url);
  await submitInput(page, "#token", SHEAF_TOKEN);
  await waitUntilAgreed(nodeCount);
}

export const waitUntilAgreed = (nodeCount: number) =>
  waitForText("#summary", new RegExp(`^2of 2 overlaps agreed.*${nodeCount}/${nodeCount}nodes readyFullredundancy0without owner0moved`), returnTimeoutMs);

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
