#include "index/chips/label_chips.h"

#include "index/chips/add_chip.h"
#include "index/chips/close_pieces.h"
#include "index/chips/seams.h"
#include "index/chips/strip_mask.h"

namespace patchcensus {
namespace {

constexpr ChipRim blank_rim;

// A pack's chips overflow a core's own cache. This is about two chips of typical land.
constexpr size_t prefetched_bytes = 2048;

void prefetch(std::string_view bytes) {
  for (size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at]);
}

// The chips that `rect` touches.
Rect hull_of(const Rect& rect) {
  const int64_t col = rect.col / chip_side * chip_side;
  const int64_t row = rect.row / chip_side * chip_side;
  return {col, row, divide_up(rect.end_col(), chip_side) * chip_side - col,
          divide_up(rect.end_row(), chip_side) * chip_side - row};
}

// Goes through the chips in row-major order, and sews each to those west and north of it. Keeps
// its memory from rectangle to rectangle.
class ChipWalk {
 public:
  std::optional<Summary> label(const PackChips& chips, std::span<const RowSpan> spans,
                               const Rect& rect, const Frame& frame, const Reclass& reclass,
                               Findings& findings, const BatchSink& enclosed) {
    chips_ = &chips;
    frame_ = frame;
    hull_ = hull_of(rect);
    summary_ = {.rect = rect};
    number_classes(reclass);
    pieces_.reset(codes_.size(), frame.ground != nullptr);
    for (int64_t row = hull_.row; row < hull_.end_row(); row += chip_side) {
      const auto end = std::ranges::lower_bound(spans, row + chip_side, {}, &RowSpan::row);
      strip_mask_.lay({spans.begin(), end}, {hull_.col, row, hull_.cols, chip_side});
      spans = {end, spans.end()};
      if (!add_strip(row)) return std::nullopt;
    }
    const Place origin = place_of(chips.rect().col, chips.rect().row);
    if (!close_pieces(pieces_, codes_, origin, summary_, findings, enclosed)) return std::nullopt;
    findings.no_data_cells -= hull_.cell_count() - rect.cell_count();
    return std::move(summary_);
  }

 private:
  void number_classes(const Reclass& reclass) {
    codes_ = {no_data};
    numbers_ = {};
    for (size_t i = 1; i < chips_->codes().size(); ++i) {
      const Code code = reclassed(reclass, chips_->codes()[i]);
      numbers_[i] = static_cast<uint8_t>(std::ranges::find(codes_, code) - codes_.begin());
      if (numbers_[i] == codes_.size()) codes_.push_back(code);
    }
  }

  bool add_strip(int64_t row) {
    std::optional<StripGround> rows;
    if (frame_.ground != nullptr) rows.emplace(*frame_.ground, row, chips_->rect().end_row());
    const StripGround* const ground = rows ? &*rows : nullptr;
    std::swap(strip_, above_);
    strip_.resize(hull_.cols / chip_side);
    for (size_t i = 0; i < strip_.size(); ++i) {
      if (!add_chip_at(i, row, ground)) return false;
      if (i > 0) sew_upright(strip_[i - 1][east], strip_[i][west], ground);
    }
    end_strip(west, strip_.front()[west], row, ground);
    end_strip(east, strip_.back()[east], row, ground);
    const uint64_t top_length = rows ? rows->width.front() : 0;
    row == hull_.row ? end_hull(north, top_length) : sew_to_strip_above(top_length);
    if (row + chip_side == hull_.end_row()) end_hull(south, rows ? rows->width.back() : 0);
    return true;
  }

