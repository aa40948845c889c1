#include "census/region_entries.h"

#include <utility>

#include "base/compression.h"
#include "census/layers.h"
#include "regions/layer.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag part_tag = "PCent001";

// A reader decompresses a whole block to get at any entry of it, and fetches a whole part to get at
// any block. Both are closed once they pass these sizes.
constexpr uint64_t block_text_bytes = 256 << 10;
constexpr size_t part_bytes = 2 << 20;

// Entries wait to be sorted by region, so that each block covers a narrow range of the result.
constexpr uint64_t max_waiting_bytes = 4 << 20;

uint64_t compressed_bytes_of(const std::vector<EntryBlock>& blocks) {
  uint64_t bytes = 0;
  for (const EntryBlock& block : blocks) bytes += block.compressed_bytes;
  return bytes;
}

void write_blocks(Writer& out, const std::vector<EntryBlock>& blocks) {
  out.number(blocks.size());
  for (const EntryBlock& block : blocks) {
    out.number(block.compressed_bytes);
    out.number(block.entries.size());
    uint32_t previous = 0;
    for (const EntryInfo& entry : block.entries) {
      out.number(entry.region - std::exchange(previous, entry.region));
      out.number(entry.text_bytes);
    }
  }
}

// `text_bytes_left` keeps a damaged index from making its reader allocate without limit.
std::vector<EntryBlock> read_blocks(Reader& in, uint64_t& text_bytes_left) {
  std::vector<EntryBlock> blocks;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    EntryBlock& block = blocks.emplace_back();
    block.compressed_bytes = in.number_up_to(2 * max_result_bytes);
    block.entries.resize(in.count());
    in.require(!block.entries.empty());
    uint32_t region = 0;
    for (EntryInfo& entry : block.entries) {
      region += static_cast<uint32_t>(in.number_up_to(max_layers * max_regions - 1 - region));
      entry = {region, in.number_up_to(text_bytes_left)};
      text_bytes_left -= entry.text_bytes;
    }
  }
  return blocks;
}

}  // namespace

std::string entry_part_key(const std::string& folder, uint64_t checksum) {
  return fmt::format("{}{:016x}.entries", folder, checksum);
}

Result<> check_result_bytes(uint64_t text_bytes) {
  if (text_bytes <= max_result_bytes) return {};
  return fail(
      Problem::bad_input,
      "The result would take more than {} MiB; ask for fewer --metrics, classes or regions.",
      max_result_bytes >> 20);
}

uint64_t EntryBlock::text_bytes() const {
  uint64_t bytes = 0;
  for (const EntryInfo& entry : entries) bytes += entry.text_bytes;
  return bytes;
}

bool RegionEntries::has_each_once(size_t regions) const {
  std::vector<bool> seen(regions);
  for_each_entry([&](const EntryInfo& entry) {
    if (entry.region < regions) seen[entry.region] = true;
  });
  return count() == regions && std::find(seen.begin(), seen.end(), false) == seen.end();
}

size_t RegionEntries::count() const {
  size_t entries = 0;
  for_each_entry([&](const EntryInfo& /*entry*/) { ++entries; });
  return entries;
}

void RegionEntries::append(RegionEntries later) {
  const auto renumber = [first = static_cast<uint32_t>(count())](std::vector<EntryBlock>& blocks) {
    for (EntryBlock& block : blocks) {
      for (EntryInfo& entry : block.entries) entry.region += first;
    }
  };
  for (EntryPart& part : later.parts) renumber(part.blocks);
  renumber(later.inline_blocks);
  std::ranges::move(later.parts, std::back_inserter(parts));
  std::ranges::move(later.inline_blocks, std::back_inserter(inline_blocks));
  inline_bytes += later.inline_bytes;
}

bool unpack_entries(const EntryBlock& block, std::string_view compressed,
                    const std::function<void(const EntryInfo&, std::string_view)>& take) {
  std::string plain(block.text_bytes(), '\0');
  if (!decompress(compressed, plain.data(), plain.size())) return false;
  Reader in(plain);
  for (const EntryInfo& entry : block.entries) take(entry, in.raw(entry.text_bytes));
  return true;
}

