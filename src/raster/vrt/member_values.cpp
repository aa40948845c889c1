#include "raster/vrt/member_values.h"

#include <algorithm>
#include <cmath>

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/crs/georeference.h"
#include "raster/crs/stated_unit.h"
#include "raster/files/snapshot.h"
#include "raster/layout.h"
#include "raster/open_dataset.h"
#include "raster/vrt/other_mosaics.h"
#include "raster/whole_file.h"

namespace patchcensus {
namespace {

// Follows one value of a member into the VRT's band.
class Passage {
 public:
  // `invalid` is what the band gives for a cell outside its valid range, where its VRT gets 0.
  Passage(const MosaicMember& member, GDALRasterBandH band, std::optional<double> invalid)
      : path_(shown_name_of(member.path)),
        into_(member.conversion),
        type_(GDAL(GDALGetRasterDataType)(band)),
        has_signed_bytes_(type_ == GDT_Byte && is_signed(band)),
        gives_signed_bytes_(into_.type == GDT_Byte && into_.is_signed),
        own_nodata_(nodata_values(band, {})),
        hides_a_class_(into_.has_foreign_nodata &&
                       Snapshot::current()->options().nodata != into_.nodata),
        invalid_(invalid) {}

  [[nodiscard]] bool may_do_harm() const {
    if (invalid_) return true;
    if (into_.type == GDT_Unknown) return false;
    if (hides_a_class_ || is_narrowed()) return true;
    if (into_.avoids_nodata && into_.hidden != into_.nodata) return true;
    if (type_ == GDT_Byte && gives_signed_bytes_) return false;
    return has_signed_bytes_ || (GDAL(GDALDataTypeIsFloating)(into_.type) == 0 &&
                                 GDAL(GDALDataTypeIsConversionLossy)(type_, into_.type) != 0);
  }

  // `read` is the value as GDAL takes it from the member.
  [[nodiscard]] Result<> check(double read) const {
    const double value = has_signed_bytes_ && read > INT8_MAX ? read - 256 : read;
    if (value == invalid_) return check_invalid();
    if (into_.type == GDT_Unknown) return {};
    const bool is_hidden =
        read == into_.hidden || (into_.hidden && std::isnan(*into_.hidden) && std::isnan(read));
    // GDAL cannot fill unsigned bytes with a negative no-data value.
    if (is_hidden && !(gives_signed_bytes_ && into_.nodata.value_or(0) < 0)) return {};
    const bool is_nodata =
        is_hidden || std::isnan(value) || std::ranges::count(own_nodata_, value) > 0;
    TRY(check_warp(read));
    const double shown = as_shown(read);
    if (shown == into_.nodata && is_nodata) return {};
    if (shown == into_.nodata && shown == value && hides_a_class_) {
      return fail(Problem::bad_input,
                  "{0} has cells of class {1}, which its VRT hides because that is another "
                  "member's no-data value; make the VRT again with gdalbuildvrt -vrtnodata VALUE, "
                  "where VALUE fits the cells' type and is not a class, or pass --nodata {1} if "
                  "{1} is no class.",
                  path_, value);
    }
    const bool is_kept = GDAL(GDALDataTypeIsFloating)(into_.type) != 0 && !has_signed_bytes_;
    if (is_kept || std::abs(shown - value) < 1) return {};  // A VRT may round.
    return fail(Problem::bad_input,
                "{} holds the value {}, which GDAL turns into {} in its VRT; name that file or a "
                "folder of tiles in place of the VRT, or store the cells in a type that both can "
                "hold, such as Int16.",
                path_, value, shown);
  }

 private:
  [[nodiscard]] Result<> check_invalid() const {
    const bool leaves_zeros_out = into_.nodata == 0 || Snapshot::current()->options().nodata == 0;
    if (into_.hidden == 0 || (into_.type != GDT_Unknown && leaves_zeros_out)) return {};
    return fail(Problem::bad_input,
                "{} has cells outside its valid range but no _FillValue, so GDAL turns them into 0 "
                "in its VRT; name that file in place of the VRT, or give it a _FillValue and make "
                "the VRT again.",
                path_);
  }

  [[nodiscard]] bool is_narrowed() const {
    return into_.working_type != GDT_Unknown && into_.working_type != into_.type &&
           GDAL(GDALDataTypeIsFloating)(into_.working_type) == 0 &&
           GDAL(GDALDataTypeIsConversionLossy)(type_, into_.working_type) != 0;
  }

  [[nodiscard]] Result<> check_warp(double read) const {
    if (into_.avoids_nodata && read == into_.nodata) {
      return fail(Problem::bad_input,
                  "{0} holds the value {1}, which GDAL changes because it is the warp's no-data "
                  "value; warp it again with another -dstnodata, or with -srcnodata {1} if {1} is "
                  "no class.",
                  path_, read);
    }
    if (!is_narrowed()) return {};
    const double held = GDAL(GDALAdjustValueToDataType)(into_.working_type, read, nullptr, nullptr);
    if (std::abs(held - read) < 1) return {};
    return fail(Problem::bad_input,
                "{} holds the value {}, which does not fit the type {} that its warp works in; "
                "warp it again without -wt.",
                path_, read, GDAL(GDALGetDataTypeName)(into_.working_type));
  }

