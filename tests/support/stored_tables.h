// Builds a map's stored tables on one thread, pass by pass, as a cluster would.
#pragma once

#include "analyses/regions/region_attachments.h"
#include "analyses/tables/tables_workload.h"

namespace patchcensus {

inline Result<Derived> build_tables(const std::shared_ptr<Store>& store,
                                    const std::shared_ptr<const PackedMap>& map,
                                    const tables::BuildSettings& settings = {},
                                    const std::vector<Region>& regions = {},
                                    const Json& legends = Json::array()) {
  static std::atomic<int> builds = 0;
  IndexInputs inputs{.maps = {map},
                     .store = store,
                     .folder = fmt::format("indexes/{}/", ++builds),
                     .request = {{"legends", legends}}};
  if (!regions.empty()) {
    TRY_ASSIGN(const std::string key,
               store_region_set(*store, "sets/", RegionSet(regions, map->info().rect())));
    inputs.request["region_sets"] = Json::array({key});
  }
  for (std::optional<std::string> next = ""; next;) {
    inputs.carried = *next;
    TRY_ASSIGN(const auto pass, tables::open_pass(inputs, settings));
    LeafWatch watch;
    TRY_ASSIGN(const Product all, pass->run_leaf(pass->work_area({}).bounds, watch));
    TRY_ASSIGN(const Outcome outcome, pass->conclude(all.bytes));
    next = outcome.next_pass;
  }
  return Derived{tables_kind, inputs.folder};
}

}  // namespace patchcensus
