// Each view has an address after the "#", so any control node serves any of them from "/". What
// the reader has chosen there follows a "?", so the address is always a link to what is in sight.
import { useEffect, useState } from "preact/hooks";

export function href(...parts: string[]): string {
  return `#/${parts.map(encodeURIComponent).join("/")}`;
}

function split(address: string): [path: string, params: URLSearchParams] {
  const [path, ...query] = address.split("?");
  return [path, new URLSearchParams(query.join("?"))];
}

/** An undefined value removes its parameter. */
export function withParams(address: string, changes: Record<string, string | undefined>): string {
  const [path, params] = split(address);
  for (const [name, value] of Object.entries(changes)) {
    value === undefined ? params.delete(name) : params.set(name, value);
  }
  const query = params.toString().replaceAll("%2C", ",");
  return query ? `${path}?${query}` : path;
}

export function param(name: string): string | undefined {
  return split(location.hash)[1].get(name) ?? undefined;
}

/** Undefined unless it is a list of that many numbers. */
export function numbersParam(name: string, count: number): number[] | undefined {
  const numbers = param(name)?.split(",").map(parseFloat);
  return numbers?.length === count && numbers.every(Number.isFinite) ? numbers : undefined;
}

/** It neither leaves the view nor adds a step to the browser's history. */
export function setParams(changes: Record<string, string | undefined>) {
  history.replaceState(history.state, "", withParams(location.hash || "#", changes));
}

/** The same for the part before the "?". */
export function setPlace(...parts: string[]) {
  history.replaceState(history.state, "", location.hash.replace(/^[^?]*/, href(...parts)));
}

export function useParams(values: Record<string, string | undefined>) {
  useEffect(() => setParams(values), [JSON.stringify(values)]);
}

function currentParts(): string[] {
  try {
    return split(location.hash)[0].slice(2).split("/").map(decodeURIComponent);
  } catch {
    return [];
  }
}

/** `visit` changes whenever the reader follows a link. */
export function useRoute(): { parts: string[]; visit: number } {
  const [route, setRoute] = useState({ parts: currentParts(), visit: 0 });
  useEffect(() => {
    const follow = () => setRoute(({ visit }) => ({ parts: currentParts(), visit: visit + 1 }));
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}
