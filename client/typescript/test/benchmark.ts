// The process that BenchmarkInterfaces times. Its arguments are the seeds. Each line of its input names a call and
// a number of writes, and is answered with the number of cells or results.

import { createInterface } from "node:readline";
import { Client, createPut } from "@sarnhold-transit/sheafstore";

const client = new Client({ seeds: process.argv.slice(2) });
const tile = "west";

const callsByName: Record<string, (writeCount: number) => Promise<number>> = {
  async write(length) {
    const writes = Array.from({ length }, (_, index) => createPut("west-depot", "position", String(index), BigInt(index)));
    return (await client.write(tile, writes)).length;
  },
  async readOverlap() {
    return (await client.readOverlap({ tile, overlap: "west-central" })).cells.length;
  },
  async readTile() {
    let cellCount = 0;
    for await (const page of client.readTilePages({ tile })) {
      cellCount += page.cells.length;
    }
    return cellCount;
  },
  async watch() {
    for await (const event of client.watch({ tile })) {
      return event.cells.length;
    }
    return 0;
  },
  async changes() {
    let writeCount = 0;
    for await (const response of client.streamChanges({ tiles: [tile] })) {
      for (const part of response.tiles) {
        writeCount += part.changes.reduce((count, change) => count + change.writes.length, 0);
      }
      if (response.behindTileCount === 0) {
        break;
      }
    }
    return writeCount;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, writeCount] = line.split(" ");
  console.log(String(await callsByName[name](Number(writeCount))));
}
