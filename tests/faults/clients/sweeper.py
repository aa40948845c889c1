"""Load for whole packs: jobs with no tile size, which read folds and cells from workers' caches."""

from faults.clients.questions import Map, regions_question

# Several packs, but few enough cells to import again and again, and to keep every patch.
STRIP_SIZE = [28_700, 130]
VOLLEY_JOBS = 5


class Sweeper:
    def __init__(self, large, strip_name, random):
        self._strip_name = strip_name
        self._on_large = _whole_map_requests(large, random)
        self._on_strip = [{**request, "patches": True} if random.random() < 0.3 else request
                          for request in _whole_map_requests(
                              Map(strip_name, STRIP_SIZE).stock(random, 8), random)]

    def sweep(self, analyst):
        """Several at once, as a driver then cuts them in another way."""
        _volley(analyst, self._on_large)

    def renew(self, analyst):
        """Asks about a new map while the workers are still fetching their shares of it."""
        if analyst.import_map(self._strip_name, _strip_source(analyst)):
            _volley(analyst, self._on_strip)


class AimedStrip:
    """A map whose imports are the targets of faults."""

    def __init__(self, name, random):
        self._name = name
        self._requests = _whole_map_requests(Map(name, STRIP_SIZE).stock(random, 8), random)

    def begin_import(self, analyst):
        return analyst.submit({"name": self._name, "overwrite": True, **_strip_source(analyst)},
                              "/v1/maps")

    def ask(self, analyst):
        """From its folds and its cells, so that all that was written is read."""
        plain, with_regions = self._requests[0], self._requests[-1]
        for request in (plain, with_regions, {**plain, "tile": 500, "patches": True}):
            job = analyst.submit(request)
            ended = job and analyst.wait(job)
            if ended:
                analyst.download(ended)


def _strip_source(analyst):
    return {"synth": {"preset": "continent", "size": STRIP_SIZE,
                      "seed": analyst.random.randrange(2)}}


def _whole_map_requests(known, random):
    plain = [{name: value for name, value in question.items() if name in ("connectivity", "reclass")}
             for question in known.questions[:8:2]]
    with_regions = [{**question, **regions_question(random, *known.size)} for question in plain]
    return [{"raster": known.name, **question} for question in plain + with_regions]


def _volley(analyst, requests):
    jobs = [analyst.submit(request) for request in analyst.random.sample(requests, VOLLEY_JOBS)]
    for job in filter(None, jobs):
        analyst.follow(job)
