#include "control/result_pages.h"

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/resting_place.h"

#include <numeric>

#include "store/promised.h"

namespace patchcensus {

ResultPages::ResultPages(ResultFile result, std::string folder, uint64_t page_bytes)
    : entries_(std::move(result.entries)),
      folder_(std::move(folder)),
      layout_(std::move(result.document), entries_.count()),
      ending_(layout_.ending() + '\n'),
      offsets_(entries_.count() + 1),
      page_starts_{0} {
  const auto regions = static_cast<uint32_t>(offsets_.size() - 1);
  entries_.for_each_entry([&](const EntryInfo& entry) {
    offsets_[entry.region + 1] = layout_.before(entry.region).size() + entry.text_bytes;
  });
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  for (uint32_t region = 1; region < regions; ++region) {
    if (offsets_[region] - offsets_[page_starts_.back()] >= page_bytes) {
      page_starts_.push_back(region);
    }
  }
  page_starts_.push_back(regions);
}

Result<std::string> ResultPages::begin_page(size_t page) const {
  const uint32_t first = page_starts_[page];
  const uint32_t end = page_starts_[page + 1];
  const std::string_view ending = page + 1 == size() ? ending_ : std::string_view();
  std::string text;
  text.reserve(offsets_[end] - offsets_[first] + ending.size());
  for (uint32_t region = first; region < end; ++region) {
    rest_if_due();
    text += layout_.before(region);
    text.resize(offsets_[region + 1] - offsets_[first]);
  }
  text += ending;
  TRY(copy_entries(entries_.inline_blocks, entries_.inline_bytes, page, text.data()));
  return text;
}

std::vector<size_t> ResultPages::parts_of(size_t page) const {
  std::vector<size_t> parts;
  const auto is_needed = [&](const EntryBlock& block) { return is_on_page(block, page); };
  for (size_t part = 0; part < entries_.parts.size(); ++part) {
    if (std::ranges::any_of(entries_.parts[part].blocks, is_needed)) parts.push_back(part);
  }
  return parts;
}

Result<> ResultPages::fill(Store& store, size_t page, size_t part, char* text) const {
  TRY_ASSIGN(const std::string compressed, read_entry_part(store, folder_, entries_.parts[part]));
  return copy_entries(entries_.parts[part].blocks, compressed, page, text);
}

Result<std::string> ResultPages::read_page(Store& store, size_t page, size_t at_once) const {
  TRY_ASSIGN(std::string text, begin_page(page));
  const std::vector<size_t> parts = parts_of(page);
  FirstError error;
  in_parallel(at_once, parts.size(), [&](const auto& next) {
    for (auto i = next(); i && !error.failed(); i = next()) {
      error.note(fill(store, page, parts[*i], text.data()));
    }
  });
  TRY(error.result());
  return text;
}

bool ResultPages::is_on_page(const EntryInfo& entry, size_t page) const {
  return entry.region >= page_starts_[page] && entry.region < page_starts_[page + 1];
}

bool ResultPages::is_on_page(const EntryBlock& block, size_t page) const {
  const auto next =
      std::ranges::lower_bound(block.entries, page_starts_[page], {}, &EntryInfo::region);
  return next != block.entries.end() && is_on_page(*next, page);
}

Result<> ResultPages::copy_entries(const std::vector<EntryBlock>& blocks,
                                   std::string_view compressed, size_t page, char* text) const {
  Reader in(compressed);
  for (const EntryBlock& block : blocks) {
    const std::string_view frame = in.raw(block.compressed_bytes);
    if (!is_on_page(block, page)) continue;
    rest_if_due();
    const auto copy = [&](const EntryInfo& entry, std::string_view one) {
      if (!is_on_page(entry, page)) return;
      const uint64_t end = offsets_[entry.region + 1] - offsets_[page_starts_[page]];
      std::ranges::copy(one, text + end - one.size());
    };
    if (!unpack_entries(block, frame, copy)) {
      return damaged_object(folder_, "holds entries that cannot be decompressed", submit_again);
    }
  }
  return {};
}

}  // namespace patchcensus
