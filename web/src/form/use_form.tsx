// The form's options, and all that keeps its census from being taken.
import { useMemo, useState } from "preact/hooks";
import type { CensusRequest, MapEntry } from "../api/types";
import type { Plane } from "../map/plane";
import { versionsOf, type Year } from "../series";
import { Notice } from "../ui/notice";
import { NO_REGIONS } from "./drawn_place";
import { hasTooMuchDrawn, type OptionName, type Restored } from "./link";
import { atTheSamePlace } from "./same_place";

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
        The link was made on an earlier map of this name, of another of its years, or of its mask or
        its saved shapes, or before a legend left out some of their cells. So the numbers may now
        differ from those that its sender saw.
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

interface Written {
  request: CensusRequest;
  /** The year that was in sight at the last change. Sliding back to it gives the same request. */
  plane: Plane;
  lost: OptionName[];
}

function carriedTo(plane: Plane, { request, plane: from, lost }: Written): Written {
  const noArea = { window: undefined, bbox: undefined };
  const noShapes = { ...noArea, ...NO_REGIONS, edits: undefined, barriers: undefined };
  const carry = (dropped: CensusRequest) =>
    atTheSamePlace({ ...request, ...dropped }, from, [plane]);
  const dropped = [{}, noArea].find(carry) ?? noShapes;
  const names = (Object.keys(dropped) as OptionName[]).filter((name) => request[name]);
  return { request: carry(dropped)!, plane, lost: [...new Set([...lost, ...names])] };
}

export interface FormSource {
  plane: Plane;
  first: Restored;
  maps: MapEntry[];
  years?: Year[];
}

export function useForm({ plane, first, maps, years }: FormSource) {
  const [written, setWritten] = useState({ request: first.request, plane, lost: first.lost });
  const here = useMemo(() => carriedTo(plane, written), [plane, written]);
  const { request, lost } = here;
  const change = (fields: CensusRequest) =>
    setWritten((newest) => {
      const old = newest === written ? here : carriedTo(plane, newest);
      const lost = old.lost.filter((name) => fields[name] === undefined);
      return { request: { ...old.request, ...fields }, plane, lost };
    });
  const ofYears = versionsOf(years ?? []);
  // A year that the reader lacks changes no number of the others.
  const isOfAnotherVersion = (linked: string) =>
    ofYears.some((each) => each !== linked && parseInt(each) === parseInt(linked));
  const mask = maps.find(({ name }) => name === request.mask?.split(":")[0])?.version;
  const [isReplaced, setReplaced] = useState(
    (first.version ?? plane.map.version) !== plane.map.version ||
      !!first.since ||
      (!!mask && (first.mask ?? mask) !== mask) ||
      !!first.years?.split(",").some(isOfAnotherVersion),
  );
  const versions = isReplaced
    ? {
        version: first.version,
        years: first.years,
        mask: first.mask,
        since: first.since,
        inputs: first.inputs,
      }
    : {
        version: plane.map.version,
        years: ofYears.join() || undefined,
        mask,
        since: undefined,
        inputs: undefined,
      };
  const missing = isReplaced
    ? "Accept the new map first"
    : lost.length > 0
      ? "Settle the lost options first"
      : whatIsMissing(request);
  const notices = (
    <>
      {isReplaced && <ReplacedMap onAccept={() => setReplaced(false)} />}
      {lost.length > 0 && (
        <LostOptions lost={lost} onAccept={() => setWritten({ ...here, lost: [] })} />
      )}
      {hasTooMuchDrawn(request) && (
        <Notice kind="warning" title="Too much is drawn for a link">
          A link leaves it out, and it is lost when you leave this view; undo some of it.
        </Notice>
      )}
    </>
  );
  return { request, change, lost, versions, missing, notices };
}
