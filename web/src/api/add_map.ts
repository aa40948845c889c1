// Imports a map from the reader's files or from a URL. If that fails or is stopped, nothing remains.
import { finished, get, newKey, post, Refusal, send } from "./client";
import type { Job } from "./types";

const PIECE_BYTES = 4 << 20;
const PIECES_AT_ONCE = 4;

export interface NewMap {
  name: string;
  /** A URL, or a GeoTIFF followed by its side files. */
  source: string | File[];
  band?: number;
  nodata?: string;
  fill?: string;
}

export type OnProgress = (activity: string, share: number) => void;

/** As far as the cluster allows a name. */
export function plainName(text: string): string {
  return (
    text
      .replace(/[^\w.-]+$/, "")
      .replace(/[^\w.-]+/g, "_")
      .replace(/^[_.-]+/, "") || "map"
  );
}

/** Side files are found by their endings, so those must survive a name without Latin letters. */
function plainFileName(name: string): string {
  return name.replace(/[^\w.-]/g, "_").replace(/^(?=[_.-])/, "map");
}

async function sendPieces(
  path: string,
  files: File[],
  signal: AbortSignal,
  onProgress: OnProgress,
) {
  const pieces = files.flatMap((file) =>
    Array.from({ length: Math.ceil(file.size / PIECE_BYTES) }, (_, i) => ({
      path: `${path}/${plainFileName(file.name)}/${i}`,
      body: file.slice(i * PIECE_BYTES, (i + 1) * PIECE_BYTES),
    })),
  );
  const waiting = [...pieces];
  let sent = 0;
  const sendSome = async () => {
    for (let piece; (piece = waiting.shift());) {
      await send(piece.path, { method: "PUT", body: piece.body, signal }).catch((error) => {
        waiting.length = 0;
        throw error;
      });
      onProgress("Uploading", ++sent / pieces.length);
    }
  };
  await Promise.all(Array.from({ length: PIECES_AT_ONCE }, sendSome));
}

export async function addMap(
  { source, ...options }: NewMap,
  signal: AbortSignal,
  onProgress: OnProgress,
) {
  // The name must be free, and stay so from now on.
  const { revision } = await get<{ revision?: number }>("/v1/maps?partial=true");
  const start = (from: object) =>
    post<Job>("/v1/maps", { ...options, ...from, if_revision: 0, free_since: revision });
  const upload = async (files: File[]) => {
    const { id } = await (await send("/v1/uploads", { method: "POST" })).json();
    const path = `/v1/uploads/${id}`;
    // If this fails too, the upload expires by itself.
    const abandon = () => void send(path, { method: "DELETE", keepalive: true }).catch(() => {});
    addEventListener("pagehide", abandon);
    try {
      await sendPieces(path, files, signal, onProgress);
      const listed = files.map(({ name, size }) => ({ name: plainFileName(name), bytes: size }));
      return await start({ upload: id, files: listed });
    } catch (error) {
      abandon();
      throw error;
    } finally {
      removeEventListener("pagehide", abandon);
    }
  };
  const job = await (typeof source === "string" ? start({ url: source }) : upload(source));
  try {
    await finished(job, signal, ({ progress, waiting_for }) =>
      onProgress(waiting_for ?? "Importing", progress ?? 0),
    );
  } catch (error) {
    // Otherwise the upload would take up the user's room for as long as the trash keeps things.
    if (typeof source !== "string" && !(error instanceof Refusal)) {
      await send(`/v1/trash/${job.id}`, { method: "DELETE", headers: newKey() }).catch(() => {});
    }
    throw error;
  }
}
