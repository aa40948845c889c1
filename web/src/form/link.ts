// The form of a census as a link. Whatever a link cannot restore, it names.
import { replacedInput } from "../api/named_inputs";
import { legendLeavesOutCells } from "../api/saved_legends";
import type { CensusRequest, Job, RegionFile } from "../api/types";
import { parseJson } from "../json";
import { href, param, withParams } from "../route";
import { isDrawn } from "./drawn_place";

export type OptionName = keyof CensusRequest;

const SHAPES = ["regions", "edits", "barriers"] as const;

/** The job whose regions these are, unless they are a file or a saved set. */
export function jobWithRegions({ regions }: CensusRequest): string | undefined {
  return typeof regions === "string" ? /^job:(.*)/.exec(regions)?.[1] : undefined;
}

/** A job keeps the points that it picked as circles, under other names. */
function withRegionsOf(job: string, request: CensusRequest): CensusRequest {
  const region = request.radii ? undefined : request.region;
  return { ...request, regions: `job:${job}`, region, radii: undefined };
}

const MOST_LETTERS_OF_A_FILE = 4000;
// What was drawn is nowhere else. Three times this still fits in the address of Chromium and Firefox.
const MOST_LETTERS_DRAWN = 100_000;

/** Many polygons do not fit in a link, so it then names a job that has them. */
export function paramsOf(request: CensusRequest, lost: OptionName[], jobWithPolygons?: string) {
  const linked = jobWithPolygons ? withRegionsOf(jobWithPolygons, request) : { ...request };
  const leftOut = SHAPES.filter((name) => !fitsInLink(linked, name));
  for (const name of leftOut) linked[name] = undefined;
  const text = JSON.stringify(linked);
  const allLost = [...new Set([...lost, ...leftOut])];
  return { census: text === "{}" ? undefined : text, lost: allLost.join() || undefined };
}

/** A job's record has only a checksum in place of its edits and barriers. */
export function fitsInLink(request: CensusRequest, option: (typeof SHAPES)[number]): boolean {
  const shapes = request[option] as string | Partial<RegionFile> | undefined;
  if (typeof shapes !== "object") return true;
  if (!shapes.features) return false;
  if (option !== "regions" || isDrawn(request))
    return JSON.stringify(shapes).length <= MOST_LETTERS_DRAWN;
  return shapes.features.length < 100 && JSON.stringify(shapes).length <= MOST_LETTERS_OF_A_FILE;
}

export function hasTooMuchDrawn(request: CensusRequest): boolean {
  return SHAPES.some(
    (name) => (name !== "regions" || isDrawn(request)) && !fitsInLink(request, name),
  );
}

export function linkToFormOf(job: Job): string {
  const { id, raster, version, request, request_omits = [], submitted, inputs } = job;
  const hasOwnPolygons = request.region_field && (!request.regions || jobWithRegions(request));
  const params = paramsOf(request, request_omits, hasOwnPolygons ? id : undefined);
  const used = { since: submitted, inputs: inputs && JSON.stringify(inputs) };
  return withParams(href("maps", raster), { ...params, version, ...used });
}

export interface Restored {
  request: CensusRequest;
  lost: OptionName[];
  /** Of the map on which the link was made, of its series, and of its mask. */
  version?: string;
  years?: string;
  mask?: string;
  /** Of the link's job, if its mask, a set or a saved legend has been replaced since. */
  since?: string;
  inputs?: string;
}

function requestInLink(): CensusRequest {
  try {
    return parseJson(param("census") ?? "{}");
  } catch (error) {
    if (error instanceof SyntaxError)
      throw new Error("This link is cut short or damaged; ask for it again.");
    throw new Error(`This link cannot be followed, as ${(error as Error).message}; give it once.`);
  }
}

export async function formInLink(map: string): Promise<Restored> {
  const request = requestInLink();
  const lost = (param("lost")?.split(",") ?? []) as OptionName[];
  const [version, years, mask, since] = ["version", "years", "mask", "since"].map(param);
  const inputs = param("inputs");
  const replaced = async () =>
    (!request.legend && (await legendLeavesOutCells(map))) ||
    replacedInput(request, { submitted: since, inputs: JSON.parse(inputs ?? "{}") });
  const isReplaced = !!since && !!(await replaced().catch(() => true));
  const versions = { version, years, mask, ...(isReplaced && { since, inputs }) };
  if (request.regions || !request.region_field) return { request, lost, ...versions };
  return {
    request: { ...request, region_field: undefined, radii: undefined },
    lost: [...new Set<OptionName>([...lost, "regions"])],
    ...versions,
  };
}
