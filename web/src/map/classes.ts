// The classes as a job sees them: the map's own, after regrouping.
import type { CensusRequest, MapClass } from "../api/types";
import type { Plane } from "./plane";
import { ALL_OTHERS, groupsIn, targetsOf } from "./rules";

export interface Group {
  code: number;
  name: string;
  colour: string;
}

const COLOUR_OF_THE_REST = "#d9d9d9";

/** The request's legend, or else the one saved with the map. */
export function legendOf({ map, layout }: Plane, request: CensusRequest) {
  const legend = request.legend ?? map.legend ?? {};
  return typeof legend === "string"
    ? layout.legends.find(({ name }) => name === legend)?.classes
    : legend;
}

/** The map's own classes. */
export function stylesOf(plane: Plane, request: CensusRequest): MapClass[] {
  const styles = legendOf(plane, request);
  return plane.layout.classes.map((own) => {
    const style = styles?.[own.class];
    const { name, colour } =
      typeof style === "string" ? { name: style, colour: "" } : (style ?? {});
    return { ...own, name: name || own.name, colour: colour || own.colour };
  });
}

export class Groups {
  /** For each of the map's classes, its group, or nothing if it is left out. */
  readonly ofClass: (Group | undefined)[];
  private readonly byCode = new Map<number, Group>();
  private readonly names: string[];

  constructor(plane: Plane | undefined, request: CensusRequest = {}) {
    const classes = plane ? stylesOf(plane, request) : [];
    // A product that fits lends its colours unasked, so that a sea is not green. Its names could mislead.
    const guessed = plane?.layout.legends.find(({ fits }) => fits)?.classes;
    const target = targetsOf(request);
    const named = groupsIn(request);
    this.names = named.map(({ name }) => name);
    for (const code of new Set(classes.map((each) => target(each.class)))) {
      if (code === null) continue;
      const members = classes.filter((each) => target(each.class) === code);
      const group = named.at(code - 1);
      if (!group) members.sort((a, b) => Number(b.class === code) - Number(a.class === code));
      const names = members.map((each) => each.name || `Class ${each.class}`);
      const colour =
        members[0].colour ||
        guessed?.[members[0].class]?.colour ||
        spareColour(classes.indexOf(members[0]));
      const isRest = group?.classes.includes(ALL_OTHERS) || group?.name === "Other";
      this.byCode.set(code, {
        code,
        name:
          group?.name ??
          (names.length > 3 ? `${names[0]} + ${names.length - 1} more` : names.join(" + ")),
        colour: isRest ? COLOUR_OF_THE_REST : colour,
      });
    }
    this.ofClass = classes.map((each) => this.byCode.get(target(each.class) ?? NaN));
  }

  get all(): Group[] {
    return [...this.byCode.values()].sort((a, b) => a.code - b.code);
  }

  /** A result outlives its map, so this knows every code. */
  of(code: number): Group {
    return (
      this.byCode.get(code) ?? {
        code,
        name: this.names[code - 1] ?? `Class ${code}`,
        colour: spareColour(code),
      }
    );
  }
}

// For maps that bring no colours of their own.
const SPARE_COLOURS =
  "3f7f52 e2c269 7aa6cf a9c97e c8553d d9b3a0 6b5b95 2f5f8f 58b0a5 e08f3c 9c755f c9cdc4 b96f9d 7d8c3a 394a45".split(
    " ",
  );

/** Past the list, each round is darker than the one before. */
function spareColour(index: number): string {
  const rgb = parseInt(SPARE_COLOURS[Math.abs(index) % SPARE_COLOURS.length], 16);
  const shade = 1 - ((0.23 * Math.floor(Math.abs(index) / SPARE_COLOURS.length)) % 0.6);
  const channel = (shift: number) =>
    Math.round(((rgb >> shift) & 0xff) * shade)
      .toString(16)
      .padStart(2, "0");
  return `#${channel(16)}${channel(8)}${channel(0)}`;
}
