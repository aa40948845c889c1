"""Judges queries, and jobs on several maps. Each layer must be of a version that had its name meanwhile."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase

from checker.truth import POLYGON_CRS, SMALL

# What a name may hold once its owner has lost track of it.
ANY_MAP = [None, {"contents": SMALL, "version": None}]
ANY_SET = [None, *({"drawn": drawn} for drawn in POLYGON_CRS)]


class Breach(Exception):
    """Its arguments are "stale" or "wrong", and a sentence."""


def _is_pattern(maps):
    return isinstance(maps, str) and "*" in maps


def is_refused_for_its_legends(event, options, maps):
    """Whether the request joins or pairs class 10, the one that legends name, and two maps may name it differently."""
    if event["status"] != 400 or "name their classes differently" not in event["detail"] or "legend" in options:
        return False
    rules = options.get("reclass", {})
    names = [{held.get("legend", object()) for held in states if held} - {None} for states in maps.values()]
    differ = any(one != other for pair in itertools.combinations(names, 2) for one, other in itertools.product(*pair))
    return differ and bool({"kind", "group", "edits", "contrast"} & options.keys() or 10 in rules.values())


class Asked:
    """An ask, and all that its names may have held between its sending and its answer."""

    def __init__(self, era, event):
        def held(kind, name, unknown):
            return [state["now"] for state in states] if (states := era.possible(kind, name, event)) else unknown

        self.ask, self.job = event["ask"], era.sightings[event["job"]][0][1] if era.sightings.get(event.get("job")) else None
        names = self.ask["maps"]
        if _is_pattern(names):
            names = sorted(name for kind, name in era.record.changes if kind == "map" and fnmatchcase(name, names))
        self.maps = {name: held("map", name, ANY_MAP) for name in ([names] if isinstance(names, str) else names)}
        self.sets = held("regions", self.ask["set"], ANY_SET) if "set" in self.ask else [{"drawn": self.ask.get("drawn")}]

    def may_lack_a_name(self):
        absent = [None in states for states in self.maps.values()]
        return None in self.sets or (all(absent) if _is_pattern(self.ask["maps"]) else any(absent))

    def _versions(self, named):
        names = [each["name"] for each in named]
        due = [name for name, states in self.maps.items()
               if not _is_pattern(self.ask["maps"]) or name in names or None not in states]
        if names != due:
            raise Breach("wrong", f"it has the maps {names}, not {due}")
        found = [[held for held in self.maps[each["name"]] if held and held["version"] in (None, each["version"])]
                 for each in named]
        if not all(found) or not any(self.sets):
            raise Breach("stale", f"it read {named}, but the names held {self.maps} and {self.sets}")
        return found

    def check(self, result, answers):
        """Returns each layer by what it is of. One version of the set must fit them all."""
        is_change = "kind" in self.ask.get("more", {})
        if is_change and self.job:  # Its result has no layers, so only the job names its versions.
            versions = (each["version"] for each in (self.job, *self.job["further_rasters"]))
            named = [{"name": name, "version": version} for name, version in zip(self.ask["maps"], versions, strict=True)]
        else:
            named = [{name: each[name] for name in ("name", "version")} for each in result["run"]["maps"]]
        found = self._versions(named)
        if is_change:
            contents = [{content for held in each for content in held["contents"]} for each in found]
            parts = [(None, result, [(pair, None) for pair in itertools.product(*contents)])]
        else:
            is_single = isinstance(self.ask["maps"], str) and not _is_pattern(self.ask["maps"])
            layers = [{"layer": self.ask["maps"], **result}] if is_single else result["layers"]
            if [layer["layer"] for layer in layers] != [each["name"] for each in named]:
                raise Breach("wrong", f"its layers are not those of {named}")
            parts = [(version["version"], layer, [((content,), held.get("legend", ...))
                                                  for held in each for content in held["contents"]])
                     for version, layer, each in zip(named, layers, found, strict=True)]
        ask = json.dumps({name: value for name, value in self.ask.items() if name not in ("maps", "set", "drawn", "tile", "no_reuse")})
        for drawn in {held["drawn"] for held in self.sets if held}:
            fitting, complaints = {}, []
            for version, layer, candidates in parts:
                text = json.dumps({name: value for name, value in layer.items() if name not in ("layer", "run")})
                said = {each: answers.complaint_of_layer(text, ask, drawn, *each) for each in candidates}
                complaints += [said] if all(said.values()) else []
                if version and len(said) == 1 and candidates[0][1] is not ...:
                    fitting[version, ask, drawn, candidates[0][1]] = text
            if not complaints:
                return fitting
        raise Breach("wrong", f"with the polygons {drawn} of {self.sets}: {complaints}")


def layers_are_right(era, answers):
    found, first_seen = [], {}
    acks = era.record.acks
    of_jobs = {(got["job"], got["blob"]): {**acks[got["job"]], "blob": got["blob"], "status": 200}
               for got in era.own("got") if "maps" in acks.get(got["job"], {}).get("ask", {})}
    refusals = [refusal for refusal in era.own("refusal") if "maps" in refusal["ask"]]

    def judge(event):
        asked, is_query = Asked(era, event), event["event"] == "query"
        promises = {"wrong": "30", "stale": "31"} if is_query else {"wrong": "3", "stale": era.lost("12")}
        try:
            if event["status"] == 200:
                for key, text in asked.check(json.loads(answers.read(event["blob"])), answers).items():
                    if first_seen.setdefault(key, text) != text:
                        raise Breach("wrong", f"another query or job had other names, warnings or order for {key}")
            elif event["status"] == 404 and not asked.may_lack_a_name():
                raise Breach("stale", f"its names were there, but it got 404 {event['detail']}")
            elif is_refused_for_its_legends(event, asked.ask.get("more", {}), asked.maps):
                pass
            elif event["status"] not in (401, 404):  # Tokens have their own check.
                raise Breach("wrong", f"it got {event['status']} {event['detail']}")
        except (Breach, ValueError, KeyError) as error:
            how, what = error.args if isinstance(error, Breach) else ("wrong", f"it is not whole: {error!r}")
            found.append((promises[how], event["sent"],
                          f"{event.get('job', event['event'])} {event['ask']} on node {event.get('node')}: {what}"))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(judge, [*era.own("query"), *of_jobs.values(), *refusals]))
    return found
