// A GeoTIFF that a client has uploaded as it is, because it cannot read rasters: the web page.
//
// Each file arrives in pieces of one size, so a worker fetches only those that it needs. The files
// are a stranger's, and are read on the same terms as a URL.
#pragma once

#include "base/json.h"
#include "grid/source.h"
#include "store/store.h"

namespace patchcensus {

inline constexpr uint64_t upload_piece_bytes = 4 << 20;

// `folder` is the upload's.
[[nodiscard]] Result<> put_upload_piece(Store& store, const std::string& folder,
                                        const std::string& file, uint32_t number,
                                        std::string_view bytes);

// From {"upload": its folder, "files": [{"name", "bytes"}], "band", "nodata", "fill"}. The first
// file is the GeoTIFF, and any others are its side files.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_uploaded_geotiff(
    const Json& source, const std::shared_ptr<Store>& store, uint64_t memory_bytes,
    uint64_t spool_bytes);

// Only a listing tells the keys of a file's pieces. So where the control nodes ask each other about
// keys, a *pattern* stands for them: "<the file's path>//<its size>", which no key can be.
// Empty unless `source` is as above.
[[nodiscard]] std::vector<std::string> patterns_of_uploaded_files(const Json& source);
[[nodiscard]] bool is_pattern_of_pieces(const std::string& key);

// Problem::damaged if one is not. Requires: the patterns are of one upload, and at least one.
[[nodiscard]] Result<> check_pieces_are_present(Store& store,
                                                const std::vector<std::string>& patterns);

}  // namespace patchcensus
