// A map, with the form of a census on one side and its result on the other.
import type { Coordinate } from "ol/coordinate";
import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { get, inConventionOf, jobPath, session, type Catalogue } from "../api/client";
import type { CensusRequest, MapEntry, RegionFile } from "../api/types";
import { AreaEditor } from "../form/area_editor";
import { ClassEditor } from "../form/class_editor";
import { drawnIn, handlesOf, NO_REGIONS, placeOf } from "../form/drawn_place";
import {
  fitsInLink,
  formInLink,
  jobWithRegions,
  paramsOf,
  type OptionName,
  type Restored,
} from "../form/link";
import { MetricPicker } from "../form/metric_picker";
import { Outputs, PatchRules } from "../form/options";
import { OtherOptions } from "../form/other_options";
import { ChangeStarter, YearSlider } from "../form/other_years";
import { RegionEditor } from "../form/region_editor";
import { Sketches, WhatIfEditor, withSketch } from "../form/what_if";
import { WindowMapEditor } from "../form/window_map_editor";
import { Groups } from "../map/classes";
import { Handles, Pen, type Form } from "../map/drawing";
import { MapView } from "../map/map_view";
import { PartVeils, WindowFrame } from "../map/overlays";
import { Plane } from "../map/plane";
import { InSight, RegionOutlines } from "../map/region_layers";
import { named, shapesOf } from "../map/regions";
import { roughCircles } from "../regions/points";
import { LiveResults } from "../result/live_results";
import { ReadingLayers, useReading } from "../result/reading";
import { useLiveCensus } from "../result/use_live_census";
import { setPlace, useParams } from "../route";
import { seriesOf, versionsOf, type Year } from "../series";
import { Awaiting, FormChange, Notice, Problem } from "../ui/notice";
import { useFollowing } from "../ui/use_following";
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
  if (!fitsInLink(regions)) known.id = currentJob ?? known.id;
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
        The link was made on an earlier map of this name, or of another of its years, so the numbers
        may now differ from those that its sender saw.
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

/** What the pen in the reader's hand will make. A planting has a class. */
type Tool = { form: Form; isSketch?: boolean; code?: number };

interface WorkbenchProps {
  plane: Plane;
  first: Restored;
  catalogue: Catalogue;
  maps: MapEntry[];
  years?: Year[];
  /** They come first in the form. */
  children: ComponentChildren;
}

/** The form's options, and all that keeps its census from being taken. */
function useForm({ plane, first, years }: WorkbenchProps) {
  const [request, setRequest] = useState(first.request);
  const [lost, setLost] = useState(first.lost);
  const change = (fields: CensusRequest) => {
    setRequest((old) => ({ ...old, ...fields }));
    setLost((old) => old.filter((name) => fields[name] === undefined));
  };
  const ofYears = versionsOf(years ?? []);
  const [isReplaced, setReplaced] = useState(
    (first.version ?? plane.map.version) !== plane.map.version ||
      !!first.years?.split(",").some((each) => !ofYears.includes(each)),
  );
  const versions = isReplaced
    ? { version: first.version, years: first.years }
    : { version: plane.map.version, years: ofYears.join() || undefined };
  const missing = isReplaced
    ? "Accept the new map first"
    : lost.length > 0
      ? "Settle the lost options first"
      : whatIsMissing(request);
  const notices = (
    <>
      {isReplaced && <ReplacedMap onAccept={() => setReplaced(false)} />}
      {lost.length > 0 && <LostOptions lost={lost} onAccept={() => setLost([])} />}
    </>
  );
  return { request, change, lost, versions, missing, notices };
}

