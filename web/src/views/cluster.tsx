import { useMemo, useRef } from "preact/hooks";
import { get, Refusal } from "../api/client";
import type { Cluster, Job } from "../api/types";
import { RequestChips, StateBadge } from "../result/job_text";
import { Timeline } from "../result/timeline";
import { useJob } from "../result/use_job";
import { href } from "../route";
import { Figures, Section } from "../ui/controls";
import { count, duration, number } from "../ui/format";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";

const byNumber = new Intl.Collator("en", { numeric: true }).compare;

/** After this, what the view shows is too old to be called the present. */
const PATIENCE_MS = 8000;

/** `error` is that of the last attempt to ask. */
function ControlNodes({ cluster, error }: { cluster: Cluster; error?: Error }) {
  const isSilent = error instanceof Refusal && error.status === 0;
  const stateOf = (name: string, reachable: boolean) => {
    if (!error) return reachable ? "up" : "out of reach";
    return isSilent && name === cluster.node ? "out of reach" : "unknown";
  };
  return (
    <Section title="Control nodes">
      {cluster.control_nodes.map(({ name, reachable }) => (
        <p class="heading">
          {name}{" "}
          <span class={reachable && !error ? "badge" : "badge failed"}>
            {stateOf(name, reachable)}
          </span>
        </p>
      ))}
    </Section>
  );
}

function Queries({ now }: { now: Cluster["queries"] }) {
  const seen = useRef<{ at: number; counts: typeof now }[]>([]);
  useMemo(() => {
    const at = performance.now() / 1000;
    // A node that has restarted counts from zero again.
    const still = seen.current.filter(
      (each) =>
        at - each.at < 60 &&
        each.counts.answered <= now.answered &&
        each.counts.refused + each.counts.failed <= now.refused + now.failed,
    );
    seen.current = [...still, { at, counts: now }];
  }, [now]);
  const [{ at: since, counts: then }] = seen.current;
  const answered = now.answered - then.answered;
  const wait = (share: number) => {
    const bound = now.wait_seconds.find(
      (_, i) => now.answered_within[i] - then.answered_within[i] >= share * answered,
    );
    return answered > 0 && bound ? `≤ ${duration(bound)}` : "–";
  };
  return (
    <Section
      title="Queries"
      tools={<span class="muted">On this node, for up to a minute back</span>}
    >
      <Figures
        items={[
          ["Answered a second", number(answered && answered / (seen.current.at(-1)!.at - since))],
          ["Median wait", wait(0.5)],
          ["Wait of 99%", wait(0.99)],
          ["Refused or failed", number(now.refused + now.failed - then.refused - then.failed)],
        ]}
      />
    </Section>
  );
}

function Workers({ names }: { names: string[] }) {
  return (
    <Section title="Workers" tools={<span class="muted">Point at one for its name</span>}>
      {names.length === 0 && (
        <Notice kind="warning" title="No workers are alive">
          Jobs are accepted, and wait until one joins. Start some with{" "}
          <code>patchcensus worker</code>, or on one machine with{" "}
          <code>patchcensus cluster up</code>.
        </Notice>
      )}
      <ul class="workers">
        {[...names].sort(byNumber).map((name) => (
          <li title={name} aria-label={name} />
        ))}
      </ul>
    </Section>
  );
}

function Queue({ queue }: { queue: Cluster["queue"] }) {
  const users = Object.entries(queue.by_user).sort((a, b) => b[1] - a[1]);
  return (
    <Section
      title="Queue"
      tools={<span class="muted">Room for {count(queue.max_pending - queue.pending, "job")}</span>}
    >
      {users.length === 0 && <p class="meaning">Nothing is pending.</p>}
      {users.map(([user, jobs]) => (
        <div class="share">
          <span>{user}</span>
          <progress value={jobs} max={queue.pending} />
          <span class="number">{number(jobs)}</span>
        </div>
      ))}
    </Section>
  );
}

function JobTimeline({ id }: { id: string }) {
  const { job, result, error } = useJob(id);
  const parts = result?.run.timeline ?? job?.parts ?? [];
  const run = result?.run;
  return (
    <Section
      title="Timeline"
      tools={job && <a href={href("jobs", id)}>Open this job on {job.raster}</a>}
    >
      <Problem error={error} />
      {job && run && (
        <Figures
          items={[
            ["Wait", duration(run.seconds)],
            ["Computing, all cores", duration(run.core_seconds)],
            ["Tasks", number(run.tasks)],
            ["Retries", number(run.retries)],
            ["Takeovers", number(job.takeovers)],
          ]}
        />
      )}
      {parts.some((part) => part.worker) ? (
        <Timeline parts={parts} seconds={run?.seconds} />
      ) : (
        job && (
          <p class="meaning">
            {job.reason ?? job.waiting_for ?? "No worker has begun a part of it yet."}
          </p>
        )
      )}
    </Section>
  );
}

function RecentJobs({ jobs, shown }: { jobs: Job[]; shown?: string }) {
  return (
    <Section title="Recent jobs">
      {jobs.length === 0 && (
        <p class="meaning">
          None yet. <a href={href("maps")}>Run one</a> to see its timeline here.
        </p>
      )}
      {jobs.map((job) => (
        <a class="recent" href={href("cluster", job.id)} aria-current={job.id === shown}>
          <span>
            {job.raster} <RequestChips job={job} />
          </span>
          <StateBadge job={job} />
        </a>
      ))}
    </Section>
  );
}

export function ClusterView({ jobId }: { jobId?: string }) {
  const load = () => {
    const limit = AbortSignal.timeout(PATIENCE_MS);
    return Promise.all([
      get<Cluster>("/v1/cluster", limit),
      get<{ jobs: Job[] }>("/v1/jobs?limit=8", limit),
    ]);
  };
  const { value, error } = useLoad("", load, () => 1000);
  if (!value) return <Awaiting error={error} />;
  const [{ node, workers, queue, queries }, { jobs }] = value;
  const shown = jobId || jobs[0]?.id;
  return (
    <div class="page wide">
      <div class="heading">
        <h1>Cluster</h1>
        <span class="muted">As {node} sees it</span>
      </div>
      <Problem error={error} />
      <div class={error ? "thirds outdated" : "thirds"}>
        <div>
          <Figures
            items={[
              ["Live workers", number(workers.length)],
              ["Running jobs", number(queue.running)],
              ["Waiting jobs", number(queue.pending - queue.running)],
            ]}
          />
          <ControlNodes cluster={value[0]} error={error} />
          <Workers names={workers} />
          <Queries now={queries} />
          <Queue queue={queue} />
          <RecentJobs jobs={jobs} shown={shown} />
        </div>
        {shown && <JobTimeline id={shown} />}
      </div>
    </div>
  );
}
