"""The states, towns and farms of the synthetic preset `country`. They depend only on the map's side.

A square is cut into states and those into towns, as rectangles. It is then bent into the country's disc, and
rippled, so neighbours share winding borders with a vertex about every 500 m.
"""

import bisect
import itertools
import json
import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

Point = tuple[float, float]  # A column and a row of the map.
Box = tuple[int, int, int, int]  # The first column and row, and those after the last.

# As src/synth/country.cpp lays the map out.
STEP_DEG, MIDDLE_LONGITUDE, MIDDLE_LATITUDE = 0.00027, -53, -14
LAND_RADIUS = 0.39  # In sides of the map, just inside the ragged border.
CELL_M = 30

CELLS_PER_TOWN = 24e9 / 5400  # Of the whole map, of which half is land.
CELLS_PER_STATE = 24e9 / 27
CELLS_PER_FARM = 24e9 / 7.5e6
FARM_MEDIAN_CELLS, FARM_MEAN_CELLS, FARM_MOST_CELLS = 130, 1000, 2e6
FARMS_PER_SET = 180_000  # So that 0.3.0 can store them too.
BORDER_STEP = 16  # Cells between vertices.


@dataclass(frozen=True)
class Place:
    """One polygon, or with `radius_m` one point."""

    name: str
    points: Sequence[Point]
    stored_in: str | None = None
    radius_m: int = 0

    def bounds(self) -> Box:
        """With room to spare, since cells narrow towards the pole."""
        margin = 2 + 1.3 * self.radius_m / CELL_M
        cols, rows = zip(*self.points, strict=True)
        return int(min(cols) - margin), int(min(rows) - margin), int(max(cols) + margin), int(max(rows) + margin)


@dataclass(frozen=True)
class Town:
    place: Place
    box: Box  # In the square.
    farms: range


def area_of(box: Box) -> int:
    return (box[2] - box[0]) * (box[3] - box[1])


def divide(box: Box, weights: Sequence[float]) -> Iterator[Box]:
    """One rectangle for each weight, with about that share of the area."""
    if len(weights) == 1:
        yield box
        return
    west, north, east, south = box
    half = len(weights) // 2
    steps = max(east - west, south - north) // BORDER_STEP
    cut = BORDER_STEP * min(steps - 1, max(1, round(steps * sum(weights[:half]) / sum(weights))))
    if east - west >= south - north:
        first, second = (west, north, west + cut, south), (west + cut, north, east, south)
    else:
        first, second = (west, north, east, north + cut), (west, north + cut, east, south)
    yield from divide(first, weights[:half])
    yield from divide(second, weights[half:])


def ring_around(middle: Point, cells: float, corners: int, dice: random.Random) -> list[Point]:
    """An uneven polygon of that area, which never crosses itself."""
    turn = dice.random()
    arms = [(math.tau * (i + turn + 0.4 * dice.random()) / corners, 0.6 + 0.4 * dice.random()) for i in range(corners)]
    area = sum(r * s * math.sin(b - a) for (a, r), (b, s) in itertools.pairwise([*arms, arms[0]])) / 2
    scale = math.sqrt(cells / area)
    return [(middle[0] + scale * r * math.cos(a), middle[1] + scale * r * math.sin(a)) for a, r in arms]


