"""Who asks what, and when. docs/explanation/observatory.md gives these shares as a table."""

import itertools
import json
import random
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from harness import CLASSES, fresh_job
from observatory_places import Country, Place, Town, ring_around

FIRST_YEAR = 1985
LAND_CLASSES = CLASSES[:-1]
OFFICIAL_RECLASS = {"20": 30, "90": 30, "100": 30, "70": 60}

KINDS = {"farm": 0.49, "circle": 0.125, "sketch": 0.125, "town": 0.2, "plots": 0.01, "state": 0.04, "country": 0.01}
UP_TO_A_TOWN = ("farm", "circle", "sketch", "town")
REPEATS = 1 / 7
VISITORS, LENDERS, PLANNERS, USERS = 50_000, 30, 40, 200


@dataclass
class Question:
    kind: str
    account: str
    years: Sequence[int]
    options: dict[str, Any] = field(default_factory=dict)  # Of a job.
    places: Sequence[Place] = ()
    visitor: str = ""
    due: float = 0  # In seconds. The warm-up is before 0.
    is_repeat: bool = False
    is_in_peak: bool = False

    def identity(self) -> str:
        where = [place.name if place.stored_in else (place.points, place.radius_m) for place in self.places]
        return json.dumps([list(self.years), self.options, where], sort_keys=True)


@dataclass(frozen=True)
class Phase:
    name: str
    rate: float
    start: float
    end: float


def arrivals(rate: float, start: float, end: float, dice: random.Random) -> Iterator[float]:
    while (start := start + dice.expovariate(rate)) < end:
        yield start


