// What a pass of a census does about medians, for a whole map and for regions alike.
//
// The first pass is the census itself, and each landscape is reported as soon as it is complete.
// But one whose medians its histograms leave open is *unsettled*: its totals go up to the root,
// which stores them. Later passes look only at those landscapes, and measure only the variables
// that are still sought. The root of the last one reports them all.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

// What the root holds back until every median is found.
struct HeldBack {
  std::vector<Unsettled> landscapes;
  RegionEntries entries;  // Of the regions that the first pass has settled.
};

void write(Writer& out, const std::vector<Unsettled>& landscapes);
[[nodiscard]] std::vector<Unsettled> read_unsettled(Reader& in);

class MedianPass {
 public:
  // Nothing if the job wants no medians.
  [[nodiscard]] static Result<std::optional<MedianPass>> open(const Inputs& inputs,
                                                              std::string_view carried);

  [[nodiscard]] bool is_first() const { return searches_.is_first_pass; }
  [[nodiscard]] const MedianSearches& searches() const { return searches_; }

  // The job's own inputs, and those less all that this pass does not need.
  [[nodiscard]] const Inputs& asked() const { return asked_; }
  [[nodiscard]] Inputs needed() const;

  // Bounds what a task sends of one landscape.
  void thin_answer(Totals& totals) const;

  // The root's step. Either it returns the Outcome::next_pass, or `held` now has the totals of the
  // first pass with every median.
  [[nodiscard]] Result<std::optional<std::string>> conclude(HeldBack& held) const;

 private:
  explicit MedianPass(Inputs asked) : asked_(std::move(asked)) {}

  Result<> read_carried(std::string_view carried);
  Result<> add_first_pass(HeldBack& held) const;
  [[nodiscard]] Result<std::string> carry(const HeldBack& held) const;

  Inputs asked_;
  MedianSearches searches_;
  size_t bounds_sent_ = 0;
  uint64_t held_back_ = 0;  // The checksum of what the pass before has stored.
};

}  // namespace patchcensus
