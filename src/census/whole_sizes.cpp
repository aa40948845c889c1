#include "census/whole_sizes.h"

#include "base/check.h"
#include "base/memo.h"
#include "base/memory_meter.h"
#include "base/shortcuts.h"
#include "census/descent.h"
#include "census/halve.h"
#include "census/reuse.h"
#include "grid/grid_bytes.h"
#include "index/label_fold.h"
#include "merge/summary_bytes.h"
#include "packed/block.h"
#include "packed/packed_map.h"
#include "regions/masked_source.h"

namespace patchcensus {
namespace {

constexpr Shape tile_shape{1024, 1024};
constexpr Shape one_pack{pack_side, pack_side};

std::vector<std::span<const PlacedPolygon>> by_region(std::span<const PlacedPolygon> polygons) {
  std::vector<std::span<const PlacedPolygon>> groups;
  for (auto begin = polygons.begin(); begin != polygons.end();) {
    const auto end =
        std::ranges::upper_bound(begin, polygons.end(), begin->region, {}, &PlacedPolygon::region);
    groups.emplace_back(std::exchange(begin, end), end);
  }
  return groups;
}

// Tells `visit` the patch and the size of each run's part of the span.
void for_runs_in(const RowSpan& span, const Labeler& labeler, const Rect& tile, const Frame& frame,
                 const auto& visit) {
  const Scan& scan = labeler.scan();
  const uint64_t cell_size = frame.ground != nullptr ? frame.ground->area(span.row) : 1;
  const uint16_t* const cols = scan.run_col.data();
  const uint32_t end = scan.first_run[span.row - tile.row + 1];
  size_t run = std::upper_bound(cols + scan.first_run[span.row - tile.row], cols + end,
                                span.col - tile.col) -
               cols - 1;
  for (int64_t col = span.col; col < span.end_col; ++run) {
    const int64_t next =
        std::min<int64_t>(span.end_col, tile.col + (run + 1 < end ? cols[run + 1] : tile.cols));
    if (const uint32_t patch = labeler.patch_of_run(run); patch != no_patch) {
      visit(patch, cell_size * (next - col));
    }
    col = next;
  }
}

void extend_over(Rect& box, const Rect& more) {
  if (!more.empty()) box = box.empty() ? more : box_around(box, more);
}

std::vector<RowSpan> spans_on_side(const Mask& mask, bool outside) {
  const Rect& rect = mask.rect();
  const auto inside = mask.spans_of_rows(rect.row, rect.end_row());
  if (!outside) return {inside.begin(), inside.end()};
  std::vector<RowSpan> gaps;
  auto next = inside.begin();
  for (auto row = static_cast<int32_t>(rect.row); row < rect.end_row(); ++row) {
    auto col = static_cast<int32_t>(rect.col);
    for (; next != inside.end() && next->row == row; ++next) {
      if (col < next->col) gaps.push_back({row, col, next->col});
      col = next->end_col;
    }
    if (col < rect.end_col()) gaps.push_back({row, col, static_cast<int32_t>(rect.end_col())});
  }
  return gaps;
}

Rect blocks_on_side(const Mask& mask, bool outside) {
  Rect box;
  for (const RowSpan& span : spans_on_side(mask, outside)) {
    extend_over(box, {span.col, span.row, span.end_col - span.col, 1});
  }
  return intersect(rounded_out(box, block_side), mask.rect());
}

struct RememberedBorder {
  std::string bytes;
};

// These two leave out the number of the one region, which differs from set to set.
std::string encode_border(const WeighedSummary& pack, const SumsAcrossBorders& sums) {
  Writer out;
  write(out, static_cast<const Summary&>(pack));
  out.number(pack.shares.size());
  for (const Share& share : pack.shares) {
    out.number(share.patch);
    out.wide_number(share.size);
  }
  write(out, WholeSums{{0, sums}});
  return out.take();
}

WeighedSummary decode_border(std::string_view bytes, const Frame& frame, uint32_t region,
                             WholeSums& sums) {
  Reader in(bytes);
  WeighedSummary pack{read_summary(in, frame)};
  pack.shares.resize(in.count());
  for (Share& share : pack.shares)
    share = {static_cast<uint32_t>(in.number()), region, in.wide_number()};
  WholeSums own = read_whole_sums(in);
  CHECK(in.finished(), "the remembered shares of {} cannot be read", to_string(pack.rect));
  for (const auto& [code, sum] : own[0]) sums[region][code] += sum;
  return pack;
}

WideSum negative_of(const WideSum& sum) {
  WideSum negative{~sum.low, ~sum.high};
  negative += WideSum::of(1);
  return negative;
}

void add_up_alike(std::vector<Share>& shares) {
  const auto owner = [](const Share& share) { return std::pair(share.patch, share.region); };
  std::ranges::sort(shares, {}, owner);
  size_t count = 0;
  for (const Share share : shares) {
    if (count > 0 && owner(shares[count - 1]) == owner(share)) {
      shares[count - 1].size += share.size;
    } else {
      shares[count++] = share;
    }
  }
  shares.resize(count);
}

}  // namespace

Weigher::Weigher(const CellSource& source, const Job& job, const RegionSet* set, Hooks hooks)
    : source_(source),
      job_(bare(job)),
      frame_(job_.frame(source.info())),
      set_(set),
      hooks_(std::move(hooks)),
      ruler_(source.info(), source.info().cell),
      summarizer_(source, job_, {.abandoned = hooks_.abandoned}) {
  for (const Anchor& anchor : hooks_.anchors) {
    extend_over(anchored_, pack_of_place(anchor.at));
    if (std::ranges::count(sought_, anchor.code) == 0) sought_.push_back(anchor.code);
  }
}

Result<WeighedSummary> Weigher::weigh(const Rect& rect, std::span<const PlacedPolygon> polygons) {
  return weigh(rect, polygons, /*is_within_pack=*/false);
}

Result<WeighedSummary> Weigher::weigh(const Rect& rect, std::span<const PlacedPolygon> polygons,
                                      bool is_within_pack) {
  if (hooks_.abandoned && hooks_.abandoned()) return fail(Problem::failed, "It was called off.");
  TRY(check_memory_limit());
  const auto code = source_.uniform_code(rect);
  if (code && reclassed(job_.reclass, *code) == no_data) return weigh_uncut(rect, {});

  const bool is_marked = !intersect(rect, hooks_.marked).empty();
  const bool needs_rims = !is_within_pack && (is_marked || !intersect(rect, anchored_).empty());
  auto halves = halve(rect, one_pack);
  if (needs_rims && !halves) {
    TRY_ASSIGN(WeighedSummary part, weigh(rect, polygons, /*is_within_pack=*/true));
    if (is_marked) part.marks = marks_on_rim_of_pack(frame_.bounds, part);
    add_anchors(hooks_.anchors, frame_.bounds, part);
    return part;
  }
  std::vector<PlacedPolygon> near = polygons_near(rect, polygons);
  if (!halves && has_one_large_region(rect, near)) {
    const Mask mask(*set_, near, rect, &ruler_);
    const Coverage coverage = mask.coverage_of(rect);
    if (coverage == Coverage::some) return recall_border(rect, mask, near);
    if (coverage == Coverage::all) return weigh_uncut(rect, {near.front().region});
    near.clear();
  }
  if (!halves) {
    Rect box;
    for (const PlacedPolygon& each : near) {
      extend_over(box, intersect(rounded_out(each.box, block_side), rect));
    }
    auto rim = 2 * box.cell_count() < rect.cell_count() ? rim_from_fold(rect) : std::nullopt;
    if (rim) {
      note_taken(Shortcut::rim_round_small_regions);
      return weigh_by_fold(std::move(*rim), box, near);
    }
  }
  const bool has_only_folds = near.empty() && !code && source_.index() != nullptr;
  if (!halves || (!needs_rims && !has_only_folds)) {
    if (const auto regions = regions_that_fill(rect, near)) return weigh_uncut(rect, *regions);
    halves = halve(rect, source_.chunk_shape());
  }
  if (halves) {
    TRY_ASSIGN(WeighedSummary first, weigh(halves->first, near, is_within_pack));
    TRY_ASSIGN(const WeighedSummary second, weigh(halves->second, near, is_within_pack));
    return join(std::move(first), second);
  }
  thread_local Cells cells;
  TRY(source_.read(rect, cells));
  regroup(cells, job_.reclass);
  return weigh_cells(cells, rect, near);
}

std::vector<PlacedPolygon> Weigher::polygons_near(const Rect& rect,
                                                  std::span<const PlacedPolygon> polygons) const {
  if (polygons.empty() || takes_outside_) return {polygons.begin(), polygons.end()};
  return set_->placed_polygons_for(rect, rect, polygons);
}

// False unless `rect` is a whole pack.
bool Weigher::has_one_large_region(const Rect& rect, std::span<const PlacedPolygon> near) const {
  if (near.empty() || near.front().region != near.back().region || is_for_one_border_ ||
      source_.index() == nullptr || must_task_label_cells || rect != pack_at(rect, source_.info()))
    return false;
  const Rect& box = set_->box_of(near.front().region);
  return std::max(box.cols, box.rows) >= pack_side;
}

Result<WeighedSummary> Weigher::recall_border(const Rect& pack, const Mask& mask,
                                              std::span<const PlacedPolygon> own) {
  const uint32_t region = own.front().region;
  const MaskedSource masked(source_, mask, job_.reclass);
  std::string key;
  if (may_reuse(job_))
    key = SummaryPyramid(masked, job_, source_.info()).key_of(pack, /*may_be_cut=*/true);
  has_task_used_caches = true;
  if (const auto known = key.empty() ? nullptr : process_memo().find<RememberedBorder>(key)) {
    note_taken(Shortcut::remembered_border);
    count_reused_cells(pack.cell_count());
    return decode_border(known->bytes, frame_, region, sums);
  }
  const auto began = std::chrono::steady_clock::now();
  Weigher alone(source_, job_, set_, {.abandoned = hooks_.abandoned});
  alone.is_for_one_border_ = true;
  TRY_ASSIGN(WeighedSummary weighed, alone.weigh_smaller_side(pack, mask, own));
  for (const auto& [code, sum] : alone.sums[region]) sums[region][code] += sum;
  if (!key.empty() && (is_task_within_limit == nullptr || (*is_task_within_limit)())) {
    process_memo().put(key, RememberedBorder{encode_border(weighed, alone.sums[region])},
                       duration_cast<Duration>(std::chrono::steady_clock::now() - began));
  }
  return weighed;
}

// Shares and sums are linear, so those of the inside are those of the pack less those of the
// outside.
Result<WeighedSummary> Weigher::weigh_smaller_side(const Rect& pack, const Mask& mask,
                                                   std::span<const PlacedPolygon> own) {
  const Rect inside = blocks_on_side(mask, /*outside=*/false);
  const Rect outside = blocks_on_side(mask, /*outside=*/true);
  const Rect box = std::ranges::min(inside, outside, {}, &Rect::cell_count);
  auto rim = 4 * box.cell_count() < 3 * pack.cell_count() ? rim_from_fold(pack) : std::nullopt;
  note_taken(!rim            ? Shortcut::both_sides_of_border
             : box == inside ? Shortcut::inner_side_of_border
                             : Shortcut::outer_side_of_border);
  if (!rim) return weigh(pack, own);
  if (box == inside) return weigh_by_fold(std::move(*rim), box, own);

  const uint32_t region = own.front().region;
  takes_outside_ = true;
  std::vector<Anchor> anchors;
  TRY(follow(box, own, pack, [&](WeighedSummary& part) {
    std::ranges::copy(take_anchors(frame_.bounds, part), std::back_inserter(anchors));
  }));
  for (Anchor& anchor : anchors) anchor.size = -anchor.size;
  for (auto& [code, sum] : sums[region]) sum = negative_of(sum);
  TRY_ASSIGN(WeighedSummary weighed, weigh_uncut(pack, {region}));
  std::ranges::sort(anchors, {}, &Anchor::at);
  add_anchors(anchors, frame_.bounds, weighed);
  add_up_alike(weighed.shares);
  std::erase_if(weighed.shares, [](const Share& share) { return share.size == 0; });
  std::erase_if(sums[region], [](const auto& sum) { return sum.second == WideSum{}; });
  return weighed;
}

std::optional<Summary> Weigher::rim_from_fold(const Rect& pack) const {
  thread_local LoadedFold fold;
  const FoldQuery query{
      .reclass = job_.reclass, .rule = frame_.rule, .is_for_rim = true, .only = sought_};
  const MapIndex* const index = source_.index();
  if (index == nullptr || !index->load_fold_of(pack, query, fold)) return std::nullopt;
  Findings unused;
  return label_fold(fold, pack, frame_, unused, nullptr, nullptr);
}

// The cells are labeled only until each of the regions' patches has closed or has reached the rim.
Result<WeighedSummary> Weigher::weigh_by_fold(Summary rim, const Rect& box,
                                              std::span<const PlacedPolygon> polygons) {
  WeighedSummary pack{std::move(rim)};
  if (box.empty()) return pack;
  TRY(follow(box, polygons, pack.rect, [&](WeighedSummary& part) {
    add_anchors(take_anchors(frame_.bounds, part), frame_.bounds, pack);
  }));
  return pack;
}

Result<WeighedSummary> Weigher::follow(const Rect& box, std::span<const PlacedPolygon> polygons,
                                       const Rect& within,
                                       const std::function<void(WeighedSummary&)>& take_shares) {
  const Rect start = intersect(rounded_out(box, block_side), within);
  TRY_ASSIGN(WeighedSummary known, weigh(start, polygons));
  take_shares(known);
  while (!known.shares.empty() && known.rect != within) {
    TRY_ASSIGN(WeighedSummary strip, weigh(next_strip(known, start, within), {}));
    const bool is_first = strip.rect.col < known.rect.col || strip.rect.row < known.rect.row;
    if (is_first) std::swap(known, strip);
    known = join(std::move(known), strip);
    take_shares(known);
  }
  return known;
}

// Those whose weighed side holds all of the rectangle. Nothing if a border may cut it.
std::optional<std::vector<uint32_t>> Weigher::regions_that_fill(
    const Rect& rect, std::span<const PlacedPolygon> near) const {
  const auto holds_it = [&](const PlacedPolygon& each) { return each.box.contains(rect); };
  if (!std::ranges::all_of(near, holds_it)) return std::nullopt;
  if (!near.empty() && rect.cell_count() > pack_side * pack_side) return std::nullopt;
  std::vector<uint32_t> regions;
  for (const auto own : by_region(near)) {
    const Coverage coverage = Mask(*set_, own, rect, &ruler_).coverage_of(rect);
    if (coverage == Coverage::some) return std::nullopt;
    if (coverage == (takes_outside_ ? Coverage::none : Coverage::all))
      regions.push_back(own.front().region);
  }
  if (takes_outside_ && !regions.empty()) note_taken(Shortcut::uncut_chunk_outside);
  return regions;
}

// Each patch's share is all of it, so the totals have the sum already, and any index will do.
Result<WeighedSummary> Weigher::weigh_uncut(const Rect& rect,
                                            const std::vector<uint32_t>& regions) {
  TRY_ASSIGN(Summary summary, summarizer_.summarize(rect));
  const Totals totals = summarizer_.take_totals();
  WeighedSummary weighed{std::move(summary)};
  for (const uint32_t region : regions) {
    for (const auto& [code, closed] : totals.classes) {
      sums[region][code] += closed.spreads[area].squares;
    }
    for (uint32_t patch = 0; patch < weighed.open.size(); ++patch) {
      weighed.shares.push_back({patch, region, weighed.open[patch].size()});
    }
  }
  return weighed;
}

Result<WeighedSummary> Weigher::weigh_cells(const Cells& cells, const Rect& rect,
                                            std::span<const PlacedPolygon> polygons) {
  const std::vector<PlacedPolygon> near = polygons_near(rect, polygons);
  if (const auto halves = halve(rect, tile_shape)) {
    TRY_ASSIGN(WeighedSummary first, weigh_cells(cells, halves->first, near));
    TRY_ASSIGN(const WeighedSummary second, weigh_cells(cells, halves->second, near));
    return join(std::move(first), second);
  }
  thread_local Labeler labeler;
  Findings unused;
  WeighedSummary tile{labeler.find_patches(cells, rect, frame_, unused)};
  const std::vector<uint32_t> open = open_patches_of(tile, frame_);
  std::vector<uint32_t> number(tile.open.size(), no_patch);
  for (uint32_t i = 0; i < open.size(); ++i) number[open[i]] = i;

  std::vector<uint64_t> inside(tile.open.size());
  std::vector<uint32_t> met;
  for (const auto own : by_region(near)) {
    if (hooks_.abandoned && hooks_.abandoned()) return fail(Problem::failed, "It was called off.");
    const uint32_t region = own.front().region;
    const Mask mask(*set_, own, takes_outside_ ? rect : intersect(rect, set_->box_of(region)),
                    &ruler_);
    for (const RowSpan& span : spans_on_side(mask, takes_outside_)) {
      for_runs_in(span, labeler, rect, frame_, [&](uint32_t patch, uint64_t size) {
        if (inside[patch] == 0) met.push_back(patch);
        inside[patch] += size;
      });
    }
    for (const uint32_t patch : met) {
      const Share share{number[patch], region, std::exchange(inside[patch], 0)};
      share.patch == no_patch ? settle(share, tile.open[patch].code, tile.open[patch].size())
                              : tile.shares.push_back(share);
    }
    met.clear();
  }
  drop_outer_rims(tile, frame_, unused);
  close_enclosed_patches(tile, unused);
  return tile;
}

WeighedSummary Weigher::join(WeighedSummary first, const WeighedSummary& second) {
  const auto append = [offset = static_cast<uint32_t>(first.open.size())](auto& to, auto& from) {
    for (const auto& each : from) to.emplace_back(each).patch += offset;
  };
  append(first.shares, second.shares);
  append(first.marks, second.marks);
  Findings findings;
  Joined joined = join_pieces(first, second, frame_, findings);
  return carry(std::move(first), std::move(joined), findings.closed);
}

void Weigher::finish(WeighedSummary whole) {
  if (!frame_.wraps) return;
  Findings findings;
  Joined joined = join_antimeridian(whole, frame_, findings);
  carry(std::move(whole), std::move(joined), findings.closed);
}

WeighedSummary Weigher::carry(WeighedSummary pieces, Joined joined,
                              const std::vector<Patch>& closed) {
  WeighedSummary both{std::move(joined.summary), std::move(pieces.shares), std::move(pieces.marks)};
  const size_t open = both.open.size();
  const auto renumber = [&](auto& list, const auto& on_closed) {
    for (auto& each : list) {
      each.patch = joined.patch_of_piece[each.patch];
      if (each.patch >= open) on_closed(each, closed[each.patch - open]);
    }
    std::erase_if(list, [&](const auto& each) { return each.patch >= open; });
  };
  renumber(both.shares, [&](const Share& share, const Patch& whole) {
    settle(share, whole.code, whole.size());
  });
  renumber(both.marks, [&](const Mark& mark, const Patch& whole) {
    if (hooks_.on_closed_mark) hooks_.on_closed_mark(mark, whole);
  });
  add_up_alike(both.shares);
  return both;
}

void write(Writer& out, const WholeSums& sums) {
  out.number(sums.size());
  for (const auto& [region, of_region] : sums) {
    out.number(region);
    out.number(of_region.size());
    for (const auto& [code, sum] : of_region) {
      write_code(out, code);
      out.fixed(sum.low);
      out.fixed(sum.high);
    }
  }
}

WholeSums read_whole_sums(Reader& in) {
  WholeSums sums;
  for (size_t regions = in.count(); regions > 0 && in.ok(); --regions) {
    SumsAcrossBorders& of_region = sums[in.number_up_to(UINT32_MAX)];
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      WideSum& sum = of_region[read_code(in)];
      sum = {in.fixed<uint64_t>(), in.fixed<Uint128>()};
    }
  }
  return sums;
}

}  // namespace patchcensus
