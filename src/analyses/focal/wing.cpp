#include "analyses/focal/wing.h"

#include <numeric>

#include "analyses/moving_window.h"
#include "metrics/size_formulas.h"

namespace patchcensus {
namespace {

WideSum widened(Uint128 sum) {
  return {static_cast<uint64_t>(sum), sum >> 64};
}

}  // namespace

void PatchSums::operator+=(const PatchSums& other) {
  patches += other.patches;
  all += other.all;
  least = std::min(least, other.least);
  most = std::max(most, other.most);
  squares += other.squares;
  faces_by_root_area += other.faces_by_root_area;
}

void PatchSums::put_into(ClassTotals& totals) const {
  totals.patches = patches;
  totals.cells = all.cells;
  totals.faces = all.faces;
  totals.spreads[area] = {all.size, widened(squares), widened(squares), least, most};
  totals.faces_by_root_area = widened(faces_by_root_area);
}

void PatchCounter::count(const WindowPiece& patch, PatchSums& sums) {
  sums += {1, patch, patch.size, patch.size, Uint128{patch.size} * patch.size};
  if (needs_roots_) {
    const SizeValues values =
        size_metrics_.measure_as<CellShape::square>({patch.cells, patch.faces});
    sums.faces_by_root_area += Uint128{values.root_area} * patch.faces;
  }
  if (needs_list_) listed.push_back({{Int128{patch.size}}, 1});
}

UprightRuns::UprightRuns(const Cells& cells, const MapInfo& map, Rank labelled_ranks)
    : cols_(cells.rect().cols),
      labelled_ranks_(labelled_ranks),
      run_of_cell_(cells.rect().cell_count()),
      size_above_{0} {
  const Rect& rect = cells.rect();
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const bool is_on_the_map = row >= 0 && row < map.shape.rows;
    size_above_.push_back(size_above_.back() + (is_on_the_map ? cell_size_in(map, row) : 0));
  }
  // Cells lie row by row, so each column's runs are counted first and then put in their places.
  const uint8_t* const ranks = cells.data();
  const auto starts_run = [&](int64_t cell) {
    return cell < cols_ || ranks[cell] != ranks[cell - cols_];
  };
  std::vector<uint32_t> next(cols_ + 1, 1);
  next[0] = 0;
  for (int64_t row = 0; row < rect.rows; ++row) {
    for (int64_t col = 0; col < cols_; ++col)
      next[col + 1] += starts_run(row * cols_ + col) ? 1 : 0;
  }
  std::partial_sum(next.begin(), next.end(), next.begin());
  runs_.resize(next.back(), {.row = static_cast<int32_t>(rect.rows)});
  for (int32_t row = 0; row < rect.rows; ++row) {
    for (int64_t col = 0, cell = row * cols_; col < cols_; ++col, ++cell) {
      if (starts_run(cell)) runs_[next[col]++] = {row, row, ranks[cell]};
      run_of_cell_[cell] = next[col] - 1;
      runs_[next[col] - 1].end_row = row + 1;
    }
  }
}

void Wing::start(int64_t col, int32_t row, int32_t end_row, bool owns_pivot) {
  labels_.clear();
  last_column_.clear();
  open_.clear();
  ended_ = {};
  land_ = {};
  pivot_runs_ = UINT32_MAX;  // So that none of this column's is taken for an open patch.
  grow(col, row, end_row);
  pivot_runs_ = labels_.size();
  if (owns_pivot) return;
  land_ = {};
  for (Label& label : labels_) label.piece = {};
}

void Wing::grow(int64_t col, int32_t row, int32_t end_row) {
  new_column_.clear();
  size_t first_beside = 0;
  for (const UprightRun* whole = runs_.at(col, row); whole->row < end_row; ++whole) {
    if (whole->rank == no_rank) continue;
    const UprightRun run{std::max(whole->row, row), std::min(whole->end_row, end_row), whole->rank};
    land_ += runs_.piece(run.row, run.end_row);
    if (runs_.is_labelled(run.rank)) new_column_.push_back({run, label_of(run, first_beside)});
  }
  std::swap(last_column_, new_column_);
  count_ended_patches();
}

// Joins the run to those of the last column that it touches. None before `first_beside` does.
uint32_t Wing::label_of(const UprightRun& run, size_t& first_beside) {
  const size_t end = last_column_.size();
  while (first_beside < end && last_column_[first_beside].run.end_row + slack_ <= run.row) {
    ++first_beside;
  }
  WindowPiece piece = runs_.piece(run.row, run.end_row);
  const auto fresh = static_cast<uint32_t>(labels_.size());
  uint32_t own = fresh;
  for (size_t i = first_beside; i < end && last_column_[i].run.row < run.end_row + slack_; ++i) {
    const auto& [beside, label] = last_column_[i];
    if (beside.rank != run.rank) continue;
    piece.faces -= 2 * (std::min(run.end_row, beside.end_row) - std::max(run.row, beside.row));
    uint32_t other = root_of(label);
    if (other < own) std::swap(own, other);
    if (other == own || other == fresh) continue;
    labels_[other].parent = own;
    piece += std::exchange(labels_[other].piece, {});
  }
  if (own == fresh) labels_.push_back({fresh, step_});
  labels_[own].piece += piece;
  return own;
}

void Wing::count_ended_patches() {
  ++step_;
  std::swap(open_, open_before_);
  open_.clear();
  for (Labelled& each : last_column_) {
    each.label = root_of(each.label);
    if (each.label >= pivot_runs_ && std::exchange(labels_[each.label].last_step, step_) != step_) {
      open_.push_back(each.label);
    }
  }
  for (const uint32_t label : open_before_) {
    const auto& [parent, last_step, piece] = labels_[label];
    if (parent == label && last_step != step_) counter_.count(piece, ended_);
  }
}

uint32_t Wing::root_of(uint32_t label) {
  while (labels_[label].parent != label) {
    label = labels_[label].parent = labels_[labels_[label].parent].parent;
  }
  return label;
}

void Wing::summarize(WingSummary& summary) {
  summary.pivot.resize(pivot_runs_);
  for (uint32_t run = 0; run < pivot_runs_; ++run) {
    summary.pivot[run] = {root_of(run), labels_[run].piece};
  }
  summary.others = ended_;
  for (const uint32_t label : open_) counter_.count(labels_[label].piece, summary.others);
  summary.land = land_;
}

}  // namespace patchcensus
