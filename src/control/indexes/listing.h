// Which stored indexes (store/derived.h) a map has, which it lacks, and how the ledger learns that.
//
// An index counts only while the record of a live map lists it. One that is withdrawn from there is
// never listed again, and the collector removes its folder. None of these changes shows in the
// revision that clients see.
#pragma once

#include <span>

#include "control/context.h"

namespace patchcensus {

using LiveMap = const Stored<MapRecord>*;

// One index that is to be built.
struct IndexBuild {
  std::string kind;
  std::vector<BoundMap> maps;
  std::string request;  // As in IndexInputs.
  uint64_t recipe = 0;  // As in ListedIndex.
};

// Null unless its name still stands for that version.
[[nodiscard]] LiveMap still_named(const LiveRecords& live, const BoundMap& map);

// Empty for a map that has lost its name.
[[nodiscard]] std::vector<Derived> derived_of(const LiveRecords& live, const BoundMap& map);

// Gives a query's order the indexes that its maps have now. They are among `maps`.
void add_derived(const LiveRecords& live, std::span<const Stored<MapRecord>> maps, Order& order);

// Whether one history may hold both.
[[nodiscard]] bool are_one_series(const MapRecord& one, const MapRecord& other);

// What the job's maps lack, with the histories first. An index in a `faulty` folder does not count.
[[nodiscard]] std::vector<IndexBuild> lacking_indexes(const Context& context, const JobRecord& job,
                                                      const std::set<std::string>& faulty);

// It holds only while the job is still this attempt's. Problem::not_found if one of the maps has
// lost its name, or if they list the index already.
[[nodiscard]] Result<Transaction> listing_of(const Context& context, const Stored<JobRecord>& job,
                                             const IndexBuild& build, const ListedIndex& index);

// Adds the storing of this record, in which only `indexing` has changed.
void add_rewriting(const LiveRecords& live, const Stored<MapRecord>& map, Transaction& transaction);

// What a map keeps as it goes to the trash, and hands to the version that replaces it.
[[nodiscard]] Indexing without_indexes(const Indexing& indexing);

// Problem::damaged if the folder has no head. It blocks.
[[nodiscard]] Result<uint64_t> bytes_of_index(Store& store, const std::string& folder);

}  // namespace patchcensus
