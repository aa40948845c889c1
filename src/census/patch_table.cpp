#include "census/patch_table.h"

#include <fmt/compile.h>

#include "base/bytes.h"
#include "base/csv.h"

namespace patchcensus {
namespace {

constexpr FormatTag part_tag = "PCpat004";

void write_form(Writer& out, const TableForm& form) {
  out.fixed(form.cell.width_m);
  out.fixed(form.cell.height_m);
  out.number(form.cell.known ? 1 : 0);
  out.fixed(form.cell.ground);
  out.number(form.cores ? 1 : 0);
  out.number(form.map_cols);
  out.number(form.regions ? 1 : 0);
}

TableForm read_form(Reader& in) {
  return {{in.fixed<double>(), in.fixed<double>(), in.number() != 0, in.fixed<GroundUnits>()},
          in.number() != 0,
          static_cast<int64_t>(in.number_up_to(max_side_cells)),
          in.number() != 0};
}

// Visits, in the order of the format, the sums that only some tables have.
void for_each_further_sum(const TableForm& form, auto& patch, auto visit) {
  if (form.cell.varies_by_row()) {
    visit(patch.ground_area);
    visit(patch.ground_length);
  }
  if (form.cores) visit(patch.cores);
  if (patch.cores != 0) visit(patch.core_size);
}

std::vector<RegionRows> read_region_rows(Reader& in, uint64_t patches) {
  std::vector<RegionRows> regions;
  while (patches > 0 && in.ok()) {
    regions.push_back({std::string(in.text()), in.number_up_to(patches)});
    patches -= regions.back().patches;
  }
  return regions;
}

}  // namespace

std::string patch_csv_header(const TableForm& form) {
  return fmt::format("class,row,col,cells,faces,area_ha,perimeter_m{}{}{}\n",
                     form.cores ? ",core_ha,cores" : "", form.map_cols > 0 ? ",id" : "",
                     form.regions ? ",region" : "");
}

void append_patch_csv(std::span<const Patch> patches, const TableForm& form, std::string& csv,
                      const std::string& region) {
  const std::string ending = form.regions ? "," + csv_field(region) + "\n" : "\n";
  const CellSize& cell = form.cell;
  std::array<char, 256> line{};
  for (const Patch& patch : patches) {
    char* end =
        fmt::format_to(line.data(), FMT_COMPILE("{},{},{},{},{},"), patch.code, row_of(patch.first),
                       col_of(patch.first), patch.area_cells, patch.perimeter_faces);
    if (cell.gives_metres()) {
      end =
          fmt::format_to(end, FMT_COMPILE("{},{}"), area_ha(cell, patch), perimeter_m(cell, patch));
    } else {
      *end++ = ',';
    }
    if (form.cores) {
      *end++ = ',';
      if (cell.gives_metres())
        end = fmt::format_to(end, FMT_COMPILE("{}"), area_ha(cell, patch.core_size));
      end = fmt::format_to(end, FMT_COMPILE(",{}"), patch.cores);
    }
    if (form.map_cols > 0) {
      end = fmt::format_to(end, FMT_COMPILE(",{}"), id_of(patch.first, form.map_cols));
    }
    csv.append(line.data(), end).append(ending);
  }
}

std::string to_csv(const PatchPart& part) {
  std::string csv;
  std::span<const Patch> rest = part.patches;
  for (const RegionRows& rows : part.regions) {
    append_patch_csv(rest.first(rows.patches), part.form, csv, rows.region);
    rest = rest.subspan(rows.patches);
  }
  append_patch_csv(rest, part.form, csv);
  return csv;
}

// Each patch is written as its difference from the one before, which mostly lies close by.
std::string encode_patch_part(std::span<const Patch> patches, const TableForm& form,
                              std::span<const RegionRows> regions) {
  Writer out;
  write_form(out, form);
  out.number(patches.size());
  Patch last;
  for (const Patch& patch : patches) {
    out.signed_number(patch.code - last.code);
    out.signed_number(row_of(patch.first) - row_of(last.first));
    out.signed_number(col_of(patch.first) - col_of(last.first));
    out.number(patch.area_cells);
    if (patch.area_cells > 1) {
      out.number(patch.upright_faces / 2);
      out.number((patch.perimeter_faces - patch.upright_faces) / 2);
    }
    for_each_further_sum(form, patch, [&](Uint128 sum) { out.wide_number(sum); });
    last = patch;
  }
  for (const RegionRows& rows : regions) {
    out.text(rows.region);
    out.number(rows.patches);
  }
  return seal(part_tag, out.take());
}

Result<PatchPart> decode_patch_part(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, unseal(part_tag, sealed));
  Reader in(body);
  PatchPart part{.form = read_form(in)};
  part.patches.resize(in.count());
  const auto step_from = [&](int64_t last, int64_t least, int64_t most) {
    const int64_t step = in.signed_number();
    return in.require(step >= least - last && step <= most - last) ? last + step : last;
  };
  Patch last;
  for (Patch& patch : part.patches) {
    patch.code = static_cast<Code>(step_from(last.code, min_code, max_code));
    const int64_t row = step_from(row_of(last.first), 0, max_side_cells);
    patch.first = place_of(step_from(col_of(last.first), 0, max_side_cells), row);
    patch.area_cells = in.number();
    patch.upright_faces = patch.area_cells > 1 ? 2 * in.number() : 2;
    patch.perimeter_faces = patch.upright_faces + (patch.area_cells > 1 ? 2 * in.number() : 2);
    for_each_further_sum(part.form, patch, [&](auto& sum) { sum = in.wide_number(); });
    last = patch;
  }
  if (part.form.regions) part.regions = read_region_rows(in, part.patches.size());
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed part of a patch table");
  return part;
}

}  // namespace patchcensus
