// Puts the question about fill (fill_question.h) to a map: first by a sample, and again once a job
// has read the cells, with all the values that it has met.
#pragma once

#include <memory>
#include <span>

#include "grid/fill_question.h"
#include "grid/fill_sample.h"

namespace patchcensus {

using ValueSink = std::function<void(const ValueTally&)>;

// Opens the map anew. If its reader applies the reclass, it tells the sink of the stored values.
using OpenWith =
    std::function<Result<std::shared_ptr<const CellSource>>(const Reclass&, ValueSink)>;

[[nodiscard]] ValueTally tally_of(std::span<const Code> classes);

// The question must be the same in all calls.
class FillInquiry {
 public:
  // For a map whose cells are its values.
  [[nodiscard]] static Result<FillInquiry> begin(std::shared_ptr<const CellSource> map,
                                                 const FillQuestion& question);

  // For one with fractions, or more values than a map may have classes. Its suspects are read as
  // classes, and its other values in narrow ranges. `known` are values that it is known to hold.
  [[nodiscard]] static Result<FillInquiry> begin_with_amounts(const OpenWith& open_with,
                                                              const FillQuestion& question,
                                                              const ValueTally& known = {});

  // Fails with the question, if there is one. `met` are further values, which lie in `area`.
  [[nodiscard]] Result<> conclude(const FillQuestion& question, const ValueTally& met = {},
                                  const Rect& area = {});

  // Whether it can tell where the suspects among those lie. If not, begin with amounts.
  [[nodiscard]] bool can_find(const FillQuestion& question, const ValueTally& met) const;

  [[nodiscard]] const FillSample& sample() const { return sample_; }
  [[nodiscard]] const ValueTally& values() const { return values_; }

 private:
  explicit FillInquiry(std::shared_ptr<const CellSource> map)
      : map_(std::move(map)), sample_(*map_) {}

  [[nodiscard]] std::optional<Code> code_of(double value) const;

  std::shared_ptr<const CellSource> map_;
  FillSample sample_;
  ValueTally values_;
  std::map<double, Code> kept_apart_;  // Empty unless the map is read in ranges.
};

}  // namespace patchcensus
