import { unzipSync } from "fflate";
import type { Feature, Position } from "geojson";
import { Polygon } from "ol/geom";
import { read } from "shapefile";
import { layerOf, type Layer } from "./layer";

const PARTS = /^(?!__MACOSX).*\.(shp|dbf|prj|cpg)$/i;

const viewOf = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
const textOf = (bytes?: Uint8Array) => new TextDecoder().decode(bytes).trim();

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

async function readShapefile(name: string, part: (ending: string) => Uint8Array | undefined) {
  const [shp, dbf] = [part("shp")!, part("dbf")];
  if (2 * viewOf(shp).getInt32(24) > shp.length) throw new Error("it is cut short");
  const encoding = textOf(part("cpg")).replace(/^(ANSI )?(?=125\d$)/, "windows-") || undefined;
  const { features } = await read(shp, dbf, { encoding });
  for (const { geometry } of features) {
    if (geometry?.type === "MultiPolygon") {
      geometry.coordinates = withHolesInPlace(geometry.coordinates);
    }
  }
  return layerOf(
    name,
    dbf ? withoutDeleted(features, dbf) : features,
    textOf(part("prj")) || "map",
  );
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
