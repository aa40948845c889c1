// The button that starts another analysis than a census, with all that the form says.
import { useState } from "preact/hooks";
import { submit } from "../api/client";
import type { CensusRequest, MapEntry } from "../api/types";
import { href } from "../route";
import { Check } from "../ui/controls";
import { Notice, Refused } from "../ui/notice";
import { useAction } from "../ui/use_action";
import { inTermsOf, isDrawn } from "./drawn_place";
import type { OptionName } from "./link";
import { requestFor, type Use } from "./request";

function inWords(option: OptionName, form: CensusRequest): string {
  if (/^(region|radii|invalid)/.test(option))
    return !isDrawn(form) ? "the regions" : form.radii ? "the circle" : "the outline";
  if (option.startsWith("barrier")) return "the roads and other barriers";
  return option.startsWith("grid") ? "the grid" : `the ${option.replaceAll("_", " ")}`;
}

export interface FormProps {
  request: CensusRequest;
  /** What the reader must do before the form can be used. */
  missing?: string;
}

interface JobStarterProps extends FormProps {
  maps: MapEntry[];
  /** The analysis's own options. */
  asked: { kind: Use };
  children: string;
}

export function JobStarter({ maps, asked, request: form, missing, children }: JobStarterProps) {
  const { request, untaken } = requestFor(asked.kind, form);
  const leftOut = [...new Set(untaken.map((each) => inWords(each, form)))].join(", or ");
  const [accepted, setAccepted] = useState("");
  const action = useAction();
  const start = async () => {
    const job = await submit(maps, { ...request, ...asked }).catch((error) => {
      throw new Error(inTermsOf(form, error.message));
    });
    location.hash = href("jobs", job.id);
  };
  return (
    <>
      {leftOut && (
        <Notice kind="warning">
          <p>This analysis cannot take {leftOut}.</p>
          <Check checked={accepted === leftOut} onChange={(yes) => setAccepted(yes ? leftOut : "")}>
            Leave that out here
          </Check>
        </Notice>
      )}
      <button
        class="primary"
        disabled={action.busy || !!missing || (!!leftOut && accepted !== leftOut)}
        onClick={() => action.run(start)}
      >
        {children}
      </button>
      {missing && <p class="muted">{missing}.</p>}
      <Refused error={action.error} />
    </>
  );
}
