import { useEffect, useRef, useState } from "preact/hooks";
import { addMap, plainName, type NewMap } from "../api/add_map";
import { href } from "../route";
import { Entry, Section } from "../ui/controls";
import { FileChooser, useDrop } from "../ui/file_drop";
import { Problem } from "../ui/notice";

const GEOTIFF = /\.tiff?$/i;
const SIDE_FILE = /\.(xml|aux|tab|tfw|tiff?w|wld|msk)$/i;

function stemOf(path: string): string {
  return path.split("?")[0].replace(/\/$/, "").split("/").pop()!.replace(GEOTIFF, "");
}

/** The file's own name, with a number if that is taken. */
function nameFor(path: string, taken: string[]): string {
  const stem = plainName(stemOf(path)).slice(0, 90);
  let name = stem;
  for (let n = 2; taken.includes(name); ++n) name = `${stem}-${n}`;
  return name;
}

/** A node cannot read ArcGIS's table, whose names may tell that a class is no-data. */
async function tableOfNames(files: File[]): Promise<File | undefined> {
  const table = files.find(({ name }) => /\.vat\.dbf$/i.test(name));
  if (!table) return undefined;
  const { hasText } = await import("../regions/shapefile");
  const header = await table.slice(0, 1 << 16).arrayBuffer();
  return hasText(new Uint8Array(header)) ? table : undefined;
}

interface Attempt {
  map?: NewMap;
  progress?: { activity: string; share: number };
  error?: Error;
}

/** For an import that has failed, or needs a name. */
function Remedies({
  action,
  map,
  onChange,
  onRetry,
}: {
  action: string;
  map: NewMap;
  onChange: (map: NewMap) => void;
  onRetry: () => void;
}) {
  return (
    <p class="actions">
      <label class="field">
        Name
        <Entry value={map.name} onEnter={(name) => onChange({ ...map, name })} />
      </label>
      <label class="field">
        Band
        <Entry
          type="number"
          min={1}
          value={map.band ?? ""}
          onEnter={(text) => onChange({ ...map, band: Number(text) || undefined })}
        />
      </label>
      <label class="field">
        No-data
        <Entry
          size={12}
          placeholder="as in the file"
          value={map.nodata ?? ""}
          onEnter={(text) => onChange({ ...map, nodata: text || undefined })}
        />
      </label>
      <label class="field">
        Fill
        <Entry
          size={8}
          value={map.fill ?? ""}
          onEnter={(text) => onChange({ ...map, fill: text || undefined })}
        />
      </label>
      <button onClick={onRetry}>{action}</button>
    </p>
  );
}

export function MapAdder({ taken }: { taken: string[] }) {
  const [{ map, progress, error }, setAttempt] = useState<Attempt>({});
  const stop = useRef<AbortController>();
  const inSight = useRef(true);
  useEffect(() => () => (inSight.current = false), []);

  const add = async (next: NewMap) => {
    const { signal } = (stop.current = new AbortController());
    const show = (activity: string, share: number) => {
      if (!signal.aborted) setAttempt({ map: next, progress: { activity, share } });
    };
    show("Starting", 0);
    try {
      await addMap(next, signal, show);
      if (inSight.current) location.hash = href("maps", next.name);
    } catch (failure) {
      setAttempt(signal.aborted ? {} : { map: next, error: failure as Error });
      stop.current?.abort();
    }
  };
  const take = async (files: File[]) => {
    if (progress) return;
    const [tiff, ...more] = files.filter(({ name }) => GEOTIFF.test(name));
    if (!tiff || more.length > 0) {
      const sentence =
        "Drop one GeoTIFF; for other formats and for sets of tiles, use `patchcensus open` or `patchcensus import`.";
      return setAttempt({ error: new Error(sentence) });
    }
    const table = await tableOfNames(files);
    if (table) {
      const sentence = `The page cannot read the classes' names in ${table.name}; use \`patchcensus open\` or \`patchcensus import\`, or drop the map without that file.`;
      return setAttempt({ error: new Error(sentence) });
    }
    const sides = files.filter(({ name }) => SIDE_FILE.test(name));
    const next = { name: nameFor(tiff.name, taken), source: [tiff, ...sides] };
    const losesLetters = /[^ -~]/.test(stemOf(tiff.name));
    losesLetters ? setAttempt({ map: next }) : void add(next);
  };
  const fetchUrl = (event: SubmitEvent) => {
    event.preventDefault();
    const source = String(new FormData(event.currentTarget as HTMLFormElement).get("url")).trim();
    void add({ name: nameFor(source, taken), source });
  };
  useDrop(take);
  return (
    <Section title="Add a map">
      {progress && (
        <>
          <p class="heading">
            {map!.name}: {progress.activity}
            <button onClick={() => stop.current!.abort()}>Cancel</button>
          </p>
          <progress value={progress.share} />
        </>
      )}
      <div class="map-sources" hidden={!!progress}>
        <FileChooser accept="" multiple onChosen={take}>
          Drop a GeoTIFF here, with any side files
        </FileChooser>
        <form class="actions" onSubmit={fetchUrl}>
          <input name="url" aria-label="URL" required placeholder="https://example.org/map.tif" />
          <button>Fetch</button>
        </form>
      </div>
      <Problem error={error} title={map && `${map.name} was not added`} />
      {map && !progress && !error && (
        <p>
          A map's name has only the letters a to z, digits, dots, hyphens and underscores. Choose
          one.
        </p>
      )}
      {map && !progress && (
        <Remedies
          action={error ? "Try again" : "Add it"}
          map={map}
          onChange={(next) => setAttempt({ map: next, error })}
          onRetry={() => add(map)}
        />
      )}
    </Section>
  );
}
