// Reads a job's raster by ranges. It knows only what src/outputs/tiff.cpp writes: a little-endian
// BigTIFF in square tiles, compressed with zstd. The usual libraries decode that with WebAssembly,
// which the page's security policy forbids.
import { decompress } from "fzstd";
import { send } from "../api/client";

const CHUNK_BYTES = 1 << 20;
const CHUNKS_KEPT = 128;
const TAGS = { cols: 256, rows: 257, bits: 258, tileSide: 322, offsets: 324, sizes: 325 };

/** Neighbouring tiles lie close together, so it fetches whole chunks and keeps the latest. */
class RemoteFile {
  private readonly chunks = new Map<number, Promise<Uint8Array>>();

  constructor(private readonly path: string) {}

  private async fetchChunk(index: number) {
    const headers = { Range: `bytes=${index * CHUNK_BYTES}-${(index + 1) * CHUNK_BYTES - 1}` };
    try {
      return new Uint8Array(await (await send(this.path, { headers })).arrayBuffer());
    } catch (error) {
      this.chunks.delete(index);
      throw error;
    }
  }

  private chunk(index: number) {
    const chunk = this.chunks.get(index) ?? this.fetchChunk(index);
    this.chunks.delete(index);
    this.chunks.set(index, chunk);
    if (this.chunks.size > CHUNKS_KEPT) this.chunks.delete(this.chunks.keys().next().value!);
    return chunk;
  }

  async read(offset: number, size: number): Promise<Uint8Array> {
    const bytes = new Uint8Array(size);
    for (let done = 0; done < size;) {
      const start = (offset + done) % CHUNK_BYTES;
      const chunk = await this.chunk(Math.floor((offset + done) / CHUNK_BYTES));
      const piece = chunk.subarray(start, start + size - done);
      if (piece.length === 0) throw new Error("The job's map is cut short; reload the page.");
      bytes.set(piece, done);
      done += piece.length;
    }
    return bytes;
  }

  async numberAt(offset: number, size: number): Promise<number> {
    return (await this.read(offset, size)).reduceRight((sum, byte) => sum * 256 + byte, 0);
  }
}

/** The raster itself, or one of its overviews. */
export class Level {
  constructor(
    private readonly file: RemoteFile,
    readonly fields: Record<keyof typeof TAGS, number>,
  ) {}

  /** Row by row. A tile of no-data, or beyond the edge, is undefined. */
  async tile(across: number, down: number): Promise<Uint8Array | Float32Array | undefined> {
    const { cols, rows, bits, tileSide, offsets, sizes } = this.fields;
    const [width, height] = [cols, rows].map((side) => Math.ceil(side / tileSide));
    if (across >= width || down >= height) return undefined;
    const index = down * width + across;
    // A list of up to eight bytes lies in its field, and a longer one where its field points.
    const entry = async (field: number, size: number) => {
      const list = width * height * size <= 8 ? field : await this.file.numberAt(field, 8);
      return this.file.numberAt(list + index * size, size);
    };
    const size = await entry(sizes, 4);
    if (size === 0) return undefined;
    const packed = await this.file.read(await entry(offsets, 8), size);
    const bytes = decompress(packed, new Uint8Array((tileSide * tileSide * bits) / 8));
    return bits === 8 ? bytes : new Float32Array(bytes.buffer);
  }
}

/** From the finest to the coarsest. Their cells must be bytes or 32-bit floats. */
export async function openLevels(path: string): Promise<Level[]> {
  const file = new RemoteFile(path);
  const levels = [];
  for (let directory = await file.numberAt(8, 8); directory > 0;) {
    const end = directory + 8 + 20 * (await file.numberAt(directory, 8));
    const places = new Map<number, number>();
    for (let at = directory + 8; at < end; at += 20)
      places.set(await file.numberAt(at, 2), at + 12);
    const valueOf = (tag: number) => file.numberAt(places.get(tag)!, 4);
    levels.push(
      new Level(file, {
        cols: await valueOf(TAGS.cols),
        rows: await valueOf(TAGS.rows),
        bits: await valueOf(TAGS.bits),
        tileSide: await valueOf(TAGS.tileSide),
        offsets: places.get(TAGS.offsets)!,
        sizes: places.get(TAGS.sizes)!,
      }),
    );
    directory = await file.numberAt(end, 8);
  }
  return levels;
}
