// Where each value of a map lies, as far as a sample shows it.
//
//     0 0 1 2 0 0      0 0 1 2 1 0      Padding lies only round the rim, as on the left. A class
//     0 1 2 1 2 0      0 1 0 1 2 2      has patches inland too. So the sample counts each value's
//     0 2 1 3 1 0      1 2 1 3 0 1      faces on the rim, and its patches that other values
//     0 0 3 1 0 0      0 0 3 1 2 1      enclose.
//
// A small map is read whole, and a large one in small squares. Which squares depends on the map's
// cells and its legend, and never on how the file is laid out. See journal/fill.md.
#pragma once

#include <set>

#include "grid/fill_evidence.h"
#include "grid/source.h"

namespace patchcensus {

// Cells that cannot be read are left to the job that needs them, so only an outage is an error.
class FillSample {
 public:
  // Whether a value is worth more squares. `holds_corners` is about several of the raster's.
  using IsSuspect = std::function<bool(Code code, bool holds_corners)>;

  explicit FillSample(const CellSource& map) : map_(&map), whole_(map.info().rect()) {}

  // The first step, which tells the values. Most maps need no other.
  [[nodiscard]] Result<> read_first();

  // The second, which tells where the suspects among them lie.
  [[nodiscard]] Result<> study(const IsSuspect& is_suspect);

  // For values that a job has met in `area`. Unless the sample shows them inland, this seeks them
  // there, and adds squares in which they lie.
  [[nodiscard]] Result<> seek(std::set<Code> codes, const Rect& area);

  // Reads the map until it meets a cell with data, or one that cannot be read.
  [[nodiscard]] Result<bool> is_map_empty() const;

  [[nodiscard]] const std::set<Code>& seen() const { return seen_; }
  [[nodiscard]] bool is_partial() const { return failed_reads_ > 0; }
  [[nodiscard]] bool has_every_cell() const;
  [[nodiscard]] Lie lie_of(Code code) const;

  // Whether several values below 0 together lie as padding does.
  [[nodiscard]] bool has_negative_border() const;

 private:
  [[nodiscard]] Result<size_t> read(const Rect& rect);
  [[nodiscard]] Result<size_t> read_square(double x, double y);
  [[nodiscard]] Result<> read_first_data_from(double x, double y);
  [[nodiscard]] Result<> read_inland(const IsSuspect& is_suspect);
  [[nodiscard]] Result<bool> is_blank(const Rect& rect, Code code) const;
  [[nodiscard]] Result<bool> are_corners_blank_by_design(Code code) const;
  [[nodiscard]] Result<bool> does_land_reach_every_side(Code code) const;
  [[nodiscard]] Result<bool> is_margin(Code code, bool is_of_rows, bool is_last) const;
  void weigh();

  const CellSource* map_;
  Rect whole_;
  std::set<Code> seen_;
  std::multiset<Code> in_corners_;
  std::set<Code> with_blank_corners_;
  std::set<Code> round_a_crop_;
  std::set<Code> margins_;
  std::set<Code> missed_;
  std::map<std::pair<int64_t, int64_t>, size_t> values_in_square_;  // By its first column and row.
  int failed_reads_ = 0;
  std::vector<Cells> unweighed_;  // Most maps hold no suspect, and are never weighed.
  FillEvidence each_;
  FillEvidence with_negatives_joined_;
};

}  // namespace patchcensus
