// A map, with the form of a census on one side and its result on the other.
import { useMemo, useState } from "preact/hooks";
import { get, jobPath, type Catalogue } from "../api/client";
import type { CensusRequest, Job, Rect, RegionFile } from "../api/types";
import { AreaEditor } from "../form/area_editor";
import { ClassEditor } from "../form/class_editor";
import { MetricPicker } from "../form/metric_picker";
import { Outputs, PatchRules } from "../form/options";
import { RegionEditor } from "../form/region_editor";
import { WindowMapEditor } from "../form/window_map_editor";
import { Groups } from "../map/classes";
import { MapView } from "../map/map_view";
import { PartVeils, WindowFrame, WindowPen } from "../map/overlays";
import { Plane } from "../map/plane";
import { InSight, RegionOutlines } from "../map/region_layers";
import { shapesOf } from "../map/regions";
import { Downloads } from "../result/downloads";
import { JobSummary, Pending, RequestChips } from "../result/job_text";
import { Findings, ReadingLayers, useReading, type Reading } from "../result/reading";
import { useLiveCensus } from "../result/use_live_census";
import { href, param, useParams, withParams } from "../route";
import { CopyLink } from "../ui/controls";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";

/** Polygons do not fit in a link, so it names a finished job that has them. */
function paramsOf({ regions, ...options }: CensusRequest, jobWithPolygons?: string) {
  const saved = typeof regions === "string";
  const text = JSON.stringify(saved ? { regions, ...options } : options);
  return {
    census: text === "{}" ? undefined : text,
    polygons: options.region_field && !saved ? jobWithPolygons : undefined,
  };
}

export function linkToFormOf({ raster, request, id, state }: Job): string {
  return withParams(href("maps", raster), paramsOf(request, state === "done" ? id : undefined));
}

async function requestInLink(): Promise<CensusRequest> {
  const request: CensusRequest = await new Response(param("census") ?? "{}").json().catch(() => {
    throw new Error("This link is cut short or damaged; ask for it again.");
  });
  const job = param("polygons");
  if (job)
    return { ...request, regions: await get(`${jobPath(job)}/regions`), region_field: "name" };
  return request.regions ? request : { ...request, region_field: undefined };
}

/** The polygons that a request holds or names. */
function useRegionFile({ regions }: CensusRequest): RegionFile | undefined {
  const name = typeof regions === "string" ? regions : "";
  const saved = useLoad(name, async () =>
    name ? get<RegionFile>(`/v1/regions/${encodeURIComponent(name)}`) : undefined,
  );
  return typeof regions === "string" ? saved.value : regions;
}

function whatIsMissing(request: CensusRequest): string | undefined {
  if (request.metrics?.length === 0) return "Choose a metric first";
  if (request.grid === "") return "Give the squares a side first";
  return request.regions && !request.region_field ? "Choose what names the regions" : undefined;
}

interface ResultsProps {
  live: ReturnType<typeof useLiveCensus>;
  reading: Reading;
  missing?: string;
}

function Results({ live, reading, missing }: ResultsProps) {
  const { shown, job, current, running } = live;
  return (
    <div class="panel scrolling results" aria-busy={running}>
      <div class="heading">
        <h1>Result</h1>
        <CopyLink />
      </div>
      <Problem error={live.problem} />
      {job?.state === "pending" && <Pending job={job} />}
      {!current && !running && (
        <button class="primary" disabled={!!missing} onClick={live.run}>
          {missing ?? "Run the census"}
        </button>
      )}
      {!shown && !running && !live.problem && (
        <p class="muted">Once a census has proved quick, its result follows each change.</p>
      )}
      {shown && (
        <div class={current ? "findings" : "findings outdated"} inert={!current}>
          <div class="job-title">
            <RequestChips job={shown.job} />
            <JobSummary {...shown} />
          </div>
          <Findings reading={reading} />
          <Downloads {...shown} />
        </div>
      )}
    </div>
  );
}

interface WorkbenchProps {
  plane: Plane;
  first: CensusRequest;
  catalogue: Catalogue;
}

function Workbench({ plane, first, catalogue }: WorkbenchProps) {
  const [request, setRequest] = useState(first);
  const [drawing, setDrawing] = useState(false);
  const change = (fields: CensusRequest) => setRequest((old) => ({ ...old, ...fields }));
  const setWindow = (window?: Rect) => {
    setDrawing(false);
    change({ window });
  };
  const missing = whatIsMissing(request);
  const live = useLiveCensus(plane, missing ? undefined : request);
  const reading = useReading(catalogue, plane, live.shown?.job, live.shown?.result);
  const regroup = (fields: CensusRequest) => {
    change(fields);
    reading.setCode(undefined);
  };
  const samePolygons = live.current ? live.shown?.job.id : undefined;
  useParams(
    paramsOf(request, request.regions === first.regions ? param("polygons") : samePolygons),
  );

  const file = useRegionFile(request);
  const shapes = useMemo(() => file && shapesOf(file, plane), [file]);
  const groups = new Groups(plane, request);
  return (
    <div class="workbench">
      <div class="panel scrolling form">
        <h1>{plane.map.name}</h1>
        {!live.shown &&
          plane.layout.warnings.map((warning) => <Notice kind="warning">{warning}</Notice>)}
        <ClassEditor {...{ plane, request, change, regroup }} />
        <AreaEditor
          plane={plane}
          rect={request.window}
          drawing={drawing}
          onDraw={() => setDrawing(true)}
          onChange={setWindow}
        />
        <RegionEditor {...{ request, change, plane, file }} />
        <PatchRules request={request} change={change} />
        <MetricPicker
          catalogue={catalogue}
          withCores={!!request.edge_depth}
          names={request.metrics}
          onChange={(metrics) => change({ metrics })}
        />
        <Outputs request={request} change={change} />
        <WindowMapEditor
          key={groups.all.map(({ code }) => code).join()}
          {...{ plane, request, groups, catalogue }}
        />
      </div>
      <MapView plane={plane} groups={groups} focus={reading.code} start={first.window} inLink>
        {live.job?.parts && <PartVeils parts={live.job.parts} />}
        {request.window && !drawing && <WindowFrame rect={request.window} />}
        {shapes && !live.current && <RegionOutlines shapes={shapes} />}
        {shapes && !reading.region && <InSight key={shapes} shapes={shapes} />}
        {drawing ? (
          <WindowPen onDrawn={setWindow} />
        ) : (
          <ReadingLayers {...{ reading, request, groups }} />
        )}
      </MapView>
      <Results {...{ live, reading, missing }} />
    </div>
  );
}

export function CensusView({ name, catalogue }: { name: string; catalogue: Catalogue }) {
  const { value, error } = useLoad(name, () => Promise.all([Plane.open(name), requestInLink()]));
  if (!value) return <Awaiting error={error} />;
  return <Workbench plane={value[0]} first={value[1]} catalogue={catalogue} />;
}
