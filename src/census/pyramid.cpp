#include "census/pyramid.h"

#include "base/memo.h"
#include "census/halve.h"
#include "grid/grid_bytes.h"
#include "net/sha256.h"
#include "packed/block.h"
#include "packed/packed_map.h"

namespace patchcensus {
namespace {

// The first line chooses cells, which the rest of a key describes. The second changes cells, for
// which the source then does not vouch. The third is in the key by what it does to each class. The
// last only shapes the report.
constexpr auto options_not_in_key = std::to_array<std::string_view>(
    {"window",    "bbox",           "regions",  "region",     "region_field", "radii", "grid",  //
     "loss_year", "years",          "burn",     "edits",      "barriers",     "mask",           //
     "reclass",   "group",          "legend",                                                   //
     "metrics",   "count_boundary", "contrast", "max_classes"});

}  // namespace

std::string key_of_patches(const Job& job, const PackedMap& map) {
  Writer out;
  out.number(static_cast<uint64_t>(job.connectivity));
  for (const Code code : map.manifest().classes) {
    write_code(out, reclassed(job.reclass, reclassed(job.reclass_on_reading, code)));
  }
  for (const auto& [name, value] : job.request.items()) {
    if (std::ranges::count(options_not_in_key, name) > 0) continue;
    out.text(name);
    out.text(value.dump());
  }
  return sha256_of(out.take());
}

// Users choose the shapes, so the hash must be one whose collisions nobody can find.
std::string key_of_shape(const MapIndex& index, const Rect& rect) {
  Writer out;
  write(out, rect);
  if (index.origin_of(rect).is_cut) {
    const std::vector<RowSpan> spans = index.spans_of(rect);
    out.raw(
        sha256_of({reinterpret_cast<const char*>(spans.data()), std::span(spans).size_bytes()}));
  }
  return out.take();
}

// On oblong cells, the unit of a perimeter depends on the size of the window.
const std::string& SummaryPyramid::key_of_job(const PackedMap& map) {
  if (key_of_job_.first != &map) {
    Writer out;
    out.raw(map.memo_key());
    out.raw(key_of_patches(job_, map));
    out.fixed(job_.metric_options.convention);
    out.fixed(job_.size_metrics(map_).unit_of(perim));
    key_of_job_ = {&map, out.take()};
  }
  return key_of_job_.second;
}

std::string SummaryPyramid::key_of(const Rect& rect, bool may_be_cut) {
  constexpr uint64_t least_cells_of_a_part = 1 << 19;
  const bool is_large = rect.cell_count() >= least_cells_of_a_part;
  if (!is_large && !is_square_of_pyramid(rect)) return {};
  const Origin origin = index_.origin_of(rect);
  if (origin.map == nullptr || (origin.is_cut && !origin.map->is_on_worker())) return {};
  if (origin.is_cut && (!may_be_cut || !is_large || halve(rect, {pack_side, pack_side}))) return {};
  Writer out;
  out.raw(key_of_job(*origin.map));
  const Frame frame = job_.frame(map_);
  for (const Side side : all_sides) out.fixed(is_seam(side, rect, frame));
  out.raw(key_of_shape(index_, rect));
  return out.take();
}

// Building the squares costs more than labeling their cells once, so it waits for the third shape.
// In a large part, one block in four stands for the others.
bool SummaryPyramid::is_popular(const Rect& part) {
  constexpr uint32_t least_askings_before = 2;
  const Origin of_part = index_.origin_of(part);
  const bool is_pack = part == pack_at(part, map_);
  if (is_pack && of_part.map != nullptr && !of_part.is_cut) return false;  // It is one square.
  const int64_t step =
      part.cell_count() > 32 * block_side * block_side ? 2 * block_side : block_side;
  int votes = 0;
  for (int64_t row = divide_up(part.row, step) * step; row < part.end_row(); row += step) {
    for (int64_t col = divide_up(part.col, step) * step; col < part.end_col(); col += step) {
      const Rect block{col, row, block_side, block_side};
      const Origin origin = part.contains(block) ? index_.origin_of(block) : Origin();
      if (origin.map == nullptr || origin.is_cut) continue;
      const uint32_t before =
          process_memo().count_asking(key_of_job(*origin.map) + to_string(block));
      votes += before >= least_askings_before ? 1 : -1;
    }
  }
  return votes > 0;
}

bool is_square_of_pyramid(const Rect& rect) {
  const int64_t side = rect.cols;
  return side == rect.rows && side >= block_side &&
         std::has_single_bit(static_cast<uint64_t>(side)) && (rect.col | rect.row) % side == 0;
}

}  // namespace patchcensus
