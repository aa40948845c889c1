import type { Feature, Geometry } from "geojson";
import GeoJSON from "ol/format/GeoJSON";
import WKB from "ol/format/WKB";
import proj4 from "proj4";
import type { Database } from "sql.js";
// The WebAssembly build would need a looser content security policy.
import startSqlite from "sql.js/dist/sql-asm-memory-growth.js";
import { exactly, layerOf, type Layer } from "./layer";

/** A CRS that WKT 1 cannot express is only in a column that most files lack. */
function layersQuery(database: Database): string {
  const [columns] = database.exec("PRAGMA table_info(gpkg_spatial_ref_sys)");
  const definition = columns?.values.some(([, name]) => name === "definition_12_063")
    ? "CASE definition WHEN 'undefined' THEN definition_12_063 ELSE definition END"
    : "definition";
  return `
    SELECT table_name, column_name, organization, organization_coordsys_id, ${definition}
    FROM gpkg_geometry_columns JOIN gpkg_spatial_ref_sys USING (srs_id) ORDER BY table_name`;
}

// By bits 1 to 3 of a geometry's flags.
const ENVELOPE_BYTES = [0, 32, 48, 48, 64];

/** A geometry is a header of eight bytes, an envelope, and WKB. */
function geometryOf(blob: Uint8Array): Geometry {
  const wkb = blob.slice(8 + ENVELOPE_BYTES[(blob[3] >> 1) & 7]);
  try {
    return new GeoJSON().writeGeometryObject(new WKB().readGeometry(wkb)!);
  } catch {
    throw new Error("it has curves or a damaged shape");
  }
}

function featuresOf(database: Database, table: string, geometryColumn: string): Feature[] {
  const query = `SELECT * FROM "${table.replaceAll('"', '""')}"`;
  // @ts-expect-error The library's types lack this setting.
  const [found] = database.exec(query, [], { useBigInt: true });
  return (found?.values ?? []).map((values) => {
    const cells = found.columns.map(
      (column, i) =>
        [column, typeof values[i] === "bigint" ? exactly(String(values[i])) : values[i]] as const,
    );
    const blob = cells.find(
      ([column]) => column.toLowerCase() === geometryColumn.toLowerCase(),
    )![1];
    return {
      type: "Feature",
      properties: Object.fromEntries(cells.filter(([, value]) => !(value instanceof Uint8Array))),
      geometry: (blob && geometryOf(blob as Uint8Array)) as Geometry,
    };
  });
}

function crsOf(organization: string, id: string, definition: string): string {
  const isDefined = /^(?!LOCAL_CS|ENGCRS)\w+\[/.test(definition);
  if (organization.toUpperCase() !== "EPSG") return isDefined ? definition : "map";
  const code = `EPSG:${id}`;
  try {
    if (isDefined && !proj4.defs(code)) proj4.defs(code, definition);
  } catch {
    // The page then cannot preview these regions, but the cluster knows the code.
  }
  return code;
}

export async function readGeoPackage(file: File): Promise<Layer[]> {
  const bytes = new Uint8Array(await file.arrayBuffer());
  // SQLite then keeps the latest edits in a second file, which the browser does not give us.
  const usesLog = bytes[18] === 2;
  if (usesLog) throw new Error("an editor may still have it open, with edits in its -wal file");
  const database = new (await startSqlite()).Database(bytes);
  try {
    return (database.exec(layersQuery(database))[0]?.values ?? []).map((row) => {
      const [table, column, organization, id, definition] = row.map(String);
      const features = featuresOf(database, table, column);
      return layerOf(table, features, crsOf(organization, id, definition));
    });
  } finally {
    database.close();
  }
}
