#include "raster/band_reader.h"

#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "grid/value_tally.h"
#include "raster/advice.h"
#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/crs/coordinate_arrays.h"
#include "raster/crs/georeference.h"
#include "raster/mixed_classes.h"
#include "raster/source_limits.h"
#include "raster/stated_length.h"
#include "raster/whole_file.h"

namespace patchcensus {
namespace {

// Used only during a read. They belong to the thread, so that an idle reader holds little memory.
thread_local std::vector<uint8_t> stored_values;  // If they cannot go straight into the cells.
thread_local std::vector<uint8_t> validity;  // Zero for each hidden cell; empty if none is hidden.

// The type in which cells are compared. It holds every class exactly, and integers are faster.
template <class Value>
using Number = std::conditional_t<std::is_integral_v<Value> && sizeof(Value) < 8, int64_t, double>;

// Writers round the huge values that floats use for no-data, as far as -3.4e38 for the lowest
// float. No class lies out there, so anything close will do.
template <class Value>
bool stands_for(double nodata, double cell) {
  if constexpr (std::is_floating_point_v<Value>) {
    constexpr double largest = std::numeric_limits<Value>::max();
    const double stored = static_cast<Value>(std::clamp(nodata, -largest, largest));
    if (cell == stored || (std::abs(stored) > 1e9 && std::abs(cell / stored - 1) < 1e-3))
      return true;
  }
  return cell == nodata;
}

Error doubt_about_zarrs_zero(const std::string& name) {
  return {Problem::bad_input,
          fmt::format("{} holds 0, which is its fill value, but Zarr's writers choose that one "
                      "unasked; if 0 is a class, pass --nodata none, and if not, --nodata 0.",
                      name)};
}

class Runs {
 public:
  void add(double value) {
    if (value != value_) finish();
    value_ = value;
    ++cells_;
  }

  const ValueTally& finish() {
    if (cells_ > 0) tally_.add_run(value_, std::exchange(cells_, 0));
    return tally_;
  }

