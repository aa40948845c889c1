#include "index/chips/close_pieces.h"

#include <numeric>
#include <utility>

namespace patchcensus {
namespace {

// The roots of `pieces` as the columns of batches, class by class. Keeps its memory.
class Columns {
 public:
  void sort_by_class(Pieces& pieces, std::span<const uint32_t> roots) {
    begin_.assign(pieces.classes + 1, 0);
    for (const uint32_t root : roots) ++begin_[pieces.class_number[root] + 1];
    std::partial_sum(begin_.begin(), begin_.end(), begin_.begin());
    for (auto* column : {&first_, &cells_, &half_faces_, &half_upright_faces_}) {
      column->resize(std::max(column->size(), roots.size()));
    }
    on_ground_ = pieces.on_ground;
    for (auto* column : {&area_, &length_}) column->resize(on_ground_ ? first_.size() : 0);

    std::vector<uint32_t> next = begin_;
    for (const uint32_t root : roots) {
      const uint32_t at = next[pieces.class_number[root]]++;
      const ChipPiece piece = pieces.sums[root];
      first_[at] = piece.first;
      cells_[at] = piece.cells;
      half_faces_[at] = piece.half_faces;
      half_upright_faces_[at] = piece.half_upright_faces;
      pieces.sums[root].first = at;
      if (!on_ground_) continue;
      area_[at] = pieces.ground[root].area;
      length_[at] = pieces.ground[root].length;
    }
  }

  [[nodiscard]] uint64_t no_data_cells() const {
    return std::reduce(cells_.begin(), cells_.begin() + begin_[1], uint64_t{0});
  }

  // A patch has from one pair of faces each way to a pair for each cell. The metrics rely on that.
  [[nodiscard]] bool are_possible() const {
    uint32_t flaws = 0;
    for (size_t i = begin_[1], end = begin_.back(); i < end; ++i) {
      const uint32_t upright = half_upright_faces_[i];
      flaws |= static_cast<uint32_t>(upright - 1 >= cells_[i]) |
               (half_faces_[i] - upright - 1 >= cells_[i]) |
               (cells_[i] > 1U << 2 * batch_side_bits);
    }
    return flaws == 0;
  }

  [[nodiscard]] PatchBatch batch_of(size_t class_number, Code code, Place origin) const {
    const size_t at = begin_[class_number];
    return {code,
            origin,
            begin_[class_number + 1] - at,
            first_.data() + at,
            cells_.data() + at,
            half_faces_.data() + at,
            half_upright_faces_.data() + at,
            on_ground_ ? area_.data() + at : nullptr,
            on_ground_ ? length_.data() + at : nullptr};
  }

  // The number among `open` of the patch at this place, which becomes a gap in its batch.
  uint32_t open(uint32_t at, size_t class_number, Code code, Place origin,
                std::vector<Patch>& open) {
    if (cells_[at] == 0) return first_[at];
    open.push_back(batch_of(class_number, code, origin).at(at - begin_[class_number]));
    cells_[at] = 0;
    return first_[at] = static_cast<uint32_t>(open.size() - 1);
  }

 private:
  std::vector<uint32_t> begin_;  // Of each class, and one past the last.
  std::vector<uint32_t> first_;
  std::vector<uint32_t> cells_;
  std::vector<uint32_t> half_faces_;
  std::vector<uint32_t> half_upright_faces_;
  std::vector<uint64_t> area_;
  std::vector<uint64_t> length_;
  bool on_ground_ = false;
};

void report_edges(const Pieces& pieces, std::span<const Code> codes, Findings& findings) {
  for (size_t a = 0; a < pieces.classes; ++a) {
    for (size_t b = 0; b < a; ++b) {
      const Pieces::Faces& one = pieces.faces[a * pieces.classes + b];
      const Pieces::Faces& other = pieces.faces[b * pieces.classes + a];
      const uint64_t upright = uint64_t{one.upright} + other.upright;
      const uint64_t faces = upright + one.level + other.level;
      if (faces == 0) continue;
      findings.edges.push_back({std::min(codes[a], codes[b]), std::max(codes[a], codes[b]), faces,
                                upright, one.length + other.length});
    }
  }
}

}  // namespace

bool close_pieces(Pieces& pieces, std::span<const Code> codes, Place origin, Summary& summary,
                  Findings& findings, const BatchSink& enclosed) {
  thread_local Columns columns;
  pieces.unite();
  columns.sort_by_class(pieces, pieces.add_up());
  if (!columns.are_possible()) return false;
  for (Rim& rim : summary.rims) {
    for (const RimRun run : std::exchange(rim, {})) {
      const uint32_t root = pieces.patches.root_of(run.patch);
      const size_t number = pieces.class_number[root];
      const uint32_t at = pieces.sums[root].first;
      extend(rim, {run.length_cells,
                   number == 0 ? no_patch
                               : columns.open(at, number, codes[number], origin, summary.open)});
    }
  }
  findings.no_data_cells += columns.no_data_cells();
  report_edges(pieces, codes, findings);
  for (size_t number = 1; number < codes.size(); ++number) {
    const PatchBatch batch = columns.batch_of(number, codes[number], origin);
    if (batch.size > 0) enclosed(batch);
  }
  return true;
}

}  // namespace patchcensus
