#include "tables/head.h"

#include "grid/grid_bytes.h"
#include "index/prepared_sums.h"

namespace patchcensus::tables {
namespace {

constexpr FormatTag head_tag = "PCtbh001";

std::string units_of(const SizeMetrics& metrics) {
  Writer out;
  out.fixed(fold::units_of(metrics.cell()));
  out.fixed(metrics.unit_of(perim));
  out.fixed(metrics.follows_fragstats());
  return out.take();
}

}  // namespace

// The index job removes whatever begins with "scratch", before it lists the tables.
std::string Head::name_of(size_t landscape, size_t grouping, const Rect& rect) const {
  const std::string of = landscape == 0 ? "whole" : fmt::format("region-{}", landscape);
  if (rect == landscapes[landscape].box) return fmt::format("{}-{}", of, grouping);
  return fmt::format("{}-{}-{}-{}-{}x{}", "scratch-" + of, grouping, rect.col, rect.row, rect.cols,
                     rect.rows);
}

std::string Head::name_of(Networks kind, size_t grouping, const Rect& rect) {
  constexpr std::array names{"sizes", "scratch-packs", "scratch-outside"};
  return fmt::format("{}-{}-{}-{}-{}x{}", names[static_cast<size_t>(kind)], grouping, rect.col,
                     rect.row, rect.cols, rect.rows);
}

uint64_t Head::seed_of(size_t landscape, size_t grouping, const Rect& rect) const {
  Writer out;
  out.fixed(key);
  out.text(landscapes[landscape].outline);
  write(out, groupings[grouping]);
  write(out, rect);
  return checksum(out.take());
}

uint64_t key_of(const PackedMap& map) {
  const MapInfo& info = map.info();
  Writer out;
  out.raw(tables_tag);
  out.text(map.folder());
  out.fixed(map.manifest().checksum);
  out.fixed(map.is_transposed());
  out.fixed(info.wraps);
  out.fixed(index_identity(info, info.rect(), {}));
  out.number(info.ground ? static_cast<uint64_t>(info.ground->spacing()) : 0);
  out.raw(units_of(metrics_of_tables(info)));
  return checksum(out.take());
}

bool measure_alike(const SizeMetrics& a, const SizeMetrics& b) {
  return units_of(a) == units_of(b);
}

std::string encode(const Head& head) {
  Writer out;
  out.fixed(head.key);
  out.number(head.square_side);
  out.number(head.levels);
  out.number(head.groupings.size());
  for (const Grouping& grouping : head.groupings) write(out, grouping);
  out.number(head.landscapes.size());
  for (const TabledLandscape& landscape : head.landscapes) {
    write(out, landscape.box);
    out.text(landscape.outline);
    for (const TableLayout& layout : landscape.layouts) out.fixed(layout);
  }
  out.number(head.pack_side);
  for (const bool has : head.has_whole_sizes) out.number(has ? 1 : 0);
  return seal(head_tag, out.take());
}

std::optional<Head> decode_head(std::string_view bytes, const PackedMap& map) {
  Reader in(unseal(head_tag, bytes).value_or(""));
  Head head{in.fixed<uint64_t>(), static_cast<int64_t>(in.number_up_to(least_square_side)),
            static_cast<int>(in.number_up_to(16))};
  if (head.key != key_of(map)) return std::nullopt;
  head.groupings.resize(in.count());
  for (Grouping& grouping : head.groupings)
    grouping = read_grouping(in, map.manifest().classes.size());
  head.landscapes.resize(in.count());
  for (TabledLandscape& landscape : head.landscapes) {
    landscape = {read_rect(in), std::string(in.text())};
    for (size_t i = 0; i < head.groupings.size() && in.ok(); ++i)
      landscape.layouts.push_back(in.fixed<TableLayout>());
  }
  head.pack_side = static_cast<int64_t>(in.number_up_to(pack_side));
  for (size_t i = 0; i < head.groupings.size(); ++i)
    head.has_whole_sizes.push_back(in.number() != 0);
  const bool is_whole = in.finished() && head.square_side > 0 && !head.landscapes.empty();
  return is_whole ? std::optional(std::move(head)) : std::nullopt;
}

}  // namespace patchcensus::tables
