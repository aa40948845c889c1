"""What people ask a world atlas, and where. docs/explanation/atlas.md gives these shares as a table.

Ground is *untouched* if no earlier question has needed any of its blocks. A small world would soon have none, so
every site that is meant to be new gets blocks of its own. The others lie round busy places, drawn by Zipf's law.
"""

import itertools
import math
import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from atlas_world import CELL_M, CLASSES, YEARS, World, collection, outline
from harness import fresh_job
from observatory_places import Point

WIDE, COUNTRY = "50 km", "country"
KINDS = {"plot": 0.33, "circle": 0.495, "reserve": 0.143, WIDE: 0.03, COUNTRY: 0.002}
UP_TO_10_KM = ("plot", "circle", "reserve")
UNTOUCHED_SHARE = 2 / 3
FIRMS, VISITORS = 40, 200_000
ACCOUNTS = ["portal", *(f"firm{number}" for number in range(FIRMS))]
HABITAT = {str(code): 1 if code in (10, 95) else 2 for code in CLASSES}

BLOCK = 256  # Cells are stored in squares of this side.
BUSY_PLACE_BLOCKS = 10  # Its side, which holds a circle of 10 km.
BUSY_SHARE_OF_LAND, WIDE_SHARE_OF_LAND = 0.1, 0.4
MOST_BUSY_PLACES = 3000


class Square(NamedTuple):
    """In blocks."""

    col: int
    row: int
    side: int


@dataclass
class Question:
    kind: str
    radius: float  # In cells. The place lies within it.
    due: float  # In seconds. The warm-up is before 0.
    years: Sequence[int]
    options: dict[str, Any]
    account: str
    visitor: str
    middle: Point = (0, 0)
    place: dict[str, Any] | None = None  # A GeoJSON feature, or nothing for the whole map.
    is_untouched: bool = False

    def is_round(self) -> bool:
        return self.kind in ("circle", WIDE)

    def radius_text(self) -> str:
        return f"{round(self.radius * CELL_M)}m"

    def request(self, world: World) -> dict[str, Any]:
        request = {"raster": list(map(world.name, self.years)), **self.options}
        if not self.place:
            return request
        if self.kind == COUNTRY:
            return request | {"regions": "countries", "region": self.place["properties"]["name"]}
        if self.is_round():
            return request | {"points": collection([self.place]), "radii": [self.radius_text()]}
        return request | {"regions": collection([self.place])}


class Ground:
    """The blocks that are taken, with a bit for each."""

    def __init__(self, side: int) -> None:
        self.side = side // BLOCK
        self.rows = [0] * (self.side + 1)

    def is_free(self, square: Square) -> bool:
        bits = (1 << square.side) - 1 << square.col
        return not any(row & bits for row in self.rows[square.row : square.row + square.side])

    def take(self, square: Square) -> None:
        for row in range(square.row, min(square.row + square.side, len(self.rows))):
            self.rows[row] |= (1 << square.side) - 1 << square.col

    def claim(self, side: int, dice: random.Random) -> Square:
        """A free square if one is soon found, or else any."""
        for _ in range(300):
            col, row = (dice.randrange(max(1, self.side - side + 1)) for _ in range(2))
            if self.is_free(square := Square(col, row, side)):
                break
        self.take(square)
        return square


def reach_of(question: Question) -> float:
    return 1.02 * question.radius + 2


def blocks_across(question: Question) -> int:
    """Enough that the place may lie anywhere against the blocks' edges."""
    return math.ceil(2 * reach_of(question) / BLOCK) + 1


