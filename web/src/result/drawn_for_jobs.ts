// A job's record has only a checksum of its edits and barriers. So the tab that drew them keeps them.
import type { CensusRequest } from "../api/types";

const keyOf = (job: string) => `patchcensus-drawn-${job}`;

export function keepDrawn(job: string, { edits, barriers }: CensusRequest) {
  const drawn = Object.entries({ edits, barriers }).filter(([, each]) => typeof each === "object");
  if (drawn.length === 0) return;
  try {
    sessionStorage.setItem(keyOf(job), JSON.stringify(Object.fromEntries(drawn)));
  } catch {
    // The storage is full. The page says that it lacks them, as it does in any other tab.
  }
}

export function drawnFor(job: string): CensusRequest {
  return JSON.parse(sessionStorage.getItem(keyOf(job)) ?? "{}");
}

export function lacksItsShapes({ edits, barriers }: CensusRequest): boolean {
  return [edits, barriers].some((each) => typeof each === "object" && "sha256" in each);
}
