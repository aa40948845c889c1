// A census that is answered at once, and leaves no job behind.
import { send } from "./client";
import type { CensusRequest, Layers, MapEntry, Result } from "./types";

/** What asks for a file, or says what goes into one. */
const ABOUT_FILES = `patches polygons links labels geoparquet patch_metrics patch_classes min_cells
  min_area largest at region_table`.split(/\s+/);

export function withoutFiles(request: CensusRequest): CensusRequest {
  const options = Object.entries(request).filter(([name]) => !ABOUT_FILES.includes(name));
  return Object.fromEntries(options);
}

async function ask(
  maps: MapEntry[],
  raster: string | string[],
  request: CensusRequest,
  signal: AbortSignal,
) {
  const body = JSON.stringify({ ...request, raster });
  const text = await (await send("/v1/query", { method: "POST", body, signal })).text();
  const answer = JSON.parse(text);
  // A query goes by the maps' names, which may meanwhile have passed to other maps.
  const replaced = maps.find(({ version }, i) => answer.run.maps[i].version !== version);
  if (replaced) throw new Error(`The map ${replaced.name} has been replaced; reload the page.`);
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
