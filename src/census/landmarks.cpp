#include "census/landmarks.h"

#include "packed/block.h"

namespace patchcensus {
namespace {

// Mark::at counts the cells along the four sides of each pack in turn.
constexpr uint64_t rim_cells = all_sides.size() * pack_side;
constexpr uint64_t most_packs_across = max_side_cells / pack_side + 1;

uint64_t place_on_rims(Side side, int64_t col, int64_t row) {
  const uint64_t pack = row / pack_side * most_packs_across + col / pack_side;
  return pack * rim_cells + side * pack_side + (is_upright(side) ? row : col) % pack_side;
}

Rect rect_of_pack(uint64_t pack) {
  return {static_cast<int64_t>(pack % most_packs_across * pack_side),
          static_cast<int64_t>(pack / most_packs_across * pack_side), pack_side, pack_side};
}

int64_t line_of(Side side, const Rect& rect) {
  return std::array{rect.row, rect.end_row(), rect.col, rect.end_col()}[side];
}

// Outwards from that side, to the next line of a grid.
int64_t cells_to_line(Side side, const Rect& rect, int64_t step) {
  const int64_t line = line_of(side, rect);
  return side == north || side == west ? (line + step - 1) % step + 1 : step - line % step;
}

Rect strip_beyond(Side side, const Rect& rect, int64_t cells) {
  const int64_t from = line_of(side, rect) - (side == north || side == west ? cells : 0);
  return is_upright(side) ? Rect{from, rect.row, cells, rect.rows}
                          : Rect{rect.col, from, rect.cols, cells};
}

// One patch has many runs on a rim, so its size is written at the first of them.
std::string encode_pack(std::span<const Landmark> landmarks) {
  Writer out;
  std::map<Uint128, size_t> numbers;
  uint64_t end = landmarks.front().at / rim_cells * rim_cells;
  for (const Landmark& each : landmarks) {
    out.number(each.at - std::exchange(end, each.at + each.length_cells));
    out.number(each.length_cells);
    const auto [known, is_new] = numbers.try_emplace(each.whole_size, numbers.size());
    out.number(known->second);
    if (is_new) out.wide_number(each.whole_size);
  }
  return out.take();
}

const Landmark* landmark_at(uint64_t at, const std::vector<Landmark>& landmarks) {
  const auto next = std::ranges::upper_bound(landmarks, at, {}, &Landmark::at);
  return next != landmarks.begin() && at < next[-1].at + next[-1].length_cells ? &next[-1]
                                                                               : nullptr;
}

void settle_marked(WeighedSummary& known, const std::vector<Landmark>& landmarks,
                   Weigher& weigher) {
  std::vector<const Landmark*> of_patch(known.open.size());
  for (const Mark& mark : known.marks) {
    if (of_patch[mark.patch] == nullptr) of_patch[mark.patch] = landmark_at(mark.at, landmarks);
  }
  std::erase_if(known.shares, [&](const Share& share) {
    const Landmark* const found = of_patch[share.patch];
    if (found != nullptr) weigher.settle(share, known.open[share.patch].code, found->whole_size);
    return found != nullptr;
  });
}

// Of the sides that an unsettled patch reaches, it takes the one with the fewest cells between it
// and the rim of a pack. Strips get thicker as it goes, so a long way takes few merges.
// Requires: `known` is not yet all of the bounds.
Rect next_strip(const WeighedSummary& known, const Rect& start, const Rect& bounds) {
  std::vector<bool> is_sought(known.open.size());
  for (const Share& share : known.shares) is_sought[share.patch] = true;
  const Rect& rect = known.rect;
  const Side side = std::ranges::min(all_sides, {}, [&](Side each) {
    const bool is_reached = std::ranges::any_of(known.rims[each], [&](const RimRun& run) {
      return run.patch != no_patch && is_sought[run.patch];
    });
    return std::tuple(line_of(each, rect) == line_of(each, bounds), !is_reached,
                      cells_to_line(each, rect, pack_side));
  });
  const int64_t gone = std::abs(line_of(side, rect) - line_of(side, start));
  int64_t cells = cells_to_line(side, rect, block_side) + gone / 2 / block_side * block_side;
  if (gone < pack_side) cells = std::min(cells, cells_to_line(side, rect, pack_side));
  return intersect(strip_beyond(side, rect, cells), bounds);
}

}  // namespace

std::vector<Mark> marks_on_rim_of_pack(const Rect& bounds, const Summary& part) {
  const Rect pack = intersect(rounded_out(part.rect, pack_side), bounds);
  std::vector<Mark> marks;
  for (const Side side : all_sides) {
    if (line_of(side, part.rect) != line_of(side, pack)) continue;
    uint64_t at = place_on_rims(side, part.rect.col, part.rect.row);
    for (const RimRun& run : part.rims[side]) {
      if (run.patch != no_patch) marks.push_back({at, run.length_cells, run.patch});
      at += run.length_cells;
    }
  }
  return marks;
}

bool is_worth_a_landmark(const Mark& mark, const Patch& whole, const Frame& frame) {
  if (whole.area_cells >= block_side) return true;
  const auto side = static_cast<Side>(mark.at % rim_cells / pack_side);
  const Rect pack = intersect(rect_of_pack(mark.at / rim_cells), frame.bounds);
  return frame.wraps && line_of(side, pack) == line_of(side, frame.bounds);
}

std::string encode_landmarks(std::vector<Landmark> landmarks) {
  std::ranges::sort(landmarks, {}, &Landmark::at);
  Writer out;
  for (auto begin = landmarks.begin(); begin != landmarks.end();) {
    const uint64_t pack = begin->at / rim_cells;
    const auto end = std::find_if(
        begin, landmarks.end(), [&](const Landmark& each) { return each.at / rim_cells != pack; });
    out.number(pack);
    out.text(encode_pack({std::exchange(begin, end), end}));
  }
  return out.take();
}

Result<std::vector<Landmark>> decode_landmarks(std::string_view bytes) {
  Reader packs(bytes);
  std::vector<Landmark> landmarks;
  while (!packs.at_end()) {
    uint64_t at = packs.number() * rim_cells;
    Reader in(packs.text());
    for (std::vector<Uint128> sizes; !in.at_end();) {
      at += in.number_up_to(rim_cells);
      const auto length_cells = static_cast<uint32_t>(in.number_up_to(pack_side));
      const size_t number = in.number_up_to(sizes.size());
      if (number == sizes.size()) sizes.push_back(in.wide_number());
      landmarks.push_back({std::exchange(at, at + length_cells), length_cells, sizes[number]});
    }
    packs.require(in.ok());
  }
  if (packs.ok()) return landmarks;
  return fail(Problem::failed, "The landmarks cannot be read; please report this as a bug.");
}

// A patch cannot leave the packs that the region lies in without meeting their rims.
std::string landmarks_for(const Rect& place, std::string_view landmarks) {
  Reader in(landmarks);
  Writer out;
  while (!in.at_end()) {
    const uint64_t pack = in.number_up_to(most_packs_across * most_packs_across);
    const std::string_view of_pack = in.text();
    if (intersect(rect_of_pack(pack), place).empty()) continue;
    out.number(pack);
    out.text(of_pack);
  }
  return out.take();
}

Result<WholeSums> sum_by_landmarks(const CellSource& source, const Job& job, const RegionSet& set,
                                   std::string_view landmarks, std::function<bool()> abandoned) {
  TRY_ASSIGN(const auto decoded, decode_landmarks(landmarks));
  const Rect bounds = job.frame(source.info()).bounds;
  Weigher weigher(source, job, &set,
                  {std::move(abandoned), bounds, std::bind_front(marks_on_rim_of_pack, bounds)});
  const Rect start = intersect(rounded_out(set.bounds(), block_side), bounds);
  TRY_ASSIGN(WeighedSummary known, weigher.weigh(start, set.placed_polygons()));
  settle_marked(known, decoded, weigher);
  while (!known.shares.empty() && known.rect != bounds) {
    TRY_ASSIGN(WeighedSummary strip, weigher.weigh(next_strip(known, start, bounds), {}));
    const bool is_first = strip.rect.col < known.rect.col || strip.rect.row < known.rect.row;
    if (is_first) std::swap(known, strip);
    known = weigher.join(std::move(known), strip);
    settle_marked(known, decoded, weigher);
  }
  if (!known.shares.empty()) weigher.finish(std::move(known));
  return std::move(weigher.sums);
}

}  // namespace patchcensus
