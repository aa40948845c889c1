// The workloads that build stored indexes (store/derived.h). An order for one has the index's kind
// as its own. control/indexes decides when they run.
#pragma once

#include <span>

#include "exec/workload.h"
#include "packed/packed_map.h"

namespace patchcensus {

struct IndexInputs {
  // Only the first is opened, since the manifests of a world's series would fill the memory.
  std::vector<std::shared_ptr<const PackedMap>> maps;
  std::vector<std::string> map_folders;  // One, or a series of one size and transform, by name.
  std::shared_ptr<Store> store;
  std::string folder;  // For all that the builder writes. It is empty at first.

  // {"legends": [...]}, the legends that were declared. Each is a request for read_job, with only
  // the options that say how the map's codes become classes.
  Json request;

  std::string carried;  // As in Order.
};

struct IndexBuilder {
  std::string_view kind;

  // The last pass checks the index, and then writes `derived_head`. A builder that finds an index
  // not worth having writes a head that says so, since a map without one is tried again.
  Result<std::shared_ptr<const Workload>> (*open)(IndexInputs inputs);
};

[[nodiscard]] std::span<const IndexBuilder> index_builders();

// Null unless it is the kind of an index.
[[nodiscard]] const IndexBuilder* builder_of(std::string_view kind);

}  // namespace patchcensus
