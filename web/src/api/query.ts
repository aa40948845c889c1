// A census that is answered at once, and leaves no job behind.
import { checkVersions, send } from "./client";
import type { CensusRequest, Layers, MapEntry, Result } from "./types";

async function ask(
  maps: MapEntry[],
  raster: string | string[],
  request: CensusRequest,
  signal: AbortSignal,
) {
  const body = JSON.stringify({ ...request, raster });
  const text = await (await send("/v1/query", { method: "POST", body, signal })).text();
  const answer = JSON.parse(text);
  checkVersions(maps, answer.run.maps);
  return { text, answer };
}

export function query(
  map: MapEntry,
  request: CensusRequest,
  signal: AbortSignal,
): Promise<{ text: string; answer: Result }> {
  return ask([map], map.name, request, signal);
}

export async function queryEach(
  maps: MapEntry[],
  request: CensusRequest,
  signal: AbortSignal,
): Promise<Layers> {
  const names = maps.map(({ name }) => name);
  return (await ask(maps, names, request, signal)).answer;
}
