// A result as the reader explores it. What is picked shows in the report and on the map alike, and
// is part of the page's address.
import type Feature from "ol/Feature";
import type { ComponentChildren } from "preact";
import { useMemo, useState } from "preact/hooks";
import { inConventionOf, session, type Catalogue } from "../api/client";
import type { Asked, CensusRequest, Result } from "../api/types";
import { inTermsOf, isDrawn } from "../form/drawn_place";
import { Groups } from "../map/classes";
import type { Plane } from "../map/plane";
import { Choropleth, InSight, RegionOutlines } from "../map/region_layers";
import { PatchPicker, PickedPatch, type Pick } from "../patch/picked_patch";
import type { Cell } from "../patch/trace";
import { numbersParam, param, useParams } from "../route";
import { Notice, Problem } from "../ui/notice";
import { RegionTable, useRegionMeasure, useRegionShapes } from "./region_report";
import { Report } from "./report";

function pickInLink(): Pick | undefined {
  const cell = numbersParam("patch", 2);
  return cell && { cell: cell.map(Math.floor) as Cell };
}

export function useReading(
  metrics: Catalogue,
  plane?: Plane,
  job?: Asked,
  result?: Result,
  ownShapes?: Feature[],
) {
  const catalogue = inConventionOf(job?.request, metrics);
  const groups = new Groups(plane, job?.request);
  const shapes = useRegionShapes(job, result, plane, ownShapes);
  const measure = useRegionMeasure(result?.regions, catalogue, groups);
  const [code, setCode] = useState(numbersParam("class", 1)?.[0]);
  const [pick, setPick] = useState(pickInLink);
  const [name, setRegion] = useState(param("region"));
  useParams({ class: code?.toString(), patch: pick?.cell.join(), region: name });
  const isOnePlace = !!job && isDrawn(job.request) && result?.regions?.length === 1;
  const region = result?.regions?.find((each) => isOnePlace || each.region === name);
  return {
    ...{ catalogue, plane, job, result, groups, shapes, measure },
    ...{ code, setCode, pick, setPick, region, isOnePlace },
    pickRegion(next?: string) {
      setRegion(next);
      setPick(undefined);
    },
  };
}

export type Reading = ReturnType<typeof useReading>;

/** The children come before the report. */
export function Findings({
  reading,
  children,
}: {
  reading: Reading;
  children?: ComponentChildren;
}) {
  const { result, groups, region, pickRegion } = reading;
  if (!result) return null;
  const census = result.regions ? region : result;
  return (
    <>
      {result.warnings.map((warning) => (
        <Notice kind="warning">{inTermsOf(reading.job?.request ?? {}, warning)}</Notice>
      ))}
      <Problem error={reading.shapes.error} />
      {!census && !reading.job?.id && !reading.shapes.value && (
        <p class="meaning">
          {session.canOnlyQuery
            ? "The page cannot draw regions in this coordinate system."
            : "Keep this as a job to see its regions on the map."}
        </p>
      )}
      {!census && <RegionTable measure={reading.measure} groups={groups} onPick={pickRegion} />}
      {region && !reading.isOnePlace && (
        <div class="heading region-title">
          <h2>Region {region.region}</h2>
          <button onClick={() => pickRegion(undefined)}>Back to all regions</button>
        </div>
      )}
      {children}
      {census && (
        <Report
          census={census}
          catalogue={reading.catalogue}
          groups={groups}
          cellHectares={reading.plane?.cellHectares}
          focus={reading.code}
          onFocus={reading.setCode}
          cell={reading.pick?.cell}
          onPatch={({ col, row }) => reading.setPick({ cell: [col, row], fly: true })}
        />
      )}
    </>
  );
}

interface ReadingLayersProps {
  reading: Reading;
  /** These two are as the map is drawn, which may be ahead of the result. */
  request: CensusRequest;
  groups: Groups;
  /** Shown unless regions are coloured. */
  children?: ComponentChildren;
}

/** While regions are coloured, a click picks one of them. Otherwise it picks a patch. */
export function ReadingLayers({ reading, request, groups, children }: ReadingLayersProps) {
  const { measure, pick, setPick } = reading;
  const shapes = reading.result?.regions && reading.shapes.value;
  const name = reading.region?.region;
  // In degrees, a depth in metres would come to other cells around one patch than in the landscape.
  const sameDepth = request.edge_depth === reading.job?.request.edge_depth;
  const edge_depth = (sameDepth && reading.result?.run.job?.edge_depth) || request.edge_depth;
  const outlines = useMemo(
    () => shapes?.filter((shape) => shape.get("name") === name),
    [shapes, name],
  );
  if (shapes && name === undefined) {
    return <Choropleth {...measure} shapes={shapes} onPick={reading.pickRegion} />;
  }
  return (
    <>
      {outlines && <RegionOutlines shapes={outlines} />}
      {outlines && !reading.isOnePlace && <InSight key={name} shapes={outlines} />}
      {children}
      <PatchPicker onPick={setPick} />
      {pick && (
        <PickedPatch
          {...{ pick, groups }}
          beside={reading.job}
          request={{ ...request, edge_depth }}
          onClose={() => setPick(undefined)}
        />
      )}
    </>
  );
}
