// Draws a traced patch pixel by pixel, since its outline may have millions of corners.
import type { Extent } from "ol/extent";
import ImageLayer from "ol/layer/Image";
import ImageCanvasSource from "ol/source/ImageCanvas";
import { useEffect } from "preact/hooks";
import { useSurface } from "../map/map_view";
import type { Plane } from "../map/plane";
import type { Trace } from "./trace";

// As a canvas holds them: alpha, blue, green, red.
const [VEIL, LINE] = [0x99ffffff, 0xff1c2314];

/** The patch keeps its own colour. A line runs just outside it, and all else is veiled. */
function draw(trace: Trace, plane: Plane, extent: Extent, [width, height]: number[]) {
  const step = (extent[2] - extent[0]) / width;
  const cellAt = (x: number, y: number) =>
    plane.cellAt([extent[0] + (x + 0.5) * step, extent[3] - (y + 0.5) * step]).map(Math.floor);
  const cols = Int32Array.from({ length: width }, (_, x) => cellAt(x, 0)[0]);
  const inside = new Uint8Array(width * height);
  for (let y = 0; y < height; ++y) {
    trace.sampleRow(cellAt(0, y)[1], cols, inside.subarray(y * width, (y + 1) * width));
  }
  const image = new ImageData(width, height);
  const pixels = new Uint32Array(image.data.buffer).fill(VEIL);
  // Where cells are small, a thick line would hide the patch's gaps.
  const thickness = step < 1 / 4 ? 2 : 1;
  for (let y = 0, at = 0; y < height; ++y) {
    for (let x = 0; x < width; ++x, ++at) {
      if (!inside[at]) continue;
      pixels[at] = 0;
      for (let v = Math.max(0, y - thickness); v <= y + thickness && v < height; ++v) {
        for (let u = Math.max(0, x - thickness); u <= x + thickness && u < width; ++u) {
          if (!inside[v * width + u]) pixels[v * width + u] = LINE;
        }
      }
    }
  }
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  canvas.getContext("2d")!.putImageData(image, 0, 0);
  return canvas;
}

export function PatchOutline({ trace }: { trace: Trace }) {
  const { map, plane } = useSurface();
  useEffect(() => {
    const source = new ImageCanvasSource({
      projection: plane.projection,
      ratio: 1.2,
      canvasFunction: (extent, _resolution, _ratio, size) =>
        draw(trace, plane, extent, size.map(Math.round)),
    });
    const layer = new ImageLayer({ source, extent: plane.extentOf(plane.whole) });
    map.addLayer(layer);
    return () => void map.removeLayer(layer);
  }, [trace]);
  return null;
}
