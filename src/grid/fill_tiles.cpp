#include "grid/fill_tiles.h"

#include <cmath>

#include "grid/grid_bytes.h"
#include "grid/transpose.h"

namespace patchcensus {
namespace {

using TileRun = TileSearch::Run;

// The lines that are looked at along one side of a map.
struct TileAxis {
  int64_t side;
  int64_t spacing = std::max<int64_t>(1, side / 256);
  int64_t least = std::max<int64_t>(8, side / 32);  // Of a tile.
};

// Long runs, and whether land follows at each end.
struct LongRun {
  TileRun run;
  std::array<bool, 2> meets_land{};
};
using LongRuns = std::map<int64_t, std::vector<LongRun>>;  // By line.

std::vector<TileRun> joined(std::vector<TileRun> pieces) {
  std::ranges::sort(pieces);
  std::vector<TileRun> runs;
  for (const TileRun& piece : pieces) {
    TileRun* const last = runs.empty() ? nullptr : &runs.back();
    if (last && last->line == piece.line && last->code == piece.code && last->end >= piece.start) {
      last->end = std::max(last->end, piece.end);
    } else {
      runs.push_back(piece);
    }
  }
  return runs;
}

LongRuns long_runs_of(const std::vector<TileRun>& pieces, int64_t least) {
  const std::vector<TileRun> runs = joined(pieces);
  const auto touch = [](const TileRun& a, const TileRun& b) {
    return a.line == b.line && a.end == b.start && is_class(a.code) && is_class(b.code);
  };
  LongRuns found;
  for (size_t i = 0; i < runs.size(); ++i) {
    if (runs[i].end - runs[i].start < least || !is_class(runs[i].code)) continue;
    found[runs[i].line].push_back({runs[i],
                                   {i > 0 && touch(runs[i - 1], runs[i]),
                                    i + 1 < runs.size() && touch(runs[i], runs[i + 1])}});
  }
  return found;
}

// In cells.
struct Sides {
  int64_t inner = 0;             // Not on the rim.
  std::array<int64_t, 2> cut{};  // Where other values begin exactly there.
};

// The long runs of a map's rows. For those of its columns, each rectangle is transposed.
struct RunsOfRows {
  int64_t spacing;
  int64_t least;
  LongRuns runs;

  // The run of that row which holds the rectangle's columns.
  [[nodiscard]] const LongRun* over(int64_t row, const Rect& rect, Code code) const {
    const auto of_row = runs.find(row);
    if (of_row == runs.end()) return nullptr;
    const auto found = std::ranges::find_if(of_row->second, [&](const LongRun& each) {
      return each.run.code == code && each.run.start <= rect.col && each.run.end >= rect.end_col();
    });
    return found == of_row->second.end() ? nullptr : &*found;
  }

  // Makes it as wide as all its rows allow. Fails if one of them has another value within it.
  [[nodiscard]] bool widen(Rect& rect, Code code) const {
    int64_t start = -1;
    int64_t end = INT64_MAX;
    for (int64_t row = divide_up(rect.row, spacing) * spacing; row < rect.end_row();
         row += spacing) {
      const LongRun* const each = over(row, rect, code);
      if (each == nullptr) return false;
      start = std::max(start, each->run.start);
      end = std::min(end, each->run.end);
    }
    if (start < 0) return false;
    rect = {start, rect.row, end - start, rect.rows};
    return true;
  }

  // Of its western and eastern sides. A curve that touches a side has as many cells just beyond it.
  [[nodiscard]] Sides sides_of(const Rect& rect, Code code, double near) const {
    Sides sides{.cut = {-spacing, -spacing}};  // Every side has one, or it would lie further out.
    for (int64_t row = divide_up(rect.row, spacing) * spacing; row < rect.end_row();
         row += spacing) {
      const LongRun* const each = over(row, rect, code);
      for (int end = 0; each != nullptr && end < 2; ++end) {
        const int64_t beyond =
            end == 0 ? rect.col - each->run.start : each->run.end - rect.end_col();
        if (beyond > 0 || each->meets_land[end]) sides.inner += spacing;
        if (static_cast<double>(beyond) <= near && each->meets_land[end])
          sides.cut[end] += beyond == 0 ? spacing : -spacing;
      }
    }
    return sides;
  }

