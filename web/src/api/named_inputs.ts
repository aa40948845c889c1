// The masks, zones and saved sets that a request names. Each can be replaced at any time, so a
// query that adds to a result must check that they are still the ones which that result has used.
import { get } from "./client";
import type { Asked, CensusRequest, MapEntry } from "./types";

/** By name, when each was stored. */
async function timesOf({ mask, regions, edits, barriers }: CensusRequest) {
  const names = [regions, edits, barriers].filter(
    (each): each is string => typeof each === "string" && !each.startsWith("job:"),
  );
  const sets = names.length
    ? (await get<{ regions: { name: string; stored: string }[] }>("/v1/regions")).regions
    : [];
  const ofMap = async (name: string) => ({
    name,
    stored: (await get<MapEntry>(`/v1/maps/${encodeURIComponent(name)}`)).imported,
  });
  const ofSet = (name: string) =>
    sets.find((set) => set.name === name) ?? (name === regions ? ofMap(name) : undefined);
  const found = await Promise.all([...names.map(ofSet), mask && ofMap(mask.split(":")[0])]);
  return found.filter((each) => !!each);
}

/** Nothing that the result has used is newer than `submitted`. */
export type Dated = Asked & { submitted?: string };

export async function timeOfNewest(request: CensusRequest): Promise<string | undefined> {
  const times = (await timesOf(request)).map(({ stored }) => stored);
  return times.sort().at(-1);
}

export async function replacedSince(time: string, request: CensusRequest) {
  return (await timesOf(request)).find(({ stored }) => stored > time)?.name;
}

/** Call it once the further query has been answered. */
export async function checkSameInputs(request: CensusRequest, result?: Dated) {
  const name = result?.submitted && (await replacedSince(result.submitted, request));
  if (name) throw new Error(`${name} has been replaced since this census; take it again.`);
}
