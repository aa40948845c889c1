// The text of a stored result, put together a page at a time.
//
//     parts, as tasks wrote them     [r0 r1 r4 r5]  [r2 r3 r6 r7]
//     pages, in region order         {"regions":[ r0 r1 r2 r3 | r4 r5 r6 r7 ],"run":...}
//
// Tasks finish regions by where they lie, which is not their order in the result. But the index
// gives each entry's length, and so its place. A page starts as a buffer with gaps, and each part
// that has entries for it fills its own gaps. Memory follows the page's size, whatever the order of
// the regions. That order only decides for how many pages a part is read.
#pragma once

#include "control/result_file.h"

namespace patchcensus {

// May be used from many threads at once.
class ResultPages {
 public:
  // A page ends with the entry that takes it past `page_bytes`.
  // Requires: `result` is as read_result gives it.
  ResultPages(ResultFile result, std::string folder, uint64_t page_bytes);

  [[nodiscard]] size_t size() const { return page_starts_.size() - 1; }
  [[nodiscard]] uint64_t total_bytes() const { return offsets_.back() + ending_.size(); }

  // The whole of one page, from so many parts at a time.
  [[nodiscard]] Result<std::string> read_page(Store& store, size_t page, size_t at_once = 1) const;

 private:
  // All of the page but the entries that are in parts.
  [[nodiscard]] Result<std::string> begin_page(size_t page) const;

  // The numbers of the parts that have the rest.
  [[nodiscard]] std::vector<size_t> parts_of(size_t page) const;

  // Blocks on the store. Different parts may fill the same `text` at the same time.
  [[nodiscard]] Result<> fill(Store& store, size_t page, size_t part, char* text) const;

  [[nodiscard]] bool is_on_page(const EntryInfo& entry, size_t page) const;
  [[nodiscard]] bool is_on_page(const EntryBlock& block, size_t page) const;
  Result<> copy_entries(const std::vector<EntryBlock>& blocks, std::string_view compressed,
                        size_t page, char* text) const;

  RegionEntries entries_;
  std::string folder_;
  ResultLayout layout_;
  std::string ending_;                 // All that follows the last entry.
  std::vector<uint64_t> offsets_;      // Of the text before each entry, and then of the ending.
  std::vector<uint32_t> page_starts_;  // Each page's first region, and then the number of regions.
};

}  // namespace patchcensus
