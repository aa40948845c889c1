// The entries of finished regions, on their way from the workers to the client.
//
// A task compresses the entries that it finishes into blocks. While these are few, they travel with
// its answer, and cost no request to the store. Whoever holds too many writes them out as parts,
// and from there on only the index travels: which regions each block holds, and how long their
// entries are. So the parts number about as many as the leads, however many leaves there are, and a
// reader knows where each entry belongs in the result before it has read any part.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "store/store.h"

namespace patchcensus {

// Clients parse a result whole.
inline constexpr uint64_t max_result_bytes = uint64_t{512} << 20;

// Fails if entries of that many bytes make too large a result.
[[nodiscard]] Result<> check_result_bytes(uint64_t text_bytes);

struct EntryInfo {
  uint32_t region = 0;
  uint64_t text_bytes = 0;
};

// Entries that were compressed together, with nothing between them.
struct EntryBlock {
  std::vector<EntryInfo> entries;  // By ascending region, and never empty.
  uint64_t compressed_bytes = 0;

  [[nodiscard]] uint64_t text_bytes() const;
};

// Gives `take` the text of each entry. False if the bytes are not that block's.
[[nodiscard]] bool unpack_entries(
    const EntryBlock& block, std::string_view compressed,
    const std::function<void(const EntryInfo&, std::string_view)>& take);

// Blocks that lie one after another in one object of the store, which is named by its checksum.
struct EntryPart {
  uint64_t checksum = 0;
  std::vector<EntryBlock> blocks;
};

[[nodiscard]] std::string entry_part_key(const std::string& folder, uint64_t checksum);

struct RegionEntries {
  std::vector<EntryPart> parts;
  std::vector<EntryBlock> inline_blocks;  // Those that are in no part.
  std::string inline_bytes;

  // Calls `visit` with each block's EntryInfo, in no particular order.
  template <class Visit>
  void for_each_entry(Visit visit) const {
    const auto visit_all = [&](const std::vector<EntryBlock>& blocks) {
      for (const EntryBlock& block : blocks) std::ranges::for_each(block.entries, visit);
    };
    for (const EntryPart& part : parts) visit_all(part.blocks);
    visit_all(inline_blocks);
  }

  // Whether there is exactly one entry for each of the regions 0 to `regions` - 1.
  [[nodiscard]] bool has_each_once(size_t regions) const;
  [[nodiscard]] size_t count() const;

  // Numbers the regions of `later` after these.
  void append(RegionEntries later);

  // By region. Requires: there are no parts, and each region has one entry.
  [[nodiscard]] Result<std::vector<std::string>> inline_texts() const;
};

void write(Writer& out, const RegionEntries& entries);
[[nodiscard]] RegionEntries read_region_entries(Reader& in);

// Gathers one task's entries in bounded memory. Objects are named by their checksums, so attempts
// cannot contradict each other. Every method may block on the store.
class EntryWriter {
 public:
  EntryWriter(Store& store, std::string folder) : store_(&store), folder_(std::move(folder)) {}
  EntryWriter() = default;  // It keeps them all inline.

  [[nodiscard]] Result<> add(uint32_t region, std::string text);

  // Takes over those of another task, without decompressing them.
  [[nodiscard]] Result<> add(RegionEntries more);

  // Stores the inline blocks too, unless they take at most `max_inline_bytes`.
  [[nodiscard]] Result<RegionEntries> finish(size_t max_inline_bytes);

 private:
  void compress_waiting();
  Result<> store_inline_over(size_t bytes);

  Store* store_ = nullptr;
  std::string folder_;
  std::vector<std::pair<uint32_t, std::string>> waiting_;
  uint64_t waiting_bytes_ = 0;
  uint64_t text_bytes_ = 0;  // Of all entries so far.
  RegionEntries entries_;
};

// The part's blocks, still compressed. A missing or altered object is Problem::damaged.
[[nodiscard]] Result<std::string> read_entry_part(Store& store, const std::string& folder,
                                                  const EntryPart& part);

}  // namespace patchcensus
