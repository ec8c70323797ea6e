// The names in a topology file. Surveys lack private strips, and the overlaps of two tiles that have no owner.

import type { GetTopologyFileResponse, GetTopologyResponse } from "./api";

export interface TopologyFile {
  cluster_id: string;
  tiles: { name: string; private_strips?: string[] }[];
  overlaps?: { name: string; tiles: string[]; strips: { name: string }[] }[] | null;
}

/** Throws unless response has the cluster ID and the generation of topology. */
export function parseTopologyFile(response: GetTopologyFileResponse, { clusterId, generation }: GetTopologyResponse): TopologyFile {
  const file: TopologyFile = JSON.parse(new TextDecoder().decode(response.file));
  if (file.cluster_id !== clusterId || response.generation !== generation) {
    throw new Error(`the topology file is generation ${response.generation} of "${file.cluster_id}", expected ${generation} of "${clusterId}"`);
  }
  return file;
}
