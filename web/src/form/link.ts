// The form of a census as a link. Whatever a link cannot restore, it names.
import type { CensusRequest, Job } from "../api/types";
import { parseJson } from "../json";
import { href, param, withParams } from "../route";

export type OptionName = keyof CensusRequest;

/** The job whose regions these are, unless they are a file or a saved set. */
export function jobWithRegions({ regions }: CensusRequest): string | undefined {
  return typeof regions === "string" ? /^job:(.*)/.exec(regions)?.[1] : undefined;
}

/** A job keeps its points as circles. */
function withRegionsOf(job: string, request: CensusRequest): CensusRequest {
  return { ...request, regions: `job:${job}`, radii: undefined };
}

/** Polygons do not fit in a link, so it names a job that has them. */
export function paramsOf(request: CensusRequest, lost: OptionName[], jobWithPolygons?: string) {
  const linked = jobWithPolygons ? withRegionsOf(jobWithPolygons, request) : { ...request };
  if (typeof linked.regions === "object") linked.regions = undefined;
  const text = JSON.stringify(linked);
  return { census: text === "{}" ? undefined : text, lost: lost.join() || undefined };
}

export function linkToFormOf({ id, raster, version, request, request_omits = [] }: Job): string {
  const hasOwnPolygons = request.region_field && (!request.regions || jobWithRegions(request));
  const params = paramsOf(request, request_omits, hasOwnPolygons ? id : undefined);
  return withParams(href("maps", raster), { ...params, version });
}

export interface Restored {
  request: CensusRequest;
  lost: OptionName[];
  /** Of the map on which the link was made. */
  version?: string;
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

export async function formInLink(): Promise<Restored> {
  const request = requestInLink();
  const lost = (param("lost")?.split(",") ?? []) as OptionName[];
  const version = param("version");
  if (request.regions || !request.region_field) return { request, lost, version };
  return {
    request: { ...request, region_field: undefined, radii: undefined },
    lost: [...lost, "regions"],
    version,
  };
}