 private:
  ValueTally tally_;
  double value_ = 0;
  uint64_t cells_ = 0;
};

}  // namespace

Result<BandReader> BandReader::open(const std::string& name, const RasterOptions& options,
                                    const TileReading* listed) {
  BandReader reader;
  reader.name_ = reader.map_name_ = name;
  TRY_ASSIGN(reader.dataset_, open_dataset(name));
  const ErrorTrap trap;
  // A VRT has placed its tiles with their rows in GDAL's order.
  reader.dataset_ = listed == nullptr ? with_known_row_order(std::move(reader.dataset_))
                                      : with_stored_values(std::move(reader.dataset_));
  if (!reader.dataset_) return unreadable(name, trap);
  // A netCDF file of several variables has no band, but its length can be checked all the same.
  if (GDAL(GDALGetRasterCount)(reader.dataset()) == 0 && driver_of(reader.dataset()) == "netCDF") {
    TRY(check_stated_length(reader.dataset()));
  }
  TRY_ASSIGN(reader.band_,
             choose_band(reader.dataset(), listed != nullptr ? listed->band : options.band, name));
  TRY(check_block_sizes(reader.band_, options, name));
  TRY(check_file_is_whole(reader.dataset()));
  if (listed == nullptr) TRY(check_thresholds(reader.band_, options, name));
  TRY(check_sign_of_zarr(reader.band_, name));
  if (options.nodata != no_data) reader.valid_ = valid_range_of(reader.band_);
  if (reader.has_wide_values() && options.reclass.applies_on_reading()) {
    const bool has_floats = GDAL(GDALGetRasterDataType)(reader.band_) == GDT_Float32;
    reader.reclass_ = has_floats ? options.reclass.with_float_ends() : options.reclass;
  }
  reader.signed_ = is_signed(reader.band_);
  reader.is_listed_ = listed != nullptr;
  reader.code_of_ = options.code_of;
  // Rules for single codes show that the map is one of classes, and a fraction is a mix of some.
  reader.refuses_fractions_ =
      options.reclass.ranges.empty() && !options.reclass.singles.empty() && !options.holds_amounts;
  reader.refuses_slopes_ = may_list_classes(options.reclass) && !options.holds_amounts;
  reader.on_values_ = options.on_values;
  reader.hides_negatives_ = options.fill.has_negatives;
  // This makes GDAL list a GeoTIFF's folder, which it must do before it first looks for a mask. It
  // would otherwise miss one whose name differs in case.
  std::ignore = nodata_of(reader.band_);
  if (listed == nullptr) TRY(check_alpha(reader.band_, options, name));
  if (options.nodata != no_data) reader.mask_ = mask_of(reader.band_);
  if (reader.masked()) TRY(check_block_sizes(reader.mask_, options, name));
  reader.nodata_ = nodata_values(reader.band_, options);
  if (has_zarrs_default_fill(reader.band_, options)) {
    reader.doubts_.push_back({0, doubt_about_zarrs_zero(name)});
    std::erase(reader.nodata_, 0);
  }
  for (const double value : leftover_markers(reader.band_, options)) {
    if (!reader.reclass_.empty()) break;
    reader.doubts_.push_back({value, reader.doubt_about_leftover(value)});
    std::erase(reader.nodata_, value);
  }
  if (listed != nullptr) reader.adopt(*listed, options);
  reader.add_fill(options);
  if (trap.sprung()) return unreadable(name, trap);
  return reader;
}

// A VRT knows one no-data value of a tile. If it agrees with that one, the tile's others hold too.
void BandReader::adopt(const TileReading& listed, const RasterOptions& options) {
  std::vector<double> of_list = listed.nodata;
  for (double& value : of_list) value = with_declared_sign(value, band_);
  const auto is_listed = [&](double value) { return std::ranges::count(of_list, value) > 0; };
  auto own = nodata_of(band_);
  if (own) own = with_declared_sign(*own, band_);
  if (options.nodata || (own && !is_listed(*own))) {
    nodata_.clear();
    doubts_.clear();
  }
  // To GDAL, a no-data value is a mask too.
  if (own && listed.uses_mask && options.nodata != no_data) nodata_.push_back(*own);
  std::erase_if(doubts_, [&](const Doubt& doubt) { return is_listed(doubt.value); });
  std::ranges::copy(of_list, std::back_inserter(nodata_));
  std::ranges::copy(listed.doubts, std::back_inserter(doubts_));
  name_ = without_remote_prefix(name_);
  map_name_ = listed.list_name;
  hidden_ = listed.hidden;
  hide(listed.made_up);
  signed_ |= listed.has_signed_bytes && !has_wide_values() && !is_declared_unsigned(band_);
  reclass_ = listed.reclass;
  left_out_ = reclass_.empty() ? 0 : UINT8_MAX;
  if (!reclass_.empty()) doubts_.clear();
}

TileReading BandReader::reading_of_its_tiles() const {
  return {.list_name = name_,
          .nodata = nodata_,
          .doubts = doubts_,
          .has_signed_bytes = signed_ && !has_wide_values(),
          .reclass = reclass_};
}

ByteSet BandReader::clear_bytes(const Palette& palette) const {
  ByteSet clear{true};
  for (size_t byte = 0; byte < clear.size() && reclass_.empty(); ++byte) {
    clear[byte] = palette[byte] == no_data || palette[byte] == hidden_;
  }
  return clear;
}

void BandReader::add_fill(const RasterOptions& options) {
  const auto is_fill = [&](double value) { return options.fill.covers(value); };
  std::erase_if(doubts_, [&](const Doubt& doubt) { return is_fill(doubt.value); });
  const bool is_all_fill = !options.fill.values.empty() && std::ranges::all_of(nodata_, is_fill);
  is_nodata_stated_ = options.nodata || is_all_fill;
  for (const double value : options.fill.values) {
    if (std::ranges::count(nodata_, value) == 0) nodata_.push_back(value);
  }
}

bool BandReader::has_wide_values() const {
  return value_bytes_of(band_) > 1;
}

NoDataRule BandReader::no_data_rule() const {
  NoDataRule rule{.has_mask = masked(), .is_stated = is_nodata_stated_};
  std::ranges::copy_if(nodata_, std::back_inserter(rule.values),
                       [](double value) { return std::isfinite(value); });
  return rule;
}

Result<> BandReader::read(const Rect& rect, Cells& cells, const ReadChecks& checks) {
  cells.reset(rect);
  if (rect.empty()) return {};
  const ErrorTrap trap;
  TRY_ASSIGN(const bool done, checks.watch(band_, [&] { return read_validity(rect); }));
  if (!done) return unreadable(name_, trap);

  const bool ready_as_stored = value_bytes_of(band_) == 1 && validity.empty() && reclass_.empty();
  if (!ready_as_stored) stored_values.resize(rect.cell_count() * value_bytes_of(band_));
  uint8_t* values = ready_as_stored ? cells.data() : stored_values.data();
  TRY(read_stored(rect, values, checks));
  if (trap.sprung()) return unreadable(name_, trap);
  if (ready_as_stored) {
    name_bytes(cells.palette);
  } else {
    TRY(encode(cells));
  }
  return reclass_.empty() ? check_doubts(cells) : Result<>();
}

Result<> BandReader::read_stored(const Rect& rect, uint8_t* values, const ReadChecks& checks) {
  const ErrorTrap trap;
  if (!reads_variable_) {
    TRY_ASSIGN(const bool done,
               checks.watch(band_, [&] { return read_values(band_, rect, values, rect.cols); }));
    if (done && !trap.sprung()) return {};
    // A VRT has the rows in GDAL's order, which is ours only if the coordinates confirm it.
    reads_variable_ = is_about_the_sign(trap) &&
                      (!is_listed_ || judge_gdals_placement(dataset()) == GdalsPlacement::right);
  }
  if (reads_variable_ && read_from_variable(band_, rect, values)) return {};
  return unreadable(name_, trap);
}

Result<> BandReader::check_doubts(const Cells& cells) const {
  for (const auto& [value, refusal] : doubts_) {
    const auto byte = std::ranges::find(cells.palette, value) - cells.palette.begin();
    if (byte < std::ssize(cells.palette) &&
        std::memchr(cells.data(), static_cast<int>(byte), cells.rect().cell_count()) != nullptr) {
      return fail(refusal);
    }
  }
  return {};
}

Error BandReader::doubt_about_leftover(double value) const {
  if (!nodata_of(band_)) {
    return {
        Problem::bad_input,
        fmt::format(
            "{0} has no no-data value, but holds {1}, which its item missing_value or nodata calls "
            "no-data; if {1} is a class, pass --nodata none, and if not, --nodata {1}.",
            name_, value)};
  }
  return {
      Problem::bad_input,
      fmt::format("{0} has the no-data value {1}, but also holds {2}, which its item missing_value "
                  "or nodata calls no-data; if {2} is a class, pass --nodata {1}, and if not, add "
                  "--reclass "
                  "{2}=nodata to that.",
                  name_, nodata_of(band_).value_or(0), value)};
}

bool BandReader::read_validity(const Rect& rect) {
  validity.clear();
  if (mask_ != nullptr) {
    validity.resize(rect.cell_count());
    if (!read_mask(mask_, rect, validity.data())) return false;
    if (std::memchr(validity.data(), 0, validity.size()) == nullptr) validity.clear();
  }
  for (const Rect& hidden : hidden_rects_) {
    const Rect part = intersect(hidden, rect);
    if (part.empty()) continue;
    validity.resize(rect.cell_count(), 1);
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      std::fill_n(&validity[(row - rect.row) * rect.cols + part.col - rect.col], part.cols, 0);
    }
  }
  return true;
}

