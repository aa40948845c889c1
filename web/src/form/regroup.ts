// The changes that the class editor makes to a request. `codes` are the map's own classes.
import type { CensusRequest } from "../api/types";
import { ALL_OTHERS, groupsIn, targetsOf } from "../map/rules";

export function againstTheRest(name: string, classes: number[]): CensusRequest {
  const rest = { name: name === "Other" ? "The rest" : "Other", classes: [ALL_OTHERS] };
  return { reclass: undefined, group: [{ name, classes }, rest] };
}

/** A reclass is applied once, so the classes that had joined `code` must follow it. */
export function movedToClass(
  request: CensusRequest,
  codes: number[],
  code: number,
  to: number | null,
): CensusRequest {
  const target = targetsOf(request);
  const next = (each: number) => {
    if (each === code) return to;
    return target(each) === code && target(code) === code ? (to ?? each) : target(each);
  };
  const rules = codes.filter((each) => next(each) !== each).map((each) => [each, next(each)]);
  return { reclass: rules.length > 0 ? Object.fromEntries(rules) : undefined };
}

/** The number after the last group's makes a new one. Groups that become empty are dropped. */
export function movedToGroup(
  request: CensusRequest,
  codes: number[],
  code: number,
  to: number | null,
  nameIfNew: string,
): CensusRequest {
  const target = targetsOf(request);
  const next = (each: number) => (each === code ? to : target(each));
  const old = groupsIn(request);
  const isTaken = old.some(({ name }) => name === nameIfNew);
  const added = { name: isTaken ? `${nameIfNew} ${to}` : nameIfNew, classes: [] as string[] };
  const noneLeftOut = codes.every((each) => next(each) !== null);
  const group = [...old, added].flatMap(({ name, classes }, i) => {
    const members = codes.filter((each) => next(each) === i + 1);
    if (members.length === 0) return [];
    return { name, classes: noneLeftOut && classes.includes(ALL_OTHERS) ? [ALL_OTHERS] : members };
  });
  return { group: group.length > 0 ? group : undefined };
}

export function renamed(request: CensusRequest, code: number, name: string): CensusRequest {
  return { group: groupsIn(request).map((each, i) => (i + 1 === code ? { ...each, name } : each)) };
}
