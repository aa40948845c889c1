#include "raster/crs/coordinate_arrays.h"

#include <cpl_string.h>
#include <algorithm>

#include "base/json.h"
#include "raster/blocks.h"
#include "raster/valid_range.h"

namespace patchcensus {
namespace {

template <class Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

template <class Object>
Owned<Object> owned(Object* object, void (*release)(Object*)) {
  return {object, release};
}

using Array = Owned<GDALMDArrayHS>;
using Dimension = Owned<GDALDimensionHS>;

// Takes over a list of handles that GDAL has allocated.
template <class Object>
std::vector<Owned<Object>> all_owned(Object** (*list)(GDALMDArrayH, size_t*), const Array& array,
                                     void (*release)(Object*)) {
  size_t count = 0;
  Object** const handles = list(array.get(), &count);
  std::vector<Owned<Object>> all;
  all.reserve(count);
  for (size_t i = 0; i < count; ++i) all.push_back(owned(handles[i], release));
  GDAL(VSIFree)(static_cast<void*>(handles));
  return all;
}

std::vector<Dimension> dimensions_of(const Array& array) {
  return all_owned(GDAL(GDALMDArrayGetDimensions), array, GDAL(GDALDimensionRelease));
}

std::string name_of(const Dimension& dimension) {
  return text_of(GDAL(GDALDimensionGetName)(dimension.get()));
}

std::string attribute_of(const Array& array, const char* name) {
  const auto attribute =
      owned(GDAL(GDALMDArrayGetAttribute)(array.get(), name), GDAL(GDALAttributeRelease));
  return attribute ? text_of(GDAL(GDALAttributeReadAsString)(attribute.get())) : "";
}

// The dimensions along a row and down a column.
struct Plane {
  Dimension across;
  Dimension down;
};

// It has no values unless `array` holds numbers and varies only within the plane.
Coordinate coordinate_from(const Array& array, const Plane& plane) {
  const auto release_type = GDAL(GDALExtendedDataTypeRelease);
  const auto type = owned(GDAL(GDALMDArrayGetDataType)(array.get()), release_type);
  const GDALDataType numbers = GDAL(GDALExtendedDataTypeGetNumericDataType)(type.get());
  Coordinate coordinate{.name = text_of(GDAL(GDALMDArrayGetName)(array.get())),
                        .standard_name = attribute_of(array, "standard_name"),
                        .axis = attribute_of(array, "axis"),
                        .units = text_of(GDAL(GDALMDArrayGetUnit)(array.get())),
                        .is_float32 = numbers == GDT_Float32};
  std::vector<size_t> first_row;  // These are sizes and indices, for each dimension of the array.
  std::vector<size_t> first_column;
  std::vector<GUInt64> last_cell;
  for (const Dimension& dimension : dimensions_of(array)) {
    const bool is_across = name_of(dimension) == name_of(plane.across);
    if (!is_across && name_of(dimension) != name_of(plane.down)) return coordinate;
    const size_t size = GDAL(GDALDimensionGetSize)(dimension.get());
    first_row.push_back(is_across ? size : 1);
    first_column.push_back(is_across ? 1 : size);
    last_cell.push_back(size - 1);
  }
  if (last_cell.empty() || numbers == GDT_Unknown) return coordinate;

  const auto unscaled = owned(GDAL(GDALMDArrayGetUnscaled)(array.get()), GDAL(GDALMDArrayRelease));
  const auto doubles = owned(GDAL(GDALExtendedDataTypeCreate)(GDT_Float64), release_type);
  const auto read = [&](const std::vector<GUInt64>& start, const std::vector<size_t>& sizes) {
    // What cannot be read stays NaN, which fits no grid.
    std::vector<double> values(std::ranges::max(sizes), NAN);
    std::ignore = GDAL(GDALMDArrayRead)(unscaled.get(), start.data(), sizes.data(), nullptr,
                                        nullptr, doubles.get(), values.data(), nullptr, 0);
    return values;
  };
  const std::vector<GUInt64> first_cell(last_cell.size(), 0);
  coordinate.across = read(first_cell, first_row);
  coordinate.down = read(first_cell, first_column);
  coordinate.last = read(last_cell, std::vector<size_t>(last_cell.size(), 1))[0];
  return coordinate;
}

Coordinates coordinates_of(const Array& variable) {
  std::vector<Dimension> dimensions = dimensions_of(variable);
  if (dimensions.size() < 2) return {};
  const Plane plane{std::move(dimensions.end()[-1]), std::move(dimensions.end()[-2])};
  const auto release = GDAL(GDALMDArrayRelease);
  const auto coordinate_of = [&](const Dimension& dimension) {
    const Array own = owned(GDAL(GDALDimensionGetIndexingVariable)(dimension.get()), release);
    return own ? coordinate_from(own, plane) : Coordinate{.name = name_of(dimension)};
  };
  Coordinates all{coordinate_of(plane.across), coordinate_of(plane.down)};
  for (size_t i = 0; i + 2 < dimensions.size(); ++i) {
    all.emplace_back(coordinate_of(dimensions[i])).is_of_bands = true;
  }
  if (all[0].has_values() && all[1].has_values()) return all;
  for (const Array& other : all_owned(GDAL(GDALMDArrayGetCoordinateVariables), variable, release)) {
    all.push_back(coordinate_from(other, plane));
  }
  return all;
}

// The file and the variable that a dataset shows. Either may be written as in ZARR:"file":/name:0.
struct VariablePath {
  std::string file;
  std::string name;  // Empty if the file has only one variable that is a raster.
};

VariablePath path_of(GDALDatasetH dataset) {
  const char* const description = GDAL(GDALGetDescription)(dataset);
  const auto parts =
      owned(GDAL(CSLTokenizeString2)(description, ":", CSLT_HONOURSTRINGS), GDAL(CSLDestroy));
  const int count = GDAL(CSLCount)(parts.get());
  if (driver_of(dataset) == "Zarr") {
    if (count < 3 || text_of(parts.get()[0]) != "ZARR") return {description};
    return {parts.get()[1], parts.get()[2]};
  }
  const char* const name =
      GDAL(GDALGetMetadataItem)(GDAL(GDALGetRasterBand)(dataset, 1), "NETCDF_VARNAME", nullptr);
  // Only the description says which group holds the variable.
  const std::string in_group = count >= 3 ? parts.get()[count - 1] : "";
  return {main_file_of(dataset), in_group.starts_with('/') && in_group.ends_with(text_of(name))
                                     ? in_group
                                     : text_of(name)};
}

// The variable that a dataset shows, and the open file that it needs.
struct Variable {
  Dataset file;
  Array array{nullptr, nullptr};  // Null if it cannot be found.
};

Variable variable_of(GDALDatasetH dataset) {
  const std::string driver = driver_of(dataset);
  const VariablePath path = path_of(dataset);
  const char* const drivers[] = {driver.c_str(), nullptr};
  Variable variable{Dataset(
      GDAL(GDALOpenEx)(path.file.c_str(), GDAL_OF_MULTIDIM_RASTER, drivers, nullptr, nullptr))};
  if (!variable.file) return variable;
  const auto root =
      owned(GDAL(GDALDatasetGetRootGroup)(variable.file.get()), GDAL(GDALGroupRelease));
  const auto array_named = [&](const char* name) {
    return owned(GDAL(GDALGroupResolveMDArray)(root.get(), name, "/", nullptr),
                 GDAL(GDALMDArrayRelease));
  };
  if (!path.name.empty()) {
    variable.array = array_named(path.name.c_str());
    return variable;
  }
  const auto names = owned(GDAL(GDALGroupGetMDArrayNames)(root.get(), nullptr), GDAL(CSLDestroy));
  for (char** name = names.get(); name != nullptr && *name != nullptr && !variable.array; ++name) {
    Array array = array_named(*name);
    if (array && dimensions_of(array).size() >= 2) variable.array = std::move(array);
  }
  return variable;
}

// In the order in which the file stores the rows. Nothing if the variable cannot be found.
std::optional<Coordinates> stored_coordinates(GDALDatasetH dataset) {
  if (!has_coordinate_arrays(dataset)) return Coordinates{};
  const Variable variable = variable_of(dataset);
  return variable.array ? std::optional(coordinates_of(variable.array)) : std::nullopt;
}

// xarray drops the attribute from an array that it computes, and keeps the variable as a
// coordinate. python/patchcensus/from_xarray.py has the same rule.
std::string name_of_grid_mapping(const Array& array) {
  if (std::string name = attribute_of(array, "grid_mapping"); !name.empty()) return name;
  const std::string coordinates = " " + attribute_of(array, "coordinates") + " ";
  for (std::string name : {"spatial_ref", "crs"}) {
    if (coordinates.find(" " + name + " ") != coordinates.npos) return name;
  }
  return "";
}

// A Zarr array that is named by its own folder is in no group for GDAL.
std::string wkt_beside(const std::string& folder, const std::string& mapping) {
  const std::string own = folder.substr(0, folder.find_last_not_of('/') + 1);
  const std::string text = text_in(own.substr(0, own.rfind('/') + 1) + mapping + "/.zattrs");
  const Json attributes = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  for (const char* key : {"crs_wkt", "spatial_ref"}) {
    if (attributes.contains(key) && attributes[key].is_string()) return attributes[key];
  }
  return "";
}

// GDAL itself stores the last row first.
bool was_written_by_gdal(GDALDatasetH dataset) {
  return GDAL(GDALGetMetadataItem)(dataset, "NC_GLOBAL#GDAL", nullptr) != nullptr;
}

bool reverses_rows(GDALDatasetH dataset, const Coordinates& stored) {
  return driver_of(dataset) == "netCDF" && stored.size() >= 2 && !is_transposed(stored) &&
         stored[0].has_values() && stored[1].has_values() && stored[1].down[0] < stored[1].last &&
         (!is_an_index(stored[0]) || !is_an_index(stored[1]) || was_written_by_gdal(dataset));
}

// Nothing in it says which way is up.
bool is_bare(const Coordinates& stored) {
  return std::ranges::all_of(stored, [](const Coordinate& each) {
    return each.is_of_bands || !each.has_values() || is_an_index(each);
  });
}

}  // namespace

bool has_coordinate_arrays(GDALDatasetH dataset) {
  const std::string driver = driver_of(dataset);
  return (driver == "netCDF" || driver == "Zarr") && GDAL(GDALGetRasterCount)(dataset) > 0;
}

bool is_stored_signed(GDALDatasetH dataset) {
  const Variable variable = variable_of(dataset);
  if (!variable.array) return false;
  const auto type =
      owned(GDAL(GDALMDArrayGetDataType)(variable.array.get()), GDAL(GDALExtendedDataTypeRelease));
  return GDAL(GDALDataTypeIsSigned)(GDAL(GDALExtendedDataTypeGetNumericDataType)(type.get())) != 0;
}

bool has_float_attribute(GDALDatasetH dataset, const char* name) {
  const Variable variable = variable_of(dataset);
  if (!variable.array) return false;
  const ErrorTrap ignored;
  const auto attribute =
      owned(GDAL(GDALMDArrayGetAttribute)(variable.array.get(), name), GDAL(GDALAttributeRelease));
  if (!attribute) return false;
  const auto type =
      owned(GDAL(GDALAttributeGetDataType)(attribute.get()), GDAL(GDALExtendedDataTypeRelease));
  return GDAL(GDALDataTypeIsFloating)(GDAL(GDALExtendedDataTypeGetNumericDataType)(type.get())) !=
         0;
}

std::string wkt_of_grid_mapping(GDALDatasetH dataset) {
  if (!has_coordinate_arrays(dataset)) return "";
  const Variable variable = variable_of(dataset);
  const std::string name = variable.array ? name_of_grid_mapping(variable.array) : "";
  if (name.empty()) return "";
  const ErrorTrap ignored;
  const std::string own = text_of(GDAL(GDALMDArrayGetFullName)(variable.array.get()));
  const std::string group = own.substr(0, std::max<size_t>(own.rfind('/'), 1));
  const auto root =
      owned(GDAL(GDALDatasetGetRootGroup)(variable.file.get()), GDAL(GDALGroupRelease));
  const Array mapping =
      owned(GDAL(GDALGroupResolveMDArray)(root.get(), name.c_str(), group.c_str(), nullptr),
            GDAL(GDALMDArrayRelease));
  if (!mapping) return driver_of(dataset) == "Zarr" ? wkt_beside(path_of(dataset).file, name) : "";
  const std::string wkt = attribute_of(mapping, "crs_wkt");
  return wkt.empty() ? attribute_of(mapping, "spatial_ref") : wkt;
}

Result<Coordinates> read_coordinate_arrays(GDALDatasetH dataset) {
  auto coordinates = stored_coordinates(dataset);
  if (!coordinates) {
    return fail(
        Problem::bad_input,
        "The map's arrays of coordinates cannot be read; convert it to a GeoTIFF, and check "
        "where that lies.");
  }
  if (reverses_rows(dataset, *coordinates)) {
    Coordinate& y = (*coordinates)[1];
    std::ranges::reverse(y.down);
    y.across = {y.down.front()};
    y.last = y.down.back();
  }
  return std::move(*coordinates);
}

Dataset with_known_row_order(Dataset dataset) {
  if (driver_of(dataset.get()) != "netCDF") return dataset;
  const Coordinates stored = stored_coordinates(dataset.get()).value_or(Coordinates{});
  if (std::ranges::none_of(stored, &Coordinate::has_values) && was_written_by_gdal(dataset.get())) {
    return with_stored_values(std::move(dataset));
  }
  const char* const setting = "GDAL_NETCDF_BOTTOMUP";
  GDAL(CPLSetThreadLocalConfigOption)(setting, reverses_rows(dataset.get(), stored) ? "YES" : "NO");
  Dataset again(GDAL(GDALOpenEx)(GDAL(GDALGetDescription)(dataset.get()), GDAL_OF_RASTER, nullptr,
                                 without_valid_range, nullptr));
  GDAL(CPLSetThreadLocalConfigOption)(setting, nullptr);
  return again;
}

bool read_from_variable(GDALRasterBandH band, const Rect& rect, uint8_t* values) {
  GDALDatasetH dataset = GDAL(GDALGetBandDataset)(band);
  const Variable variable = variable_of(dataset);
  if (!variable.array) return false;
  const Coordinates stored = coordinates_of(variable.array);
  if (std::ranges::none_of(stored, &Coordinate::has_values) && was_written_by_gdal(dataset))
    return false;
  const auto type =
      owned(GDAL(GDALMDArrayGetDataType)(variable.array.get()), GDAL(GDALExtendedDataTypeRelease));
  const int64_t bytes = value_bytes_of(band);
  const std::vector<Dimension> dimensions = dimensions_of(variable.array);
  if (dimensions.size() < 2 ||
      std::cmp_not_equal(GDAL(GDALExtendedDataTypeGetSize)(type.get()), bytes))
    return false;

  const size_t y = dimensions.size() - 2;
  std::vector<GUInt64> start(dimensions.size());
  std::vector<size_t> count(dimensions.size(), 1);
  for (size_t i = y, rest = GDAL(GDALGetBandNumber)(band) - 1; i-- > 0;) {
    const size_t size = GDAL(GDALDimensionGetSize)(dimensions[i].get());
    start[i] = rest % size;
    rest /= size;
  }
  const bool is_reversed = reverses_rows(dataset, stored);
  start[y] = is_reversed ? rect_of(band).rows - rect.end_row() : rect.row;
  start[y + 1] = rect.col;
  count[y] = rect.rows;
  count[y + 1] = rect.cols;
  const ErrorTrap trap;
  const int done = GDAL(GDALMDArrayRead)(variable.array.get(), start.data(), count.data(), nullptr,
                                         nullptr, type.get(), values, nullptr, 0);
  const auto row = [&](int64_t number) { return values + number * rect.cols * bytes; };
  for (int64_t top = 0; is_reversed && top < rect.rows / 2; ++top) {
    std::swap_ranges(row(top), row(top + 1), row(rect.rows - 1 - top));
  }
  return done != 0 && !trap.sprung();
}

bool is_turned_over_by_gdal(GDALDatasetH dataset) {
  // A geotransform beside the array makes GDAL take it for the work of an early GDAL, top row
  // first.
  const std::string mapping = text_of(
      GDAL(GDALGetMetadataItem)(GDAL(GDALGetRasterBand)(dataset, 1), "grid_mapping", nullptr));
  return driver_of(dataset) == "netCDF" && !was_written_by_gdal(dataset) &&
         GDAL(GDALGetMetadataItem)(dataset, (mapping + "#GeoTransform").c_str(), nullptr) ==
             nullptr &&
         is_bare(stored_coordinates(dataset).value_or(Coordinates{}));
}

bool gdal_knows_row_order(GDALDatasetH dataset) {
  const Coordinates stored = stored_coordinates(dataset).value_or(Coordinates{});
  return !reverses_rows(dataset, stored) || !stored[1].units.empty();
}

}  // namespace patchcensus
