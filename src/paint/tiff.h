// Puts the fragments of a labelled map together as one BigTIFF, without decompressing any.
//
//     opening | the data of each fragment, in any order | closing
//
// The closing holds the directories, which say where each tile lies. So the file can be sent as
// it is made, and all that is remembered meanwhile is 12 bytes for each tile.
#pragma once

#include "paint/fragment.h"
#include "raster/crs/geo_tags.h"

namespace patchcensus {

class TiffAssembly {
 public:
  static constexpr uint64_t opening_bytes = 16;

  TiffAssembly(const LabelLayout& layout, std::vector<TiffField> geo_tags);

  // For a file whose fragments hold this much data in all.
  [[nodiscard]] static std::string opening(uint64_t data_bytes);
  [[nodiscard]] uint64_t file_bytes(uint64_t data_bytes) const;

  // Notes that the fragment's data comes next. Requires: its tiles belong to the layout.
  void add(const LabelFragment& fragment);

  [[nodiscard]] uint64_t data_bytes() const { return data_bytes_; }
  [[nodiscard]] bool is_complete() const { return blocks_ == layout_.blocks_in(layout_.bounds); }
  [[nodiscard]] std::string closing() const { return closing_after(data_bytes_); }

 private:
  [[nodiscard]] std::string closing_after(uint64_t data_bytes) const;
  [[nodiscard]] std::vector<TiffField> fields_of(size_t level) const;

  LabelLayout layout_;
  std::vector<TiffField> geo_tags_;
  std::vector<uint64_t> offsets_;  // Zero for a tile of no-data, which is left out.
  std::vector<uint32_t> sizes_;
  uint64_t data_bytes_ = 0;
  uint64_t blocks_ = 0;
};

}  // namespace patchcensus
