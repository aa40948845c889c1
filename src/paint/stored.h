// A labelled map in the store. docs/internals/formats.md gives the layouts.
//
//     <folder>labels               the index: the layout, the CRS, and the list of fragments
//     <folder><checksum>.labels    a fragment
//     <folder><rect>.<cuts>.summaries   from the first pass: the summaries of a rectangle's parts
//     <folder><rect>.rim           from the second: the final labels on a rectangle's rim
//
// A key decides its object's bytes, so attempts cannot contradict each other. A fragment belongs to
// the map only if the index lists it.
#pragma once

#include "base/bytes.h"
#include "paint/hand_down.h"
#include "paint/tiff.h"
#include "store/store.h"

namespace patchcensus {

struct FragmentName {
  uint64_t checksum = 0;
  uint64_t blocks = 0;
  uint64_t data_bytes = 0;
};

void write(Writer& out, const std::vector<FragmentName>& names);
[[nodiscard]] std::vector<FragmentName> read_fragment_names(Reader& in);

struct LabelIndex {
  LabelLayout layout;
  std::vector<TiffField> geo_tags;
  std::vector<FragmentName> fragments;

  [[nodiscard]] uint64_t data_bytes() const;
  [[nodiscard]] bool is_complete() const;
};

// Every method blocks. An object that is missing or altered is Problem::damaged.
class StoredLabels {
 public:
  StoredLabels(Store& store, std::string folder) : store_(store), folder_(std::move(folder)) {}

  [[nodiscard]] Result<> put_index(const LabelIndex& index) const;
  [[nodiscard]] Result<LabelIndex> index() const;

  [[nodiscard]] Result<FragmentName> put_fragment(const LabelFragment& fragment) const;
  [[nodiscard]] Result<LabelFragment> fragment(const FragmentName& name,
                                               const LabelLayout& layout) const;
  [[nodiscard]] std::string key_of(const FragmentName& name) const;

  [[nodiscard]] Result<> put_summaries(const Rect& rect, const std::vector<Summary>& parts) const;
  [[nodiscard]] Result<std::vector<Summary>> summaries(const Rect& rect,
                                                       const std::vector<Rect>& parts,
                                                       const Frame& frame) const;

  [[nodiscard]] Result<> put_rim(const Rect& rect, const RimLabels& labels) const;
  [[nodiscard]] Result<RimLabels> rim(const Rect& rect) const;

 private:
  Store& store_;
  std::string folder_;
};

}  // namespace patchcensus
