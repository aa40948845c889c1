// ECON: a patch's perimeter with each face weighted by the contrast between its two classes.
// Faces against no-data and the outside weigh nothing, so ECON averaged by perimeter is TECI.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

constexpr double weight_scale = 0x1p33;

struct EdgeContrast {
  const MeasureContext& job;

  // Weights times lengths: in faces, or on a longitude/latitude map in GroundUnits.
  struct State {
    Uint128 upright = 0;
    Uint128 level = 0;

    auto fields() { return std::tie(upright, level); }
  };

  // Searching the job's weights for each face would take most of the time.
  struct KnownWeight {
    std::pair<Code, Code> codes{no_data, no_data};
    uint64_t weight = 0;
  };
  mutable std::array<KnownWeight, 512> known;

  [[nodiscard]] uint64_t weight_of(Code own, Code other) const {
    if (other == own || !is_class(other)) return 0;
    const auto named = job.options.contrast.find(std::minmax(own, other));
    return to_fixed_point(named == job.options.contrast.end() ? 1 : named->second, weight_scale);
  }

  [[nodiscard]] Uint128 length_of_face(int64_t line, bool upright) const {
    return job.frame.ground != nullptr ? job.frame.length(line, 1, upright) : 1;
  }

  [[nodiscard]] State of(const PatchPiece& piece) const {
    const uint8_t own = piece.byte();
    const auto weight_along = [&](int64_t row, int64_t col, int64_t end_col) {
      uint64_t sum = 0;
      for (const uint8_t byte : piece.bytes(row, col, end_col)) {
        if (byte == own) continue;
        const std::pair codes{piece.patch.code, piece.cells.palette[byte]};
        KnownWeight& entry = known[(own * 23 + byte) % known.size()];
        if (entry.codes != codes) entry = {codes, weight_of(codes.first, codes.second)};
        sum += entry.weight;
      }
      return sum;
    };
    State sums;
    for (const auto [row, col, end_col] : piece.runs) {
      sums.upright += length_of_face(row, true) *
                      (weight_along(row, col - 1, col) + weight_along(row, end_col, end_col + 1L));
      sums.level += length_of_face(row, false) * weight_along(row - 1, col, end_col) +
                    length_of_face(row + 1, false) * weight_along(row + 1, col, end_col);
    }
    return sums;
  }

  [[nodiscard]] State plainly(const PlainPatch& patch) const {
    const auto weight = [&](int64_t col, int64_t row) {
      return weight_of(patch.facts.code, patch.code_at(col, row));
    };
    State sums;
    for (const auto [col, row] : patch.cells) {
      sums.upright += length_of_face(row, true) * (weight(col - 1, row) + weight(col + 1, row));
      sums.level += length_of_face(row, false) * weight(col, row - 1);
      sums.level += length_of_face(row + 1, false) * weight(col, row + 1);
    }
    return sums;
  }

  static void combine(State& sums, const State& more) {
    sums = {sums.upright + more.upright, sums.level + more.level};
  }

  void finish(const State& sums, const FinishedPatch& patch, std::span<double> values) const {
    const CellSize& cell = job.sizes.cell();
    const auto upright = static_cast<double>(sums.upright) / weight_scale;
    const auto level = static_cast<double>(sums.level) / weight_scale;
    const double weighted_m = cell.varies_by_row() ? (upright + level) * cell.ground.length_m
                                                   : oblong_length_m(cell, upright, level);
    values[0] = 100 * weighted_m / perimeter_m(cell, patch.sums);
  }
};

}  // namespace

std::vector<MeasureKind> econ_measures() {
  return {{.name = "econ",
           .unit = "%",
           .title = "edge contrast",
           .definition = "a patch's contrast-weighted perimeter as a share of its perimeter",
           .why_null = "they cover the whole Earth, and have no perimeter",
           .option = "contrast",
           .needs = {.cells = true, .margin = true},
           .make = make_measure<EdgeContrast>}};
}

}  // namespace patchcensus
