"""So many uploads that some piece is under way whenever a node is shown a copy of the bucket."""

from typing import Any

from checker.load import Load
from checker.owners import MapOwner


class Uploader(MapOwner):
    ways = ("packs", "geotiff")

    def put(self) -> None:
        self._import()


class UploadingLoad(Load):
    def _more_habits(self) -> list[Any]:
        return [(Uploader(self).step, 0.05) for _ in range(6)]