class Country:
    def __init__(self, side: int) -> None:
        self.side = side
        self.name = f"country{side}"
        self.square = round(side * LAND_RADIUS * math.sqrt(math.pi) / BORDER_STEP) * BORDER_STEP
        self.farm_count = max(1, round(side**2 / CELLS_PER_FARM))
        self.farm_sets = range(math.ceil(self.farm_count / FARMS_PER_SET))
        self.states: list[Place] = []
        self.towns: list[Town] = []  # The most popular first, which is one of the mean size.
        dice = random.Random(side)
        weights = [dice.lognormvariate(0, 0.7) for _ in range(max(1, round(side**2 / CELLS_PER_STATE)))]
        for box in divide((0, 0, self.square, self.square), weights):
            self.states.append(Place(f"state{len(self.states)}", self._border(box), f"{self.name}-states"))
            count = max(1, round(area_of(box) / self.square**2 * side**2 / CELLS_PER_TOWN))
            self._add_towns(list(divide(box, [dice.lognormvariate(0, 1.2) for _ in range(count)])))
        self._by_farm = list(self.towns)
        dice.shuffle(self.towns)
        mean = self.square**2 / len(self.towns)
        usual = min(self.towns, key=lambda town: abs(area_of(town.box) - mean))
        self.towns.sort(key=lambda town: town is not usual)

    def _add_towns(self, boxes: list[Box]) -> None:
        for box in boxes:
            first = self.towns[-1].farms.stop if self.towns else 0
            farms = range(first, first + max(1, self.farm_count * area_of(box) // self.square**2))
            self.towns.append(Town(Place(f"town{len(self.towns)}", self._border(box), f"{self.name}-towns"), box, farms))

    def _on_map(self, x: float, y: float) -> Point:
        """From the square to the disc, by the equal-area mapping of Shirley and Chiu (1997)."""
        x += 6 * math.sin(y / 23) + 40 * math.sin(y / 190)
        y += 6 * math.sin(x / 29) + 40 * math.sin(x / 170)
        a, b = 2 * x / self.square - 1, 2 * y / self.square - 1
        radius, angle = (a, math.pi / 4 * b / a) if abs(a) > abs(b) else (b, math.pi / 4 * (2 - a / (b or 1)))
        radius *= LAND_RADIUS * self.side
        return self.side / 2 + radius * math.cos(angle), self.side / 2 + radius * math.sin(angle)

    def _border(self, box: Box) -> list[Point]:
        west, north, east, south = box
        return [
            *(self._on_map(x, north) for x in range(west, east, BORDER_STEP)),
            *(self._on_map(east, y) for y in range(north, south, BORDER_STEP)),
            *(self._on_map(x, south) for x in range(east, west, -BORDER_STEP)),
            *(self._on_map(west, y) for y in range(south, north, -BORDER_STEP)),
        ]

    def point_in(self, town: Town, dice: random.Random) -> Point:
        west, north, east, south = town.box
        return self._on_map(dice.uniform(west, east), dice.uniform(north, south))

    def farm(self, number: int) -> Place:
        dice = random.Random(number)
        town = self._by_farm[bisect.bisect(self._by_farm, number, key=lambda town: town.farms.start) - 1]
        sigma = math.sqrt(2 * math.log(FARM_MEAN_CELLS / FARM_MEDIAN_CELLS))
        cells = min(FARM_MEDIAN_CELLS * dice.lognormvariate(0, sigma), FARM_MOST_CELLS, (self.side / 10) ** 2)
        ring = ring_around(self.point_in(town, dice), max(cells, 4), dice.randint(5, 11), dice)
        return Place(f"farm{number}", ring, f"{self.name}-farms{number // FARMS_PER_SET}")

    def farms_in_set(self, number: int) -> Iterator[Place]:
        return map(self.farm, range(number * FARMS_PER_SET, min(self.farm_count, (number + 1) * FARMS_PER_SET)))

    def circle(self, town: Town, dice: random.Random) -> Place:
        radius_m = min(500 * 20 ** dice.random(), self.side * CELL_M / 15)
        return Place("circle", [self.point_in(town, dice)], radius_m=round(radius_m / 100) * 100)

    def sketch(self, town: Town, dice: random.Random) -> Place:
        """From 1 to 100 km across, and 3 km in the median."""
        across = min(1000 * 100 ** (dice.random() ** 2) / CELL_M, self.side / 8)
        return Place("sketch", ring_around(self.point_in(town, dice), across**2 / 2, dice.randint(5, 30), dice))

    def _feature(self, place: Place) -> dict[str, Any]:
        west, north = MIDDLE_LONGITUDE - STEP_DEG * self.side / 2, MIDDLE_LATITUDE + STEP_DEG * self.side / 2
        ring = [[round(west + col * STEP_DEG, 6), round(north - row * STEP_DEG, 6)] for col, row in place.points]
        kind, coordinates = ("Point", ring[0]) if place.radius_m else ("Polygon", [[*ring, ring[0]]])
        geometry = {"type": kind, "coordinates": coordinates}
        return {"type": "Feature", "properties": {"name": place.name}, "geometry": geometry}

    def geojson(self, places: Sequence[Place] | Iterator[Place]) -> str:
        features = ",".join(json.dumps(self._feature(place), separators=(",", ":")) for place in places)
        return f'{{"type":"FeatureCollection","features":[{features}]}}'
