import type { Asked, Result } from "../api/types";
import { Section } from "../ui/controls";
import { capital, number } from "../ui/format";
import { Notice } from "../ui/notice";

type Row = Record<string, unknown>;

const inWords = (name: string) => name.replaceAll("_", " ");
const textOf = (value: unknown) =>
  typeof value === "string" ? value : number(value as number | null);

/** A row that is a whole census, as a candidate of `rank` is, shows its landscape. */
function flattened({ metrics, landscape, classes: _, ...rest }: Row): Row {
  return { ...rest, ...((metrics ?? (landscape as Row)?.metrics) as Row) };
}

export function Table({ rows }: { rows: Row[] }) {
  const columns = Object.keys(rows[0]);
  return (
    <table>
      <thead>
        <tr>
          {columns.map((name) => (
            <th class="number">{inWords(name)}</th>
          ))}
        </tr>
      </thead>
      <tbody>
        {rows.map((row) => (
          <tr>
            {columns.map((name) => (
              <td class="number">{textOf(row[name])}</td>
            ))}
          </tr>
        ))}
      </tbody>
    </table>
  );
}

/** The result of another analysis than a census, in the tables that the command line shows. */
export function AnalysisResult({ result }: { result: Result }) {
  const { run, warnings, ...parts } = result;
  return (
    <>
      {warnings.map((warning) => (
        <Notice kind="warning">{warning}</Notice>
      ))}
      {Object.entries(parts).map(([name, rows]) => (
        <Section title={capital(inWords(name))}>
          <Table rows={([rows].flat() as Row[]).map(flattened)} />
        </Section>
      ))}
    </>
  );
}

/** Such an analysis names its map after itself. */
export function hasOwnMap({ kind, request }: Asked): boolean {
  return Boolean((request as Row)[kind]);
}