  bool add_chip_at(size_t i, int64_t row, const StripGround* ground) {
    const Rect& pack = chips_->rect();
    const int64_t col = col_of_chip(i);
    const ChipPlace place{
        static_cast<uint32_t>((row - pack.row) << batch_side_bits | (col - pack.col)), ground};
    const Coverage coverage = strip_mask_.coverage_of(i);
    if (coverage == Coverage::none) {
      add_filled_chip(0, place, pieces_, strip_[i]);
      return true;
    }
    const std::string_view bytes = chips_->bytes_at(col, row);
    prefetch(bytes.substr(0, prefetched_bytes));
    if (!read_chip(bytes, ground != nullptr, chip_)) return false;
    if (chip_.classes.size() == 1) {
      if (const uint8_t number = numbers_[chip_.classes[0]];
          coverage == Coverage::all || number == 0) {
        add_filled_chip(number, place, pieces_, strip_[i]);
        return true;
      }
    } else if (coverage == Coverage::all && chip_.nodes.size() > 0) {
      return add_chip(chip_, numbers_, place, frame_.rule, pieces_, strip_[i]);
    }
    if (!unpack_chip(chip_, numbers_, strip_mask_.mask_of(i), scan_)) return false;
    scan_chip(scan_, place, frame_.rule, pieces_, strip_[i]);
    return true;
  }

  void sew_upright(const ChipRim& a, const ChipRim& b, const StripGround* ground) {
    sew_upright_seam(a, b, ground, frame_.rule, pieces_);
  }

  void sew_to_strip_above(uint64_t face_length) {
    SeamEnd before;
    for (size_t i = 0; i < strip_.size(); ++i) {
      before = sew_level_seam(above_[i][south], strip_[i][north], before, face_length, frame_.rule,
                              pieces_);
    }
  }

  // A side of the hull is a rim, or else faces no-data.
  void end_strip(Side side, const ChipRim& rim, int64_t row, const StripGround* ground) {
    has_rim(side) ? trace(rim, side, row) : sew_upright(rim, blank_rim, ground);
  }

  void end_hull(Side side, uint64_t face_length) {
    for (size_t i = 0; i < strip_.size(); ++i) {
      if (has_rim(side)) {
        trace(strip_[i][side], side, col_of_chip(i));
      } else {
        sew_level_seam(strip_[i][side], blank_rim, {}, face_length, frame_.rule, pieces_);
      }
    }
  }

  [[nodiscard]] int64_t col_of_chip(size_t i) const {
    return hull_.col + static_cast<int64_t>(i * chip_side);
  }

  [[nodiscard]] bool has_rim(Side side) const { return is_seam(side, summary_.rect, frame_); }

  // Adds to the summary's rim as much as lies along its rectangle. `start` is a row or a column.
  void trace(const ChipRim& rim, Side side, int64_t start) {
    const int64_t begin = (is_upright(side) ? summary_.rect.row : summary_.rect.col) - start;
    const int64_t end = begin + length_of(side, summary_.rect);
    size_t run = 0;
    for (uint64_t starts = rim.starts; starts != 0; ++run) {
      const int64_t from = std::max<int64_t>(begin, std::countr_zero(starts));
      starts &= starts - 1;
      const int64_t to = std::min<int64_t>(end, std::countr_zero(starts));
      if (from < to) {
        summary_.rims[side].push_back({static_cast<uint32_t>(to - from), rim.piece(run)});
      }
    }
  }

  const PackChips* chips_ = nullptr;
  Frame frame_;
  Rect hull_;
  Summary summary_;          // Until the pieces are closed, its rims name those.
  std::vector<Code> codes_;  // By the job's class numbers.
  ClassNumbers numbers_{};
  Pieces pieces_;
  StripMask strip_mask_;
  Chip chip_;
  ChipScan scan_;
  std::vector<ChipRims> strip_;
  std::vector<ChipRims> above_;
};

}  // namespace

bool suits_chips(const Rect& rect, const Frame& frame) {
  const Rect hull = hull_of(rect);
  return std::ranges::none_of(all_sides, [&](Side side) {
    return is_seam(side, rect, frame) && is_seam(side, rect, {.bounds = hull});
  });
}

std::optional<Summary> label_chips(const PackChips& chips, std::span<const RowSpan> spans,
                                   const Rect& rect, const Frame& frame, const Reclass& reclass,
                                   Findings& findings, const BatchSink& enclosed) {
  thread_local const auto walk = std::make_unique<ChipWalk>();
  return walk->label(chips, spans, rect, frame, reclass, findings, enclosed);
}

}  // namespace patchcensus
