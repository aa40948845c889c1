// The changes that the class editor makes to a request. Each edits the rules themselves, and never
// looks at the map: another year may have classes that the one in sight lacks.
import type { CensusRequest } from "../api/types";
import { ALL_OTHERS, covers, groupsIn, rulesIn, spanOf, targetsOf, type Rule } from "../map/rules";

/** No rule if the span is empty. */
function ruleOver(first: number, last: number, to: Rule[1]): Rule[] {
  if (first > last || first === Infinity || last === -Infinity) return [];
  const [low, high] = [first, last].map((end) => (Number.isFinite(end) ? end : ""));
  return [[first === last ? String(first) : `${low}..${high}`, to]];
}

/** A range that holds `code` is split round it. */
function without(code: number, rules: Rule[]): Rule[] {
  return rules.flatMap(([from, to]): Rule[] => {
    if (!covers(from, code)) return [[from, to]];
    const [first, last] = spanOf(from);
    return [...ruleOver(first, code - 1, to), ...ruleOver(code + 1, last, to)];
  });
}

/** The same rules, with the gaps between them in place of a rule for all others. */
function spelledOut(rules: Rule[]): Rule[] {
  const named = rules.filter(([from]) => from !== ALL_OTHERS);
  const others = rules.find(([from]) => from === ALL_OTHERS);
  if (!others) return rules;
  const spans = named.map(([from]) => spanOf(from)).sort((a, b) => a[0] - b[0] || a[1] - b[1]);
  const starts = [-Infinity, ...spans.map(([, last]) => last + 1)];
  const ends = [...spans.map(([first]) => first - 1), Infinity];
  return [...named, ...starts.flatMap((first, i) => ruleOver(first, ends[i], others[1]))];
}

/** With a rule of its own for `code`. */
function withRule(request: CensusRequest, code: number, to: number | null): Rule[] {
  return [...without(code, rulesIn(request)), [String(code), to]];
}

const leadingTo = (target: number, rules: Rule[]) =>
  rules.filter(([, to]) => to === target).map(([from]) => (isNaN(+from) ? from : +from));

/** The classes that were joined to it come along. Those that are in no class stay out of the rest. */
export function againstTheRest(request: CensusRequest, code: number, name: string): CensusRequest {
  const [OWN, REST] = [1, 2];
  const target = targetsOf(request);
  const joined = request.group ? null : target(code);
  const before = joined === null ? rulesIn(request) : withRule(request, joined, target(joined));
  const sorted = before.map(([from, to]): Rule => {
    if (typeof to !== "number") return [from, null];
    return [from, to === joined ? OWN : REST];
  });
  if (sorted.every(([from]) => from !== ALL_OTHERS))
    sorted.push([ALL_OTHERS, request.group ? null : REST]);
  const rules = spelledOut(
    joined === null ? [...without(code, sorted), [String(code), OWN]] : sorted,
  );
  const leavesOut = rules.some(([, to]) => to === null);
  const rest = leavesOut ? leadingTo(REST, rules) : [ALL_OTHERS];
  const group = [
    { name, classes: leadingTo(OWN, rules) },
    { name: name === "Other" ? "The rest" : "Other", classes: rest },
  ];
  return { reclass: undefined, group: group.filter(({ classes }) => classes.length > 0) };
}

/** A reclass is applied once, so the classes that had joined `code` must follow it, or be on their own again. */
export function movedToClass(
  request: CensusRequest,
  code: number,
  to: number | null,
): CensusRequest {
  const isHost = targetsOf(request)(code) === code;
  const moved = withRule(request, code, to).map(([from, old]): Rule => {
    const alone = isNaN(+from) ? old : +from;
    return [from, isHost && old === code ? (to ?? alone) : old];
  });
  const keepsOthers = moved.every(([from]) => from !== ALL_OTHERS);
  const rules = moved.filter(([from, target]) => !(keepsOthers && +from === target));
  return { reclass: rules.length > 0 ? Object.fromEntries(rules) : undefined };
}

/** The number after the last group's makes a new one. A group that no rule leads to is dropped. */
export function movedToGroup(
  request: CensusRequest,
  code: number,
  to: number | null,
  nameIfNew: string,
): CensusRequest {
  const names = groupsIn(request).map(({ name }) => name);
  names.push(names.includes(nameIfNew) ? `${nameIfNew} ${to}` : nameIfNew);
  const moved = withRule(request, code, to);
  // A class is left out by being in no group, so no group may take all others.
  const rules = to === null ? spelledOut(moved) : moved;
  const group = names.flatMap((name, i) => {
    const classes = leadingTo(i + 1, rules);
    if (classes.length === 0) return [];
    return { name, classes: classes.includes(ALL_OTHERS) ? [ALL_OTHERS] : classes };
  });
  return { group: group.length > 0 ? group : undefined };
}

export function renamed(request: CensusRequest, code: number, name: string): CensusRequest {
  return { group: groupsIn(request).map((each, i) => (i + 1 === code ? { ...each, name } : each)) };
}
