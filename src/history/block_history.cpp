#include "history/block_history.h"

#include <utility>

#include "base/compression.h"

namespace patchcensus {
namespace {

enum RunList : uint8_t { low_gaps, high_gaps, run_lengths, run_codes };

constexpr size_t longest_changed_run = 256;

// About what a run takes once it is compressed.
constexpr size_t bytes_of_a_changed_run = 2;

size_t next_change(std::span<const uint8_t> cells, std::span<const uint8_t> before, size_t at) {
  constexpr size_t stride = 16;
  while (at + stride <= cells.size() && std::memcmp(&cells[at], &before[at], stride) == 0)
    at += stride;
  while (at < cells.size() && cells[at] == before[at]) ++at;
  return at;
}

// A run may bridge cells that have its code already. False once there would be more than `most`.
bool add_changed_runs(std::span<const uint8_t> cells, std::span<const uint8_t> before, size_t most,
                      ChangedRuns& runs) {
  for (size_t done = 0, start; (start = next_change(cells, before, done)) < cells.size(); --most) {
    if (most == 0) return false;
    size_t last = start;
    const size_t limit = std::min(cells.size(), start + longest_changed_run);
    for (size_t at = start + 1; at < limit && cells[at] == cells[start]; ++at) {
      if (cells[at] != before[at]) last = at;
    }
    runs[low_gaps].push_back(static_cast<uint8_t>(start - done));
    runs[high_gaps].push_back(static_cast<uint8_t>((start - done) >> 8));
    runs[run_lengths].push_back(static_cast<uint8_t>(last - start));
    runs[run_codes].push_back(cells[start]);
    done = last + 1;
  }
  return true;
}

}  // namespace

SeriesBytes::SeriesBytes(std::span<const Code> codes, const Reclass& reclass)
    : codes_(codes), reclass_(reclass) {
  thread_local Cells none;
  std::ignore = decoder_for({}, none);
  palette_ = none.palette;
  for (const Code code : codes)
    bytes_.push_back(std::ranges::find(palette_, reclassed(reclass, code)) - palette_.begin());
}

// A decoder gives out bytes in the order in which it meets the codes.
BlockDecoder SeriesBytes::decoder_for(const Rect& block, Cells& cells) const {
  BlockDecoder decoder(block, cells, reclass_);
  for (const Code code : codes_) std::ignore = decoder.fill(code, {});
  return decoder;
}

bool SeriesBytes::decode(std::string_view stored, const Rect& block, Cells& cells) const {
  thread_local BlockRuns runs;
  return open_block(stored, block, runs) && decoder_for(block, cells).add(runs, block) &&
         cells.palette == palette_;
}

Palette SeriesBytes::palette_for(std::span<const Code> classes) const {
  Palette palette;
  palette.fill(no_data);
  for (size_t i = 0; i < codes_.size(); ++i) {
    if (codes_[i] == no_data || std::ranges::binary_search(classes, codes_[i]))
      palette[bytes_[i]] = palette_[bytes_[i]];
  }
  return palette;
}

void BlockHistoryWriter::add_year(std::string_view stored, std::span<const uint8_t> cells,
                                  std::span<const uint8_t> before) {
  const size_t earlier = runs_[0].size();
  if (!before.empty() &&
      add_changed_runs(cells, before, stored.size() / bytes_of_a_changed_run, runs_)) {
    return years_.number(runs_[0].size() - earlier + 1);
  }
  for (auto& list : runs_) list.resize(earlier);
  years_.number(0);
  years_.text(stored);
}

std::string BlockHistoryWriter::take() {
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_minMatch, 7}});
  for (auto& each : runs_) {
    const std::vector<uint8_t> list = std::move(each);
    const std::string_view plain(reinterpret_cast<const char*>(list.data()), list.size());
    const auto compressed = list.empty() ? plain : compressor.compress(list.data(), list.size());
    years_.text(compressed.size() < plain.size() ? compressed : plain);
  }
  return years_.take();
}

bool BlockHistory::open(std::string_view record, const Rect& block, size_t years) {
  Reader in(record);
  block_ = block;
  year_.reset();
  runs_ = {};
  years_.resize(years);
  for (size_t runs = 0; Year & year : years_) {
    const size_t runs_and_one = in.number_up_to(block.cell_count() + 1);
    year.whole = runs_and_one == 0 ? in.text() : std::string_view();
    year.end_run = runs += std::max<size_t>(runs_and_one, 1) - 1;
  }
  for (std::string_view& list : compressed_) list = in.text();
  return in.finished() && !years_.empty() && !years_.front().whole.empty();
}

bool BlockHistory::for_runs_of(size_t year, const auto& visit) {
  const size_t first = years_[year - 1].end_run;
  const size_t end = years_[year].end_run;
  if (first == end) return true;
  if (!decompress_runs()) return false;
  const uint8_t* const low = runs_[low_gaps].data();
  const uint8_t* const high = runs_[high_gaps].data();
  const uint8_t* const lengths = runs_[run_lengths].data();
  const uint8_t* const codes = runs_[run_codes].data();
  const size_t cells = block_.cell_count();
  for (size_t run = first, at = 0; run < end; ++run) {
    at += low[run] + (size_t{high[run]} << 8);
    const size_t length = lengths[run] + size_t{1};
    if (at + length > cells || !visit(at, length, codes[run])) return false;
    at += length;
  }
  return true;
}

bool BlockHistory::is_unchanged_in(size_t year, const Rect& part) {
  const auto cols = static_cast<size_t>(block_.cols);
  const size_t first = (part.row - block_.row) * cols + (part.col - block_.col);
  const size_t end = first + (part.rows - 1) * cols + part.cols;
  const auto misses_it = [&](size_t at, size_t length, uint8_t /*code*/) {
    if (at + length <= first || at >= end) return true;
    const size_t past_its_west = (std::max(at, first) - first) % cols;
    return std::cmp_greater_equal(past_its_west, part.cols) && past_its_west + length <= cols;
  };
  return years_[year].whole.empty() && for_runs_of(year, misses_it);
}

const Cells* BlockHistory::cells_in(size_t year, const SeriesBytes& bytes) {
  size_t at = year;
  while (years_[at].whole.empty()) --at;
  const auto held = std::exchange(year_, std::nullopt);
  if (held && at <= *held && *held <= year && bytes_ == bytes.bytes()) {
    at = *held;
  } else {
    if (!bytes.decode(years_[at].whole, block_, cells_)) return nullptr;
    bytes_ = bytes.bytes();
  }
  const auto write_run = [cells = cells_.data(), known = std::span(bytes_)](
                             size_t start, size_t length, uint8_t code) {
    if (code < known.size()) std::memset(cells + start, known[code], length);
    return code < known.size();
  };
  while (at < year) {
    if (!for_runs_of(++at, write_run)) return nullptr;
  }
  year_ = year;
  return &cells_;
}

bool BlockHistory::decompress_runs() {
  const size_t count = years_.back().end_run;
  if (runs_[0].size() == count) return true;
  ChangedRuns runs;
  for (size_t i = 0; i < runs.size(); ++i) {
    runs[i].resize(count);
    if (compressed_[i].size() == count) {
      std::ranges::copy(compressed_[i], runs[i].begin());
    } else if (!decompress(compressed_[i], runs[i].data(), count)) {
      return false;
    }
  }
  runs_ = std::move(runs);
  return true;
}

}  // namespace patchcensus
