#include "history/place_history.h"

#include "base/check.h"
#include "base/memory_meter.h"
#include "store/derived.h"
#include "store/read_through.h"

namespace patchcensus {
namespace {

constexpr Shape pack_of_history{pack_side, pack_side};
constexpr Shape block_of_history{block_side, block_side};

constexpr Duration time_to_read_a_directory = std::chrono::milliseconds(50);
constexpr size_t most_pages_with_the_head = 4;

// A place of more blocks hardly ever stays the same for a year.
constexpr size_t most_parts_noted = 64;

// Three tiles of land, which arrive in 5 ms. Another read costs more, and may be a slow one.
constexpr uint64_t widest_gap_between_tiles_bytes = 512 << 10;

std::pair<int64_t, int64_t> corner_of(const Rect& part, Shape step) {
  return {part.row / step.rows, part.col / step.cols};
}

// The squares of that grid which any of the places touch, cut to `whole`, in row-major order.
std::vector<Rect> squares_under(std::span<const Rect> places, Shape step, const Rect& whole) {
  std::map<std::pair<int64_t, int64_t>, Rect> found;
  for (const Rect& place : places) {
    if (intersect(place, whole).empty()) continue;
    for (const Rect& part : tiles_of(intersect(place, whole), step))
      found.emplace(corner_of(part, step), square_at(part, step, whole));
  }
  std::vector<Rect> squares;
  squares.reserve(found.size());
  for (const auto& [corner, square] : found) squares.push_back(square);
  return squares;
}

bool is_sealed(size_t /*range*/, std::string_view bytes) {
  return is_intact(bytes);
}

}  // namespace

PlaceHistory::PlaceHistory(Terms terms, size_t years_wanted)
    : terms_(std::move(terms)), room_for_cells_(years_wanted > 1 ? terms_.room_bytes : 0) {}

Result<std::shared_ptr<PlaceHistory>> PlaceHistory::open(Terms terms,
                                                         std::span<const std::string> map_folders,
                                                         const Rect& place) {
  std::shared_ptr<PlaceHistory> history(new PlaceHistory(std::move(terms), map_folders.size()));
  history->opened_ = history->terms_.directories.find<Opened>(history->terms_.folder);
  if (!history->opened_) {
    if (const Result<> read = history->read_head(place); !read) {
      TRY(history->give_up(read.error()));
      return nullptr;
    }
  }
  for (const std::string& folder : map_folders) {
    if (history->year_of(folder) < history->head().years.size()) continue;
    TRY(history->give_up());
    return nullptr;
  }
  return history->head().has_cells() ? history : nullptr;
}

Result<> PlaceHistory::read_head(const Rect& place) {
  std::vector<Rect> parts = place.empty() ? std::vector<Rect>() : tiles_of(place, history_page);
  if (parts.size() > most_pages_with_the_head) parts.clear();
  std::vector<StoreRange> ranges{{terms_.folder + derived_head}};
  for (const Rect& part : parts) ranges.push_back({terms_.folder + page_name(part)});
  const auto outcomes = read_through(terms_.store, ranges, is_sealed);
  if (!outcomes.front()) return fail(outcomes.front().error());
  auto head = decode_history_head(*outcomes.front());
  if (!head || head->folder != terms_.folder) return fail(Problem::damaged, "It is no such head.");
  const uint64_t key = head->key();
  opened_ = std::make_shared<const Opened>(Opened{std::move(*head), key});
  terms_.directories.put(terms_.folder, *opened_, time_to_read_a_directory);
  for (size_t i = 0; i < parts.size(); ++i) {
    if (outcomes[i + 1])
      keep_page(square_at(parts[i], history_page, opened_->head.rect()), *outcomes[i + 1]);
  }
  return {};
}

bool PlaceHistory::keep_page(const Rect& page, std::string_view bytes) {
  auto packs = decode_page(opened_->key, page, bytes);
  if (!packs) return false;
  terms_.directories.put(terms_.folder + page_name(page), *packs, time_to_read_a_directory);
  pages_[corner_of(page, history_page)] = std::make_shared<const HistoryPage>(std::move(*packs));
  return true;
}

size_t PlaceHistory::year_of(std::string_view map_folder) const {
  return std::ranges::find(head().years, map_folder, &HistoryYear::folder) - head().years.begin();
}

// An outage is no damage, but the maps' own cells may be in this worker's cache.
Result<bool> PlaceHistory::give_up(const Error& error) {
  if (is_short_of_room(error)) return fail(error);
  if (error.problem == Problem::damaged || error.problem == Problem::not_found)
    note_bad_derived(terms_.folder);
  is_bad_ = true;
  return false;
}

Result<bool> PlaceHistory::fetch(std::span<const Rect> places, uint64_t most_bytes) {
  const std::lock_guard lock(mutex_);
  if (is_bad_) return false;
  TRY_ASSIGN(const bool has_pages, fetch_pages(places));
  return has_pages ? fetch_tiles(places, most_bytes) : false;
}

Result<bool> PlaceHistory::fetch_pages(std::span<const Rect> places) {
  std::vector<Rect> pages;
  std::vector<StoreRange> ranges;
  for (const Rect& page : squares_under(places, history_page, head().rect())) {
    if (code_at(page) || pack_at(page) != nullptr) continue;
    std::string key = terms_.folder + page_name(page);
    if (auto kept = terms_.directories.find<HistoryPage>(key)) {
      pages_[corner_of(page, history_page)] = std::move(kept);
    } else {
      pages.push_back(page);
      ranges.push_back({std::move(key)});
    }
  }
  if (pages.empty()) return true;
  const auto outcomes = read_through(terms_.store, ranges, is_sealed);
  for (size_t i = 0; i < pages.size(); ++i) {
    if (!outcomes[i]) return give_up(outcomes[i].error());
    if (!keep_page(pages[i], *outcomes[i])) return give_up();
  }
  return true;
}

Result<bool> PlaceHistory::fetch_tiles(std::span<const Rect> places, uint64_t most_bytes) {
  std::vector<Rect> tiles;
  std::vector<StoreRange> ranges;
  uint64_t bytes = 0;
  for (const Rect& tile : squares_under(places, history_tile, head().rect())) {
    if (tiles_.contains(corner_of(tile, history_tile)) || code_at(tile)) continue;
    const auto& ends = pack_at(tile)->ends;
    const size_t number =
        number_of_square(tile, history_tile, square_at(tile, pack_of_history, head().rect()));
    const uint32_t start = number == 0 ? 0 : ends[number - 1];
    bytes += ends[number] - start;
    if (ends[number] == 0 || bytes > std::min(most_bytes, terms_.room_bytes - bytes_of_tiles_))
      return false;
    tiles.push_back(tile);
    ranges.push_back({terms_.folder + pack_history_name(tile), start, ends[number] - start});
  }
  if (tiles.empty()) return true;
  const auto is_sound = [&](size_t i, std::string_view found) {
    return is_sound_tile(opened_->key, tiles[i], found);
  };
  auto outcomes = read_through(terms_.store, ranges, is_sound, widest_gap_between_tiles_bytes);
  for (size_t i = 0; i < tiles.size(); ++i) {
    if (!outcomes[i]) return give_up(outcomes[i].error());
    bytes_of_tiles_ += ranges[i].size_bytes;
    tiles_[corner_of(tiles[i], history_tile)] = std::move(*outcomes[i]);
  }
  return true;
}

// Null unless its page is here.
const PackOfHistory* PlaceHistory::pack_at(const Rect& part) const {
  const auto page = pages_.find(corner_of(part, history_page));
  if (page == pages_.end()) return nullptr;
  return &(*page->second)[number_of_square(part, pack_of_history,
                                           square_at(part, history_page, head().rect()))];
}

// The code that is known to fill the pack of its first cell.
std::optional<Code> PlaceHistory::code_at(const Rect& part) const {
  const PackOfHistory* const pack = pack_at(part);
  return pack != nullptr ? pack->uniform
                         : head().pages[number_of_square(part, history_page, head().rect())];
}

std::optional<Code> PlaceHistory::uniform_code(const Rect& rect) const {
  const std::lock_guard lock(mutex_);
  const auto code = code_at(rect);
  const auto is_same = [&](const Rect& part) { return code_at(part) == code; };
  return code && std::ranges::all_of(tiles_of(rect, pack_of_history), is_same) ? code
                                                                               : std::nullopt;
}

Result<bool> PlaceHistory::read(size_t year, std::span<const Code> classes, const Rect& rect,
                                const Reclass& reclass, Cells& cells) {
  CHECK(head().rect().contains(rect), "{} lies outside a history", to_string(rect));
  TRY_ASSIGN(const bool is_here, fetch({&rect, 1}));
  const std::lock_guard lock(mutex_);
  has_all_parts_read_ &= is_here;
  if (!is_here) return false;
  const SeriesBytes bytes(head().codes, reclass);
  cells.reset(rect);
  cells.palette = bytes.palette_for(classes);
  for (const Rect& part : blocks_of(rect)) {
    if (!copy_block(year, bytes, part, cells)) return give_up();
  }
  return true;
}

bool PlaceHistory::has_read_no_change(size_t year, size_t later_in_head) {
  const std::lock_guard lock(mutex_);
  if (is_bad_ || !has_all_parts_read_) return false;
  while (year++ < later_in_head) {
    for (const Rect& part : parts_read_) {
      if (!blocks_.at(corner_of(part, block_of_history)).is_unchanged_in(year, part)) return false;
    }
  }
  return true;
}

bool PlaceHistory::copy_block(size_t year, const SeriesBytes& bytes, const Rect& part,
                              Cells& cells) {
  if (const auto code = code_at(part)) {
    const auto found = std::ranges::find(head().codes, *code);
    if (found != head().codes.end()) cells.fill(part, bytes.bytes()[found - head().codes.begin()]);
    return found != head().codes.end();
  }
  const Corner corner = corner_of(part, block_of_history);
  const bool is_new = !blocks_.contains(corner);
  const bool has_room = (blocks_.size() + 1) * block_side * block_side <= room_for_cells_;
  BlockHistory& block = !is_new || has_room ? blocks_[corner] : passing_block_;
  has_all_parts_read_ &= &block != &passing_block_ && parts_read_.size() < most_parts_noted;
  if (has_all_parts_read_ && std::ranges::count(parts_read_, part) == 0)
    parts_read_.push_back(part);
  if (is_new) {
    const Rect tile = square_at(part, history_tile, head().rect());
    const std::string_view record = block_of_tile(tiles_.at(corner_of(part, history_tile)),
                                                  number_of_square(part, block_of_history, tile));
    if (!block.open(record, square_at(part, block_of_history, tile), head().years.size()))
      return false;
  }
  const Cells* const from = block.cells_in(year, bytes);
  for (int64_t row = part.row; from != nullptr && row < part.end_row(); ++row)
    std::memcpy(cells.at(part.col, row), from->at(part.col, row), part.cols);
  return from != nullptr;
}

}  // namespace patchcensus
