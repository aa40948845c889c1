// What one task reads of a history: the tiles of its places, and their cells in any year.
//
// Nothing here fails an answer, unless the store is away. What is missing, damaged or another
// series' is reported by note_bad_derived, and the caller then reads the maps' own cells.
#pragma once

#include <map>
#include <mutex>

#include "base/memo.h"
#include "history/block_history.h"
#include "history/history_format.h"
#include "store/store.h"

namespace patchcensus {

// For many threads at once.
class PlaceHistory {
 public:
  struct Terms {
    Store& store;
    Memo& directories;  // Keeps heads and pages from task to task.
    std::string folder;
    uint64_t room_bytes;  // For its tiles, and as much again for the cells that it keeps laid out.
  };

  // Null unless the history has the cells of all `map_folders`. If the head has to be read, the
  // pages of `place` come in the same round trip.
  [[nodiscard]] static Result<std::shared_ptr<PlaceHistory>> open(
      Terms terms, std::span<const std::string> map_folders, const Rect& place);

  [[nodiscard]] const HistoryHead& head() const { return opened_->head; }

  // Where that map comes among the head's years, or else their number.
  [[nodiscard]] size_t year_of(std::string_view map_folder) const;

  // Takes one round trip, and one before it for pages that are not kept. False if those places are
  // not all there, or if their tiles would take more than `most_bytes`.
  [[nodiscard]] Result<bool> fetch(std::span<const Rect> places, uint64_t most_bytes = UINT64_MAX);

  // As CellSource::uniform_code, where that holds for all years and its pages have been fetched.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const;

  // As MapIndex::read_regrouped. `classes` are that year's own. It fetches what is missing, and
  // returns false if that does.
  [[nodiscard]] Result<bool> read(size_t year, std::span<const Code> classes, const Rect& rect,
                                  const Reclass& reclass, Cells& cells);

  // True only if all that has been read so far has the same cells in both years.
  [[nodiscard]] bool has_read_no_change(size_t year, size_t later_in_head);

 private:
  struct Opened {
    HistoryHead head;
    uint64_t key = 0;
  };
  using Corner = std::pair<int64_t, int64_t>;  // A row and a column.

  PlaceHistory(Terms terms, size_t years_wanted);

  [[nodiscard]] Result<> read_head(const Rect& place);
  [[nodiscard]] Result<bool> fetch_pages(std::span<const Rect> places);
  [[nodiscard]] Result<bool> fetch_tiles(std::span<const Rect> places, uint64_t most_bytes);
  bool keep_page(const Rect& page, std::string_view bytes);
  [[nodiscard]] const PackOfHistory* pack_at(const Rect& part) const;
  [[nodiscard]] std::optional<Code> code_at(const Rect& part) const;
  [[nodiscard]] bool copy_block(size_t year, const SeriesBytes& bytes, const Rect& part,
                                Cells& cells);
  [[nodiscard]] Result<bool> give_up(const Error& error = {Problem::damaged});

  Terms terms_;
  uint64_t room_for_cells_;
  Memo::Shared<Opened> opened_;
  mutable std::mutex mutex_;
  bool is_bad_ = false;
  std::map<Corner, Memo::Shared<HistoryPage>> pages_;
  std::map<Corner, std::string> tiles_;
  uint64_t bytes_of_tiles_ = 0;
  std::map<Corner, BlockHistory> blocks_;
  std::vector<Rect> parts_read_;  // Each lies within a block that has an object.
  bool has_all_parts_read_ = true;
  BlockHistory passing_block_;  // For those that find no room.
};

}  // namespace patchcensus