Result<std::vector<std::string>> RegionEntries::inline_texts() const {
  std::vector<std::string> texts(count());
  const auto keep = [&](const EntryInfo& entry, std::string_view text) {
    texts[entry.region] = text;
  };
  Reader in(inline_bytes);
  for (const EntryBlock& block : inline_blocks) {
    if (unpack_entries(block, in.raw(block.compressed_bytes), keep)) continue;
    return fail(Problem::failed, "A worker's answer cannot be read; please report this as a bug.");
  }
  return texts;
}

void write(Writer& out, const RegionEntries& entries) {
  out.number(entries.parts.size());
  for (const EntryPart& part : entries.parts) {
    out.fixed(part.checksum);
    write_blocks(out, part.blocks);
  }
  write_blocks(out, entries.inline_blocks);
  out.raw(entries.inline_bytes);
}

RegionEntries read_region_entries(Reader& in) {
  RegionEntries entries;
  uint64_t text_bytes_left = max_result_bytes;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    entries.parts.push_back({in.fixed<uint64_t>(), read_blocks(in, text_bytes_left)});
  }
  entries.inline_blocks = read_blocks(in, text_bytes_left);
  entries.inline_bytes = in.raw(compressed_bytes_of(entries.inline_blocks));
  return entries;
}

Result<> EntryWriter::add(uint32_t region, std::string text) {
  text_bytes_ += text.size();
  TRY(check_result_bytes(text_bytes_));
  waiting_bytes_ += text.size();
  waiting_.emplace_back(region, std::move(text));
  if (waiting_bytes_ < max_waiting_bytes) return {};
  compress_waiting();
  return store_inline_over(part_bytes);
}

Result<> EntryWriter::add(RegionEntries more) {
  more.for_each_entry([&](const EntryInfo& entry) { text_bytes_ += entry.text_bytes; });
  TRY(check_result_bytes(text_bytes_));
  std::ranges::move(more.parts, std::back_inserter(entries_.parts));
  std::ranges::move(more.inline_blocks, std::back_inserter(entries_.inline_blocks));
  entries_.inline_bytes += more.inline_bytes;
  return store_inline_over(part_bytes);
}

Result<RegionEntries> EntryWriter::finish(size_t max_inline_bytes) {
  compress_waiting();
  TRY(store_inline_over(max_inline_bytes));
  return std::move(entries_);
}

void EntryWriter::compress_waiting() {
  thread_local Compressor compressor(1);
  std::ranges::sort(waiting_);
  std::string text;
  EntryBlock block;
  for (const auto& [region, entry] : waiting_) {
    text += entry;
    block.entries.push_back({region, entry.size()});
    if (text.size() < block_text_bytes && &entry != &waiting_.back().second) continue;
    const std::string_view compressed = compressor.compress(text.data(), text.size());
    block.compressed_bytes = compressed.size();
    entries_.inline_bytes += compressed;
    entries_.inline_blocks.push_back(std::exchange(block, {}));
    text.clear();
  }
  waiting_.clear();
  waiting_bytes_ = 0;
}

Result<> EntryWriter::store_inline_over(size_t bytes) {
  if (store_ == nullptr || entries_.inline_bytes.size() <= bytes) return {};
  const std::string sealed = seal(part_tag, std::exchange(entries_.inline_bytes, {}));
  entries_.parts.push_back({seal_of(sealed), std::exchange(entries_.inline_blocks, {})});
  return store_->put(entry_part_key(folder_, seal_of(sealed)), sealed);
}

Result<std::string> read_entry_part(Store& store, const std::string& folder,
                                    const EntryPart& part) {
  const auto decode = [&](std::string_view sealed) -> Result<std::string> {
    TRY_ASSIGN(const std::string_view body, unseal(part_tag, sealed));
    if (seal_of(sealed) == part.checksum && body.size() == compressed_bytes_of(part.blocks)) {
      return std::string(body);
    }
    return fail(Problem::damaged, "is not a part of this job's result");
  };
  return read_promised(store, entry_part_key(folder, part.checksum), submit_again, decode);
}

}  // namespace patchcensus
