import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";

/** Files may be dropped anywhere on the page. */
export function useDrop(take: (files: File[]) => void) {
  useEffect(() => {
    const listening = new AbortController();
    const drop = (event: DragEvent) => {
      event.preventDefault();
      if (event.dataTransfer?.files.length) take([...event.dataTransfer.files]);
    };
    addEventListener("dragover", (event) => event.preventDefault(), listening);
    addEventListener("drop", drop, listening);
    return () => listening.abort();
  }, [take]);
}

interface FileChooserProps {
  accept: string;
  multiple?: boolean;
  onChosen: (files: File[]) => void;
  children: ComponentChildren;
}

export function FileChooser({ accept, multiple, onChosen, children }: FileChooserProps) {
  const choose = ({ currentTarget: input }: { currentTarget: HTMLInputElement }) => {
    if (input.files?.length) onChosen([...input.files]);
    input.value = ""; // So that the same file can be chosen again, once it is mended.
  };
  return (
    <label class="drop">
      {children}, or <span class="link">choose one</span>
      <input type="file" accept={accept} multiple={multiple} onChange={choose} />
    </label>
  );
}
