import * as Plot from "@observablehq/plot";
import { useLayoutEffect, useRef, useState } from "preact/hooks";

/** An Observable Plot as wide as its place. */
export function Chart({ label, options }: { label: string; options: Plot.PlotOptions }) {
  const place = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => setWidth(Math.floor(entry.contentRect.width)));
    observer.observe(place.current!);
    return () => observer.disconnect();
  }, []);
  useLayoutEffect(() => {
    if (width === 0) return;
    const plot = Plot.plot({ ...options, width, ariaLabel: label });
    // The content security policy forbids Plot's inline stylesheet, so ours has its rules.
    plot.querySelector("style")?.remove();
    place.current!.replaceChildren(plot);
  });
  return <div class="chart" ref={place} />;
}
