// Points and their radii. The cluster makes a region for each pair, as it does for every client.
import { dsvFormat } from "d3-dsv";
import type { Feature, Point } from "geojson";
import { containsCoordinate } from "ol/extent";
import proj4 from "proj4";
import type { RegionFile } from "../api/types";
import type { Plane } from "../map/plane";
import { textOfFile } from "./encodings";
import { holdsPoints, layerOf, type Layer } from "./layer";

const CORNERS = 64;

/** Refuses what the parser would read in silence as other rows or columns. */
function rowsIn(written: string): string[][] {
  const separator = /^.*;/.test(written) ? ";" : ",";
  const start = `(?:^|[${separator}\\r\\n])`;
  const open = '"[^"]*(?:""[^"]*)*';
  const close = `"(?=${separator}| *[\\r\\n]|$)`;
  // The parser sees a quote only as a cell's first character.
  const text = written.replace(new RegExp(`(${start}) *(${open}${close})`, "g"), "$1$2");
  for (const { 1: closing, index } of text.matchAll(
    new RegExp(`${start}${open}(${close})?`, "g"),
  )) {
    if (closing) continue;
    const line = text.slice(0, index + 2).split(/\r\n?|\n/).length;
    throw new Error(`a quote in line ${line} is not closed at its cell's end; remove it`);
  }
  const rows = dsvFormat(separator).parseRows(text);
  const widths = rows.map((row) => row.map((cell) => !!cell.trim()).lastIndexOf(true) + 1);
  const wide = widths.findIndex((width) => width > widths[0]);
  if (wide < 0) return rows;
  throw new Error(
    `line ${wide + 1} has more columns than the header; give each column a title, and put quotes round a text that holds the separator`,
  );
}

const plainTitle = (title: string) => title.trim().replace(/[^a-z\d\u0080-\uffff]/gi, "");

/** Columns of longitude and latitude, or else of x and y in the map's own coordinates. */
export async function readPointTable(file: File): Promise<Layer[]> {
  const [names, ...rows] = rowsIn((await textOfFile(file)).trim());
  if (!names) throw new Error("it is empty");
  const find = (...patterns: RegExp[]) =>
    patterns.map((pattern) => {
      const [first, second] = names.filter((name) => pattern.test(plainTitle(name)));
      if (second) throw new Error(`it has both the columns ${first} and ${second}; remove one`);
      return names.indexOf(first);
    });
  // The same titles as in src/raster/vector/site_table.cpp.
  const degrees = find(
    /^(lng|longitud|decimallongitude|longdd|long|(lon|longitude)(dd|deg)?)$/i,
    /^(latitud|decimallatitude|(lat|latitude)(dd|deg)?)$/i,
  );
  const inDegrees = !degrees.includes(-1);
  const columns = inDegrees ? degrees : find(/^x$/i, /^y$/i);
  if (columns.includes(-1)) throw new Error("it needs columns named lon and lat, or x and y");
  const features = rows.map((row, i): Feature => {
    const coordinates = columns.map((column) =>
      Number(row[column]?.trim().replace(",", ".") || NaN),
    );
    if (coordinates.some(isNaN)) throw new Error(`line ${i + 2} has no coordinates`);
    const properties = Object.fromEntries(names.map((name, column) => [name, row[column]]));
    for (const column of columns) delete properties[names[column]];
    return { type: "Feature", properties, geometry: { type: "Point", coordinates } };
  });
  return [layerOf(file.name, features, inDegrees ? undefined : "map")];
}

/** Zero if that is no radius. */
function metresOf(radius: string): number {
  const [, amount, unit] = /^(\d*\.?\d+)(m|km)$/.exec(radius) ?? [];
  return Number(amount ?? 0) * (unit === "km" ? 1000 : 1);
}

export function radiiIn(text: string): string[] {
  const radii = text.replaceAll(" ", "").toLowerCase().split(",");
  const wrong = radii.find((radius) => metresOf(radius) === 0);
  if (wrong === undefined) return radii;
  throw new Error(`"${wrong}" is not a radius; write them with units, such as 500m, 1km.`);
}

const centreOf = ({ geometry }: Feature) => (geometry as Point).coordinates.slice(0, 2);

export function checkOnTheMap(points: RegionFile, plane: Plane) {
  const place = plane.placerFrom(points.crs?.properties?.name);
  const isOnMap = (point: Feature) =>
    !place || containsCoordinate(plane.extentOf(plane.whole), place(centreOf(point)));
  if (!points.features.some(isOnMap)) {
    throw new Error(
      "None of these points lies on the map; check their CRS, and that longitude and latitude are not swapped.",
    );
  }
}

/** Only to show where the buffers lie. Requires: each point has a "name". */
export function roughCircles(points: RegionFile, radii: string[], plane: Plane) {
  const crs = points.crs?.properties?.name;
  const own = plane.converterFromLonLat(crs);
  if (!own || !holdsPoints(points)) return undefined;
  const inDegrees = own.oProj?.names.includes("longlat");
  const circles = points.features.flatMap((point) => {
    const centre = centreOf(point);
    const [lon, lat] = own.inverse(centre);
    if (!(Math.abs(lat) <= 90)) return [];
    const local = proj4(`+proj=aeqd +lon_0=${lon} +lat_0=${lat} +datum=WGS84`);
    return radii.map((radius): Feature => {
      const metres = metresOf(radius);
      const ring = Array.from({ length: CORNERS + 1 }, (_, i) => {
        const angle = (2 * Math.PI * (i % CORNERS)) / CORNERS;
        const [x, y] = own.forward(
          local.inverse([metres * Math.cos(angle), metres * Math.sin(angle)]),
        );
        // In degrees, a circle must not jump by 360 at the antimeridian.
        return [inDegrees ? x + 360 * Math.round((centre[0] - x) / 360) : x, y];
      });
      const properties = { name: `${point.properties!.name} ${radius}` };
      return { ...point, properties, geometry: { type: "Polygon", coordinates: [ring] } };
    });
  });
  return layerOf("", circles, crs).file;
}
