import { unzipSync } from "fflate";
import type { Feature, Position } from "geojson";
import { Polygon } from "ol/geom";
import { read } from "shapefile";
import { decoderOfTable } from "./encodings";
import { exactly, layerOf, type Layer } from "./layer";

const PARTS = /^(?!__MACOSX).*\.(shp|shx|dbf|prj|cpg)$/i;

const HEADER_BYTES = 100;
const LANGUAGE_BYTE = 29;

const viewOf = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
const textOf = (bytes?: Uint8Array) => new TextDecoder().decode(bytes).trim();

// The library decodes a whole table in one way. This encoding keeps each byte, for us to decode.
const RAW = "x-user-defined";
const bytesOf = (raw: string) => Uint8Array.from(raw, (letter) => letter.charCodeAt(0) & 0xff);

/** The library makes a date midnight in the browser's time zone, and a blank one the year 1899. */
function textOfDate(date: Date): string | null {
  const parts = [date.getFullYear(), date.getMonth() + 1, date.getDate()];
  if (isNaN(date.getTime()) || parts.join() === "1899,11,30") return null;
  return parts.map((part, i) => String(part).padStart(i === 0 ? 4 : 2, "0")).join("-");
}

function decoded(row: object, decode: (bytes: Uint8Array) => string) {
  const plain = (value: unknown) => {
    if (value instanceof Date) return textOfDate(value);
    return typeof value === "string" ? decode(bytesOf(value)) : value;
  };
  return Object.fromEntries(Object.entries(row).map((cell) => cell.map(plain)));
}

/** The library gives a hole to the first ring around it, which is wrong for an island in a lake. */
function withHolesInPlace(polygons: Position[][][]): Position[][][] {
  const areaOf = (shape: Polygon) => Math.abs(shape.getArea());
  const shells = polygons
    .map(([ring]) => ({ rings: [ring], shape: new Polygon([ring]) }))
    .sort((a, b) => areaOf(a.shape) - areaOf(b.shape));
  for (const ring of polygons.flatMap((rings) => rings.slice(1))) {
    const hole = new Polygon([ring]);
    const inside = hole.getInteriorPoint().getCoordinates();
    const around = shells.find(
      ({ shape }) => shape.intersectsCoordinate(inside) && areaOf(shape) > areaOf(hole),
    );
    (around ?? shells.at(-1)!).rings.push(ring);
  }
  return shells.map(({ rings }) => rings);
}

/** An editor may only mark a record as deleted, with an asterisk. The library keeps those. */
function withoutDeleted(features: Feature[], dbf: Uint8Array): Feature[] {
  const [start, step] = [8, 10].map((at) => viewOf(dbf).getUint16(at, true));
  return features.filter((_, i) => dbf[start + i * step] !== "*".charCodeAt(0));
}

/** An editor may append a shape and leave the old one, so only the index says which ones count. */
function inOrderOfIndex(shp: Uint8Array, shx: Uint8Array): Uint8Array {
  if (2 * viewOf(shx).getInt32(24) > shx.length) throw new Error("its .shx file is cut short");
  const records = [shp.subarray(0, HEADER_BYTES)];
  let bytes = HEADER_BYTES;
  for (let at = HEADER_BYTES; at < 2 * viewOf(shx).getInt32(24); at += 8) {
    const start = 2 * viewOf(shx).getUint32(at);
    const end = start + 8 + 2 * viewOf(shp).getUint32(start + 4);
    bytes += end - start;
    if (Math.max(end, bytes) > shp.length) throw new Error("its .shx file does not fit its shapes");
    records.push(shp.subarray(start, end));
  }
  const packed = new Uint8Array(bytes);
  let filled = 0;
  for (const [number, record] of records.entries()) {
    packed.set(record, filled);
    if (number > 0) viewOf(packed).setInt32(filled, number);
    filled += record.length;
  }
  return packed;
}

/** Where each column's description starts. */
function columnsOf(dbf: Uint8Array): number[] {
  const starts = [];
  for (let at = 32; at < dbf.length && dbf[at] !== 0x0d; at += 32) starts.push(at);
  return starts;
}

export const hasText = (dbf: Uint8Array) =>
  columnsOf(dbf).some((at) => dbf[at + 11] === "C".charCodeAt(0));

/** Marks the wide columns of whole numbers as text, which the library does not round. Gives their names. */
function markLongNumbersAsText(dbf: Uint8Array): string[] {
  const columns = [];
  for (const at of columnsOf(dbf)) {
    const [type, width, decimals] = [dbf[at + 11], dbf[at + 16], dbf[at + 17]];
    if (type !== "N".charCodeAt(0) || width < 16 || decimals > 0) continue;
    dbf[at + 11] = "C".charCodeAt(0);
    columns.push(new TextDecoder(RAW).decode(dbf.subarray(at, at + 11)).split("\0")[0]);
  }
  return columns;
}

async function readShapefile(name: string, part: (ending: string) => Uint8Array | undefined) {
  const [shp, shx, dbf] = [part("shp")!, part("shx"), part("dbf")];
  if (2 * viewOf(shp).getInt32(24) > shp.length) throw new Error("it is cut short");
  const longColumns = dbf ? markLongNumbersAsText(dbf) : [];
  const { features } = await read(shx ? inOrderOfIndex(shp, shx) : shp, dbf, { encoding: RAW });
  if (dbf && viewOf(dbf).getUint32(4, true) !== features.length) {
    throw new Error(
      `its shapes and its rows differ in number${shx ? "" : ", and it lacks its .shx file"}`,
    );
  }
  for (const { geometry, properties } of features) {
    for (const column of longColumns) {
      const text = properties?.[column];
      if (text) properties[column] = /^-?\d+$/.test(text) ? exactly(text) : Number(text) || null;
    }
    if (geometry?.type === "MultiPolygon") {
      geometry.coordinates = withHolesInPlace(geometry.coordinates);
    }
  }
  const decode = decoderOfTable(textOf(part("cpg")), dbf?.[LANGUAGE_BYTE] ?? 0);
  const kept = (dbf ? withoutDeleted(features, dbf) : features).map((feature) => ({
    ...feature,
    properties: decoded(feature.properties ?? {}, decode),
  }));
  return layerOf(name, kept, textOf(part("prj")) || "map");
}

/** From a zip file, or from the parts of a shapefile that were dropped together. */
export async function readShapefiles(files: File[]): Promise<Layer[]> {
  const parts = new Map<string, Uint8Array>();
  for (const file of files) {
    const bytes = new Uint8Array(await file.arrayBuffer());
    const members = /\.zip$/i.test(file.name)
      ? unzipSync(bytes, { filter: ({ name }) => PARTS.test(name) })
      : { [file.name]: bytes };
    for (const [name, member] of Object.entries(members)) parts.set(name.toLowerCase(), member);
  }
  // Without its .prj, a shapefile would be taken to lie in the map's own coordinates.
  if (files.length === 1 && /\.shp$/i.test(files[0].name)) {
    throw new Error("its .dbf and .prj files must come with it");
  }
  const stems = [...parts.keys()].flatMap((name) => /^(.*)\.shp$/.exec(name)?.[1] ?? []);
  if (stems.length === 0) throw new Error("it holds no .shp file");
  return Promise.all(
    stems.sort().map((stem) => readShapefile(stem, (ending) => parts.get(`${stem}.${ending}`))),
  );
}
