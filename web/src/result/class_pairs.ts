// Which class of one job stands for the same land as which class of another.
//
// A number alone does not say: the first group of one job may be forest, and of the other towns.
import { send, type Catalogue } from "../api/client";
import type { Census, ClassResult, Job, Result, Subject } from "../api/types";
import { stylesOf, type Group, type Groups } from "../map/classes";
import type { Plane } from "../map/plane";
import { ALL_OTHERS, groupsIn } from "../map/rules";
import { noneIn } from "./absent_classes";

export interface Pair {
  group: Group;
  /** One of the two is missing if nothing tells which class of the other job this is. */
  subjects: (Subject | undefined)[];
}

export interface Counted {
  job: Job;
  plane?: Plane;
  groups: Groups;
  result: Result;
  census: Census;
}

/** The places of the map's own classes that a class holds. Empty if the map is gone. */
const membersOf = ({ ofClass }: Groups, code: number) =>
  ofClass.flatMap((group, i) => (group?.code === code ? [i] : [])).join();

const rulesOf = ({ request }: Job) => JSON.stringify([request.reclass, request.group]);

const isTheRest = ({ job }: Counted, subject: ClassResult) =>
  !!groupsIn(job.request)[subject.class - 1]?.classes.includes(ALL_OTHERS);

const namesOf = ({ job }: Counted) =>
  groupsIn(job.request)
    .map(({ name }) => name.toLowerCase())
    .sort()
    .join();

/** The map's own codes, each with its name or with "". If the map is gone, those of the result. */
function namesByCode({ job, plane, census }: Counted): Map<number, string> {
  const classes = plane ? stylesOf(plane, job.request) : census.classes;
  return new Map(classes.map((each) => [each.class, each.name?.toLowerCase() ?? ""]));
}

const OPTIONS_THAT_HIDE_CODES = ["window", "bbox", "mask", "edits", "barriers", "mmu"] as const;

/** Those that the whole map fits. Once it is gone, only a census of all its cells can tell. */
function productsOf({ job, plane, result }: Counted): string[] | undefined {
  if (plane) return plane.layout.legends.filter(({ fits }) => fits).map(({ name }) => name);
  const isWhole = !OPTIONS_THAT_HIDE_CODES.some((name) => job.request[name]);
  return isWhole ? result.run.legends_that_fit : undefined;
}

/** Without names, only the numbers can show it. Undefined if too few of them are left to tell. */
function mayBeOneProduct(a: Counted, b: Counted): boolean | undefined {
  const [x, y] = [a, b].map(productsOf);
  if (x?.length === 0 || y?.length === 0) return true;
  return x && y && x.some((each) => y.includes(each));
}

/**
 * Whether a code means one thing in both jobs: no code has two names, and no name two codes.
 * Undefined if only the reader can say.
 */
export function shareCodes(a: Counted, b: Counted): boolean | undefined {
  if (rulesOf(a.job) !== rulesOf(b.job)) return false;
  if (a.job.version === b.job.version) return true;
  const [ours, theirs] = [a, b].map(namesByCode);
  const shared = [...ours].filter(([code]) => theirs.has(code));
  if (shared.length === 0 || shared.some(([code, name]) => theirs.get(code) !== name)) return false;
  const hasMoved = ([code, name]: [number, string]) =>
    name &&
    !theirs.has(code) &&
    [...theirs].some(([other, its]) => its === name && !ours.has(other));
  if ([...ours].some(hasMoved)) return false;
  return shared.some(([, name]) => name) || mayBeOneProduct(a, b);
}

type Side = Pick<Counted, "job" | "result" | "plane">;

/** Once the map is gone, those that were counted, unless rules hide them. Empty means unknown. */
function codesHeldBy({ job, result, plane }: Side): number[] {
  if (plane) return plane.layout.classes.map((each) => each.class);
  const { reclass, group } = result.run.job ?? job.request;
  if (reclass || group || result.run.map?.import_rules) return [];
  const censuses = result.regions ?? [result as Census];
  return [...new Set(censuses.flatMap(({ classes }) => classes.map((each) => each.class)))];
}

