"""A source's features in an order that does not change. Later edits cover earlier ones, and points are numbered."""

from typing import Any

from qgis.core import (
    QgsFeatureRequest,
    QgsProcessingFeatureSource,
    QgsProcessingFeatureSourceDefinition,
)


def features_in_order(algorithm: Any, parameters: Any, name: str, context: Any) -> list[Any]:
    """That of their layer, as it will be once it is saved. QGIS walks a selection in the order of a hash,
    and gives unsaved features first."""

    def source_of(value: Any) -> Any:
        return algorithm.parameterAsSource({name: value}, name, context)

    given, limit = parameters[name], None
    is_definition = isinstance(given, QgsProcessingFeatureSourceDefinition)
    if is_definition and given.selectedFeaturesOnly:
        limit = given.featureLimit if given.featureLimit >= 0 else None
        unlimited = QgsProcessingFeatureSourceDefinition(given)
        unlimited.featureLimit = -1
        selected, whole = source_of(unlimited), source_of(given.source)
        only_ids = QgsFeatureRequest().setFlags(QgsFeatureRequest.NoGeometry).setNoAttributes()
        everything = whole.getFeatures(only_ids, QgsProcessingFeatureSource.FlagSkipGeometryValidityChecks)
        places = {each.id(): place for place, each in enumerate(everything)}
        features = sorted(selected.getFeatures(), key=lambda each: places[each.id()])
    else:
        source = source_of(given)
        features = list(source.getFeatures())
    layer = algorithm.parameterAsVectorLayer({name: given.source if is_definition else given}, name, context)
    if layer is not None and layer.isEditable():  # The ids of unsaved features count down from -2.
        features.sort(key=lambda each: max(0, -each.id()))
    return features[:limit]
