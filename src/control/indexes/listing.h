// Which stored indexes (store/derived.h) a map has, which it lacks, and how the ledger learns that.
//
// An index counts only while the record of a live map lists it. One that is withdrawn from there is
// never listed again, and the collector removes its folder. None of these changes shows in the
// revision that clients see.
#pragma once

#include <numeric>
#include <span>

#include "control/context.h"
#include "control/indexes/series.h"

namespace patchcensus {

// One index that is to be built.
struct IndexBuild {
  std::string kind;
  std::vector<BoundMap> maps;
  std::vector<std::string> legends;
  std::vector<DeclaredSet> sets;
  uint64_t recipe = 0;  // These two as in ListedIndex.
  std::vector<uint64_t> covers;

  [[nodiscard]] uint64_t id() const {
    return std::accumulate(covers.begin(), covers.end(), recipe);
  }
};

// Null unless its name still stands for that version.
[[nodiscard]] LiveMap still_named(const LiveRecords& live, const BoundMap& map);
[[nodiscard]] std::vector<LiveMap> those_still_named(const LiveRecords& live,
                                                     std::span<const BoundMap> maps);

// Empty for a map that has lost its name.
[[nodiscard]] std::vector<Derived> derived_of(const LiveRecords& live, const BoundMap& map);

// Gives a query's order the indexes that its maps have now. They are among `maps`.
void add_derived(const LiveRecords& live, std::span<const Stored<MapRecord>> maps, Order& order);

// The histories that these series lack, and then the tables that these maps lack, as far as they
// are among `kinds`. An index in a `faulty` folder does not count.
[[nodiscard]] std::vector<IndexBuild> lacking_indexes(const LiveRecords& live,
                                                      const std::set<std::string>& kinds,
                                                      std::span<const LiveMap> maps,
                                                      std::span<const Series> series,
                                                      const std::set<std::string>& faulty = {});

// It holds only while the job is still this attempt's. Problem::not_found if one of the maps has
// lost its name, or if they list the index already.
[[nodiscard]] Result<Transaction> listing_of(const Context& context, const Stored<JobRecord>& job,
                                             const IndexBuild& build, const ListedIndex& index);

// It writes nothing if no map lists the folder.
[[nodiscard]] Transaction withdrawal_of(const LiveRecords& live, const std::string& folder,
                                        bool is_faulty);

// After a wrong answer about these maps. They and all others that list one of those indexes lose
// all of theirs, until a user asks again.
[[nodiscard]] Transaction barring_of(const LiveRecords& live, std::span<const BoundMap> maps,
                                     std::span<const std::vector<Derived>> derived);

// For an index job that fails or is cancelled, so that the cluster does not try again at once.
void add_pause_of_maps(const Context& context, const JobRecord& job, Transaction& ending);

// Adds the storing of this record, in which only `indexing` has changed.
void add_rewriting(const LiveRecords& live, const Stored<MapRecord>& map, Transaction& transaction);

// What a map has as it comes back from the trash, or hands to the version that replaces it.
[[nodiscard]] Indexing without_indexes(const Indexing& indexing);

// Removes the objects whose names begin with "scratch", which workers may not do. It blocks.
[[nodiscard]] Result<> remove_scratch(Store& store, const std::string& folder);

// Problem::damaged if the folder has no head. It blocks.
[[nodiscard]] Result<uint64_t> bytes_of_index(Store& store, const std::string& folder);

}  // namespace patchcensus