void BandReader::name_bytes(Palette& palette) const {
  for (int byte = 0; byte < 256; ++byte) {
    const Code code = signed_ && byte > INT8_MAX ? byte - 256 : byte;
    const bool is_hidden = std::ranges::count(nodata_, code) > 0 ||
                           (hides_negatives_ && code < 0) || valid_.excludes(code);
    palette[byte] = is_hidden ? no_data : code;
  }
}

Result<> BandReader::encode(Cells& cells) const {
  const GDALDataType type = GDAL(GDALGetRasterDataType)(band_);
  if (type == GDT_Float32) {
    TRY(check_is_unmixed<float>(cells.rect()));
    return encode_as<float>(cells);
  }
  if (type == GDT_Float64) {
    TRY(check_is_unmixed<double>(cells.rect()));
    return encode_as<double>(cells);
  }
  switch (value_bytes_of(band_)) {
    case 1:
      return signed_ ? encode_as<int8_t>(cells) : encode_as<uint8_t>(cells);
    case 2:
      return signed_ ? encode_as<int16_t>(cells) : encode_as<uint16_t>(cells);
    case 4:
      return signed_ ? encode_as<int32_t>(cells) : encode_as<uint32_t>(cells);
    default:
      return signed_ ? encode_as<int64_t>(cells) : encode_as<uint64_t>(cells);
  }
}

template <class Value>
Error BandReader::not_a_class(Value value, const Rect& rect, size_t index) const {
  const std::string finding = fmt::format(
      "{} holds the value {} at row {}, column {}, but classes are whole numbers from {} to {}",
      name_, value, rect.row + index / rect.cols, rect.col + index % rect.cols, min_code, max_code);
  const auto number = static_cast<double>(value);
  std::string advice;
  if (number >= min_code && number <= max_code) {
    advice =
        "classify the map with ranges that cover every value, as in --reclass '30..=1,*=0', or if "
        "it was resampled, do that again by nearest neighbour.";
  } else if (const auto declared = nodata_of(band_); !declared || std::isnan(*declared)) {
    // A band has one no-data value. Declaring a second would turn the first into a class.
    advice = "if that value means no-data, declare it with: " +
             declare_nodata_command(map_name_, fmt::format("{}", value));
  } else {
    advice =
        fmt::format("if that value is fill, give --fill {}, or else renumber the classes.", value);
  }
  return {Problem::bad_input, fmt::format("{}; {}", finding, advice)};
}

