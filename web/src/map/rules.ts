// Which code each class gets from a job's reclass or named groups, as src/grid/reclass.h defines it.
import type { CensusRequest, Reclass } from "../api/types";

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

export type Rule = [from: string, to: Reclass[string]];

export function rulesIn(request: CensusRequest): Rule[] {
  const { group, reclass = {} } = request;
  if (group) {
    return groupsIn(request).flatMap(({ classes }, i) =>
      classes.map((from): Rule => [String(from), i + 1]),
    );
  }
  const written =
    typeof reclass === "string"
      ? String(reclass)
          .split(",")
          .map((rule) => rule.split("=").map((side) => side.trim()))
      : Object.entries(reclass);
  return written.map(([from, to]) => [
    from,
    to === "background" ? to : to === null || isNaN(Number(to)) ? null : Number(to),
  ]);
}

/** The first and the last whole number that the left side of a rule covers. */
export function spanOf(from: string): [first: number, last: number] {
  const [, low, below, high] = /^(.*?)\.\.(<?)(.*)$/.exec(from) ?? [];
  if (low === undefined) return [Number(from), Number(from)];
  const end = high ? Number(high) : Infinity;
  return [low ? Math.ceil(Number(low)) : -Infinity, below ? Math.ceil(end) - 1 : Math.floor(end)];
}

export function covers(from: string, code: number): boolean {
  const [first, last] = spanOf(from);
  return first <= code && code <= last;
}

/** Null if the class is left out, or is background, which is in no class either. */
export function targetsOf(request: CensusRequest): (code: number) => number | null {
  const rules = rulesIn(request);
  const others = rules.find(([from]) => from === ALL_OTHERS);
  return (code) => {
    const rule = rules.find(([from]) => covers(from, code)) ?? others;
    if (rule) return rule[1] === "background" ? null : rule[1];
    return request.group ? null : code;
  };
}
