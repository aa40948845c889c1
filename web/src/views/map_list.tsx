// The list of maps. A store that is full cannot confirm a new name, so such maps come apart.
import { get } from "../api/client";
import type { MapEntry } from "../api/types";
import { Notice } from "../ui/notice";

interface MapList {
  maps: MapEntry[];
  unconfirmed?: { name: string }[];
}

export const listMaps = () => get<MapList>("/v1/maps?partial=true");

export function LeftOut({ list }: { list: MapList }) {
  return (
    <>
      {list.unconfirmed?.map(({ name }) => (
        <Notice key={name} kind="warning">
          {`The map ${name} is left out, as the store is too full to confirm it; delete and purge it or another.`}
        </Notice>
      ))}
    </>
  );
}