template <class Value>
bool BandReader::is_no_data_value(double value) const {
  return (hides_negatives_ && value < 0) || valid_.excludes(value) ||
         std::ranges::any_of(nodata_, [&](double own) { return stands_for<Value>(own, value); });
}

template <class Value>
Result<> BandReader::check_is_unmixed(const Rect& rect) const {
  if (!refuses_slopes_) return {};
  const auto cols = static_cast<size_t>(rect.cols);
  for (size_t start = 0; start < static_cast<size_t>(rect.cell_count()); start += cols) {
    const std::span row(reinterpret_cast<const Value*>(stored_values.data()) + start, cols);
    const auto has_data = [&](size_t i) {
      return (validity.empty() || validity[start + i] != 0) && !is_no_data_value<Value>(row[i]);
    };
    const auto target = [&](size_t i) { return reclass_.target_of(row[i]); };
    const auto col = find_slope(row, [&](size_t first, size_t fraction, size_t last) {
      return has_data(first) && has_data(fraction) && has_data(last) &&
             (target(fraction) != target(first) || target(fraction) != target(last));
    });
    if (!col) continue;
    return fail(Problem::bad_input,
                "{} holds {} at row {}, column {}, on a slope between two whole numbers, as if "
                "classes had been resampled by averaging; resample them by nearest neighbour, or "
                "if the values are amounts, write a range without its upper end, as in 30..<101.",
                name_, row[*col], rect.row + start / cols, rect.col + *col);
  }
  return {};
}

// Byte 0 is no-data, and the others go to the codes in the order in which they are met.
template <class Value, bool Reclasses>
Result<> BandReader::encode_as(Cells& cells) const {
  if (!Reclasses && !reclass_.empty()) return encode_as<Value, true>(cells);
  const auto* values = reinterpret_cast<const Value*>(stored_values.data());
  const uint8_t* valid = validity.empty() ? nullptr : validity.data();
  // Only a value that is new to the palette, or no class at all, is looked up among those that
  // mean no-data. The latest that was found there is compared first.
  const auto means_no_data = [&](double value) { return is_no_data_value<Value>(value); };
  auto nodata = std::is_integral_v<Number<Value>> ? std::numeric_limits<Number<Value>>::max()
                                                  : std::numeric_limits<Number<Value>>::quiet_NaN();
  std::vector<uint8_t> byte_of_code(no_data - background_code);
  size_t classes = 0;
  cells.palette.fill(no_data);
  uint8_t* out = cells.data();
  Runs runs;
  for (size_t i = 0, count = cells.rect().cell_count(); i < count; ++i) {
    auto value = static_cast<Number<Value>>(+values[i]);
    if (value == nodata || std::isnan(value) || (valid != nullptr && valid[i] == 0)) {
      out[i] = 0;
      continue;
    }
    Code lowest = min_code;
    if constexpr (Reclasses) {
      const bool is_no_data = means_no_data(value);
      if (!is_no_data) runs.add(value);
      if (!is_no_data && refuses_fractions_ && std::is_floating_point_v<Value> &&
          value != std::floor(value)) {
        return fail(not_a_class(+values[i], cells.rect(), i));
      }
      if (!is_no_data && !doubts_.empty() && value == doubts_.front().value) {
        return fail(doubts_.front().refusal);
      }
      const auto to = is_no_data ? no_data : code_of_ ? code_of_(value) : reclass_.target_of(value);
      if (to == no_data) {
        out[i] = is_no_data ? 0 : left_out_;
        continue;
      }
      if (to) value = *to;
      if (to) lowest = background_code;
    }
    const bool is_code = value >= lowest && value <= max_code && static_cast<Code>(value) == value;
    uint8_t byte = is_code ? byte_of_code[static_cast<Code>(value) - background_code] : 0;
    if (byte == 0) [[unlikely]] {
      if (!Reclasses && means_no_data(value)) {
        nodata = value;
        out[i] = 0;
        continue;
      }
      if (!is_code) return fail(not_a_class(+values[i], cells.rect(), i));
      if (classes == max_classes - (left_out_ == 0 ? 0 : 1)) {
        return fail(Problem::bad_input,
                    "{} holds more than {} classes; check that it is a classified map, or group "
                    "its values with rules that cover them all, as in --reclass '30..=1,*=0'.",
                    name_, max_classes);
      }
      byte = byte_of_code[static_cast<Code>(value) - background_code] = ++classes;
      cells.palette[byte] = static_cast<Code>(value);
    }
    out[i] = byte;
  }
  if (Reclasses && on_values_) on_values_(runs.finish());
  return {};
}

}  // namespace patchcensus
