// A map, with the form of a census on one side and its result on the other.
import { useMemo, useState } from "preact/hooks";
import { get, inConventionOf, jobPath, type Catalogue } from "../api/client";
import type { CensusRequest, Rect, RegionFile } from "../api/types";
import { AreaEditor } from "../form/area_editor";
import { ClassEditor } from "../form/class_editor";
import { formInLink, jobWithRegions, paramsOf, type OptionName, type Restored } from "../form/link";
import { MetricPicker } from "../form/metric_picker";
import { Outputs, PatchRules } from "../form/options";
import { OtherOptions } from "../form/other_options";
import { RegionEditor } from "../form/region_editor";
import { WindowMapEditor } from "../form/window_map_editor";
import { Groups } from "../map/classes";
import { MapView } from "../map/map_view";
import { PartVeils, WindowFrame, WindowPen } from "../map/overlays";
import { Plane } from "../map/plane";
import { InSight, RegionOutlines } from "../map/region_layers";
import { roughCircles } from "../regions/points";
import { shapesOf } from "../map/regions";
import { Downloads } from "../result/downloads";
import { JobSummary, Pending, RequestChips } from "../result/job_text";
import { Findings, ReadingLayers, useReading, type Reading } from "../result/reading";
import { useLiveCensus } from "../result/use_live_census";
import { useParams } from "../route";
import { CopyLink } from "../ui/controls";
import { Awaiting, Notice, Problem } from "../ui/notice";
import { useLoad } from "../ui/use_load";

/** The polygons that a request holds or names. */
function useRegionFile(request: CensusRequest): RegionFile | undefined {
  const { regions } = request;
  const job = jobWithRegions(request);
  const name = typeof regions === "string" ? regions : "";
  const path = job ? `${jobPath(job)}/regions` : `/v1/regions/${encodeURIComponent(name)}`;
  const saved = useLoad(name, async () => (name ? get<RegionFile>(path) : undefined));
  return typeof regions === "string" ? saved.value : regions;
}

/** The last job that had the form's file of polygons, with the same names and radii. */
function useJobWithPolygons({ regions, region_field, radii }: CensusRequest, currentJob?: string) {
  const known = useMemo((): { id?: string } => ({}), [regions, region_field, radii]);
  if (typeof regions === "object") known.id = currentJob ?? known.id;
  return known.id;
}

function LostOptions({ lost, onAccept }: { lost: OptionName[]; onAccept: () => void }) {
  return (
    <Notice kind="problem" title="The form is not as it was">
      <p>
        These options could not be restored: {lost.join(", ")}. Set them again, or go on without
        them.
      </p>
      <button onClick={onAccept}>Go on without them</button>
    </Notice>
  );
}

function ReplacedMap({ onAccept }: { onAccept: () => void }) {
  return (
    <Notice kind="problem" title="This map has been replaced">
      <p>
        The link was made on an earlier map of this name, so the numbers may now differ from those
        that its sender saw.
      </p>
      <button onClick={onAccept}>Use the new map</button>
    </Notice>
  );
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
  first: Restored;
  catalogue: Catalogue;
}

function Workbench({ plane, first, catalogue }: WorkbenchProps) {
  const [request, setRequest] = useState(first.request);
  const [lost, setLost] = useState(first.lost);
  const [drawing, setDrawing] = useState(false);
  const change = (fields: CensusRequest) => {
    setRequest((old) => ({ ...old, ...fields }));
    setLost((old) => old.filter((name) => fields[name] === undefined));
  };
  const setWindow = (window?: Rect) => {
    setDrawing(false);
    change({ window, bbox: undefined });
  };
  const [version, setVersion] = useState(first.version ?? plane.map.version);
  const isReplaced = version !== plane.map.version;
  const missing = isReplaced
    ? "Accept the new map first"
    : lost.length > 0
      ? "Settle the lost options first"
      : whatIsMissing(request);
  const live = useLiveCensus(plane, missing ? undefined : request);
  const reading = useReading(catalogue, plane, live.shown?.job, live.shown?.result);
  const regroup = (fields: CensusRequest) => {
    change(fields);
    reading.setCode(undefined);
    reading.measure.setCode(undefined);
  };
  const current = live.current ? live.shown?.job : undefined;
  const params = paramsOf(request, lost, useJobWithPolygons(request, current?.id));
  useParams({ ...params, version, polygons: undefined });
  // Only the cluster turns a bbox into cells.
  const window = request.bbox ? current?.request.window : request.window;

  const file = useRegionFile(request);
  const shapes = useMemo(() => {
    const polygons = file && request.radii ? roughCircles(file, request.radii, plane) : file;
    return polygons && shapesOf(polygons, plane);
  }, [file, request.radii]);
  const groups = new Groups(plane, request);
  return (
    <div class="workbench">
      <div class="panel scrolling form">
        <h1>{plane.map.name}</h1>
        {isReplaced && <ReplacedMap onAccept={() => setVersion(plane.map.version)} />}
        {lost.length > 0 && <LostOptions lost={lost} onAccept={() => setLost([])} />}
        {!live.shown &&
          plane.layout.warnings.map((warning) => <Notice kind="warning">{warning}</Notice>)}
        <ClassEditor {...{ plane, request, change, regroup }} />
        <AreaEditor
          plane={plane}
          rect={window}
          bbox={request.bbox}
          drawing={drawing}
          onDraw={() => setDrawing(true)}
          onChange={setWindow}
        />
        <RegionEditor {...{ request, change, plane, file }} />
        <PatchRules request={request} change={change} />
        <MetricPicker
          catalogue={inConventionOf(request, catalogue)}
          withCores={!!request.edge_depth}
          names={request.metrics}
          onChange={(metrics) => change({ metrics })}
        />
        <Outputs request={request} change={change} />
        <OtherOptions request={request} change={change} />
        <WindowMapEditor
          key={groups.all.map(({ code }) => code).join()}
          {...{ plane, request, groups, catalogue }}
        />
      </div>
      <MapView
        plane={plane}
        groups={groups}
        focus={reading.code}
        start={first.request.window}
        inLink
      >
        {live.job?.parts && <PartVeils parts={live.job.parts} />}
        {window && !drawing && <WindowFrame rect={window} />}
        {shapes && !live.current && <RegionOutlines shapes={shapes} />}
        {shapes && !reading.region && <InSight key={shapes} shapes={shapes} />}
        {drawing ? (
          <WindowPen onDrawn={setWindow} />
        ) : (
          <ReadingLayers {...{ reading, groups }} request={{ ...request, window }} />
        )}
      </MapView>
      <Results {...{ live, reading, missing }} />
    </div>
  );
}

export function CensusView({ name, catalogue }: { name: string; catalogue: Catalogue }) {
  const { value, error } = useLoad(name, () => Promise.all([Plane.open(name), formInLink()]));
  if (!value) return <Awaiting error={error} />;
  return <Workbench plane={value[0]} first={value[1]} catalogue={catalogue} />;
}
