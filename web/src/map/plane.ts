// A map as the page draws it: on its own grid, never reprojected, so each cell stays a rectangle.
// A point on the plane is [col, -row * aspect], where aspect is a cell's height over its width.
import type { Coordinate } from "ol/coordinate";
import type { Extent } from "ol/extent";
import Projection from "ol/proj/Projection";
import { getDistance } from "ol/sphere";
import proj4 from "proj4";
import { get } from "../api/client";
import type { Layout, MapEntry, Rect } from "../api/types";

function converterOf(from: string, to: string) {
  try {
    return from && to ? proj4(from, to) : undefined;
  } catch {
    return undefined;
  }
}

export class Plane {
  readonly aspect: number;
  readonly whole: Rect;
  /** The width of a cell on the ground, in the middle of the map. */
  readonly cellMetres: number;
  readonly projection: Projection;
  private readonly converter;

  constructor(
    readonly map: MapEntry,
    readonly layout: Layout,
  ) {
    const [, a, b, , c, d] = layout.transform;
    const side = layout.picture_side;
    this.aspect = Math.max(1, Math.round((side * Math.hypot(b, d)) / Math.hypot(a, c))) / side;
    this.whole = [0, 0, ...map.size];
    this.converter = converterOf("EPSG:4326", layout.proj);
    this.cellMetres = this.cellMetresAt(this.pointAt(map.size[0] / 2, map.size[1] / 2));
    this.projection = new Projection({
      code: JSON.stringify([map.size, layout.transform, layout.proj]),
      units: "pixels",
      metersPerUnit: this.cellMetres,
      getPointResolution: (resolution, point) =>
        (resolution * this.cellMetresAt(point)) / this.cellMetres,
    });
  }

  static async open(name: string, version?: string): Promise<Plane> {
    return Plane.of(await get(`/v1/maps/${encodeURIComponent(name)}`), version);
  }

  static async of(map: MapEntry, version = map.version): Promise<Plane> {
    return new Plane(map, await get(`/v1/maps/${map.name}/${version}/layout`));
  }

  /** Whether a column and a row are the same place on both. */
  hasGridOf(other: Plane): boolean {
    return this.projection.getCode() === other.projection.getCode() && this.hasCrsOf(other);
  }

  hasCrsOf(other: Plane): boolean {
    return this.layout.crs === other.layout.crs;
  }

  get crsName(): string {
    const name = /"([^"]*)"/.exec(this.layout.crs)?.[1] ?? "No coordinate system";
    return /^(unnamed|unknown)$/.test(name)
      ? (/METHOD\["([^"]*)"/.exec(this.layout.crs)?.[1] ?? name)
      : name;
  }

  get cellHectares(): number | undefined {
    const size = this.map.cell_size_m;
    return size ? (size[0] * size[1]) / 10_000 : undefined;
  }

  /** A cell's width. In degrees, its height is another. */
  cellMetresAt([x, y]: Coordinate): number {
    return this.metresBetween([x, y], [x + 1, y]);
  }

  /** On the ground. */
  metresBetween(from: Coordinate, to: Coordinate): number {
    const [here, there] = [this.lonLatAt(from), this.lonLatAt(to)];
    const widths = Math.hypot(to[0] - from[0], to[1] - from[1]);
    return (here && there && getDistance(here, there)) || widths * (this.map.cell_size_m?.[0] ?? 1);
  }

  /** Whether the page can tell where on Earth the map lies. */
  get isPlaced(): boolean {
    return !!this.converter;
  }

  pointAt(col: number, row: number): Coordinate {
    return [col, -row * this.aspect];
  }

  cellAt([x, y]: Coordinate): [col: number, row: number] {
    return [x, -y / this.aspect];
  }

  extentOf([col, row, cols, rows]: Rect): Extent {
    return [...this.pointAt(col, row + rows), ...this.pointAt(col + cols, row)];
  }

  /** The cells of the map that `extent` touches, if any. */
  rectOf([west, south, east, north]: Extent): Rect | undefined {
    const [col, row] = this.cellAt([west, north]).map((at) => Math.max(0, Math.floor(at)));
    const [endCol, endRow] = this.cellAt([east, south]).map((at, i) =>
      Math.min(this.map.size[i], Math.ceil(at)),
    );
    return endCol > col && endRow > row ? [col, row, endCol - col, endRow - row] : undefined;
  }

  /** What proj4 takes for the system that GeoJSON names `crs`: a code or WKT. */
  private definitionOf(crs = "CRS84"): string {
    if (crs.includes("[")) return crs;
    const code = crs.endsWith("CRS84") ? "4326" : crs.split(/[:/]/).pop();
    const isOwn = crs === "map" || this.layout.crs.endsWith(`ID["EPSG",${code}]]`);
    return isOwn ? this.layout.proj : `EPSG:${code}`;
  }

  converterFromLonLat(crs?: string) {
    return converterOf("EPSG:4326", this.definitionOf(crs));
  }

  /** What puts coordinates in the system that GeoJSON names `crs` on the plane, if that is known. */
  placerFrom(crs?: string): ((position: Coordinate) => Coordinate) | undefined {
    const [x, a, b, y, c, d] = this.layout.transform;
    const size = a * d - b * c;
    const fromOwn = ([u, v]: Coordinate) =>
      this.pointAt((d * (u - x) - b * (v - y)) / size, (a * (v - y) - c * (u - x)) / size);
    const definition = this.definitionOf(crs);
    if (definition === this.layout.proj) return fromOwn;
    const converter = converterOf(definition, this.layout.proj);
    return converter && ((position) => fromOwn(converter.forward(position) ?? [NaN, NaN]));
  }

  /** `lon`, give or take whole turns, as near as can be to the middle of a map in degrees. */
  nearestTurn(lon: number): number {
    const [x, step] = this.layout.transform;
    const middle = x + (step * this.map.size[0]) / 2;
    return this.layout.proj.includes("longlat")
      ? lon + 360 * Math.round((middle - lon) / 360)
      : lon;
  }

  /** In the map's own coordinates. */
  positionOf(point: Coordinate): Coordinate {
    const [col, row] = this.cellAt(point);
    const [x, a, b, y, c, d] = this.layout.transform;
    return [x + col * a + row * b, y + col * c + row * d];
  }

  /** Undefined if the browser does not know the map's projection. */
  lonLatAt(point: Coordinate): Coordinate | undefined {
    const place = this.converter?.inverse(this.positionOf(point));
    return place?.every(Number.isFinite) ? place : undefined;
  }
}
