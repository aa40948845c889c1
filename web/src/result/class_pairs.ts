// The rows in which two jobs' classes stand side by side. The cluster says which are the same land.
import { send, type Catalogue } from "../api/client";
import type { Census, ClassResult, Job, Result, Subject } from "../api/types";
import type { Group, Groups } from "../map/classes";
import type { Plane } from "../map/plane";
import { noneIn } from "./absent_classes";

export interface Pair {
  group: Group;
  /** One of the two is missing if nothing tells which class of the other job this is. */
  subjects: (Subject | undefined)[];
}

export interface Pairing {
  /** The codes of one class in the two jobs. */
  pairs: [number, number][];
  /** A job that lacks one of these classes has none of that land. */
  comparable: number[];
  /** Whether only the reader can say that equal codes mean the same. */
  is_scheme_unknown: boolean;
}

/** The result of an earlier release does not describe its map, so the map does while it exists. */
function runOf({ job, result: { run }, plane }: Side) {
  const own = plane?.layout.classes;
  const names = own?.filter(({ name }) => name).map((each) => [each.class, each.name]);
  return {
    job: run.job ?? job.request,
    map: { import_rules: run.map?.import_rules ?? plane?.layout.import_rules },
    scheme: run.held ? run.scheme : names && { names: Object.fromEntries(names) },
    held: run.held ?? (own && { classes: own.map((each) => each.class) }),
  };
}

interface Side {
  job: Job;
  result: Result;
  plane?: Plane;
}

/** `isConfirmed` if the reader has said that the maps follow one scheme. */
export async function pairingOf(sides: Side[], isConfirmed: boolean): Promise<Pairing> {
  const classes = sides.map(({ result }) => {
    const all = (result.regions ?? [result as Census]).flatMap((census) => census.classes);
    const names = new Map(all.map((each) => [each.class, each.name]));
    return [...names].map(([code, name]) => ({ class: code, name }));
  });
  const pair = {
    classes,
    is_one_map: sides[0].job.version === sides[1].job.version,
    is_one_scheme: isConfirmed,
  };
  const body = JSON.stringify({ runs: sides.map(runOf), pair });
  return (await send("/v1/unlike-classes", { method: "POST", body })).json();
}

/** A class that the jobs name differently gets both names. */
export function pairsOf(
  sides: { groups: Groups; census: Census }[],
  catalogue: Catalogue,
  { pairs, comparable }: Pairing,
): Pair[] {
  const [a, b] = sides.map(({ census }) => census);
  const partners = new Map(pairs);
  const partnerOf = (own: ClassResult) =>
    b.classes.find((other) => other.class === partners.get(own.class));
  const rows = a.classes.map((own): (ClassResult | undefined)[] => [own, partnerOf(own)]);
  const paired = new Set(rows.map((row) => row[1]));
  rows.push(...b.classes.filter((each) => !paired.has(each)).map((each) => [undefined, each]));
  const orNone = (census: Census, other: ClassResult) =>
    comparable.includes(other.class) && census.classes.every((each) => each.class !== other.class)
      ? noneIn(census, other, catalogue)
      : undefined;
  return rows.map((subjects) => {
    const groups = sides.flatMap((side, i) =>
      subjects[i] ? [side.groups.of(subjects[i].class)] : [],
    );
    const name = [...new Set(groups.map((group) => group.name))].join(" / ");
    const [x, y] = subjects;
    return { subjects: [x ?? orNone(a, y!), y ?? orNone(b, x!)], group: { ...groups[0], name } };
  });
}
