// The panel beside the form of a census.
import { session } from "../api/client";
import type { CensusRequest } from "../api/types";
import { inTermsOf } from "../form/drawn_place";
import { BeforeAndAfter } from "../form/what_if";
import type { Year } from "../series";
import { CopyLink } from "../ui/controls";
import { Problem } from "../ui/notice";
import { Downloads } from "./downloads";
import { JobSummary, Pending, RequestChips } from "./job_text";
import { Findings, type Reading } from "./reading";
import { Trend } from "./trend";
import type { useLiveCensus } from "./use_live_census";

interface LiveResultsProps {
  live: ReturnType<typeof useLiveCensus>;
  request: CensusRequest;
  reading: Reading;
  years?: Year[];
  missing?: string;
  /** While a place is dragged, its numbers lag a little, and are not dimmed for that. */
  isHeld: boolean;
  /** Whether the slider has moved on to another year. */
  isBehind: boolean;
}

export function LiveResults(props: LiveResultsProps) {
  const { live, request, reading, years, missing, isHeld, isBehind } = props;
  const { shown, job, running } = live;
  const current = live.current && !isBehind;
  // Files take room in the store, and a link may ask for any. So they wait for the button.
  const keepsFiles =
    request.patches || request.polygons || request.links || request.labels || request.region_table;
  const isFresh = current || (isHeld && running);
  return (
    <div class="panel scrolling results" aria-busy={running}>
      <div class="heading">
        <h1>Result</h1>
        <span class="actions">
          {!session.canOnlyQuery && (
            <button
              class={keepsFiles ? "primary" : ""}
              title="A job keeps its result and its files, and goes on if you close this page"
              disabled={!!missing || live.keeping || !!shown?.job}
              onClick={live.keep}
            >
              {missing ?? "Keep as a job"}
            </button>
          )}
          <CopyLink />
        </span>
      </div>
      <Problem error={live.problem && new Error(inTermsOf(request, live.problem.message))} />
      {job?.state === "pending" && <Pending job={job} />}
      {!shown && running && !job && <p class="loading">Counting…</p>}
      {shown && (
        <div class={isFresh ? "findings" : "findings outdated"} inert={!current}>
          <div class="job-title">
            <RequestChips job={shown.asked} />
            <JobSummary {...shown} />
          </div>
          {keepsFiles && !job && !session.canOnlyQuery && (
            <p class="meaning">Its files are made when you keep it as a job.</p>
          )}
          <Findings reading={reading}>
            {!missing && (request.edits || request.barriers) && (
              <BeforeAndAfter {...{ request, reading }} />
            )}
            {!missing && years && <Trend {...{ years, request, reading }} />}
          </Findings>
          <Downloads {...shown} />
        </div>
      )}
    </div>
  );
}
