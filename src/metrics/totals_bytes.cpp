#include "metrics/totals_bytes.h"

#include <span>

#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

// Small numbers of either sign are short: the high half is stored less the low half's sign.
void write_wide(Writer& out, Int128 value) {
  const auto low = static_cast<int64_t>(value);
  out.signed_number(low);
  out.signed_number(static_cast<int64_t>((static_cast<Uint128>(value) - low) >> 64));
}

void read_wide(Reader& in, Int128& value) {
  const int64_t low = in.signed_number();
  value = static_cast<Int128>((static_cast<Uint128>(in.signed_number()) << 64) + low);
}

void write_wide(Writer& out, const WideSum& sum) {
  out.number(sum.low);
  write_wide(out, static_cast<Int128>(sum.high));
}

void read_wide(Reader& in, WideSum& sum) {
  sum.low = in.number();
  Int128 high = 0;
  read_wide(in, high);
  sum.high = high;
}

// These two visit the wide numbers in the order of the format.
void for_each_in_spreads(auto& spreads, auto visit) {
  for (auto& spread : spreads) {
    for (auto* value : {&spread.sum, &spread.least, &spread.most}) visit(*value);
    for (auto* sum : {&spread.area_weighted_sum, &spread.squares}) visit(*sum);
  }
}

void for_each_wide_sum(auto& totals, auto visit) {
  for_each_in_spreads(totals.spreads, visit);
  visit(totals.ln_area);
  visit(totals.ln_perimeter);
  visit(totals.faces_by_root_area);
  visit(totals.ln_perimeter_squares);
  visit(totals.ln_products);
}

void write_class(Writer& out, const ClassTotals& totals, const Rect& within) {
  for (const uint64_t count : {totals.patches, totals.cells, totals.faces}) out.number(count);
  for_each_wide_sum(totals, [&](auto value) { write_wide(out, value); });
  out.number(totals.histogram.size());
  for (const SizeBin& bin : totals.histogram) {
    out.number(bin.patches);
    out.number(bin.cells);
  }
  out.number(totals.largest.size());
  for (const Patch& patch : totals.largest) write(out, patch, within);
}

ClassTotals read_class(Reader& in, const Rect& within) {
  ClassTotals totals;
  for (uint64_t* count : {&totals.patches, &totals.cells, &totals.faces}) *count = in.number();
  for_each_wide_sum(totals, [&](auto& value) { read_wide(in, value); });
  totals.histogram.resize(in.number_up_to(63));
  for (SizeBin& bin : totals.histogram) bin = {in.number(), in.number()};
  totals.largest.resize(in.number_up_to(largest_patches_kept));
  for (Patch& patch : totals.largest) patch = read_patch(in, within);
  in.require(totals.patches > 0 && totals.patches <= totals.cells && !totals.largest.empty());
  return totals;
}

void write_cores(Writer& out, const CoreTotals& totals) {
  out.number(totals.patches);
  out.number(totals.cores);
  for_each_in_spreads(totals.spreads, [&](auto value) { write_wide(out, value); });
}

CoreTotals read_cores(Reader& in) {
  CoreTotals totals{.patches = in.number(), .cores = in.number()};
  for_each_in_spreads(totals.spreads, [&](auto& value) { read_wide(in, value); });
  return totals;
}

void write_spread(Writer& out, const Spread& spread) {
  const std::span one(&spread, 1);
  for_each_in_spreads(one, [&](auto value) { write_wide(out, value); });
}

Spread read_spread(Reader& in) {
  Spread spread;
  const std::span one(&spread, 1);
  for_each_in_spreads(one, [&](auto& value) { read_wide(in, value); });
  return spread;
}

void write_measured(Writer& out, const MeasureTotals& totals) {
  out.number(totals.nulls);
  out.number(totals.patches);
  out.wide_number(totals.size);
  write_spread(out, totals.spread);
  out.number(totals.huge.size());
  for (const auto& [shift, spread] : totals.huge) {
    out.number(shift);
    write_spread(out, spread);
  }
}

