// One block of cells in every year of a series. docs/internals/formats.md gives the layout.
//
//     2025  F F F W      The first year is stored as its map stores it. Each further one is the
//     runs 2024  . . W .      in which it differs from the one before, unless the whole block is
//     shorter. 2023  G G . .
//
// A reader keeps the block's cells laid out, and writes each year's runs into them. That takes a
// tenth of the time of decoding that year by itself.
#pragma once

#include <span>

#include "base/bytes.h"
#include "packed/block.h"

namespace patchcensus {

// Which byte stands for each code of a series, once a reclass has been applied.
class SeriesBytes {
 public:
  // Requires: both outlive it, and there are at most 256 codes.
  SeriesBytes(std::span<const Code> codes, const Reclass& reclass);

  // Gives `cells` the block's rectangle and these bytes. False if `stored` is not such a block.
  [[nodiscard]] bool decode(std::string_view stored, const Rect& block, Cells& cells) const;

  // By the position of the code.
  [[nodiscard]] const std::vector<uint8_t>& bytes() const { return bytes_; }

  // It names only no-data and what `classes` become, as the palette of their own map would.
  [[nodiscard]] Palette palette_for(std::span<const Code> classes) const;

 private:
  [[nodiscard]] BlockDecoder decoder_for(const Rect& block, Cells& cells) const;

  std::span<const Code> codes_;
  const Reclass& reclass_;
  Palette palette_{};
  std::vector<uint8_t> bytes_;
};

// The runs of all years, as four lists of one length: the two bytes of the gap before each run, its
// length less one, and the position of its code. Each list is compressed alone.
using ChangedRuns = std::array<std::vector<uint8_t>, 4>;

class BlockHistoryWriter {
 public:
  // `cells` are those of `stored`, as positions of codes. `before` is empty for the first year.
  void add_year(std::string_view stored, std::span<const uint8_t> cells,
                std::span<const uint8_t> before);

  [[nodiscard]] size_t size_bytes() const { return years_.size() + 4 * runs_[0].size(); }
  [[nodiscard]] std::string take();

 private:
  Writer years_;
  ChangedRuns runs_;
};

class BlockHistory {
 public:
  // False if `record` is malformed. Requires: it outlives this.
  [[nodiscard]] bool open(std::string_view record, const Rect& block, size_t years);

  // Null if the record is malformed. Asking for the years in their order is quickest.
  [[nodiscard]] const Cells* cells_in(size_t year, const SeriesBytes& bytes);

  // True only if `part` has the same cells in that year as in the one before. Requires: year > 0.
  [[nodiscard]] bool is_unchanged_in(size_t year, const Rect& part);

 private:
  struct Year {
    std::string_view whole;  // If it is empty, the year is its runs.
    size_t end_run = 0;
  };

  [[nodiscard]] bool decompress_runs();

  // Tells `visit` each run's first cell, its length and the position of its code, until that
  // returns false. False too if the runs are malformed.
  [[nodiscard]] bool for_runs_of(size_t year, const auto& visit);

  Rect block_;
  std::vector<Year> years_;
  std::array<std::string_view, 4> compressed_;
  ChangedRuns runs_;
  Cells cells_;
  std::optional<size_t> year_;  // Of `cells_`.
  std::vector<uint8_t> bytes_;  // Those of the SeriesBytes that `cells_` were laid out with.
};

}  // namespace patchcensus
