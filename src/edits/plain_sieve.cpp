#include "edits/plain_sieve.h"

#include <numeric>

#include "reference/plain_cells.h"

namespace patchcensus {
namespace {

constexpr uint64_t most_cells = 500'000'000;

class HeldMap final : public CellSource {
 public:
  explicit HeldMap(MapInfo info) : codes(info.rect().cell_count()), info_(std::move(info)) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {1024, 1024}; }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    std::vector<Code> part;
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      std::copy_n(&codes[row * info_.shape.cols + rect.col], rect.cols, std::back_inserter(part));
    }
    return cells_from_codes(rect, part, {}, cells);
  }

  std::vector<Code> codes;

 private:
  MapInfo info_;
};

void for_each_pair(const MapInfo& map, Connectivity rule, const auto& take) {
  const auto [cols, rows] = map.shape;
  std::vector<Shape> steps{{1, 0}, {0, 1}};
  if (rule == Connectivity::eight) steps.insert(steps.end(), {{1, 1}, {-1, 1}});
  for (int64_t cell = 0; cell < cols * rows; ++cell) {
    for (const Shape step : steps) {
      const int64_t row = cell / cols + step.rows;
      const int64_t col = map.wraps ? (cell + cols + step.cols) % cols : cell % cols + step.cols;
      if (row < rows && col >= 0 && col < cols) take(cell, row * cols + col);
    }
  }
}

// For each cell, the first of its patch.
std::vector<int64_t> first_cells(const HeldMap& map, Connectivity rule) {
  std::vector<int64_t> first(map.codes.size());
  std::iota(first.begin(), first.end(), 0);
  const auto find = [&](int64_t cell) {
    while (first[cell] != cell) cell = first[cell] = first[first[cell]];
    return cell;
  };
  for_each_pair(map.info(), rule, [&](int64_t a, int64_t b) {
    if (map.codes[a] != map.codes[b]) return;
    const auto [earlier, later] = std::minmax({find(a), find(b)});
    first[later] = earlier;
  });
  for (int64_t& each : first) each = first[each];
  return first;
}

}  // namespace

Result<std::shared_ptr<const CellSource>> plainly_sieved(const CellSource& map,
                                                         const Sieve& sieve) {
  const MapInfo& info = map.info();
  if (info.rect().cell_count() > most_cells) {
    return fail(Problem::bad_input, "With --mmu, verify takes maps of up to {} cells; cut one out.",
                most_cells);
  }
  const auto held = std::make_shared<HeldMap>(info);
  Cells cells;
  TRY(map.read(info.rect(), cells));
  for (const uint8_t* byte = cells.data(); Code & code : held->codes) {
    code = reclassed(sieve.reclass, cells.palette[*byte++]);
  }
  const std::vector<int64_t> first = first_cells(*held, sieve.rule);
  std::map<int64_t, Patch> patches;
  for (int64_t cell = 0; cell < std::ssize(first); ++cell) {
    Patch& patch = patches[first[cell]];
    patch.code = held->codes[cell];
    ++patch.area_cells;
    if (info.ground) patch.ground_area += info.ground->area(cell / info.shape.cols);
  }
  std::map<int64_t, int64_t> largest_neighbour;
  const auto offer = [&](int64_t patch, int64_t other) {
    if (patch == other || !is_class(held->codes[other])) return;
    int64_t& best = largest_neighbour.try_emplace(patch, other).first->second;
    const Uint128 size = patches[other].size();
    if (size > patches[best].size() || (size == patches[best].size() && other < best)) best = other;
  };
  for_each_pair(info, sieve.rule, [&](int64_t a, int64_t b) {
    offer(first[a], first[b]);
    offer(first[b], first[a]);
  });
  for (int64_t cell = 0; cell < std::ssize(first); ++cell) {
    const auto is_small = [&](int64_t each) { return sieve.is_small(patches[each], info.cell); };
    int64_t patch = first[cell];
    if (!is_small(patch)) continue;
    for (std::set<int64_t> met;
         is_small(patch) && largest_neighbour.contains(patch) && met.insert(patch).second;) {
      patch = largest_neighbour[patch];
    }
    held->codes[cell] = sieve.fill.value_or(patches[is_small(patch) ? first[cell] : patch].code);
  }
  return held;
}

}  // namespace patchcensus
