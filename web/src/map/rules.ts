// Which code each class gets from a job's reclass or named groups, as src/grid/reclass.h defines it.
import type { CensusRequest } from "../api/types";

export type NamedGroup = NonNullable<CensusRequest["group"]>[number];

export const ALL_OTHERS = "*";

/** The API gives groups as a list, whatever it was sent. This has one class or range in each place. */
export function groupsIn({ group = [] }: CensusRequest): NamedGroup[] {
  // In a link that was written by hand.
  const listed = Array.isArray(group)
    ? group
    : Object.entries(group).map(([name, classes]) => ({ name, classes }));
  return listed.map(({ name, classes }) => ({
    name,
    classes: String(classes)
      .split(",")
      .map((text) => text.trim()),
  }));
}

export function rulesIn(request: CensusRequest): [from: string, to: number | null][] {
  const { group, reclass = {} } = request;
  if (group) {
    return groupsIn(request).flatMap(({ classes }, i) =>
      classes.map((from): [string, number] => [String(from), i + 1]),
    );
  }
  if (typeof reclass !== "string") {
    // Background is in no class, as no-data is.
    return Object.entries(reclass).map(([from, to]) => [from, typeof to === "number" ? to : null]);
  }
  return String(reclass)
    .split(",")
    .map((rule) => rule.split("="))
    .map(([from, to]) => [from.trim(), isNaN(Number(to)) ? null : Number(to)]);
}

function covers(from: string, code: number): boolean {
  const [, low, below, high] = /^(.*?)\.\.(<?)(.*)$/.exec(from) ?? [];
  if (low === undefined) return Number(from) === code;
  const end = high ? Number(high) : Infinity;
  return (!low || code >= Number(low)) && (below ? code < end : code <= end);
}

/** Null if the class is left out. */
export function targetsOf(request: CensusRequest): (code: number) => number | null {
  const rules = rulesIn(request);
  const others = rules.find(([from]) => from === ALL_OTHERS);
  return (code) => {
    const rule = rules.find(([from]) => covers(from, code)) ?? others;
    return rule ? rule[1] : request.group ? null : code;
  };
}
