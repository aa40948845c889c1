// A job's own map over the land cover, in the colours of its QGIS style.
import TileLayer from "ol/layer/Tile";
import ImageTileSource from "ol/source/ImageTile";
import TileGrid from "ol/tilegrid/TileGrid";
import { useEffect, useMemo, useState } from "preact/hooks";
import { jobPath, send } from "../api/client";
import type { Job, Result } from "../api/types";
import { Swatch } from "../ui/controls";
import { Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";
import { openLevels, type Level } from "./geotiff";
import { useSurface } from "./map_view";
import type { Plane } from "./plane";

const PICTURE_SIDE = 512;
// Further out than this many cells of the coarsest overview to a pixel, a screen takes too long.
const MOST_CELLS_PER_PIXEL = 4;

/** A cell gets the colour of the first band whose end is not below its value. */
interface Band {
  upTo: number;
  colour: string;
  label: string;
}

async function bandsIn(style: Response): Promise<Band[]> {
  const items = new DOMParser().parseFromString(await style.text(), "text/xml");
  return [...items.querySelectorAll("item")].map((item) => ({
    upTo: Number(item.getAttribute("value")),
    colour: item.getAttribute("color")!,
    label: item.getAttribute("label")!,
  }));
}

/** The style has a metric's usual range, so that maps compare in QGIS. One map may fill little of it. */
function stretched(bands: Band[], result: Result): Band[] {
  const { least = 0, most = 0 } = (result as { values?: Record<string, number> }).values ?? {};
  if (!(most > least)) return bands;
  const step = (most - least) / bands.length;
  const maximumFractionDigits = Math.min(20, Math.max(0, 1 - Math.floor(Math.log10(step))));
  const end = (i: number) => (least + i * step).toLocaleString("en", { maximumFractionDigits });
  return bands.map(({ colour }, i) => ({
    upTo: i + 1 < bands.length ? least + (i + 1) * step : Infinity,
    colour,
    label: `${end(i)} to ${end(i + 1)}`,
  }));
}

async function pictureOf(level: Level, bands: Band[], across: number, down: number) {
  const side = level.fields.tileSide;
  const tiles = Math.ceil(PICTURE_SIDE / side);
  const image = new ImageData(tiles * side, tiles * side);
  const pixels = new Uint32Array(image.data.buffer);
  const paints = bands.map(({ colour }) => {
    const rgb = parseInt(colour.slice(1), 16);
    return new Uint32Array(Uint8Array.of(rgb >> 16, rgb >> 8, rgb, 0xff).buffer)[0];
  });
  const paintTile = async (x: number, y: number) => {
    const cells = (await level.tile(across * tiles + x, down * tiles + y)) ?? [];
    for (let i = 0; i < cells.length; ++i) {
      let band = 0;
      while (band < bands.length && !(cells[i] <= bands[band].upTo)) ++band; // No-data passes all.
      pixels[(y * side + Math.floor(i / side)) * image.width + x * side + (i % side)] =
        paints[band] ?? 0;
    }
  };
  await Promise.all(
    Array.from({ length: tiles * tiles }, (_, i) => paintTile(i % tiles, Math.floor(i / tiles))),
  );
  return createImageBitmap(image);
}

/** A cell of the raster stands for so many of the map's along a side. */
export function strideOf({ request }: Job): number {
  return "stride" in request ? Number(request.stride) : 1;
}

function layerOf(
  job: Job,
  plane: Plane,
  levels: Level[],
  bands: Band[],
  onProblem: (error: Error) => void,
) {
  const stride = strideOf(job);
  const { cols, rows, tileSide } = levels[0].fields;
  const [col, row] = job.request.window ?? plane.whole;
  const shift = stride % 2 ? 0 : 0.5; // Each cell is centred on one of the map's.
  const extent = plane.extentOf([col + shift, row + shift, cols * stride, rows * stride]);
  const coarseFirst = [...levels].reverse();
  const sides = coarseFirst.map(({ fields }) => fields.tileSide);
  const resolutions = sides.map((side) => (stride * tileSide) / side);
  const tileSizes = sides
    .map((side) => Math.ceil(PICTURE_SIDE / side) * side)
    .map((side) => [side, side * plane.aspect]);
  const source = new ImageTileSource({
    tileGrid: new TileGrid({ extent, resolutions, tileSizes }),
    projection: plane.projection,
    interpolate: false,
    transition: 0,
    zDirection: (wanted, coarser, finer) => wanted - Math.sqrt(coarser * finer),
    loader: (z, across, down) =>
      pictureOf(coarseFirst[z], bands, across, down).catch((error) => {
        onProblem(error);
        throw error;
      }),
  });
  const maxResolution = MOST_CELLS_PER_PIXEL * resolutions[0];
  return new TileLayer({ source, extent, maxResolution, className: "job-raster" });
}

function Overlay({ job, levels, bands }: { job: Job; levels: Level[]; bands: Band[] }) {
  const { map, plane } = useSurface();
  const [problem, setProblem] = useState<Error>();
  const [opacity, setOpacity] = useState(job.kind === "focal" ? 1 : 0.85);
  const [isTooFar, setTooFar] = useState(false);
  const layer = useMemo(() => layerOf(job, plane, levels, bands, setProblem), []);
  useEffect(() => layer.setOpacity(opacity), [opacity]);
  useEffect(() => {
    const look = () => setTooFar(map.getView().getResolution()! >= layer.getMaxResolution());
    // Right above the land cover, and so below every outline.
    map.getLayers().insertAt(1, layer);
    map.on("moveend", look);
    look();
    return () => {
      map.removeLayer(layer);
      map.un("moveend", look);
    };
  }, []);
  return (
    <>
      <div class="legend bands" role="group" aria-label="Legend of the job's map">
        {bands.map(({ colour, label }) => (
          <span>
            <Swatch colour={colour} />
            {label}
          </span>
        ))}
        <label>
          Opacity
          <input
            type="range"
            {...{ min: 0, max: 1, step: 0.05, value: opacity }}
            onInput={(event) => setOpacity(event.currentTarget.valueAsNumber)}
          />
        </label>
      </div>
      {isTooFar && <div class="hint">Zoom in to see the job's map</div>}
      <Problem error={problem} title="Part of the job's map cannot be drawn" />
    </>
  );
}

/** Requires: the job is done, and hasOwnMap. */
export function JobRaster({ job, result }: { job: Job; result: Result }) {
  const path = `${jobPath(job.id)}/outputs/${job.kind}`;
  const { value, error } = useLoad(path, () =>
    Promise.all([openLevels(path), send(`${path}.qml`).then(bandsIn)]),
  );
  if (!value) return <Problem error={error} title="The job's map cannot be drawn" />;
  return <Overlay job={job} levels={value[0]} bands={stretched(value[1], result)} />;
}
