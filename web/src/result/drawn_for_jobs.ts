// A job's record has only a checksum of its edits and barriers. So the browser that drew them keeps
// them for as long as it keeps the token, and the user's tabs ask each other for them.
import { session } from "../api/session";
import type { CensusRequest } from "../api/types";

const keyOf = (job: string) => `patchcensus-drawn-${job}`;
const CHANNEL = "patchcensus-drawn";

export function keepDrawn(job: string, { edits, barriers }: CensusRequest) {
  const drawn = Object.entries({ edits, barriers }).filter(([, each]) => typeof each === "object");
  if (drawn.length > 0) session.keep(keyOf(job), JSON.stringify(Object.fromEntries(drawn)));
}

export function drawnFor(job: string): CensusRequest {
  return JSON.parse(session.kept(keyOf(job)) ?? "{}");
}

export function lacksItsShapes({ edits, barriers }: CensusRequest): boolean {
  return [edits, barriers].some((each) => typeof each === "object" && "sha256" in each);
}

/** Ends once `drawnFor` has the job's shapes, which may be never. */
export function askOtherTabs(job: string, signal: AbortSignal): Promise<true> {
  const channel = new BroadcastChannel(CHANNEL);
  signal.addEventListener("abort", () => channel.close());
  return new Promise((resolve) => {
    channel.onmessage = ({ data }) => {
      if (data.job !== job || !data.drawn) return;
      keepDrawn(job, JSON.parse(data.drawn));
      resolve(true);
    };
    channel.postMessage({ job, user: session.user });
  });
}

const questions = new BroadcastChannel(CHANNEL);
questions.onmessage = ({ data: { job, user } }) => {
  const drawn = user && user === session.user && session.kept(keyOf(job));
  if (drawn) questions.postMessage({ job, drawn });
};
