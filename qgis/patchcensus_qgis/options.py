"""The declared options of a job, as Processing parameters and then as the program's flags."""

import contextlib
import json
import re
from pathlib import Path

from qgis.core import (
    NULL,
    QgsProcessingException,
    QgsProcessingParameterBoolean,
    QgsProcessingParameterDefinition,
    QgsProcessingParameterEnum,
    QgsProcessingParameterFeatureSource,
    QgsProcessingParameterNumber,
    QgsProcessingParameterString,
    QgsProperty,
    QgsRectangle,
)

from .features import features_in_order
from .shapes import file_of_shapes

DECLARED = json.loads(Path(__file__).with_name("declared.json").read_text())  # By kind of job.
OPTIONS = {option["name"]: option for option in DECLARED["census"]}
COMMON = {"connectivity", "reclass", "group", "legend", "metrics", "labels"}  # The rest are "advanced".


def parameter_for(option, title=None, default=None, is_common=False):
    name, kind = option["name"].upper(), option["type"]
    title = title or option["name"].replace("_", " ").capitalize()
    title += " (separate several with ;)" if option.get("repeats") else ""
    default = default or option.get("default")
    if kind == "flag":
        parameter = QgsProcessingParameterBoolean(name, title, bool(default))
    elif kind == "choice":
        choices = [str(each) for each in option["schema"]["enum"] if not isinstance(each, bool)]
        parameter = QgsProcessingParameterEnum(
            name, title, choices, False, default and str(default), default is None, True
        )
    elif kind == "shapes":
        parameter = QgsProcessingParameterFeatureSource(name, title, optional=True)
    elif kind in ("integer", "number"):
        number = QgsProcessingParameterNumber
        parameter = number(name, title, number.Integer if kind == "integer" else number.Double, default, True)
        parameter.setMinimum(option["schema"].get("minimum", parameter.minimum()))
    else:  # The user writes it as on the command line.
        parameter = QgsProcessingParameterString(name, title, default, optional=True)
    parameter.setHelp(option["help"])
    if option["name"] not in COMMON and not is_common:
        parameter.setFlags(parameter.flags() | QgsProcessingParameterDefinition.FlagAdvanced)
    return parameter


def flags_for(option, algorithm, parameters, context):
    name = option["name"].upper()
    if option["type"] == "flag":
        value = _evaluated(name, parameters.get(name), context)
        if isinstance(value, (list, tuple)):
            raise QgsProcessingException(f"{name} cannot be a list; give true or false.")
        if hasattr(value, "item"):  # QGIS takes NumPy's True for false.
            parameters = {name: value.item()}
        return [option["flag"]] if algorithm.parameterAsBool(parameters, name, context) else []
    if parameters.get(name) in (None, NULL) and algorithm.parameterDefinition(name).defaultValue() is None:
        return []
    if option["type"] == "shapes":
        source = algorithm.parameterAsSource(parameters, name, context)
        if source is None and parameters[name] != "":
            raise QgsProcessingException(algorithm.invalidSourceError(parameters, name))
        if source is None:
            return []
        return [f"{option['flag']}={file_of_shapes(source, features_in_order(algorithm, parameters, name, context))}"]
    text = _text_of(option, algorithm, parameters, context)
    texts = text.split(";") if option.get("repeats") else [text]
    return [f"{option['flag']}={each.strip()}" for each in texts if each.strip()]


def check_all_are_offered(algorithm, parameters):
    """A script may give an option that this algorithm lacks, and QGIS would pass over it."""
    declared = [each["name"].upper() for options in DECLARED.values() if isinstance(options, list) for each in options]
    for name in [*declared, "NODATA", "BAND", "CLASS"]:
        is_given = str(parameters.get(name)) not in ("None", "NULL", "", "False")
        if is_given and algorithm.parameterDefinition(name) is None:
            raise QgsProcessingException(f"{algorithm.displayName()} has no option {name}; leave it out.")


def check_order_of_bbox(flags, extent):
    """QGIS writes an extent as xmin, xmax, ymin, ymax. In our order that is often a rectangle round the whole map."""

    def share_on_map(west, south, east, north):
        common = QgsRectangle(west, south, east, north).intersect(extent)
        return common.area() / ((east - west) * (north - south)) if west < east and south < north else 0

    for text in (each.removeprefix("--bbox=") for each in flags if each.startswith("--bbox=")):
        with contextlib.suppress(ValueError):  # The program says what is wrong with that.
            a, b, c, d = map(float, text.split(","))
            if share_on_map(a, c, b, d) > max(100 * share_on_map(a, b, c, d), 0.01):
                raise QgsProcessingException(
                    f"BBOX seems to be in QGIS's order; give it as xmin,ymin,xmax,ymax: {a:.15g},{c:.15g},{b:.15g},{d:.15g}."
                )


def whole_number(name, parameters, context):
    """None if it was left out. QGIS would round a fraction, and take what it cannot read for 0."""
    value = _evaluated(name, parameters.get(name), context)
    if isinstance(value, QgsProperty) or value is None or isinstance(value, type(NULL)) or str(value) == "":
        return None
    if not re.fullmatch(r"-?\d+(\.0*)?", text := str(value).strip()):
        raise QgsProcessingException(f"{name} must be a whole number, not {text}.")
    return int(float(text))


def _evaluated(name, value, context):
    if not isinstance(value, QgsProperty) or not value.isActive():
        return value
    found, has_worked = value.value(context.expressionContext())
    if not has_worked:
        raise QgsProcessingException(f"The expression for {name} gives no value; correct it, or leave it out.")
    return found


def _text_of(option, algorithm, parameters, context):
    """As text, so that the program judges it. QGIS would turn a wrong choice into the default."""
    name = option["name"].upper()
    value = _evaluated(name, parameters.get(name), context)
    # QGIS makes an empty text of these and of any other object, as if nothing had been given.
    if isinstance(value, (list, tuple)) and all(isinstance(each, (str, int, float)) for each in value):
        return (";" if option.get("repeats") else ",").join(map(str, value))
    text = algorithm.parameterAsString(parameters, name, context).strip()
    if not text and not isinstance(value, str) and value is not None and not isinstance(value, type(NULL)):
        raise QgsProcessingException(
            f"{name} cannot be a {type(value).__name__}; give it as text, as for {option['flag']} on the command line."
        )
    return text
