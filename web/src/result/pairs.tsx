// The numbers of two jobs, next to each other.
import * as Plot from "@observablehq/plot";
import type { ComponentChildren } from "preact";
import type { Metric } from "../api/types";
import { Chart } from "../ui/chart";
import { capital, number } from "../ui/format";
import { classAxis, metricAxis } from "./charts";
import type { Pair } from "./class_pairs";

export const LETTERS = ["A", "B"];

function change(a?: number | null, b?: number | null): string {
  if (typeof a !== "number" || typeof b !== "number") return "";
  if (a === b) return "same";
  if (a === 0) return "";
  const percent = (100 * (b - a)) / Math.abs(a);
  return `${percent > 0 ? "+" : "−"}${Math.abs(percent).toLocaleString("en", { maximumSignificantDigits: 3 })}%`;
}

export function PairTable({
  title,
  rows,
  heads = [...LETTERS, "From A to B"],
}: {
  title: string;
  heads?: string[];
  rows: { label: ComponentChildren; values: (number | null | undefined)[] }[];
}) {
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            <th>{title}</th>
            {heads.map((text) => (
              <th class="number">{text}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map(({ label, values }) => (
            <tr>
              <th scope="row">{label}</th>
              {[...values.map(number), change(...(values as [number, number]))].map((text) => (
                <td class="number">{text}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function PairBars({ pairs, metric }: { pairs: Pair[]; metric: Metric }) {
  const bars = pairs.flatMap(({ subjects }, row) =>
    subjects.map((subject, i) => ({
      row,
      letter: LETTERS[i],
      value: subject?.metrics[metric.name],
    })),
  );
  const { marginLeft, scale } = classAxis(
    pairs.map((_, row) => row),
    (row) => pairs[row].group.name,
  );
  const options: Plot.PlotOptions = {
    height: 44 + 26 * pairs.length,
    marginLeft,
    marginTop: 4,
    marginBottom: 38,
    x: metricAxis(metric),
    y: { axis: null, domain: LETTERS },
    fy: { ...scale, axis: "left", padding: 0.25 },
    marks: [
      Plot.barX(bars, {
        x: "value",
        y: "letter",
        fy: "row",
        fill: (bar) => `var(--side-${bar.letter})`,
      }),
    ],
  };
  return <Chart label={`${capital(metric.title)} in both jobs`} options={options} />;
}
