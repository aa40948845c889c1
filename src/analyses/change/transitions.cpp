// Highway compiles this file once for each instruction set, and picks one at run time.
#include "analyses/change/transitions.h"

#include "grid/grid_bytes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analyses/change/transitions.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// For each cell, adds 1 to cells[p], where p is its two bytes as one number. Unless `cell_size` is
// zero, also adds that to sizes[p]. Requires: both maps' bytes have the slack that Cells gives.
void count_pairs(const uint8_t* from, const uint8_t* to, size_t count, uint64_t cell_size,
                 uint32_t* cells, uint64_t* sizes) {
  // So many cells are taken at a time, so that `lasts` fits in the first-level cache.
  constexpr size_t step = 4096;
  std::array<uint16_t, step + spare_items> lasts;
  for (size_t start = 0; start < count; start += step, from += step, to += step) {
    const size_t length = std::min(step, count - start);
    uint16_t* end = lasts.data();
    for (size_t at = 0; at < length; at += 64) {
      uint64_t bits = ~(equal_bits(from + at, from + at + 1) & equal_bits(to + at, to + at + 1));
      if (const size_t last = length - 1 - at; last < 64) {
        bits = (bits | uint64_t{1} << last) & ~uint64_t{0} >> (63 - last);
      }
      end = append_places(bits, at, end);
    }
    uint32_t done = 0;
    for (const uint32_t last : std::span(lasts.data(), end)) {
      const size_t pair = from[last] << 8 | to[last];
      const uint32_t stretch = last + 1 - std::exchange(done, last + 1);
      cells[pair] += stretch;
      if (cell_size != 0) sizes[pair] += stretch * cell_size;
    }
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {
namespace {

HWY_EXPORT(count_pairs);  // NOLINT(readability-identifier-naming)

// Keeps its memory from tile to tile. One for each thread.
class PairCounter {
 public:
  // Requires: both maps cover the cells.
  void count(const ByDate<Cells>& maps, std::span<const RowSpan> cells, const Inputs& inputs,
             Transitions& transitions) {
    const Ground* ground = inputs.map->info().ground.get();
    const auto collect_all = [&] {
      collect(maps, inputs.job.reclass, ground != nullptr, transitions);
    };
    for (const RowSpan& span : cells) {
      for (int64_t col = span.col; col < span.end_col; col += most_narrow_cells) {
        const int64_t cols = std::min<int64_t>(span.end_col - col, most_narrow_cells);
        if (counted_ + cols > most_narrow_cells) collect_all();
        HWY_DYNAMIC_DISPATCH(count_pairs)
        (maps[before].at(col, span.row), maps[after].at(col, span.row), cols,
         ground != nullptr ? ground->area(span.row) : 0, cells_.data(), sizes_.data());
        counted_ += cols;
      }
    }
    collect_all();
  }

 private:
  // Moves the tables' counts into `transitions`, which leaves the tables all zeros. It stops once
  // it has found every counted cell, and that is early, since maps mostly use the low bytes.
  void collect(const ByDate<Cells>& maps, const Reclass& reclass, bool on_ground,
               Transitions& transitions) {
    for (size_t pair = 0; counted_ > 0; ++pair) {
      if (cells_[pair] == 0) continue;
      const uint32_t cells = std::exchange(cells_[pair], 0);
      transitions.add(reclassed(reclass, maps[before].palette[pair / 256]),
                      reclassed(reclass, maps[after].palette[pair % 256]),
                      {cells, on_ground ? std::exchange(sizes_[pair], 0) : cells});
      counted_ -= cells;
    }
  }

  int64_t counted_ = 0;  // The cells in the tables.
  std::vector<uint32_t> cells_ = std::vector<uint32_t>(256 * 256);
  std::vector<uint64_t> sizes_ = std::vector<uint64_t>(256 * 256);
};

}  // namespace

void Transitions::add(const Transitions& other) {
  for (const auto& [pair, amount] : other.amounts) add(pair.first, pair.second, amount);
}

void Transitions::write(Writer& out) const {
  out.number(amounts.size());
  for (const auto& [pair, amount] : amounts) {
    write_code(out, pair.first);
    write_code(out, pair.second);
    out.number(amount.cells);
    out.wide_number(amount.size);
  }
}

Transitions Transitions::read(Reader& in) {
  Transitions transitions;
  for (size_t left = in.count(); left > 0; --left) {
    const Code from = read_code(in);
    const Code to = read_code(in);
    transitions.add(from, to, {in.number(), in.wide_number()});
  }
  return transitions;
}

Result<> count_transitions(const Inputs& inputs, const Rect& rect, Transitions& transitions) {
  const CellSource& later = *inputs.further_maps.front();
  const auto from = inputs.map->uniform_code(rect);
  if (const auto to = later.uniform_code(rect); from && to) {
    const Ground* ground = inputs.map->info().ground.get();
    const Uint128 column = ground != nullptr ? ground->area(rect.row, rect.rows) : rect.rows;
    transitions.add(reclassed(inputs.job.reclass, *from), reclassed(inputs.job.reclass, *to),
                    {rect.cell_count(), column * rect.cols});
    return {};
  }
  thread_local ByDate<Cells> maps;
  for (const Rect& part : tiles_of(rect, {most_narrow_cells, max_side_cells})) {
    TRY(inputs.map->read(part, maps[before]));
    TRY(later.read(part, maps[after]));
    std::vector<RowSpan> rows;
    for (auto row = static_cast<int32_t>(part.row); row < part.end_row(); ++row) {
      rows.push_back({row, static_cast<int32_t>(part.col), static_cast<int32_t>(part.end_col())});
    }
    count_transitions(inputs, maps, rows, transitions);
  }
  return {};
}

void count_transitions(const Inputs& inputs, const ByDate<Cells>& maps,
                       std::span<const RowSpan> cells, Transitions& transitions) {
  thread_local PairCounter counter;
  counter.count(maps, cells, inputs, transitions);
}

}  // namespace patchcensus
#endif
