from typing import Any

from .algorithm import OF_PATCH_TABLE, SET_APART
from .metrics_by_polygon import MetricsByPolygon
from .options import DECLARED, parameter_for


class Rank(MetricsByPolygon):
    """Gives each polygon in turn a class, and adds to its attributes the metrics that the whole map
    would then have. Name a class to get that class's metrics instead of the landscape's."""

    NAME, TITLE = "rank", "Rank candidate polygons"

    def add_options(self, but: Any = frozenset()) -> None:
        self.options = [option for option in DECLARED[self.NAME] if option["name"] not in SET_APART | OF_PATCH_TABLE | but]
        for option in self.options:
            self.addParameter(parameter_for(option, is_common=option.get("required", False)))

    def add_patches_by_region(self) -> None:
        """A ranking has none."""

    def take_census(self, more_flags: Any, parameters: Any, context: Any, feedback: Any, publication: Any = None) -> Any:
        result = super().take_census([*more_flags, "--kind=rank"], parameters, context, feedback, publication)
        return result | {"regions": result["candidates"]}
