import { parseJson } from "../json";
import { textOfFile } from "./encodings";
import { exactly, holdsPoints, holdsPolygons, layerOf, type Layer } from "./layer";
import { readPointTable } from "./points";

export const REGION_FILES = ".gpkg,.zip,.shp,.shx,.dbf,.prj,.cpg,.geojson,.json,.csv";

/** JSON.parse would round a long whole number, so such a member's value gets quotes. */
function withLongNumbersAsText(json: string): string {
  if (!/:\s*-?\d{16}/.test(json)) return json;
  return json.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|:\s*(-?\d{16,})(?=\s*[,}])/g, (all, digits) =>
    digits ? `:${JSON.stringify(exactly(digits))}` : all,
  );
}

/** Of a CRS with heights, only the first part says where things lie. */
function crsOf(crs?: { properties?: Record<string, unknown> }): string | undefined {
  if (!crs) return undefined;
  const { name, urn, code } = crs.properties ?? {};
  const named = name ?? urn ?? (code && `EPSG:${code}`);
  if (typeof named !== "string" || !named) throw new Error("its CRS has no name or code");
  return named.replace(/^urn:ogc:def:crs,crs:([^,]*),crs:[^,]*$/, "urn:ogc:def:crs:$1");
}

async function readGeoJson(file: File): Promise<Layer[]> {
  const json = parseJson(withLongNumbersAsText(await textOfFile(file)));
  const features = json.type === "Feature" ? [json] : json.features;
  return [layerOf(file.name, features, crsOf(json.crs))];
}

// The libraries for these formats are loaded only when they are needed.
async function readAny(files: File[]): Promise<Layer[]> {
  const [file] = files;
  if (files.some(({ name }) => /\.(zip|shp)$/i.test(name))) {
    return (await import("./shapefile")).readShapefiles(files);
  }
  if (/\.gpkg$/i.test(file.name)) return (await import("./geopackage")).readGeoPackage(file);
  return /\.csv$/i.test(file.name) ? readPointTable(file) : readGeoJson(file);
}

/** Those layers that hold polygons, or only points. There is at least one. */
export async function readLayers(files: File[]): Promise<Layer[]> {
  const { name } = files[0];
  const layers = await readAny(files).catch((error) => {
    const reason = /\.(gpkg|zip|shp|csv|geojson|json)$/i.test(name)
      ? error.message
      : "wrong format";
    throw new Error(
      `${name} cannot be read (${reason}); export the regions as a GeoPackage, a zipped shapefile or GeoJSON.`,
    );
  });
  const useful = layers.filter(
    ({ file }) => file.features.length > 0 && (holdsPolygons(file) || holdsPoints(file)),
  );
  if (useful.length > 0) return useful;
  throw new Error(
    `${name} holds no polygons or points; if it has lines, give them a buffer first.`,
  );
}
