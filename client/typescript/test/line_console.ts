// The page that BenchmarkLineConsole times. Its arguments are the number of tiles and the seeds. It prints "ready" once the line
// is agreed, and after a line of input a result in JSON. Each occupancy on the line is the wall time of its write, in milliseconds.

import { once } from "node:events";
import type * as sheaf from "@sarnhold-transit/sheafstore";
import { build } from "esbuild";
import { chromium } from "playwright-core";

interface PageState {
  sheaf: typeof sheaf;
  result: { latenciesMs: number[]; overlapEventCount: number; unsettledCount: number };
}

const [tileCount, ...seeds] = process.argv.slice(2);
const bundle = await build({ entryPoints: [new URL("../dist/index.js", import.meta.url).pathname], bundle: true, write: false, globalName: "sheaf" });
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
// The dashboard's content security policy would forbid the script.
const page = await browser.newPage({ bypassCSP: true });
await page.goto(`${seeds[0]}/livez`);
await page.addScriptTag({ content: bundle.outputFiles[0]!.text });
await page.evaluate(
  (options) =>
    new Promise<void>((resolve, reject) => {
      const state = globalThis as unknown as PageState;
      const { Client, OverlapStatus, applyEvent } = state.sheaf;
      const [cells, agreedOverlaps] = [new Map<string, sheaf.Cell>(), new Set<string>()];
      const followLine = async () => {
        for await (const event of new Client(options).watch({ tiles: options.tiles, strips: ["line"] })) {
          const isAgreed = event.status === OverlapStatus.AGREED;
          if (event.strip) {
            applyEvent(cells, event);
            state.result?.latenciesMs.push(...event.cells.map((cell) => Date.now() - Number(cell.value?.kind.value)));
          } else if (state.result) {
            state.result.overlapEventCount++;
            state.result.unsettledCount += isAgreed ? 0 : 1;
          } else if (isAgreed && agreedOverlaps.add(event.overlap).size === options.tiles.length - 1) {
            state.result = { latenciesMs: [], overlapEventCount: 0, unsettledCount: 0 };
            resolve();
          }
        }
      };
      followLine().catch(reject);
    }),
  { seeds: seeds.slice(0, 1), tiles: Array.from({ length: Number(tileCount) }, (_, index) => `t${index}`) },
);
console.log("ready");
await once(process.stdin, "data");
console.log(JSON.stringify(await page.evaluate(() => (globalThis as unknown as PageState).result)));
await browser.close();
process.stdin.destroy();
