// Puts the question about fill (fill_question.h) to a map: first with the values of a sample, and
// again once a job has read the cells, with all the values that it has met.
#pragma once

#include <memory>

#include "grid/fill_question.h"

namespace patchcensus {

using ValueSink = std::function<void(const ValueTally&)>;

// Opens the map anew. If its reader applies the reclass, it tells the sink of the stored values.
using OpenWith =
    std::function<Result<std::shared_ptr<const CellSource>>(const Reclass&, ValueSink)>;

// The cells of a job's regions, which lie within `bounds`.
struct CountedCells {
  Rect bounds;
  SpansIn spans_in;
};

// For one thread.
class FillInquiry {
 public:
  // `open_with` is given if the map may have fractions, or more values than a map may have classes.
  [[nodiscard]] static Result<FillInquiry> begin(std::shared_ptr<const CellSource> map,
                                                 OpenWith open_with = {});

  // Fails with the question, if there is one. `met` are further values of the map.
  [[nodiscard]] Result<> ask(const FillTerms& terms, const MapInfo& map,
                             const ValueTally& met = {});

  // Likewise, about a missing tile among the cells that a job has read.
  [[nodiscard]] Result<> ask_about_tiles(const FillTerms& terms, const MapInfo& map,
                                         const TileSearch& search) const;

  // From now on, it does not ask about padding that those cells leave out.
  void count_only(CountedCells counted) { counted_ = std::move(counted); }

  [[nodiscard]] const ValueTally& values() const { return values_; }
  [[nodiscard]] bool has_every_cell() const { return sample_.has_every_cell(); }

  // Reads the map until it meets a cell with data, or one that cannot be read.
  [[nodiscard]] Result<bool> is_map_empty() const;

 private:
  [[nodiscard]] Result<> take_sample(int across);
  [[nodiscard]] Result<> tell_apart(const std::set<double>& values);
  [[nodiscard]] Result<> look_closer(const FillTerms& terms, const MapInfo& map);
  [[nodiscard]] std::map<double, Lie> lies(const FillTerms& terms, const MapInfo& map) const;
  [[nodiscard]] Code code_of(double value) const;
  [[nodiscard]] Result<bool> is_left_out(Code low, Code high, const Lie& lie);
  [[nodiscard]] bool is_left_out(const Rect& tile, Code code) const;

  std::shared_ptr<const CellSource> map_;
  OpenWith open_with_;                 // Only a map of amounts keeps it.
  std::map<double, Code> told_apart_;  // The values that such a map is read for.
  FillSample sample_;
  int across_ = 0;
  ValueTally values_;
  std::set<Code> traced_;
  std::optional<CountedCells> counted_;
  std::set<double> left_out_;
};

}  // namespace patchcensus
