// Whether the store has every object of a map, a set of regions or a result. Something that is
// missing is Problem::damaged. These functions block.
#pragma once

#include "control/result_file.h"
#include "ledger/records.h"
#include "packed/manifest.h"
#include "store/store.h"

namespace patchcensus {

// A map that has lost only its pictures can still be counted.
[[nodiscard]] Result<Manifest> read_whole_map(Store& store, const std::string& folder,
                                              bool with_pictures = false);

[[nodiscard]] Result<> check_whole(Store& store, const TrashRecord& item);

// A result's head, and the parts that it names.
[[nodiscard]] Result<> check_whole(Store& store, const std::string& folder,
                                   const std::vector<StoredOutput>& outputs,
                                   const RegionEntries& entries);

// Each key is an object's, or is the folder of a map or a result and stands for all of that.
// That of a result's polygons stands for all their slices.
// Requires: if there are many, they are objects of one folder.
[[nodiscard]] Result<> check_stored(Store& store, const std::vector<std::string>& keys);

// Of the objects below `folder`, without what interrupted puts have left.
[[nodiscard]] Result<uint64_t> stored_bytes_in(Store& store, const std::string& folder);

// A collector puts this empty object into a folder, then sees that its ledger still owns the store,
// and only then removes anything there. So a newer ledger can tell what may still go, however long
// that collector is paused.
[[nodiscard]] std::string removal_notice(const std::string& folder, uint64_t generation);
[[nodiscard]] bool is_removal_notice(const std::string& key);

// Problem::damaged if a ledger of that generation or a later one has put one there.
[[nodiscard]] Result<> check_no_removal_began(Store& store, const std::string& folder,
                                              uint64_t since_generation);

// A full store takes no notice. So a collector also removes a folder's *head* first, which is the
// object that every reader begins with, and then sees again that its ledger owns the store. If a
// newer ledger still finds the head, nothing else there can go, and a spare (store/promised.h)
// makes up for that one.
[[nodiscard]] std::string head_of(const TrashRecord& item);
[[nodiscard]] bool is_head_or_its_spare(const std::string& key);

// Makes that spare, if the store has been taken over since that generation.
[[nodiscard]] Result<> secure_head(Store& store, const std::string& head,
                                   uint64_t since_generation);

}  // namespace patchcensus