/** The codes that the imports of the two jobs' maps have given to different land. */
export async function unlikeClasses(sides: Side[]): Promise<number[]> {
  // The results of earlier releases do not have the rules.
  const rules = sides.map(
    ({ result, plane }) => result.run.map?.import_rules ?? plane?.layout.import_rules ?? "",
  );
  if (rules[0] === rules[1]) return [];
  const { reclass, group } = sides[0].result.run.job ?? sides[0].job.request;
  const classes = sides.map(codesHeldBy);
  const body = JSON.stringify({ import_rules: rules, classes, job: { reclass, group } });
  return (await (await send("/v1/unlike-classes", { method: "POST", body })).json()).unlike_classes;
}

/** Each test that two classes are the same, the surest first. */
function likenesses(
  a: Counted,
  b: Counted,
  unlike: number[],
  isComparable: boolean,
): ((x: ClassResult, y: ClassResult) => boolean)[] {
  // A name proves nothing if one map's classes say otherwise, or if it stands for a different rest.
  // Nor does that of a job's group, which goes by the codes.
  const differ = (x: ClassResult, y: ClassResult) =>
    (!!a.job.request.group && rulesOf(a.job) === rulesOf(b.job) && unlike.includes(x.class)) ||
    (isTheRest(a, x) && isTheRest(b, y) && namesOf(a) !== namesOf(b)) ||
    (a.job.version === b.job.version &&
      a.groups.ofClass.length > 0 &&
      !a.groups.ofClass.some(
        (own, i) => own?.code === x.class && b.groups.ofClass[i]?.code === y.class,
      ));
  const shareAName = (x: ClassResult, y: ClassResult) =>
    !!x.name && x.name.toLowerCase() === y.name?.toLowerCase() && !differ(x, y);
  return [
    (x, y) => {
      const members = membersOf(a.groups, x.class);
      return (
        a.job.version === b.job.version && !!members && members === membersOf(b.groups, y.class)
      );
    },
    (x, y) => shareAName(x, y) && x.class === y.class,
    shareAName,
    (x, y) =>
      x.class === y.class && !(x.name && y.name) && !unlike.includes(x.class) && isComparable,
  ];
}

/** `isComparable` is as from `shareCodes`. A class that the jobs name differently gets both names. */
export function pairsOf(
  [a, b]: Counted[],
  catalogue: Catalogue,
  unlike: number[],
  isComparable: boolean,
): Pair[] {
  const partners = new Map<ClassResult, ClassResult>();
  const unpaired = new Set(b.census.classes);
  for (const areAlike of likenesses(a, b, unlike, isComparable)) {
    for (const own of a.census.classes.filter((each) => !partners.has(each))) {
      const other = [...unpaired].find((each) => areAlike(own, each));
      if (other && unpaired.delete(other)) partners.set(own, other);
    }
  }
  const rows = [
    ...a.census.classes.map((own) => [own, partners.get(own)]),
    ...[...unpaired].map((other) => [undefined, other]),
  ];
  const orNone = ({ census }: Counted, other: ClassResult) =>
    isComparable &&
    !unlike.includes(other.class) &&
    census.classes.every((each) => each.class !== other.class)
      ? noneIn(census, other, catalogue)
      : undefined;
  return rows.map((subjects) => {
    const groups = [a, b].flatMap((side, i) =>
      subjects[i] ? [side.groups.of(subjects[i].class)] : [],
    );
    const name = [...new Set(groups.map((group) => group.name))].join(" / ");
    const [x, y] = subjects;
    return { subjects: [x ?? orNone(a, y!), y ?? orNone(b, x!)], group: { ...groups[0], name } };
  });
}
