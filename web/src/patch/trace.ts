// Finds the cells of one patch by a flood fill over the map's pictures, which at level 0 hold every
// cell. Only the pictures that the patch touches are fetched.
import type { Rect } from "../api/types";
import type { Groups } from "../map/classes";
import { fetchPicture } from "../map/pictures";
import type { Plane } from "../map/plane";
import { burn, type Sketch } from "./sketch_cells";

export type Cell = [col: number, row: number];

// Each takes 256 KiB of memory, and together they hold 134 million cells.
const MAX_PICTURES = 512;
const PICTURES_AT_ONCE = 12;

const [OTHER, ALIKE, INSIDE] = [0, 1, 2];

export class Trace {
  cells = 0;
  /** In row-major order, as patches are named. */
  first: Cell = [Infinity, Infinity];
  /** False if the patch goes on beyond the pictures that we are prepared to hold. */
  whole = true;
  private west = Infinity;
  private east = -Infinity;
  private south = -Infinity;
  private readonly side: number;
  private readonly across: number;
  /** By the number of the picture: a byte for each cell, and the cells that are still to be tried. */
  private readonly masks = new Map<number, Uint8Array>();
  private readonly seeds = new Map<number, number[]>();

  private constructor(
    private readonly plane: Plane,
    private readonly area: Rect,
    readonly code: number,
    private readonly pictureAt: (corner: Cell) => Promise<Uint8Array>,
  ) {
    this.side = plane.layout.picture_side;
    this.across = Math.ceil(plane.map.size[0] / this.side);
  }

  /** Undefined if the cell is outside the area, or has no class. */
  static async from(
    [col, row]: Cell,
    { plane, groups, area, connectivity, sketches }: Landscape,
    signal: AbortSignal,
  ): Promise<Trace | undefined> {
    if (!contains(area, col, row)) return undefined;
    const side = plane.layout.picture_side;
    const pictureAt = async (corner: Cell) => {
      const picture = await fetchPicture(plane, 0, corner[0] / side, corner[1] / side, signal);
      for (const sketch of sketches) {
        // A road finds no class, and -1 becomes the byte of no-data.
        const byte = plane.layout.classes.findIndex((each) => each.class === sketch.code);
        burn(sketch, byte, picture, corner);
      }
      return picture;
    };
    const picture = await pictureAt([col - (col % side), row - (row % side)]);
    const group = groups.ofClass[picture[(row % side) * side + (col % side)]];
    if (!group) return undefined;
    const trace = new Trace(plane, area, group.code, pictureAt);
    const states = Uint8Array.from({ length: 256 }, (_, byte) =>
      groups.ofClass[byte] === group ? ALIKE : OTHER,
    );
    trace.sow(col, row);
    while (trace.seeds.size > 0) {
      await trace.loadSome(states);
      for (const number of trace.seeds.keys()) trace.fill(number, connectivity === 8 ? 1 : 0);
    }
    return trace;
  }

  get box(): Rect {
    const north = this.first[1];
    return [this.west, north, this.east - this.west + 1, this.south - north + 1];
  }

  /** Sets `out[i]` to whether the patch holds the cell in the column `cols[i]` of this row. */
  sampleRow(row: number, cols: Int32Array, out: Uint8Array) {
    const { side } = this;
    out.fill(0);
    if (row < this.first[1] || row > this.south) return;
    let mask: Uint8Array | undefined;
    let end = -1;
    cols.forEach((col, i) => {
      if (col < this.west || col > this.east) return;
      if (col >= end) {
        mask = this.masks.get(this.numberAt(col, row));
        end = col - (col % side) + side;
      }
      if (mask?.[(row % side) * side + (col % side)] === INSIDE) out[i] = 1;
    });
  }

  private numberAt(col: number, row: number): number {
    return Math.floor(row / this.side) * this.across + Math.floor(col / this.side);
  }

  private cornerOf(number: number): Cell {
    return [(number % this.across) * this.side, Math.floor(number / this.across) * this.side];
  }

  private sow(col: number, row: number) {
    const cols = this.plane.map.size[0];
    if (this.plane.layout.wraps && this.area[2] === cols) col = (col + cols) % cols;
    if (!contains(this.area, col, row)) return;
    const number = this.numberAt(col, row);
    const at = (row % this.side) * this.side + (col % this.side);
    if ((this.masks.get(number)?.[at] ?? ALIKE) !== ALIKE) return;
    this.seeds.get(number)?.push(at) ?? this.seeds.set(number, [at]);
  }

  private async loadSome(states: Uint8Array) {
    const missing = [...this.seeds.keys()].filter((number) => !this.masks.has(number));
    if (this.masks.size >= MAX_PICTURES) {
      for (const number of missing) this.seeds.delete(number);
      this.whole &&= missing.length === 0;
      return;
    }
    const load = async (number: number) => {
      const mask = await this.pictureAt(this.cornerOf(number));
      for (let at = 0; at < mask.length; ++at) mask[at] = states[mask[at]];
      this.masks.set(number, mask);
    };
    await Promise.all(missing.slice(0, PICTURES_AT_ONCE).map(load));
  }

  /** Fills whole runs of cells. With a `reach` of 1, a run also touches the cells at its corners. */
  private fill(number: number, reach: number) {
    const mask = this.masks.get(number);
    if (!mask) return;
    const { side, area } = this;
    const [left, top] = this.cornerOf(number);
    const least = Math.max(0, area[0] - left);
    const most = Math.min(side, area[0] + area[2] - left) - 1;
    const seeds = this.seeds.get(number)!;
    while (seeds.length > 0) {
      const at = seeds.pop()!;
      if (mask[at] !== ALIKE) continue;
      const y = Math.floor(at / side);
      let [from, to] = [at % side, at % side];
      while (from > least && mask[y * side + from - 1] === ALIKE) --from;
      while (to < most && mask[y * side + to + 1] === ALIKE) ++to;
      mask.fill(INSIDE, y * side + from, y * side + to + 1);
      this.count(left + from, left + to, top + y);
      if (from === least) this.sow(left + from - 1, top + y);
      if (to === most) this.sow(left + to + 1, top + y);
      for (const next of [y - 1, y + 1]) {
        for (let x = from - reach, inRun = false; x <= to + reach; ++x) {
          const here: boolean = x >= least && x <= most && next >= 0 && next < side;
          const alike: boolean = here && mask[next * side + x] === ALIKE;
          // One seed is enough for a run that lies in this picture.
          if (!here || (alike && !inRun)) this.sow(left + x, top + next);
          inRun = alike;
        }
      }
    }
    this.seeds.delete(number);
  }

  private count(fromCol: number, toCol: number, row: number) {
    this.cells += toCol - fromCol + 1;
    if (row < this.first[1] || (row === this.first[1] && fromCol < this.first[0])) {
      this.first = [fromCol, row];
    }
    this.west = Math.min(this.west, fromCol);
    this.east = Math.max(this.east, toCol);
    this.south = Math.max(this.south, row);
  }
}

/** What decides which cells form a patch. */
export interface Landscape {
  plane: Plane;
  groups: Groups;
  area: Rect;
  connectivity: 4 | 8;
  sketches: Sketch[];
}

function contains([col, row, cols, rows]: Rect, atCol: number, atRow: number): boolean {
  return atCol >= col && atCol < col + cols && atRow >= row && atRow < row + rows;
}
