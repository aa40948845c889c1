// A map that a client has uploaded in packed form. Its packs are named by their checksums, but its
// manifest has one key, and a write that the client has given up on can still land there.
//
// So an empty note with the manifest's checksum is stored before the manifest is. An upload with
// two such notes is not imported, since nobody can tell which manifest was meant.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "grid/source.h"
#include "store/store.h"

namespace patchcensus {

[[nodiscard]] Result<> put_upload_file(Store& store, const std::string& folder,
                                       const std::string& file, std::string_view bytes);

[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_packed_upload(
    const std::shared_ptr<Store>& store, const std::string& folder);

}  // namespace patchcensus
