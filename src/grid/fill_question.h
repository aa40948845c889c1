// Refuses a map that seems to hold fill, until the user has said what that value is.
//
// A value is asked about if it lies only round the rim (fill_sample.h), or if no map of this kind
// has such a class: -9999, a stray 255, a 0 or 255 among a product's codes, a 255 among
// percentages, a value that the map itself names "No data", usual fill that alone is missing from
// the legend, or what a no-data value that the cells' type cannot hold became when it was stored.
#pragma once

#include <functional>
#include <memory>

#include "grid/fill.h"
#include "grid/fill_sample.h"
#include "grid/reclass.h"

namespace patchcensus {

class FillQuestion {
 public:
  // A value needs no question if the reclass leaves it out, or a legend names it as a class.
  FillQuestion(Fill fill, Reclass reclass, Legend chosen)
      : fill_(std::move(fill)), reclass_(std::move(reclass)), chosen_(std::move(chosen)) {}

  // Fails with the question, if the sample of the map's own values raises one.
  [[nodiscard]] Result<> ask(const MapInfo& map, const FillSample& sample) const;

  // The sample of a large map can miss a value that is no class. This gives the same map, whose
  // reads fail with the question if they meet one.
  [[nodiscard]] std::shared_ptr<const CellSource> watch(std::shared_ptr<const CellSource> map,
                                                        const FillSample& sample) const;

  // The same for a map whose reader applies the reclass, and so would hide such values.
  using OpenWith = std::function<Result<std::shared_ptr<const CellSource>>(const Reclass&)>;
  [[nodiscard]] Result<std::shared_ptr<const CellSource>> watch_reclassed(
      const MapInfo& map, const FillSample& sample, const OpenWith& open_with) const;

 private:
  [[nodiscard]] bool is_answered(Code code) const;
  [[nodiscard]] bool is_settled(Code code, const MapInfo& map) const;
  [[nodiscard]] std::map<Code, Error> never_classes(const MapInfo& map,
                                                    const FillSample& sample) const;
  [[nodiscard]] Error question(std::string_view finding, std::string_view answer) const;

  Fill fill_;
  Reclass reclass_;
  Legend chosen_;
};

// For a map of measurements, whose values are no classes. Usual values of fill stay as they are,
// and the others fall into narrow ranges, so that the map can be sampled.
[[nodiscard]] Reclass ranges_for_sampling();

}  // namespace patchcensus
