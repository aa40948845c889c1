#include <map>

#include "unit/raster/sample_files.h"

namespace patchcensus {
namespace {

class SourceLimits : public RasterTest {
 protected:
  [[nodiscard]] Error trouble_for_a_node(const std::string& path) const {
    return trouble_with("file://" + path, {.band = 1,
                                           .untrusted = true,
                                           .memory_bytes = 8 << 20,
                                           .allowed_folder = "file://" + path_of("")});
  }

  // A deflated TIFF that is all header.
  [[nodiscard]] std::string save_header(std::map<uint16_t, uint32_t> tags) const {
    tags.insert({{258, 8}, {259, 8}, {262, 1}});
    std::string bytes("II*\0\x08\0\0\0", 8);
    const auto append = [&](auto number) {
      bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
    };
    append(static_cast<uint16_t>(tags.size()));
    for (const auto& [tag, value] : tags) {
      append(tag);
      append(uint16_t{4});
      append(uint32_t{1});
      append(value);
    }
    bytes.resize(1'000);
    return save_text(bytes, "header.tif");
  }
};

TEST_F(SourceLimits, NoHeaderClaimsARowOrABlockBeyondAllMaps) {
  for (const auto& [cols, rows, bands] :
       {std::array<uint32_t, 3>{8'000, 1'900, 65'281}, {INT32_MAX, 1, 1}, {8'000, 1'900, 1'000}}) {
    const auto path =
        save_header({{256, cols}, {257, rows}, {273, 900}, {277, bands}, {278, rows}, {279, 50}});
    EXPECT_THAT(trouble_with(path, {.band = 1}), IsError(Problem::bad_input, "The header of"));
  }
}

TEST_F(SourceLimits, AStrangersBlockMustFitATaskWithAllItsBands) {
  for (const auto& [side, bands] : {std::array<uint32_t, 2>{4'096, 1}, {256, 100}}) {
    const auto path = save_header(
        {{256, 16}, {257, 16}, {277, bands}, {322, side}, {323, side}, {324, 900}, {325, 50}});
    EXPECT_THAT(trouble_for_a_node(path), IsError(Problem::bad_input, "task_memory_bytes"));
  }
}

TEST_F(SourceLimits, AStrangersListOfBlocksMustFitATask) {
  const char* const options[] = {"TILED=YES", "BLOCKXSIZE=16", "BLOCKYSIZE=16", "SPARSE_OK=YES",
                                 nullptr};
  Dataset(GDAL(GDALCreate)(GDAL(GDALGetDriverByName)("GTiff"), path_of("many.tif").c_str(), 16'384,
                           16'384, 1, GDT_Byte, options))
      .reset();
  EXPECT_THAT(trouble_for_a_node(path_of("many.tif")), IsError(Problem::bad_input, "so many"));
}

TEST_F(SourceLimits, AStrangersMetadataIsCountedInEveryKindOfTiff) {
  // GDAL escapes a value, but not this word in it.
  std::string words;
  for (int i = 0; i < 5'001; ++i) words += "domain";
  const auto note = [&](GDALDatasetH dataset, GDALRasterBandH /*band*/) {
    GDAL(GDALSetMetadataItem)(dataset, "note", words.c_str(), nullptr);
  };
  for (const char* size : {"BIGTIFF=NO", "BIGTIFF=YES"}) {
    for (const char* order : {"ENDIANNESS=LITTLE", "ENDIANNESS=BIG"}) {
      EXPECT_THAT(trouble_for_a_node(save({.options = {size, order}, .then = note})),
                  IsError(Problem::bad_input, "too much metadata"));
    }
  }
  const std::string path = save({});
  save_text("<PAMDataset>" + words + "</PAMDataset>", "map.tif.aux.xml");
  EXPECT_THAT(trouble_for_a_node(path), IsError(Problem::bad_input, "too much metadata"));
}

}  // namespace
}  // namespace patchcensus
