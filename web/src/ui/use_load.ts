import { useEffect, useState } from "preact/hooks";
import { pause, Refusal } from "../api/client";

export interface Loaded<T> {
  value?: T;
  error?: Error;
}

const RETRY_MS = 2000;

/**
 * Loads again whenever `key` changes, and keeps trying while the cluster is merely out of reach.
 * `again` may give the milliseconds after which a value is to be refreshed. The signal says
 * that the value is no longer wanted.
 */
export function useLoad<T>(
  key: string,
  load: (signal: AbortSignal) => Promise<T>,
  again?: (value: T) => number | undefined,
): Loaded<T> {
  const [state, setState] = useState<Loaded<T> & { key: string }>({ key });
  useEffect(() => {
    const leaving = new AbortController();
    const { signal } = leaving;
    let value: T | undefined;
    const step = async () => {
      try {
        value = await load(signal);
        if (!signal.aborted) setState({ key, value });
        return again?.(value);
      } catch (error) {
        if (!signal.aborted) setState({ key, value, error: error as Error });
        return error instanceof Refusal && error.mayPass ? RETRY_MS : undefined;
      }
    };
    void (async () => {
      while (!signal.aborted) {
        const wait = await step();
        if (wait === undefined) return;
        await pause(wait);
      }
    })();
    return () => leaving.abort();
  }, [key]);
  return state.key === key ? state : {};
}