  // A strip along the edge that first meets land at the start (0) or the end (1) of that run.
  [[nodiscard]] std::optional<Rect> strip_from(const LongRun& first, int end) const {
    const auto end_of = [&](const LongRun& each) {
      return end == 0 ? each.run.start : each.run.end;
    };
    const auto is_cut = [&](const LongRun& each) {
      return each.meets_land[end] && end_of(each) == end_of(first);
    };
    const TileRun& run = first.run;
    Rect strip{end_of(first) - (end == 0 ? 0 : least), run.line, least, 1};
    for (int64_t row = run.line - spacing; const auto* each = over(row, strip, run.code);
         row -= spacing) {
      if (is_cut(*each)) return std::nullopt;
    }
    int64_t cuts = 0;
    for (int64_t row = run.line; const auto* each = over(row, strip, run.code); row += spacing) {
      if (!is_cut(*each)) continue;
      ++cuts;
      strip.rows = row + 1 - strip.row;
    }
    return cuts >= 5 ? std::optional(strip) : std::nullopt;
  }
};

// The evidence and the rectangle beside that end of a run, if it cuts the land as a tile does.
std::optional<std::pair<double, Rect>> tile_beside(const LongRun& run, int end,
                                                   const RunsOfRows& rows, const RunsOfRows& cols,
                                                   double map_cells, double grain) {
  const Code code = run.run.code;
  auto strip = run.meets_land[end] ? rows.strip_from(run, end) : std::nullopt;
  if (!strip || !rows.widen(*strip, code)) return std::nullopt;
  Rect other = transposed(*strip);
  if (!cols.widen(other, code)) return std::nullopt;
  const Rect tile = transposed(other);
  const double near = std::max(1.0, 0.6 * grain);
  const Sides upright = rows.sides_of(tile, code, near);
  const Sides level = cols.sides_of(other, code, near);
  // A disc's flat stretches face each other, but make no corner.
  for (const Sides& sides : {upright, level}) {
    if (sides.inner > 0 && sides.cut[0] < 3 && sides.cut[1] < 3) return std::nullopt;
  }
  // A road cuts one side, so several count for more than their sum.
  double roots = 0;
  for (const int64_t cut : {upright.cut[0], upright.cut[1], level.cut[0], level.cut[1]}) {
    roots += std::sqrt(std::max<int64_t>(cut, 0));
  }
  // Fields make small rectangles, and long sides are cut here and there by chance.
  const double evidence = roots * roots / grain *
                          std::pow(static_cast<double>(tile.cell_count()) / map_cells, 0.35) /
                          std::pow(upright.inner + level.inner, 0.25);
  return evidence >= 3.3 ? std::optional(std::pair(evidence, tile)) : std::nullopt;
}

}  // namespace

// Keeps the runs that are long or may go on in another piece, and a cell beside each long one.
void TileSearch::scan(const Rect& rect, const auto* first, int64_t stride, const auto& code_of) {
  for (const bool is_of_rows : {true, false}) {
    const int64_t least = TileAxis{is_of_rows ? map_.cols : map_.rows}.least;
    const int64_t spacing = TileAxis{is_of_rows ? map_.rows : map_.cols}.spacing;
    const Rect part = is_of_rows ? rect : transposed(rect);
    // A stride of 0 tells that all cells are the first.
    const int64_t step = is_of_rows ? std::min<int64_t>(1, stride) : stride;
    const int64_t line_step = is_of_rows ? stride : std::min<int64_t>(1, stride);
    for (int64_t line = divide_up(part.row, spacing) * spacing; line < part.end_row();
         line += spacing) {
      const auto* const cells = first + (line - part.row) * line_step;
      const auto at = [&](int64_t place) { return cells[place * step]; };
      const auto keep = [&](int64_t start, int64_t end) {
        runs_[is_of_rows ? 0 : 1].push_back(
            {line, part.col + start, part.col + end, code_of(at(start))});
      };
      for (int64_t probe = 0; probe < part.cols;) {
        int64_t start = probe;
        int64_t end = step == 0 ? part.cols : probe + 1;
        while (start > 0 && at(start - 1) == at(probe)) --start;
        while (end < part.cols && at(end) == at(probe)) ++end;
        if (end - start >= least || start == 0 || end == part.cols) {
          if (start > 0) keep(start - 1, start);
          keep(start, end);
          if (end < part.cols) keep(end, end + 1);
        }
        probe = end == part.cols ? end : std::min(end + least, part.cols) - 1;
      }
    }
  }
}

void TileSearch::add(const Rect& rect, const Cells& cells) {
  scan(rect, cells.at(rect.col, rect.row), cells.rect().cols,
       [&](uint8_t byte) { return cells.palette[byte]; });
}

void TileSearch::add(const Rect& rect, std::span<const Code> codes) {
  scan(rect, codes.data(), rect.cols, std::identity());
}

void TileSearch::add(const Rect& rect, Code code) {
  scan(rect, &code, 0, std::identity());
}

void TileSearch::add(const TileSearch& other) {
  for (size_t axis = 0; axis < runs_.size(); ++axis) {
    std::vector<Run>& runs = runs_[axis];
    // A job may read the same cells many times.
    if (runs.size() + other.runs_[axis].size() > runs.capacity() && runs.size() > 1 << 20) {
      runs = joined(std::move(runs));
      runs.reserve(2 * runs.size());
    }
    runs.insert(runs.end(), other.runs_[axis].begin(), other.runs_[axis].end());
  }
}

TileSearch TileSearch::within(const Rect& rect) const {
  TileSearch part(map_);
  for (const int axis : {0, 1}) {
    const Rect box = axis == 0 ? rect : transposed(rect);
    const int64_t least = TileAxis{axis == 0 ? map_.cols : map_.rows}.least;
    std::vector<Run> runs;
    std::ranges::copy_if(runs_[axis], std::back_inserter(runs), [&](const Run& run) {
      return run.line >= box.row && run.line < box.end_row() && run.end > box.col &&
             run.start < box.end_col();
    });
    runs = joined(std::move(runs));
    const auto may_be_long = [&](size_t i) {
      return i < runs.size() && (runs[i].end - runs[i].start >= least || runs[i].start <= box.col ||
                                 runs[i].end >= box.end_col());
    };
    for (size_t i = 0; i < runs.size(); ++i) {
      if (may_be_long(i - 1) || may_be_long(i) || may_be_long(i + 1)) {
        part.runs_[axis].push_back(runs[i]);
      }
    }
  }
  return part;
}

void TileSearch::write(Writer& out) const {
  for (const std::vector<Run>& runs : runs_) {
    out.number(runs.size());
    for (const Run& run : runs) {
      for (const int64_t number : {run.line, run.start, run.end - run.start}) out.number(number);
      write_code(out, run.code);
    }
  }
}

TileSearch TileSearch::read(Reader& in, Shape map) {
  const auto place = [&] { return static_cast<int64_t>(in.number_up_to(max_side_cells)); };
  TileSearch search(map);
  for (std::vector<Run>& runs : search.runs_) {
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      Run& run = runs.emplace_back(Run{place(), place(), place(), read_code(in)});
      run.end += run.start;
    }
  }
  return search;
}

std::vector<Rect> TileSearch::tiles(double grain) const {
  const TileAxis x{map_.cols};
  const TileAxis y{map_.rows};
  const std::array both{RunsOfRows{y.spacing, x.least, long_runs_of(runs_[0], x.least)},
                        RunsOfRows{x.spacing, y.least, long_runs_of(runs_[1], y.least)}};
  const double cells = static_cast<double>(map_.cols) * static_cast<double>(map_.rows);
  std::multimap<double, Rect, std::greater<>> found;
  for (const int axis : {0, 1}) {
    for (const auto& [line, of_line] : both[axis].runs) {
      for (const LongRun& run : of_line) {
        for (const int end : {0, 1}) {
          const auto tile = tile_beside(run, end, both[axis], both[1 - axis], cells, grain);
          if (tile) found.emplace(tile->first, axis == 0 ? tile->second : transposed(tile->second));
        }
      }
    }
  }
  std::vector<Rect> rects;
  rects.reserve(found.size());
  for (const auto& [evidence, rect] : found) rects.push_back(rect);
  return rects;
}

}  // namespace patchcensus
