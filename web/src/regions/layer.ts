// Files of regions are read in the browser, so the cluster sees only GeoJSON. Coordinates are passed
// on as they are, with their CRS, because the cluster moves them more exactly than the page could.
import type { Feature } from "geojson";
import type { RegionFile } from "../api/types";

export interface Layer {
  name: string;
  file: RegionFile;
}

/** `crs` is a code such as EPSG:5070, or WKT, or "map" for the map's own. */
export function layerOf(name: string, features: Feature[], crs?: string): Layer {
  const named = crs ? { crs: { type: "name", properties: { name: crs } } } : {};
  // Each feature gets an id, so there is always something to name it by.
  const numbered = features.map((feature, i) => ({ ...feature, id: feature.id ?? i + 1 }));
  return { name, file: { type: "FeatureCollection", ...named, features: numbered } };
}

/** A whole number stays text if a double would round it, as it would the id of an H3 cell. */
export function exactly(digits: string): number | string {
  return Number.isSafeInteger(Number(digits)) ? Number(digits) : digits;
}

export function holdsPoints({ features }: RegionFile): boolean {
  return features.every(({ geometry }) => geometry?.type === "Point");
}

export function holdsPolygons({ features }: RegionFile): boolean {
  return features.some(({ geometry }) => /Polygon|Collection/.test(geometry?.type));
}

/** The properties that could name the regions. The likeliest is first. */
export function namingFields(file: RegionFile): string[] {
  const { features } = file;
  // Polygons that share a name are one region, but each point needs its own.
  const mayRepeat = !holdsPoints(file);
  const fields = new Set([
    ...Object.keys(features[0].properties ?? {}),
    ...("id" in features[0] ? ["id"] : []),
  ]);
  const likelihood = (field: string) => {
    const values = features.map(({ properties }) => properties?.[field]);
    if (values.some((value) => value === null || value === undefined))
      return field === "id" ? 1 : 0;
    const repeats = new Set(values).size < values.length;
    if (/name/i.test(field) && (mayRepeat || !repeats)) return 4;
    if (repeats) return 0;
    return typeof values[0] === "string" ? 3 : Number.isInteger(values[0]) ? 2 : 0;
  };
  return [...fields]
    .map((field) => ({ field, rank: likelihood(field) }))
    .sort((a, b) => b.rank - a.rank)
    .map(({ field }) => field);
}
