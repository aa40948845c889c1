// A region for each point and radius.
import { dsvFormat } from "d3-dsv";
import type { Feature, Point } from "geojson";
import { containsCoordinate } from "ol/extent";
import proj4 from "proj4";
import type { RegionFile } from "../api/types";
import type { Plane } from "../map/plane";
import { textOfFile } from "./encodings";
import { layerOf, type Layer } from "./layer";

// The polygon then lies within 0.01% of the radius from the true circle.
const CORNERS = 256;

/** Columns of longitude and latitude, or else of x and y in the map's own coordinates. */
export async function readPointTable(file: File): Promise<Layer[]> {
  const text = (await textOfFile(file)).trim();
  const [names, ...rows] = dsvFormat(/^.*;/.test(text) ? ";" : ",").parseRows(text);
  const find = (...patterns: RegExp[]) =>
    patterns.map((pattern) => names.findIndex((name) => pattern.test(name.trim())));
  const degrees = find(/^(lon|long|lng|(decimal)?longitude)$/i, /^(lat|(decimal)?latitude)$/i);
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

function metresOf(radius: string): number {
  const [, amount, unit] = /^(\d*\.?\d+)(m|km)$/.exec(radius) ?? [];
  if (Number(amount) > 0) return Number(amount) * (unit === "km" ? 1000 : 1);
  throw new Error(`"${radius}" is not a radius; write them with units, such as 500m, 1km.`);
}

/** True circles on the ground, given in the points' own CRS so that no change of datum moves them. */
export function circlesAround(points: RegionFile, field: string, radii: string, plane: Plane) {
  const crs = points.crs?.properties?.name;
  const own = plane.converterFromLonLat(crs);
  const place = plane.placerFrom(crs);
  if (!own || !place) {
    throw new Error(
      "The page cannot tell where these points lie on this map; make the circles in a GIS, and drop those.",
    );
  }
  const centreOf = ({ geometry }: Feature) => (geometry as Point).coordinates.slice(0, 2);
  const isOnMap = (point: Feature) =>
    containsCoordinate(plane.extentOf(plane.whole), place(centreOf(point)));
  if (!points.features.some(isOnMap)) {
    throw new Error(
      "None of these points lies on the map; check their CRS, and that longitude and latitude are not swapped.",
    );
  }
  const nameOf = ({ id, properties }: Feature) => String(properties?.[field] ?? id);
  const names = new Set<string>();
  for (const name of points.features.map(nameOf)) {
    if (names.has(name)) {
      throw new Error(`Several points are named "${name}"; name them by another field.`);
    }
    names.add(name);
  }
  const inDegrees = own.oProj?.names.includes("longlat");
  const lengths = radii.replaceAll(" ", "").split(",");
  const circles = points.features.flatMap((point) => {
    const { id, properties } = point;
    const centre = centreOf(point);
    const [lon, lat] = own.inverse(centre);
    if (!(Math.abs(lat) <= 90)) {
      throw new Error(`The point ${id} lies off the Earth; give the file its true CRS.`);
    }
    const local = proj4(`+proj=aeqd +lon_0=${lon} +lat_0=${lat} +datum=WGS84`);
    return lengths.map((radius): Feature => {
      const metres = metresOf(radius);
      const ring = Array.from({ length: CORNERS + 1 }, (_, i) => {
        const angle = (2 * Math.PI * (i % CORNERS)) / CORNERS;
        const [x, y] = own.forward(
          local.inverse([metres * Math.cos(angle), metres * Math.sin(angle)]),
        );
        // In degrees, a circle must not jump by 360 at the antimeridian.
        return [inDegrees ? x + 360 * Math.round((centre[0] - x) / 360) : x, y];
      });
      return {
        type: "Feature",
        properties: { ...properties, name: `${nameOf(point)} ${radius}` },
        geometry: { type: "Polygon", coordinates: [ring] },
      };
    });
  });
  return layerOf("", circles, crs).file;
}