function Workbench(props: WorkbenchProps) {
  const { plane, first, catalogue, maps, years } = props;
  const { request, change, lost, versions, missing, notices } = useForm(props);
  const file = useRegionFile(request);
  const shapes = useMemo(() => {
    const own = file && named(file, request.region_field);
    const polygons = own && request.radii ? roughCircles(own, request.radii, plane) : own;
    return polygons && shapesOf(polygons, plane);
  }, [file, request.region_field, request.radii, plane.projection.getCode()]);
  const live = useLiveCensus(plane, missing ? undefined : request);
  const reading = useReading(catalogue, plane, live.shown?.asked, live.shown?.result, shapes);
  const regroup = (fields: CensusRequest) => {
    change(fields);
    reading.setCode(undefined);
    reading.measure.setCode(undefined);
  };
  const current = live.current ? live.shown?.asked : undefined;
  // Only the cluster turns a bbox into cells.
  const window = request.bbox ? current?.request.window : request.window;

  const [isHeld, setHeld] = useState(false);
  const params = paramsOf(request, lost, useJobWithPolygons(request, current?.id));
  useParams(isHeld ? {} : { ...params, ...versions }); // Browsers limit how often an address changes.

  const [tool, setTool] = useState<Tool>();
  const isDrawn = !!drawnIn(request);
  const setArea = (place: CensusRequest) => {
    setTool(undefined);
    change({ ...(isDrawn && NO_REGIONS), ...place });
  };
  const onDrawn = ({ form, isSketch, code }: Tool, points: Coordinate[]) => {
    setTool(undefined);
    isSketch
      ? change(withSketch(request, points, plane, code))
      : setArea(placeOf(form, points, plane));
  };
  const groups = new Groups(plane, request);
  return (
    <div class="workbench">
      <div class="panel scrolling form">
        <h1>{plane.map.name}</h1>
        {props.children}
        {notices}
        {!live.shown &&
          plane.layout.warnings.map((warning) => <Notice kind="warning">{warning}</Notice>)}
        <AreaEditor
          {...{ plane, request }}
          rect={window}
          drawing={tool?.isSketch ? undefined : tool?.form}
          onDraw={(form) => setTool({ form })}
          onChange={(rect) => setArea({ window: rect, bbox: undefined })}
        />
        <ClassEditor {...{ plane, request, change, regroup }} />
        <RegionEditor
          {...{ change, plane }}
          {...(isDrawn ? { request: {} } : { request, file })}
          isReplaced={isDrawn}
        />
        <WhatIfEditor
          {...{ plane, request, change }}
          onDraw={(code) =>
            setTool({ form: code === undefined ? "line" : "polygon", isSketch: true, code })
          }
        />
        <PatchRules request={request} change={change} />
        <MetricPicker
          catalogue={inConventionOf(request, catalogue)}
          withCores={!!request.edge_depth}
          names={request.metrics}
          onChange={(metrics) => change({ metrics })}
        />
        {!session.canOnlyQuery && <Outputs request={request} change={change} />}
        <OtherOptions request={request} change={change} />
        {!session.canOnlyQuery && (
          <>
            <ChangeStarter map={plane.map} {...{ maps, request }} />
            <WindowMapEditor
              key={groups.all.map(({ code }) => code).join()}
              {...{ plane, request, groups, catalogue }}
            />
          </>
        )}
      </div>
      <MapView
        key={plane.projection.getCode()}
        {...{ plane, groups }}
        focus={reading.code}
        start={first.request.window}
        inLink
      >
        <Sketches {...{ request, groups }} />
        {live.job?.parts && <PartVeils parts={live.job.parts} />}
        {window && <WindowFrame rect={window} />}
        {shapes && (isDrawn || !live.current) && <RegionOutlines shapes={shapes} />}
        {shapes && !isDrawn && !reading.region && <InSight key={shapes} shapes={shapes} />}
        {tool ? (
          <Pen
            key={tool}
            form={tool.form}
            onDrawn={(points) => onDrawn(tool, points)}
            onCancel={() => setTool(undefined)}
          />
        ) : (
          <>
            <ReadingLayers {...{ reading, groups }} request={{ ...request, window }} />
            <Handles handles={handlesOf(request, plane, change)} onHeld={setHeld} />
          </>
        )}
      </MapView>
      <FormChange.Provider value={change}>
        <LiveResults {...{ live, request, reading, years, missing, isHeld }} />
      </FormChange.Provider>
    </div>
  );
}

export function CensusView({ name: firstName, catalogue }: { name: string; catalogue: Catalogue }) {
  const [name, setName] = useState(firstName);
  const { last: plane, error: mapError } = useFollowing(name, () => Plane.open(name));
  useEffect(() => plane && setPlace("maps", plane.map.name), [plane]);
  const { value, error } = useLoad("", () =>
    Promise.all([formInLink(), get<{ maps: MapEntry[] }>("/v1/maps")]),
  );
  if (!value || !plane) return <Awaiting error={error ?? mapError} />;
  const [first, { maps }] = value;
  const years = seriesOf(name, maps);
  return (
    <Workbench {...{ plane, first, catalogue, maps, years }}>
      {years && <YearSlider {...{ years, name }} onChange={setName} />}
      <Problem error={mapError} />
    </Workbench>
  );
}