MeasureTotals read_measured(Reader& in) {
  MeasureTotals totals{in.number(), in.number(), in.wide_number()};
  totals.spread = read_spread(in);
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    Spread& spread = totals.huge[static_cast<int>(in.number_up_to(most_huge_shift))];
    spread = read_spread(in);
  }
  return totals;
}

// Whether there are ground sums to send. Every closed patch leaves an edge behind.
bool has_ground(const Totals& totals) {
  return std::ranges::any_of(totals.edges,
                             [](const auto& entry) { return entry.second.ground_length != 0; });
}

void write_key(Writer& out, const MedianKey& key) {
  write_code(out, key.first);
  out.number(key.second);
}

MedianKey read_key(Reader& in) {
  return {read_code(in), in.number_up_to(variable_count - 1)};
}

}  // namespace

void write(Writer& out, const MedianRanges& medians) {
  out.number(medians.size());
  for (const auto& [key, range] : medians) {
    write_key(out, key);
    out.fixed(range);
  }
}

MedianRanges read_median_ranges(Reader& in) {
  MedianRanges medians;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const MedianKey key = read_key(in);
    const auto range = in.fixed<ValueRange>();
    in.require(range.least <= range.most && medians.emplace(key, range).second);
  }
  return medians;
}

void write(Writer& out, const Totals& totals, const Rect& within) {
  out.fixed(totals.digest);
  out.number(totals.no_data_cells);
  const bool by_row = has_ground(totals);
  out.number(by_row ? 1 : 0);
  out.number(totals.classes.size());
  for (const auto& [code, of_class] : totals.classes) {
    write_code(out, code);
    write_class(out, of_class, within);
  }
  out.number(totals.edges.size());
  for (const auto& [codes, edge] : totals.edges) {
    write_code(out, codes.first);
    write_code(out, codes.second);
    out.number(edge.faces);
    out.number(edge.upright_faces);
    if (by_row) out.wide_number(edge.ground_length);
  }
  out.number(totals.cores.size());
  for (const auto& [code, cores] : totals.cores) {
    write_code(out, code);
    write_cores(out, cores);
  }
  out.number(totals.measured.size());
  for (const auto& [key, measured] : totals.measured) {
    write_code(out, key.first);
    out.number(key.second);
    write_measured(out, measured);
  }
  out.number(totals.across_borders.size());
  for (const auto& [code, sum] : totals.across_borders) {
    write_code(out, code);
    write_wide(out, sum);
  }
  out.number(totals.values.size());
  for (const auto& [key, histogram] : totals.values) {
    write_key(out, key);
    write(out, histogram);
  }
  write(out, totals.medians);
}

Totals read_totals(Reader& in, const Rect& within) {
  Totals totals{.digest = in.fixed<uint64_t>(), .no_data_cells = in.number()};
  const bool by_row = in.number_up_to(1) == 1;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const Code code = read_code(in);
    in.require(code != no_data && totals.classes.emplace(code, read_class(in, within)).second);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const Code low = read_code(in);
    const Code high = read_code(in);
    const EdgeFaces edge{in.number(), in.number(), by_row ? in.wide_number() : 0};
    in.require(low < high && edge.upright_faces <= edge.faces &&
               totals.edges.emplace(std::pair{low, high}, edge).second);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const Code code = read_code(in);
    in.require(code != no_data && totals.cores.emplace(code, read_cores(in)).second);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const std::pair key{read_code(in), in.number_up_to(max_measures - 1)};
    in.require(totals.measured.emplace(key, read_measured(in)).second);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    read_wide(in, totals.across_borders[read_code(in)]);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const MedianKey key = read_key(in);
    in.require(totals.values.emplace(key, read_value_histogram(in)).second);
  }
  totals.medians = read_median_ranges(in);
  return totals;
}

}  // namespace patchcensus
