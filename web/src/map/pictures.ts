// The server sends each pixel's class and the page paints it, so that regrouping classes or
// picking one out needs nothing new from the server.
import ImageTileSource from "ol/source/ImageTile";
import TileGrid from "ol/tilegrid/TileGrid";
import { send } from "../api/client";
import type { Groups } from "./classes";
import type { Plane } from "./plane";

const FADED_ALPHA = 0x24;

/** For each byte of a picture, its pixel as a canvas holds it. All but `focus` are faded. */
export function paletteOf(groups: Groups, focus?: number): Uint32Array {
  const channels = new Uint8Array(256 * 4);
  const focused = groups.all.some(({ code }) => code === focus);
  groups.ofClass.forEach((group, byte) => {
    if (!group) return;
    const rgb = parseInt(group.colour.slice(1), 16);
    const alpha = !focused || focus === group.code ? 0xff : FADED_ALPHA;
    channels.set([rgb >> 16, rgb >> 8, rgb, alpha], byte * 4);
  });
  return new Uint32Array(channels.buffer);
}

/** The browser's cache keeps these. An import that runs again after a restore keeps its version. */
export async function fetchPicture(
  plane: Plane,
  level: number,
  across: number,
  down: number,
  signal?: AbortSignal,
) {
  const path = `/v1/maps/${plane.map.name}/${plane.map.version}/pictures/${level}/${across}/${down}?imported=${encodeURIComponent(plane.map.imported)}`;
  return new Uint8Array(await (await send(path, { signal })).arrayBuffer());
}

export function paint(picture: Uint8Array, palette: Uint32Array): ImageData {
  const side = Math.sqrt(picture.length);
  const image = new ImageData(side, side);
  const pixels = new Uint32Array(image.data.buffer);
  for (let i = 0; i < picture.length; ++i) pixels[i] = palette[picture[i]];
  return image;
}

export class PictureSource extends ImageTileSource {
  constructor(
    private readonly plane: Plane,
    private readonly onProblem: (error?: Error) => void,
  ) {
    const { top_level: top, picture_side: side } = plane.layout;
    const tileGrid = new TileGrid({
      extent: plane.extentOf(plane.whole),
      resolutions: Array.from({ length: top + 1 }, (_, z) => 2 ** (top - z)),
      tileSize: [side, side * plane.aspect],
    });
    super({
      tileGrid,
      projection: plane.projection,
      interpolate: false,
      transition: 0,
      zDirection: -1,
    });
  }

  /** What is on the screen stays until its replacement is ready. */
  setPalette(palette: Uint32Array) {
    this.setLoader(async (z, across, down, { signal }) => {
      try {
        const picture = await fetchPicture(
          this.plane,
          this.plane.layout.top_level - z,
          across,
          down,
          signal,
        );
        return await createImageBitmap(paint(picture, palette));
      } catch (error) {
        if (!signal.aborted) this.onProblem(error as Error);
        throw error;
      }
    });
    this.setKey(palette.join());
    this.setState("ready");
    this.onProblem(undefined);
  }
}
