// A legend can be saved with a map at any time. That changes no version, but it may leave out cells.
import { covers } from "../map/rules";
import { get } from "./client";
import type { CensusRequest, Layout, MapEntry } from "./types";

/** For a further query on a result's own map. An empty legend keeps a saved one out. */
export function withLegendOf(asRun: CensusRequest | undefined, request: CensusRequest) {
  return asRun ? { ...request, legend: request.legend ?? asRun.legend ?? {} } : request;
}

const entryOf = (name: string) => get<MapEntry>(`/v1/maps/${encodeURIComponent(name)}`);

async function codesOf({ name, version }: MapEntry): Promise<number[]> {
  const { classes } = await get<Layout>(`/v1/maps/${name}/${version}/layout`);
  return classes.map((each) => each.class);
}

export async function legendLeavesOutCells(name: string): Promise<boolean> {
  const map = await entryOf(name);
  const rules = map.legend_rules;
  return !!rules && (await codesOf(map)).some((code) => code in rules);
}

const keptBy = (mask: string) =>
  mask
    .split(":")
    .at(1)
    ?.split(",")
    .map((each) => each.trim());

const keeps = (mask: string, code: number) =>
  keptBy(mask)?.some((each) => covers(each, code)) ?? code !== 0;

/** In a result, a mask's rule already lacks what its legend then called no-data. */
export async function maskKeepsOtherCells(asked: string, asRun: string): Promise<boolean> {
  const map = await entryOf(asked.split(":")[0]);
  if (!map.legend_rules && asked === asRun) return false;
  const isDropped = (code: number) =>
    map.legend_rules?.[code] === "nodata" && !keptBy(asked)?.map(Number).includes(code);
  return (await codesOf(map)).some(
    (code) => keeps(asRun, code) !== (keeps(asked, code) && !isDropped(code)),
  );
}