class Askers:
    """Each method makes one question."""

    def __init__(self, country: Country, year_count: int, dice: random.Random, asks_for_mesh: bool = True) -> None:
        self.country, self.dice, self.asks_for_mesh = country, dice, asks_for_mesh
        self.years = range(FIRST_YEAR, FIRST_YEAR + year_count)
        self.zipf = list(itertools.accumulate(1 / rank for rank in range(1, len(country.towns) + 1)))

    def popular_town(self) -> Town:
        return self.dice.choices(self.country.towns, cum_weights=self.zipf)[0]

    def some_years(self) -> Sequence[int]:
        """Twenty of forty on average."""
        roll, years = self.dice.random(), self.years
        if roll < 0.45:
            return years
        if roll < 0.75:
            return [years[-1] if self.dice.random() < 0.5 else self.dice.choice(years)]
        if roll < 0.9:
            return sorted({self.dice.choice(years), years[-1]})
        return years[-self.dice.randint(5, 20) :]

    def some_options(self, kind: str) -> dict[str, Any]:
        roll = self.dice.random()
        options: dict[str, Any] = {"reclass": OFFICIAL_RECLASS} if roll < 0.65 else {} if roll < 0.9 else self.own_legend()
        if self.dice.random() < 1 / 20 and self.asks_for_mesh and kind != "country":  # No border cuts the country's patches.
            options["metrics"] = ["default", "mesh_cbc"]
        return options

    def own_legend(self) -> dict[str, Any]:
        return fresh_job(self.dice, LAND_CLASSES)

    def asker_of(self, kind: str) -> tuple[str, str]:
        """An account, and the visitor behind it."""
        roll = self.dice.random()
        if kind == "plots":
            return f"lender{self.dice.randrange(LENDERS)}", ""
        if kind in ("state", "country") and roll < 0.2:
            return "agency", ""
        if kind in ("sketch", "town", "state") and roll > 0.8:
            return f"planner{self.dice.randrange(PLANNERS)}", ""
        return "portal", f"visitor{int(VISITORS * self.dice.random() ** 2)}"

    def farm_in(self, town: Town) -> Place:
        return self.country.farm(self.dice.choice(town.farms))

    def plots(self, count: int) -> Question:
        """A lender sends its own polygons, from all over the country, for the last three years."""
        numbers = self.dice.sample(range(self.country.farm_count), min(count, self.country.farm_count))
        places = [replace(self.country.farm(number), stored_in=None) for number in numbers]
        return Question("plots", self.asker_of("plots")[0], self.years[-3:], {"reclass": OFFICIAL_RECLASS}, places)

    def about(self, kind: str, town: Town) -> Question:
        if kind == "plots":
            return self.plots(round(2 * 50 ** self.dice.random()))
        places: dict[str, Callable[[], list[Place]]] = {
            "farm": lambda: [self.farm_in(town)],
            "circle": lambda: [self.country.circle(town, self.dice)],
            "sketch": lambda: [self.country.sketch(town, self.dice)],
            "town": lambda: [town.place],
            "state": lambda: [self.dice.choice(self.country.states)],
            "country": list,
        }
        return Question(kind, "", self.some_years(), self.some_options(kind), places[kind]())

    def farm_in_all_years(self) -> Question:
        return Question("farm", "portal", self.years, {"reclass": OFFICIAL_RECLASS}, [self.farm_in(self.popular_town())])

    def whole_map(self) -> Question:
        return Question("country", "agency", self.years[-1:], self.own_legend())

    def new_road(self) -> Question:
        """Up to 100 km long, and 60 m wide."""
        edits = json.loads(self.country.geojson([self.country.sketch(self.popular_town(), self.dice)]))
        (road,) = edits["features"]
        ring = road["geometry"]["coordinates"][0]
        road |= {"properties": {"class": 50, "width": 60}, "geometry": {"type": "LineString", "coordinates": ring[: len(ring) // 2]}}
        return Question("edit", "agency", self.years[-1:], {"reclass": OFFICIAL_RECLASS, "edits": edits})

    def candidates(self) -> Question:
        options = {"kind": "rank", "to_class": 10, "reclass": OFFICIAL_RECLASS, "metrics": ["eca", "np", "mesh"]}
        return Question("rank", "agency", self.years[-1:], options, self.plots(2000).places)

    def tiny_window(self) -> Question:
        middle = self.country.point_in(self.popular_town(), self.dice)
        corner = [min(max(0, int(each) - 128), self.country.side - 256) for each in middle]
        options = {**self.own_legend(), "window": [*corner, 256, 256]}
        return Question("window", f"user{self.dice.randrange(USERS)}", self.years[-1:], options)

    def small_polygon(self) -> Question:
        ring = ring_around(self.country.point_in(self.popular_town(), self.dice), 5000, 6, self.dice)
        account = f"user{self.dice.randrange(USERS)}"
        return Question("polygon", account, self.years[-1:], self.own_legend(), [Place("plot", ring)])


def the_mix(askers: Askers, times: Iterator[float], peak_begins: float) -> list[Question]:
    """Popular places repeat by chance. While that makes too few repeats, earlier questions are asked again."""
    dice = askers.dice
    questions: list[Question] = []
    earlier: dict[tuple[str, bool], list[Question]] = defaultdict(list)
    seen: set[str] = set()
    for due in times:
        (kind,) = dice.choices(list(KINDS), list(KINDS.values()))
        is_in_peak = due >= peak_begins
        is_drawn_to_peak = is_in_peak and kind in UP_TO_A_TOWN and dice.random() < 0.5 / sum(KINDS[k] for k in UP_TO_A_TOWN)
        like_it = earlier[kind, is_drawn_to_peak]
        if like_it and len(questions) - len(seen) < REPEATS * len(questions):
            question = dice.choice(like_it)
        else:
            question = askers.about(kind, askers.country.towns[0] if is_drawn_to_peak else askers.popular_town())
        account, visitor = askers.asker_of(kind)
        identity = question.identity()
        question = replace(question, account=account, visitor=visitor, due=due, is_in_peak=is_in_peak)
        question.is_repeat = identity in seen
        seen.add(identity)
        like_it.append(question)
        questions.append(question)
    return questions
