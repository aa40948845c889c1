// The classes as a job sees them: the map's own, after regrouping.
import type { CensusRequest, Layout } from "../api/types";

export interface Group {
  code: number;
  name: string;
  colour: string;
}

export class Groups {
  /** For each of the map's classes, its group, or nothing if it is left out. */
  readonly ofClass: (Group | undefined)[];
  private readonly byCode = new Map<number, Group>();

  constructor(layout: Layout | undefined, { reclass = {} }: CensusRequest = {}) {
    const classes = layout?.classes ?? [];
    const target = (code: number) => (code in reclass ? reclass[code] : code);
    for (const code of new Set(classes.map((each) => target(each.class)))) {
      if (code === null) continue;
      const members = classes
        .filter((each) => target(each.class) === code)
        .sort((a, b) => Number(b.class === code) - Number(a.class === code));
      const name = members.map((each) => each.name || `Class ${each.class}`).join(" + ");
      this.byCode.set(code, {
        code,
        name,
        colour: members[0].colour || spareColour(classes.indexOf(members[0])),
      });
    }
    this.ofClass = classes.map((each) => this.byCode.get(target(each.class) ?? NaN));
  }

  get all(): Group[] {
    return [...this.byCode.values()].sort((a, b) => a.code - b.code);
  }

  /** A result outlives its map, so this knows every code. */
  of(code: number): Group {
    return this.byCode.get(code) ?? { code, name: `Class ${code}`, colour: spareColour(code) };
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
