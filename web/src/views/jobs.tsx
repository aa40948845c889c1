import { useEffect, useState } from "preact/hooks";
import { get } from "../api/client";
import type { Job } from "../api/types";
import { mapNames, RequestChips, requestWords, StateBadge } from "../result/job_text";
import { mapsOf } from "../result/use_job";
import { href, param, setParams } from "../route";
import { Entry } from "../ui/controls";
import { duration, moment } from "../ui/format";
import { Notice, Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";

function JobRow({ job, ticked, onTick }: { job: Job; ticked: boolean; onTick: () => void }) {
  return (
    <tr>
      <td>
        {job.state === "done" && job.kind === "census" && !job.layers && (
          <input
            type="checkbox"
            aria-label={`Compare ${job.id}`}
            checked={ticked}
            onChange={onTick}
          />
        )}
      </td>
      <td>
        <a href={href("jobs", job.id)}>{mapNames(job)}</a>
      </td>
      <td>
        <RequestChips job={job} />
      </td>
      <td>
        <StateBadge job={job} />
      </td>
      <td>{job.user}</td>
      <td>{moment(job.submitted)}</td>
      <td class="number">
        {job.ended &&
          duration(Math.max(0, Date.parse(job.ended) - Date.parse(job.submitted)) / 1000)}
      </td>
    </tr>
  );
}

function JobTable({
  jobs,
  ticked,
  onChange,
}: {
  jobs: Job[];
  ticked: string[];
  onChange: (ids: string[]) => void;
}) {
  const toggled = (id: string) =>
    ticked.includes(id) ? ticked.filter((each) => each !== id) : [...ticked, id].slice(-2);
  return (
    <div class="table card">
      <table>
        <thead>
          <tr>
            {["", "Map", "Request", "State", "User", "Submitted"].map((title) => (
              <th>{title}</th>
            ))}
            <th class="number">Took</th>
          </tr>
        </thead>
        <tbody>
          {jobs.map((job) => (
            <JobRow
              key={job.id}
              job={job}
              ticked={ticked.includes(job.id)}
              onTick={() => onChange(toggled(job.id))}
            />
          ))}
        </tbody>
      </table>
    </div>
  );
}

const PAGE_JOBS = 50;
const MOST_SEARCHED = 5000;

function matches(job: Job, words: string[]): boolean {
  const maps = mapsOf(job).map(({ raster }) => raster);
  const text = [job.id, job.user, job.kind, job.state, job.cause, maps, requestWords(job)]
    .join()
    .toLowerCase();
  return words.every((word) => text.includes(word));
}

/** A search reads on until it has a page of jobs, or has seen very many. */
async function jobsAfter(after: string, search: string, signal: AbortSignal) {
  const words = search.toLowerCase().split(/\s+/);
  const limit = search ? 10 * PAGE_JOBS : PAGE_JOBS;
  const jobs: Job[] = [];
  for (let seen = limit; ; seen += limit) {
    const page = await get<{ jobs: Job[]; next?: string }>(
      `/v1/jobs?limit=${limit}&after=${encodeURIComponent(after)}`,
    );
    jobs.push(...page.jobs.filter((job) => matches(job, words)));
    if (!page.next || jobs.length >= PAGE_JOBS || seen >= MOST_SEARCHED || signal.aborted)
      return { jobs, next: page.next };
    after = page.next;
  }
}

/** The browser's Back returns to the same place in the list. */
function useKeptScroll(isLoaded: boolean) {
  useEffect(() => {
    if (!isLoaded) return;
    const main = document.querySelector("main")!;
    main.scrollTop = Number(param("down") ?? 0);
    const note = () => setParams({ down: String(Math.round(main.scrollTop)) });
    main.addEventListener("click", note, { capture: true });
    return () => main.removeEventListener("click", note, { capture: true });
  }, [isLoaded]);
}

export function JobsView() {
  const [{ after, search }, setPlace] = useState({
    after: param("after"),
    search: param("search"),
  });
  const moveTo = (place: { after?: string; search?: string }) => {
    const next = { after: undefined, search, ...place };
    setParams({ ...next, down: undefined });
    setPlace(next);
  };
  const [ticked, setTicked] = useState<string[]>([]);
  const { value, error } = useLoad(
    `${after} ${search}`,
    (signal) => jobsAfter(after ?? "", search ?? "", signal),
    () => (search ? 30_000 : 2000),
  );
  useKeptScroll(!!value);
  return (
    <div class="page">
      <div class="heading">
        <h1>Jobs</h1>
        {ticked.length === 2 ? (
          <a class="button primary" href={href("jobs", ...ticked)}>
            Compare these two
          </a>
        ) : (
          <span class="muted">Tick two finished jobs to see them side by side.</span>
        )}
      </div>
      <Entry
        aria-label="Search"
        placeholder="Search by map, user, state or request"
        value={search ?? ""}
        onEnter={(text) => moveTo({ search: text || undefined })}
      />
      <Problem error={error} />
      {!value ? (
        !error && <p class="loading">Loading…</p>
      ) : value.jobs.length > 0 ? (
        <JobTable jobs={value.jobs} ticked={ticked} onChange={setTicked} />
      ) : search ? (
        <Notice kind="empty">
          {value.next ? "None of these jobs matches; older ones may." : "No job matches."}
        </Notice>
      ) : (
        <Notice kind="empty" title="You have no jobs yet">
          <a href={href("maps")}>Open a map</a> and keep a census as a job.
        </Notice>
      )}
      <p class="actions">
        {after && <button onClick={() => moveTo({})}>Newest</button>}
        {value?.next && <button onClick={() => moveTo({ after: value.next })}>Older</button>}
      </p>
    </div>
  );
}
