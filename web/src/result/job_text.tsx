import { cancel } from "../api/client";
import type { Asked, Job, Result } from "../api/types";
import { isDrawn } from "../form/drawn_place";
import { groupsIn, rulesIn } from "../map/rules";
import { href } from "../route";
import { count, duration, moment, number } from "../ui/format";
import { Notice, Problem } from "../ui/notice";
import { useAction } from "../ui/use_action";
import { mapsOf } from "./use_job";

export function mapNames(job: Job): string {
  const names = mapsOf(job).map((each) => each.raster);
  return job.layers && names.length > 1
    ? `${names[0]} and ${names.length - 1} more`
    : names.join(" → ");
}

/** What was asked, in a few words each. */
export function requestWords({ kind, request, asRun, request_omits = [] }: Asked): string[] {
  if (kind === "import") return ["import"];
  const targets = rulesIn({ reclass: request.reclass }).map(([, to]) => to);
  const leftOut = targets.filter((target) => typeof target !== "number").length;
  const window = request.window;
  const nameOf = (code: unknown) => groupsIn(request)[Number(code) - 1]?.name ?? code;
  const depth = request.edge_depth ?? asRun?.edge_depth;
  return [
    window
      ? `window of ${number(window[2])} × ${number(window[3])}`
      : request.bbox
        ? "window"
        : isDrawn(request)
          ? "a drawn place"
          : "whole map",
    request.grid && `grid of ${request.grid}${typeof request.grid === "number" ? " cells" : ""}`,
    request.region_field && !isDrawn(request) && `regions by ${request.region_field}`,
    request.burn && `burnt with ${[request.burn].flat().join(" and ")}`,
    request.edits && "edited",
    request.barriers && "with barriers",
    request.mask && `masked by ${request.mask}`,
    request.mmu && `mapping unit of ${request.mmu}`,
    kind === "census" ? `${request.connectivity ?? 8}-way` : kind,
    kind !== "census" && request.connectivity && `${request.connectivity}-way`,
    "forest" in request && `forest: ${[request.forest].flat().map(nameOf).join(", ")}`,
    "metric" in request && request.metric,
    "side" in request && `side of ${request.side}`,
    "stride" in request && `stride of ${request.stride}`,
    "of_class" in request && `class ${request.of_class}`,
    "edge_width" in request && `edge width ${request.edge_width}`,
    request.group &&
      groupsIn(request)
        .map(({ name }) => name)
        .join(", ")
        .slice(0, 60),
    targets.length > leftOut && `${count(targets.length - leftOut, "class", "classes")} regrouped`,
    leftOut > 0 && `${count(leftOut, "class", "classes")} left out`,
    depth && `edge depth ${depth}`,
    request.gap && `gap of ${request.gap}${typeof request.gap === "number" ? " cells" : ""}`,
    request.min_cells && `patches of ${count(request.min_cells, "cell")} or more`,
    request.count_boundary && "boundary as edge",
    request.map_units && "in map units",
    request.radii && `radii of ${request.radii.join(", ")}`,
    request.convention === "landscapemetrics" && "as landscapemetrics",
    ...request_omits.map((name) => `a long ${name}`),
  ].filter((words) => typeof words === "string");
}

export function RequestChips({ job }: { job: Asked }) {
  return (
    <span class="chips">
      {requestWords(job).map((words) => (
        <span>{words}</span>
      ))}
    </span>
  );
}

export function StateBadge({ job }: { job: Job }) {
  const pending = job.queue_position
    ? `no. ${job.queue_position} in the queue`
    : `${Math.floor(100 * (job.progress ?? 0))}%`;
  const text =
    job.state === "pending" ? pending : job.cause === "cancelled" ? "cancelled" : job.state;
  return <span class={`badge ${job.state}`}>{text}</span>;
}

export function JobSummary({ job, result }: { job?: Job; result?: Result }) {
  const took = result && `computed in ${duration(result.run.seconds)}`;
  return (
    <p class="muted">
      {job ? (
        <>
          <a href={href("jobs", job.id)} title="This job's own address">
            {job.user}, {moment(job.submitted)}
          </a>
          {" · "}
          <a href={href("cluster", job.id)} title="See its timeline">
            {took ?? "timeline"}
          </a>
        </>
      ) : (
        took
      )}
      {result?.digest && (
        <>
          {" · digest "}
          <code>{result.digest}</code>
        </>
      )}
    </p>
  );
}

export function Pending({ job }: { job: Job }) {
  const action = useAction();
  const finished = job.parts?.filter((part) => part.done === 1).length;
  const running = job.parts?.length
    ? `${finished} of ${count(job.parts.length, "part")} finished`
    : "Running";
  return (
    <section class="pending-job">
      <div class="heading">
        <h2>{job.queue_position ? "Waiting for its turn" : running}</h2>
        <button disabled={action.busy} onClick={() => action.run(() => cancel(job.id))}>
          Cancel
        </button>
      </div>
      <progress value={job.progress ?? 0} />
      {job.waiting_for && <Notice kind="warning">{job.waiting_for}</Notice>}
      <p class="meaning">
        The job is safely recorded. You can close this page and come back to{" "}
        <a href={href("jobs", job.id)}>its address</a>.
      </p>
      <Problem error={action.error} />
    </section>
  );
}
