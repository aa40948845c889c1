// Which class of one job stands for the same land as which class of another.
//
// A number alone does not say: the first group of one job may be forest, and of the other towns.
import type { Census, ClassResult, Job, Subject } from "../api/types";
import type { Group, Groups } from "../map/classes";
import { ALL_OTHERS, groupsIn } from "../map/rules";

export interface Pair {
  group: Group;
  /** One of the two is missing if the other job has no such class. */
  subjects: (Subject | undefined)[];
}

export interface Counted {
  job: Job;
  groups: Groups;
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

/** Each test that two classes are the same, the surest first. */
function likenesses(a: Counted, b: Counted): ((x: ClassResult, y: ClassResult) => boolean)[] {
  // A name proves nothing if one map's classes say otherwise, or if it stands for a different rest.
  const differ = (x: ClassResult, y: ClassResult) =>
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
    (x, y) => x.class === y.class && !(x.name && y.name) && rulesOf(a.job) === rulesOf(b.job),
  ];
}

/** A class that the jobs name differently gets both its names. */
export function pairsOf([a, b]: Counted[]): Pair[] {
  const partners = new Map<ClassResult, ClassResult>();
  const unpaired = new Set(b.census.classes);
  for (const areAlike of likenesses(a, b)) {
    for (const own of a.census.classes.filter((each) => !partners.has(each))) {
      const other = [...unpaired].find((each) => areAlike(own, each));
      if (other && unpaired.delete(other)) partners.set(own, other);
    }
  }
  const rows = [
    ...a.census.classes.map((own) => [own, partners.get(own)]),
    ...[...unpaired].map((other) => [undefined, other]),
  ];
  return rows.map((subjects) => {
    const groups = [a, b].flatMap((side, i) =>
      subjects[i] ? [side.groups.of(subjects[i].class)] : [],
    );
    const name = [...new Set(groups.map((group) => group.name))].join(" / ");
    return { subjects, group: { ...groups[0], name } };
  });
}
