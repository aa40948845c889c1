import { useRef, useState } from "preact/hooks";
import { pause } from "../api/client";
import { useLoad, type Loaded } from "./use_load";

const GRACE_MS = 300;
const REST_MS = 40;

/**
 * As useLoad, for a key that may change with each move of the hand. One load runs at a time, and
 * gets a moment to end before the newest takes its place. `last` may be for an earlier key.
 */
export function useFollowing<T>(
  key: string,
  load: (signal: AbortSignal) => Promise<T | undefined>,
): Loaded<T | undefined> & { last?: T } {
  const turn = useRef<Promise<void>>();
  const [last, setLast] = useState<T>();
  const loaded = useLoad(key, async (outdated) => {
    await turn.current;
    outdated.throwIfAborted();
    const own = new AbortController();
    outdated.addEventListener("abort", () => setTimeout(() => own.abort(), GRACE_MS));
    const loading = load(own.signal);
    turn.current = loading.catch(() => {}).then(() => pause(REST_MS));
    const value = await loading;
    if (value) setLast(value);
    return value;
  });
  return { ...loaded, last };
}
