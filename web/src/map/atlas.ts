// Natural Earth's countries around a map, on that map's plane.
import { geoArea, geoEquirectangular, geoPath } from "d3-geo";
import type { FeatureCollection, MultiPolygon, Polygon as GeoPolygon } from "geojson";
import Feature from "ol/Feature";
import { Polygon } from "ol/geom";
import { feature as featuresIn } from "topojson-client";
import countriesUrl from "world-atlas/countries-10m.json?url";
import type { Plane } from "./plane";

// Further from the map than this, its projection may no longer make sense.
const MARGIN_DEGREES = 25;

const range = (values: number[]) => [Math.min(...values), Math.max(...values)];

/** A projection that only cuts shapes to the map's surroundings. Its units are degrees. */
function cutterFor(plane: Plane) {
  const [cols, rows] = plane.map.size;
  const steps = [0.001, 0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875, 0.999];
  const lonLatAt = (x: number, y: number) => plane.lonLatAt(plane.pointAt(x * cols, y * rows));
  const centre = lonLatAt(0.5, 0.5);
  if (!centre) return undefined;
  const cutter = geoEquirectangular()
    .rotate([-centre[0], 0])
    .scale(180 / Math.PI)
    .translate([0, 0])
    .precision(0);
  const places = steps
    .flatMap((x) => steps.map((y) => lonLatAt(x, y)))
    .flatMap((place) => (place ? [cutter([place[0], place[1]])!] : []));
  const [[west, east], [top, bottom]] = [0, 1].map((i) => range(places.map((place) => place[i])));
  const wider = MARGIN_DEGREES / Math.max(0.5, Math.cos((centre[1] * Math.PI) / 180));
  return cutter.clipExtent([
    [Math.max(-179.99, west - wider), Math.max(-89.9, top - MARGIN_DEGREES)],
    [Math.min(179.99, east + wider), Math.min(89.9, bottom + MARGIN_DEGREES)],
  ]);
}

/** A polygon for each mainland and island. The largest of each country has its "name". */
export async function countriesAround(plane: Plane): Promise<Feature[]> {
  const cutter = cutterFor(plane);
  const place = plane.placerFrom();
  if (!cutter || !place) return [];
  const world = await (await fetch(countriesUrl, { priority: "low" })).json();
  const countries = featuresIn(world, world.objects.countries) as unknown as FeatureCollection;

  let rings: number[][][] = [];
  let last = [0, 0];
  const add = (x: number, y: number) => {
    const [lon, lat] = cutter.invert!([x, y])!;
    const point = place([plane.nearestTurn(lon), lat]);
    if (point.every(Number.isFinite)) rings.at(-1)!.push(point);
  };
  const draw = geoPath(cutter, {
    moveTo(x, y) {
      rings.push([]);
      add(x, y);
      last = [x, y];
    },
    // A long straight line in degrees, such as the edge of the cut, is a curve on the map.
    lineTo(x, y) {
      const [dx, dy] = [x - last[0], y - last[1]];
      const parts = Math.ceil(Math.hypot(dx, dy));
      for (let i = 1; i <= parts; ++i) add(last[0] + (dx * i) / parts, last[1] + (dy * i) / parts);
      last = [x, y];
    },
    closePath() {
      const [first] = rings.at(-1)!;
      if (first) rings.at(-1)!.push(first);
    },
    beginPath() {},
    arc() {},
  });
  return countries.features.flatMap((country) => {
    rings = [];
    const shape = country.geometry as MultiPolygon | GeoPolygon;
    for (const coordinates of shape.type === "Polygon" ? [shape.coordinates] : shape.coordinates) {
      const part = { type: "Polygon", coordinates } as const;
      // Rounding has turned a few islets inside out, so that they would cover the Earth.
      if (geoArea(part) < 2 * Math.PI) draw(part);
    }
    return rings
      .filter((ring) => ring.length > 3)
      .map((ring) => new Polygon([ring]))
      .sort((a, b) => b.getArea() - a.getArea())
      .map((geometry, i) => new Feature({ geometry, name: i ? "" : country.properties!.name }));
  });
}
