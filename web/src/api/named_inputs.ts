// The masks, zones and saved sets that a request names. Each can be replaced at any time, so a
// query that adds to a result must check that they are still the ones which that result has used.
import { get } from "./client";
import { maskKeepsOtherCells } from "./saved_legends";
import type { CensusRequest, Inputs, MapEntry } from "./types";

/** Of a result. A job of an earlier release has no versions of its sets and zones, only its time. */
export interface Used {
  inputs?: Inputs;
  submitted?: string;
  asRun?: CensusRequest;
}

export function keyOfInputs(used?: Used): string {
  return JSON.stringify([used?.inputs, used?.submitted, used?.asRun?.mask, used?.asRun?.legend]);
}

/** As in the keys of `Inputs`. */
function pathsIn({ mask, burn, regions, edits, barriers }: CensusRequest): string[] {
  const maps = [mask || [], burn || []].flat().map((each) => `map:${each.split(/[:=]/)[0]}`);
  return [regions, edits, barriers, ...maps]
    .filter((each): each is string => !!each && typeof each === "string" && !/^job:/.test(each))
    .map((name) => (name.startsWith("map:") ? name.replace("map:", "maps/") : `regions/${name}`));
}

const nameIn = (path: string) => path.split("/")[1];

async function storedAt(path: string): Promise<{ version: string; stored: string } | undefined> {
  if (path.startsWith("maps/")) {
    const map = await get<MapEntry>(`/v1/maps/${encodeURIComponent(nameIn(path))}`);
    return { version: map.version, stored: map.imported };
  }
  type Sets = { regions: { name: string; version: string; stored: string }[] };
  return (await get<Sets>("/v1/regions")).regions.find(({ name }) => name === nameIn(path));
}

/** The name of one that is no longer as it was used. The cluster is asked for any that `now` lacks. */
export async function replacedInput(request: CensusRequest, used: Used, now: Inputs = {}) {
  for (const path of pathsIn(request)) {
    const version = used.inputs?.[path];
    const isReplaced = version
      ? version !== (now[path] ?? (await storedAt(path))?.version)
      : used.submitted && ((await storedAt(path))?.stored ?? "") > used.submitted;
    if (isReplaced) return nameIn(path);
  }
  const { mask } = request;
  const isOther = mask && (await maskKeepsOtherCells(mask, used.asRun?.mask ?? mask));
  return isOther ? `The legend of ${mask.split(":")[0]}` : undefined;
}

/** Call it once the further query has been answered, with the versions that it gives. */
export async function checkSameInputs(request: CensusRequest, result?: Used, now?: Inputs) {
  const name = result && (await replacedInput(request, result, now));
  if (name) throw new Error(`${name} has been replaced since this census; take it again.`);
}
