// Builds the history of one pack, and checks it against the cells of every year.
#pragma once

#include "history/block_history.h"
#include "history/history_format.h"
#include "packed/pack.h"

namespace patchcensus {

// It holds one year's cells and what it has encoded, whatever the number of years.
class PackHistoryWriter {
 public:
  // Requires: `head` outlives it, and has the years and the codes.
  PackHistoryWriter(const HistoryHead& head, const Rect& pack);

  // For each year in turn. `stored` is the pack's object, or empty if it has none. An error's
  // message is a phrase that can follow the object's name.
  [[nodiscard]] Result<> add_year(const PackEntry& entry, std::string_view stored,
                                  std::span<const Code> classes);

  // Then no further year need be added, and the pack is left out.
  [[nodiscard]] bool is_too_large() const;

  struct Finished {
    PackOfHistory entry;
    std::string bytes;  // Empty if it is left out.
  };

  // Fails unless a reader finds in those bytes the cells of each year.
  [[nodiscard]] Result<Finished> finish(uint64_t key);

 private:
  struct Block {
    Rect rect;
    BlockHistoryWriter writer;
    std::vector<uint8_t> cells;       // Of the latest year.
    std::vector<uint64_t> checksums;  // Of each year's.
  };

  [[nodiscard]] Block& block_at(const Rect& rect);
  [[nodiscard]] bool has_every_year(std::string_view record, const Block& block) const;

  Rect pack_;
  Reclass none_;
  SeriesBytes bytes_;
  std::vector<Block> blocks_;
};

}  // namespace patchcensus
