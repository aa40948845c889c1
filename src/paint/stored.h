// A labelled map in the store. docs/formats.md gives the layouts.
//
//     <folder>labels               the index: the layout, the CRS, and the list of pieces
//     <folder><checksum>.labels    a piece
//     <folder><rect>.summaries     from the first pass: the summaries of a region's parts
//     <folder><rect>.rim           from the second: the final labels on a region's rim
//
// A key decides its object's bytes, so attempts cannot contradict each other. A piece belongs to
// the map only if the index lists it.
#pragma once

#include "base/bytes.h"
#include "paint/hand_down.h"
#include "paint/tiff.h"
#include "store/store.h"

namespace patchcensus {

struct PieceName {
  uint64_t checksum = 0;
  uint64_t blocks = 0;
  uint64_t data_bytes = 0;
};

void write(Writer& out, const std::vector<PieceName>& names);
[[nodiscard]] std::vector<PieceName> read_piece_names(Reader& in);

struct LabelIndex {
  LabelLayout layout;
  std::vector<TiffField> geo_tags;
  std::vector<PieceName> pieces;

  [[nodiscard]] uint64_t data_bytes() const;
  [[nodiscard]] bool is_complete() const;
};

// Every method blocks. An object that is missing or altered is Problem::damaged.
class StoredLabels {
 public:
  StoredLabels(Store& store, std::string folder) : store_(store), folder_(std::move(folder)) {}

  [[nodiscard]] Result<> put_index(const LabelIndex& index) const;
  [[nodiscard]] Result<LabelIndex> index() const;

  [[nodiscard]] Result<PieceName> put_piece(const LabelPiece& piece) const;
  [[nodiscard]] Result<LabelPiece> piece(const PieceName& name, const LabelLayout& layout) const;
  [[nodiscard]] std::string key_of(const PieceName& name) const;

  [[nodiscard]] Result<> put_summaries(const Rect& region, const std::vector<Summary>& parts) const;
  [[nodiscard]] Result<std::vector<Summary>> summaries(const Rect& region,
                                                       const std::vector<Rect>& parts,
                                                       const Frame& frame) const;

  [[nodiscard]] Result<> put_rim(const Rect& region, const RimLabels& labels) const;
  [[nodiscard]] Result<RimLabels> rim(const Rect& region) const;

 private:
  Store& store_;
  std::string folder_;
};

}  // namespace patchcensus