class Planner:
    def __init__(self, world: World, dice: random.Random, options: dict[str, Any]) -> None:
        self.world, self.dice, self.options = world, dice, options
        self.countries = world.countries()

    def question(self, kind: str, due: float = 0) -> Question:
        """It has no place yet, unless it is a country."""
        dice = self.dice
        least_m, most_m = {"plot": (60, 400), "circle": (1000, 10_000), "reserve": (700, 10_000)}.get(kind, (50_000, 50_000))
        radius = min(least_m * (most_m / least_m) ** dice.random() / CELL_M, self.world.side / 2.5)
        years = dice.choices([YEARS, YEARS[-1:], [dice.choice(YEARS[:-1]), YEARS[-1]]], [0.8, 0.12, 0.08])[0]
        legend = dice.choices([{}, {"reclass": HABITAT}, fresh_job(dice, CLASSES)], [0.5, 0.4, 0.1])[0]
        asker = ("portal", f"visitor{dice.randrange(VISITORS)}") if dice.random() < 0.6 else (dice.choice(ACCOUNTS[1:]), "")
        question = Question(kind, radius, due, years, legend | self.options, *asker)
        question.place = dice.choice(self.countries) if kind == COUNTRY else None
        return question

    def under_new_legend(self, kind: str) -> Question:
        """A stored country or the whole map, in all years."""
        place = self.dice.choice(self.countries) if kind == COUNTRY else None
        return Question(kind, math.inf, 0, YEARS, fresh_job(self.dice, CLASSES) | self.options, "firm0", "", place=place)

    def _put(self, question: Question, square: Square) -> None:
        reach = reach_of(question)
        col, row = (first * BLOCK + self.dice.uniform(reach, square.side * BLOCK - reach) for first in square[:2])
        question.middle = (col, row)
        corners = self.dice.randint(5, 11) if question.kind == "plot" else self.dice.randint(40, 300)
        points = [question.middle] if question.is_round() else outline(question.middle, question.radius, corners, self.dice)
        question.place = self.world.feature(question.kind, points)

    def _put_wide_ones(self, wide: Sequence[Question], ground: Ground, untouched_share: float) -> None:
        """They lie side by side, since squares so large would leave no room between them."""
        side = blocks_across(wide[0])
        firsts = range(0, max(1, ground.side - side + 1), side)
        free = [Square(col, row, side) for col in firsts for row in firsts]
        free = self.dice.sample(free, min(len(free), max(1, int(WIDE_SHARE_OF_LAND * (ground.side / side) ** 2))))
        used: list[Square] = []
        for count, question in enumerate(wide, 1):
            if is_new := bool(free) and len(used) < untouched_share * count:
                used.append(free.pop())
                ground.take(used[-1])
            self._put(question, used[-1] if is_new else self.dice.choice(used))

    def place(self, questions: Sequence[Question], untouched_share: float = UNTOUCHED_SHARE) -> None:
        """Requires: they are in the order of their times."""
        ground, touched = Ground(self.world.side), Ground(self.world.side)
        if wide := [question for question in questions if question.kind == WIDE]:
            self._put_wide_ones(wide, ground, untouched_share)
        count = min(MOST_BUSY_PLACES, math.ceil(BUSY_SHARE_OF_LAND * (ground.side / BUSY_PLACE_BLOCKS) ** 2))
        busy = [ground.claim(BUSY_PLACE_BLOCKS, self.dice) for _ in range(count)]
        zipf = list(itertools.accumulate(1 / rank for rank in range(1, count + 1)))
        scattered, untouched = [], 0
        for asked, question in enumerate((each for each in questions if each.kind in UP_TO_10_KM), 1):
            if untouched < untouched_share * asked:
                scattered.append(question)
                untouched += 1
            else:
                self._put(question, self.dice.choices(busy, cum_weights=zipf)[0])
                untouched += touch(touched, question)
        for question in sorted(scattered, key=lambda question: -question.radius):
            self._put(question, ground.claim(blocks_across(question), self.dice))
        touched = Ground(self.world.side)
        for question in questions:
            question.is_untouched = question.kind != COUNTRY and touch(touched, question)

    def the_mix(self, times: Iterable[float]) -> list[Question]:
        """The kinds are dealt from a shuffled pack, since one country more or less would change a whole run."""
        dues = list(times)
        kinds = [kind for kind, share in KINDS.items() for _ in range(round(share * len(dues)))]
        kinds = (kinds[::-1] + ["plot"] * len(KINDS))[: len(dues)]
        self.dice.shuffle(kinds)
        self.place(questions := list(map(self.question, kinds, dues)))
        return questions


def touch(ground: Ground, question: Question) -> bool:
    """Says whether the blocks round the place were untouched until now."""
    reach = reach_of(question)
    (col, row), (last_col, last_row) = ([max(0, int(each + side * reach) // BLOCK) for each in question.middle] for side in (-1, 1))
    bits, rows = (1 << last_col - col + 1) - 1 << col, range(row, min(last_row + 1, len(ground.rows)))
    was_untouched = not any(ground.rows[each] & bits for each in rows)
    for each in rows:
        ground.rows[each] |= bits
    return was_untouched
