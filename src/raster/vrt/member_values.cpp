#include "raster/vrt/member_values.h"

#include <cmath>

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/files/snapshot.h"
#include "raster/layout.h"
#include "raster/open_dataset.h"
#include "raster/valid_range.h"
#include "raster/vrt/computed_vrt.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/vrt/warped_cells.h"

namespace patchcensus {
namespace {

// `side` is -1 or 1.
double limit_of(GDALDataType type, double side) {
  if (GDAL(GDALDataTypeIsInteger)(type) == 0) return side * INFINITY;
  return GDAL(GDALAdjustValueToDataType)(type, side * 1e18, nullptr, nullptr);
}

// Before version 3.7 GDAL takes these for unsigned ones.
bool has_signed_bytes(GDALRasterBandH band) {
  return GDAL(GDALGetRasterDataType)(band) == GDT_Byte && is_signed(band);
}

enum class Among : uint8_t { shown, masked };

// `check` gets the values of those cells, as GDAL reads them. `mask` may be null.
Result<> check_each_value(GDALRasterBandH band, GDALRasterBandH mask, Among cells,
                          const VrtMember& member, const std::function<Result<>(double)>& check) {
  // A method that mixes cells reaches further.
  const Rect used = member.used && !member.mixes_cells ? *member.used : rect_of(band);
  TRY_ASSIGN(const Layout layout, choose_layout(band));
  const int bytes = value_bytes_of(band);
  double passed = NAN;
  for (const Rect& chunk : tiles_of(rect_of(band), layout.chunk)) {
    const Rect rect = intersect(chunk, used);
    if (rect.empty()) continue;
    std::vector<uint8_t> stored(rect.cell_count() * bytes);
    std::vector<uint8_t> valid(rect.cell_count(), 1);
    const ErrorTrap trap;
    if (!read_values(band, rect, stored.data(), rect.cols) ||
        (mask != nullptr && !read_mask(mask, rect, valid.data())) || trap.sprung()) {
      return unreadable(shown_name_of(member.path), trap);
    }
    std::vector<double> row(rect.cols);
    for (size_t start = 0; start < valid.size(); start += row.size()) {
      GDAL(GDALCopyWords64)(&stored[start * bytes], GDAL(GDALGetRasterDataType)(band), bytes,
                            row.data(), GDT_Float64, sizeof(double), rect.cols);
      for (size_t col = 0; col < row.size(); ++col) {
        const bool is_wanted = (valid[start + col] != 0) == (cells == Among::shown);
        if (row[col] != passed && is_wanted) TRY(check(passed = row[col]));
      }
    }
  }
  return {};
}

Result<> check_masked_cells_are_clear(const VrtMember& member, GDALRasterBandH band) {
  GDALRasterBandH mask = mask_of(band);
  if (mask == nullptr) return {};
  const std::string name = shown_name_of(member.path);
  return check_each_value(band, mask, Among::masked, member, [&](double value) -> Result<> {
    if (is_same_value(value, member.hidden)) return {};
    return fail(Problem::bad_input,
                "The masked cells of {} would replace those of the tile beneath it, as class {}; "
                "join the tiles with gdalwarp -dstnodata VALUE TILES fixed.tif.",
                name, value);
  });
}

// No lower member shows through the cells that --fill, --nodata or a VRT leaves out afterwards.
Result<> check_fill_is_clear(const VrtMember& member, const Conversion& into,
                             GDALRasterBandH band) {
  const RasterOptions& options = Snapshot::current()->options();
  const bool states_nodata = options.nodata && options.nodata != no_data;
  std::vector<double> left_out = into.left_out;
  std::erase_if(left_out, [&](double value) { return is_same_value(value, member.hidden); });
  if (left_out.empty() && !states_nodata && options.fill.values.empty() &&
      !options.fill.has_negatives)
    return {};
  const std::string name = shown_name_of(member.path);
  GDALRasterBandH mask = member.uses_mask ? mask_of(band) : nullptr;
  return check_each_value(band, mask, Among::shown, member, [&](double value) -> Result<> {
    const auto is_it = [&](double each) { return is_same_value(each, value); };
    if (value == member.hidden || (std::ranges::none_of(left_out, is_it) &&
                                   value != options.nodata && !options.fill.covers(value)))
      return {};
    return fail(Problem::bad_input,
                "GDAL would paint the fill of {0} over the tile beneath it; join the tiles again "
                "with gdalbuildvrt -srcnodata {1}, and then make any VRT above that again.",
                name, value);
  });
}

}  // namespace

Conversion conversion_of(const VrtMember& member, const VrtBand& vrt, GDALRasterBandH band) {
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  Conversion into{.least = std::max(limit_of(type, -1), limit_of(vrt.working_type, -1)),
                  .greatest = std::min(limit_of(type, 1), limit_of(vrt.working_type, 1)),
                  .nodata = vrt.nodata,
                  .keeps_values = !member.changes_values && !vrt.has_function};
  if (has_signed_bytes(band)) into.greatest = INT8_MAX;
  if (is_same_value(member.hidden, vrt.nodata)) return into;
  if (vrt.avoids_nodata) into.changes = vrt.nodata;
  const bool is_stated = Snapshot::current()->options().nodata == vrt.nodata;
  if (vrt.has_nodata_of_a_member && !is_stated) into.hides = vrt.nodata;
  return into;
}

Error exposed_nodata(const VrtMember& member) {
  return {
      Problem::bad_input,
      fmt::format("A pixel function beneath {} would make a class of the cells for which {} has "
                  "no data; to join tiles, use gdalbuildvrt and no function, and to compute "
                  "cells, use gdal_calc.py, which keeps no-data.",
                  Snapshot::current()->name(), shown_name_of(member.path))};
}

Result<> check_gaps_stay_out(const VrtMember& member, const Conversion& into,
                             GDALRasterBandH band) {
  const RasterOptions& options = Snapshot::current()->options();
  GDALRasterBandH mask = into.drops_mask ? mask_of(band) : nullptr;
  if (mask == nullptr && into.drops_nodata && nodata_of(band)) mask = GDAL(GDALGetMaskBand)(band);
  if (mask == nullptr || options.nodata == no_data) return {};
  return check_each_value(band, mask, Among::masked, member, [&](double value) -> Result<> {
    const bool is_left_out = std::isnan(value) || std::ranges::count(into.left_out, value) > 0 ||
                             value == options.nodata || options.fill.covers(value);
    if (is_same_value(value, member.hidden) || (into.keeps_values && is_left_out)) return {};
    if (into.drops_mask && member.may_unmask && has_mask_band(band)) {
      return fail(Problem::bad_input,
                  "{} has a mask that its VRT lacks, so masked cells would count as class {}; to "
                  "leave them out, name that file itself, or make the VRT with gdalwarp -dstnodata "
                  "VALUE, and to count them, pass --nodata none (with --fill VALUE for a no-data "
                  "value), or copy the file with gdal_translate -mask none FILE bare.tif.",
                  shown_name_of(member.path), value);
    }
    return fail(Problem::bad_input,
                "The cells of {} that have no data would count as class {}, since its VRT drops "
                "its mask or its no-data value; name that file itself, or make the VRT with "
                "gdalwarp -dstnodata VALUE.",
                shown_name_of(member.path), value);
  });
}

Result<> check_values(const VrtMember& member, const Conversion& into, GDALDatasetH dataset) {
  if (member.band < 1 || member.band > GDAL(GDALGetRasterCount)(dataset)) return {};
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, member.band);
  if (into.spills_masked) TRY(check_masked_cells_are_clear(member, band));
  TRY(check_gaps_stay_out(member, into, band));
  if (into.covers_another && into.keeps_values) TRY(check_fill_is_clear(member, into, band));
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band);
  const std::string name = shown_name_of(member.path);
  TRY(check_gdal_reads_rightly(band, name));
  const ValidRange valid = valid_range_of(band);
  const bool shows_invalid = !is_range_applied_by_gdal(band);
  const bool wraps = has_signed_bytes(band);
  const bool fits = wraps ? into.least == 0 && into.greatest == INT8_MAX
                          : into.least <= limit_of(type, -1) && limit_of(type, 1) <= into.greatest;
  const std::optional<double> invalid = stand_in_for_invalid(band);
  std::optional<double> exposed;
  if (into.exposes_nodata) exposed = member.hidden ? member.hidden : nodata_of(band);
  if (!invalid && !exposed && !shows_invalid &&
      (!into.keeps_values || (fits && !into.hides && !into.changes)))
    return {};
  if (invalid) GDAL(GDALSetRasterNoDataValue)(band, *invalid);  // Only in memory.
  const bool leaves_zeros_out =
      member.hidden == 0 ||
      (into.keeps_values && (into.nodata == 0 || Snapshot::current()->options().nodata == 0));
  GDALRasterBandH mask = member.uses_mask && !invalid ? mask_of(band) : nullptr;
  bool is_clean = false;
  const auto may_show_invalid = [&] {
    is_clean = is_clean || (!into.warp.empty() && !(wraps && shows_invalid) &&
                            shows_only_valid_cells(into.warp, band));
    return !is_clean;
  };
  return check_each_value(band, mask, Among::shown, member, [&](double read) -> Result<> {
    const double value = wraps && read > INT8_MAX ? read - 256 : read;
    if (value == invalid && !leaves_zeros_out && may_show_invalid()) {
      return fail(Problem::bad_input,
                  "{} has cells outside its valid range but no _FillValue, so GDAL turns them into "
                  "0 in its VRT; name that file in place of the VRT, or give it a _FillValue and "
                  "make the VRT again.",
                  name);
    }
    if (shows_invalid && valid.excludes(value) && !is_same_value(read, nodata_of(band)) &&
        may_show_invalid()) {
      return fail(
          Problem::bad_input,
          "{} holds {}, which is outside its valid range, but GDAL shows it in its VRT; "
          "name that file in place of the VRT, or in netCDF give it both valid_min and valid_max.",
          name, value);
    }
    if (is_same_value(read, exposed)) return fail(exposed_nodata(member));
    if (value == invalid || !into.keeps_values || is_same_value(read, member.hidden)) return {};
    if (value == into.hides) return fail(hidden_class(member, value));
    if (value == into.changes) {
      return fail(Problem::bad_input,
                  "{0} holds the value {1}, which GDAL changes because it is the warp's no-data "
                  "value; warp it again with another -dstnodata, or with -srcnodata {1} if {1} is "
                  "no class.",
                  name, value);
    }
    const double shown = std::isnan(read) ? 0 : std::clamp(read, into.least, into.greatest);
    const bool stays_nodata = shown == into.nodata && (std::isnan(read) || read == nodata_of(band));
    if (fits || stays_nodata || std::abs(shown - value) < 1) return {};  // A VRT may round.
    return fail(Problem::bad_input,
                "{} holds the value {}, which GDAL turns into {} in its VRT; name that file in "
                "place of the VRT, or store the cells in a type that both can hold, such as Int16, "
                "and make the VRT again without -ot and without -wt.",
                name, value, shown);
  });
}

}  // namespace patchcensus