  [[nodiscard]] double as_shown(double read) const {
    if (std::isnan(read)) return GDAL(GDALDataTypeIsFloating)(into_.type) != 0 ? read : 0;
    const double stored = GDAL(GDALAdjustValueToDataType)(into_.type, read, nullptr, nullptr);
    return gives_signed_bytes_ && stored > INT8_MAX ? stored - 256 : stored;
  }

  std::string path_;
  Conversion into_;
  GDALDataType type_;
  bool has_signed_bytes_;
  bool gives_signed_bytes_;
  std::vector<double> own_nodata_;
  bool hides_a_class_;
  std::optional<double> invalid_;
};

// `mask` may be null.
Result<> check_cells(const MosaicMember& member, GDALRasterBandH band, GDALRasterBandH mask,
                     const Rect& rect, const Passage& passage) {
  const size_t count = rect.cell_count();
  std::vector<uint8_t> stored(count * value_bytes_of(band));
  std::vector<uint8_t> valid(mask == nullptr ? 0 : count);
  const ErrorTrap trap;
  if (!read_values(band, rect, stored.data(), rect.cols) ||
      (mask != nullptr && !read_mask(mask, rect, valid.data())) || trap.sprung()) {
    return unreadable(shown_name_of(member.path), trap);
  }
  std::vector<double> row(rect.cols);
  std::array<double, 256> passed{};  // Some values that need not be followed again.
  passed.fill(NAN);
  for (size_t start = 0; start < count; start += row.size()) {
    GDAL(GDALCopyWords64)(&stored[start * value_bytes_of(band)], GDAL(GDALGetRasterDataType)(band),
                          value_bytes_of(band), row.data(), GDT_Float64, sizeof(double), rect.cols);
    for (size_t col = 0; col < row.size(); ++col) {
      const double value = row[col];
      double& known = passed[std::abs(value) < 1e9 ? static_cast<int>(value) & 255 : 0];
      if (known == value || (mask != nullptr && valid[start + col] == 0)) continue;
      TRY(passage.check(value));
      known = value;
    }
  }
  return {};
}

}  // namespace

bool have_same_type(GDALRasterBandH one, GDALRasterBandH other) {
  if (value_bytes_of(one) > 1 || value_bytes_of(other) > 1) {
    return GDAL(GDALGetRasterDataType)(one) == GDAL(GDALGetRasterDataType)(other);
  }
  return is_signed(one) == is_signed(other);
}

Result<> check_values(const MosaicMember& member, GDALDatasetH dataset) {
  if (member.band < 1 || member.band > GDAL(GDALGetRasterCount)(dataset)) return {};
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, member.band);
  const std::optional<double> invalid = stand_in_for_invalid(band);
  const Passage passage(member, band, invalid);
  if (!passage.may_do_harm()) return {};
  if (invalid) GDAL(GDALSetRasterNoDataValue)(band, *invalid);  // Only in memory.
  GDALRasterBandH mask = member.conversion.uses_mask && !invalid ? mask_of(band) : nullptr;
  const Rect used = intersect(member.conversion.cells, rect_of(band));
  const Shape chunk = choose_layout(band, std::nullopt).chunk;
  for (int64_t row = used.row; row < used.end_row(); row += chunk.rows) {
    for (int64_t col = used.col; col < used.end_col(); col += chunk.cols) {
      TRY(check_cells(member, band, mask, intersect(used, {col, row, chunk.cols, chunk.rows}),
                      passage));
    }
  }
  return {};
}

Result<> check_is_as_named(const MosaicMember& member, GDALDatasetH dataset) {
  if (driver_of(dataset) == "VRT" && !may_be_vrt(member.path)) {
    return fail(Problem::bad_input,
                "{} is named like a GeoTIFF but is a VRT, so its gaps cannot be found; give it a "
                "name that ends in .vrt.",
                shown_name_of(member.path));
  }
  return {};
}

Result<> check_header(const MosaicMember& member, GDALDatasetH dataset) {
  TRY(check_is_as_built(member, dataset));
  TRY(check_is_as_named(member, dataset));
  TRY(check_file_is_whole(dataset));
  if (std::string loss = warning_of_lossy_compression(dataset); !loss.empty()) {
    Snapshot::current()->warn(std::move(loss));
  }
  if (member.has_stated_unit) return {};
  TRY_ASSIGN(const auto doubt, doubt_about_gdals_unit(dataset));
  if (!doubt || (member.crs_unit_m && is_same_length(doubt->stated_m, *member.crs_unit_m)))
    return {};
  return fail(refusal_of(*doubt, shown_name_of(member.path)));
}

}  // namespace patchcensus
