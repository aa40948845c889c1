"""Promises about queries. The checks of refusals, tokens and missing maps judge them like any call."""

import json
from dataclasses import dataclass

from faults.clients.portal import QUERY
from faults.judge.answers import first_difference
from faults.judge.maps import stale_bindings
from faults.judge.record import describe, is_whole, maps_named_in


@dataclass
class Query:
    """An answered one, with what `stale_bindings` needs of a job."""

    call: dict

    def __post_init__(self):
        self.id, self.request, self.first_sent = describe(self.call), self.call["request"], self.call["sent"]
        self.acks, self.maps = [self.call], (self.call.get("run") or {}).get("maps", [])
        self.versions = [each["version"] for each in self.maps]

    @property
    def names_its_maps(self):
        return [each["name"] for each in self.maps] == maps_named_in(self.request)


def answered(record):
    return [Query(call) for call in record.calls if call["path"] == QUERY and call["status"] == 200 and is_whole(call)]


def layers_asked(record):
    return [(record.sources[version], query.request) for query in answered(record) if "kind" not in query.request
            for version in query.versions if version in record.sources]


def _right_answer(request, sources, reference):
    if request.get("kind") == "change":
        return reference.answer(sources, request)[0]
    results = [reference.answer(source, request)[0] for source in sources]
    if isinstance(request["raster"], str):
        return results[0]
    return {"layers": [{"layer": name, **result} for name, result in zip(request["raster"], results, strict=True)]}


def queries_equal_the_reference(record, reference):
    for query in answered(record):
        sources = [record.sources.get(version) for version in query.versions]
        if not query.names_its_maps:
            yield f"{query.id} is about {query.maps}, not {query.request['raster']}"
        elif all(sources):  # Otherwise the next check objects.
            got = json.loads(record.bodies[query.call["body"]])
            if difference := first_difference(got, _right_answer(query.request, sources, reference)):
                yield f"{query.id} {query.request}: {difference}"


def queries_see_every_change(record, _reference):
    return stale_bindings(record, [query for query in answered(record) if query.names_its_maps])
