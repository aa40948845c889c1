import { useState } from "preact/hooks";
import { get } from "../api/client";
import type { Job } from "../api/types";
import { mapNames, RequestChips, StateBadge } from "../result/job_text";
import { href } from "../route";
import { duration, moment } from "../ui/format";
import { Awaiting, Notice, Problem } from "../ui/notice";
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

export function JobsView() {
  const [after, setAfter] = useState("");
  const [ticked, setTicked] = useState<string[]>([]);
  const load = () =>
    get<{ jobs: Job[]; next?: string }>(`/v1/jobs?limit=50&after=${encodeURIComponent(after)}`);
  const { value, error } = useLoad(after, load, () => 2000);
  if (!value) return <Awaiting error={error} />;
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
      <Problem error={error} />
      {value.jobs.length > 0 ? (
        <JobTable jobs={value.jobs} ticked={ticked} onChange={setTicked} />
      ) : (
        <Notice kind="empty" title="You have no jobs yet">
          <a href={href("maps")}>Open a map</a> and run a census on it.
        </Notice>
      )}
      <p class="actions">
        {after && <button onClick={() => setAfter("")}>Newest</button>}
        {value.next && <button onClick={() => setAfter(value.next!)}>Older</button>}
      </p>
    </div>
  );
}
