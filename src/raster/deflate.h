// Holds a GeoTIFF's deflated blocks to their checksums, and those of zstd if they have any.
//
// libtiff stops inflating once the block is full, and calls that a success. Damage that makes a
// block longer therefore never reaches the checksum at its end, and reads as plausible cells.
#pragma once

#include <cstdint>
#include <vector>

#include "raster/gdal.h"

namespace patchcensus {

// A larger block is checked in pieces.
inline constexpr uint64_t most_bytes_inflated_at_once = 16 << 20;

enum class Inflated {
  values,    // `bytes` holds the block, as GDALReadBlock would give it.
  ask_gdal,  // Nothing is wrong, but the block is not deflated or needs more decoding.
  damaged,   // An error has been raised.
};

// The block is counted in blocks. Requires: `band` belongs to a GeoTIFF.
[[nodiscard]] Inflated inflate_block(GDALRasterBandH band, int64_t across, int64_t down,
                                     std::vector<uint8_t>& bytes);

// For a block that is too large to inflate here. It is checked only once, however often it is
// read. False if an error has been raised.
[[nodiscard]] bool check_in_pieces(GDALRasterBandH band, int64_t across, int64_t down);

}  // namespace patchcensus
